package agent

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net/http"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/agent/decode"
)

const (
	// Bodies being handled may add up to largeBudgetBytes. Those known to be small have their own
	// share, so that a stalled bulk load does not keep out a sandbox's next event.
	largeBudgetBytes = decode.MaxRequestBytes
	smallBudgetBytes = 1 << 20
	smallBodyBytes   = 16 << 10
	// budgetWait is how long a request waits for room before it is told to try again.
	budgetWait = 5 * time.Second
)

var errRequestTooLarge = cell.Errorf(cell.TooLarge, "the request is over %d bytes: split it", decode.MaxRequestBytes)

// budget limits the memory that requests hold, by the size of their bodies.
type budget struct{ small, large *semaphore.Weighted }

func newBudget() *budget {
	return &budget{semaphore.NewWeighted(smallBudgetBytes), semaphore.NewWeighted(largeBudgetBytes)}
}

// body is a request's body with the room that it holds.
type body struct {
	r            *http.Request
	budget       *budget
	small, large int64
	read         int64
}

// admit waits for room. A body of unknown length starts as a small one.
func (b *budget) admit(r *http.Request) (*body, error) {
	in := &body{r: r, budget: b}
	switch n := r.ContentLength; {
	case n > decode.MaxRequestBytes:
		in.drain()
		return nil, errRequestTooLarge
	case n > smallBodyBytes:
		return in, in.take(b.large, &in.large, n)
	case n < 0:
		return in, in.take(b.small, &in.small, smallBodyBytes)
	default:
		return in, in.take(b.small, &in.small, n)
	}
}

func (b *body) take(from *semaphore.Weighted, held *int64, n int64) error {
	if !from.TryAcquire(n) {
		ctx, cancel := context.WithTimeout(b.r.Context(), budgetWait)
		defer cancel()
		if from.Acquire(ctx, n) != nil {
			b.drain()
			return cell.Errorf(cell.Unavailable, "the agent is busy with other requests: try again")
		}
	}
	*held = n
	return nil
}

func (b *body) Read(p []byte) (int, error) {
	n, err := b.r.Body.Read(p)
	switch b.read += int64(n); {
	case b.read > decode.MaxRequestBytes:
		return 0, errRequestTooLarge
	case err != nil && !errors.Is(err, io.EOF):
		return 0, cell.Errorf(cell.Invalid, "the body did not arrive whole: %v", err)
	case b.read > b.small+b.large:
		// Taking the most it could need at once means that two growing bodies cannot deadlock.
		if err := b.take(b.budget.large, &b.large, decode.MaxRequestBytes); err != nil {
			return 0, err
		}
	}
	return n, err
}

// buffered spares a long body the many short reads that a decoder makes.
func (b *body) buffered() io.Reader {
	const least, most = 2 << 10, 64 << 10
	if room := b.small + b.large; room > least {
		return bufio.NewReaderSize(b, int(min(room, most)))
	}
	return b
}

// drain reads the rest of a refused body, within reason. Many clients read no reply until they
// have sent everything, and would see a broken pipe in place of the cause.
func (b *body) drain() {
	if waiting := b.read == 0 && b.r.Header.Get("Expect") != ""; !waiting {
		_, _ = io.CopyN(io.Discard, b.r.Body, 4*decode.MaxRequestBytes)
	}
}

func (b *body) release() {
	b.budget.small.Release(b.small)
	b.budget.large.Release(b.large)
}
