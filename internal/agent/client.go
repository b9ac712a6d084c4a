package agent

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/host"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/sys/httpapi"
	"github.com/larchpoint/plimsoll/internal/sys/link"
)

// ErrNoAnswer is in the error of a request that may or may not have been saved.
var ErrNoAnswer = errors.New("gave no answer, so the events may or may not be saved")

const (
	retryPause = 100 * time.Millisecond
	eventsPath = "/v1/events"
)

// Client appends through an agent.
type Client struct {
	addr, url string
	http      *http.Client
}

// NewClient takes a host:port, a socket's path, or the directory that holds the socket. For a port
// under TLS, the network's ServerRole must be link.Host.
func NewClient(network *link.Net, addr string) *Client {
	if addr = strings.TrimPrefix(strings.TrimPrefix(addr, "http://"), "https://"); !IsPath(addr) {
		return &Client{addr, network.URL(addr, eventsPath), network.Client()}
	}
	if info, err := os.Stat(addr); err == nil && info.IsDir() {
		addr = filepath.Join(addr, SocketName)
	}
	dial := func(ctx context.Context, _, _ string) (net.Conn, error) {
		return (&net.Dialer{}).DialContext(ctx, "unix", addr)
	}
	return &Client{addr, "http://localhost" + eventsPath, &http.Client{Transport: &http.Transport{DialContext: dial}}}
}

// Append saves the events in a JSON body. For up to patience, it tries again after a refusal that
// can pass. It never repeats a request whose outcome it does not know.
func (c *Client) Append(ctx context.Context, body []byte, patience time.Duration) ([]host.Saved, error) {
	var reply struct {
		Saved []host.Saved `json:"saved"`
	}
	err := c.persist(ctx, patience, func() error { return c.call(ctx, http.MethodPost, eventsPath, body, nil, &reply) })
	return reply.Saved, err
}

// Load is Append for a caller that needs only the counts.
func (c *Client) Load(ctx context.Context, body []byte, patience time.Duration) (counts Counts, err error) {
	err = c.persist(ctx, patience, func() error {
		return c.call(ctx, http.MethodPost, eventsPath, body, http.Header{"Prefer": {preferCounts}}, &counts)
	})
	return counts, err
}

// Check returns the refusal that Append would get for the events themselves, and saves nothing.
func (c *Client) Check(ctx context.Context, body []byte, patience time.Duration) error {
	return c.persist(ctx, patience, func() error { return c.callSince05(ctx, http.MethodPost, eventsPath+"/check", body, nil) })
}

// Status asks the agent for its status.
func (c *Client) Status(ctx context.Context) (status host.Status, err error) {
	err = c.call(ctx, http.MethodGet, "/v1/status", nil, nil, &status)
	return status, err
}

func (*Client) persist(ctx context.Context, patience time.Duration, try func() error) error {
	for deadline := time.Now().Add(patience); ; {
		err := try()
		if code := cell.CodeOf(err); code != cell.NotEnrolled && code != cell.Unavailable || time.Now().After(deadline) || !clock.Sleep(ctx, retryPause) {
			return err
		}
	}
}

// callSince05 is call for a request that agents have had since release 0.5.0.
func (c *Client) callSince05(ctx context.Context, method, path string, body []byte, reply any) error {
	if err := c.call(ctx, method, path, body, nil, reply); cell.CodeOf(err) != cell.NotFound {
		return err
	}
	return errors.New("the agent is older than release 0.5.0: upgrade it to 0.5.0 first")
}

// call makes one request. The reply may be nil.
func (c *Client) call(ctx context.Context, method, path string, body []byte, header http.Header, reply any) error {
	req, err := http.NewRequestWithContext(ctx, method, strings.TrimSuffix(c.url, eventsPath)+path, bytes.NewReader(body))
	if err != nil {
		return err
	}
	maps.Copy(req.Header, header)
	resp, err := c.http.Do(req)
	if dial, ok := errors.AsType[*net.OpError](err); ok && dial.Op == "dial" {
		return fmt.Errorf("no agent answers at %s: %w", c.addr, dial.Err)
	} else if refusal, ok := errors.AsType[*cell.Error](err); ok {
		return refusal
	}
	if err == nil {
		defer resp.Body.Close()
		if resp.StatusCode != http.StatusOK && resp.StatusCode != http.StatusNoContent {
			return httpapi.Refusal(resp)
		}
		if reply != nil {
			err = json.UnmarshalRead(resp.Body, reply)
		}
	}
	switch {
	case err == nil:
		return nil
	case path == eventsPath:
		return fmt.Errorf("the agent at %s %w: %w", c.addr, ErrNoAnswer, err)
	}
	return fmt.Errorf("the agent at %s gave no answer: %w", c.addr, err)
}
