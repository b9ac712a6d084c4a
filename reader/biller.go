package reader

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/sys/link"
)

// BillerOptions says how to reach the billers of one billing database.
type BillerOptions struct {
	// Addresses are the --metrics-listen addresses of a biller and its standbys, as host:port.
	Addresses []string
	// TLSDir, Insecure and Dial are as in Options.
	TLSDir   string
	Insecure bool
	Dial     func(ctx context.Context, addr string) (net.Conn, error)
}

// Biller reads from whichever of some billers answers. It is safe for concurrent use.
// While no biller can answer, calls keep trying until their context ends.
type Biller struct {
	net       *link.Net
	addresses []string
	current   atomic.Uint64 // counts the changes of address
}

// OpenBiller checks the options and loads the certificates. It does not connect.
func OpenBiller(o BillerOptions) (*Biller, error) {
	if len(o.Addresses) == 0 {
		return nil, errors.New("no biller's address was given")
	}
	network, err := link.New(link.Options{TLSDir: o.TLSDir, Insecure: o.Insecure, Dial: o.Dial, ServerRole: link.Reader, OtherServerRole: link.Operator})
	if err != nil {
		return nil, err
	}
	for _, address := range o.Addresses {
		if !link.IsAddr(address) {
			return nil, fmt.Errorf("a biller's address must be host:port, or the path of a Unix socket, and %q is neither", address)
		}
		if err := network.Allow(address); err != nil {
			return nil, err
		}
	}
	return &Biller{net: network, addresses: o.Addresses}, nil
}

// Close releases the connections that are idle.
func (b *Biller) Close() error {
	b.net.Client().CloseIdleConnections()
	return nil
}

// trustNames skips the search for repeated names in JSON, which is slow. A biller writes none.
var trustNames = jsontext.AllowDuplicateNames(true)

// get asks each biller in turn until one answers or refuses. wait is how long the request lets a biller hold its answer.
func (b *Biller) get(ctx context.Context, path string, wait time.Duration, reply any) error {
	const patience, pause = 30 * time.Second, 100 * time.Millisecond
	var lastFailure error
	for ctx.Err() == nil {
		var body []byte
		current := b.current.Load()
		asking, cancel := context.WithTimeout(ctx, wait+patience)
		err := b.net.Call(asking, b.address(current), http.MethodGet, path, nil, &body)
		cancel()
		if err == nil {
			return json.Unmarshal(body, reply, trustNames)
		}
		if code := cell.CodeOf(err); code != cell.Unavailable && code != cell.Internal {
			return err
		}
		// A try that the caller ended counts too. Otherwise calls with a short deadline would never leave a frozen biller.
		if ctx.Err() != nil && wait > 0 {
			go b.passOverIfSilent(context.WithoutCancel(ctx), current)
		} else {
			b.current.CompareAndSwap(current, current+1)
		}
		if ctx.Err() == nil {
			lastFailure = err
		}
		clock.Sleep(ctx, pause)
	}
	return errors.Join(ctx.Err(), lastFailure)
}

// passOverIfSilent follows a long poll that its caller has ended. A healthy biller was silent too, so it is asked with no wait.
func (b *Biller) passOverIfSilent(ctx context.Context, current uint64) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	if err := b.net.Call(ctx, b.address(current), http.MethodGet, "/v1/bills?limit=1", nil, nil); cell.CodeOf(err) == cell.Unavailable {
		b.current.CompareAndSwap(current, current+1)
	}
}

func (b *Biller) address(changes uint64) string { return b.addresses[changes%uint64(len(b.addresses))] }
