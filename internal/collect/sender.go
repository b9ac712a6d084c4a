package collect

import (
	"context"
	"crypto/rand"
	"errors"
	"io/fs"
	"net/http"
	"net/url"
	"slices"
	"time"

	"github.com/go-json-experiment/json"
	jsonv1 "github.com/go-json-experiment/json/v1"
	"golang.org/x/time/rate"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/host"
)

const (
	maxItems    = 1000 // in one request
	requestWait = 15 * time.Second
	longWait    = time.Minute // after which the agent is told how long a meter has waited
)

// Agent makes one request of the agent's API. The reply may be nil.
type Agent interface {
	Call(ctx context.Context, method, path string, body []byte, reply any) error
}

// sender is a client of docs/reference/agent.md's trackers. After any failure it gives the whole history again.
type sender struct {
	*Collector
	token        string
	seq          int
	started      bool // the agent has the history
	answered     bool // the agent has been reached once
	sharesKernel bool // with the agent
	warnings     *rate.Sometimes
}

func newSender(c *Collector) sender {
	return sender{Collector: c, token: rand.Text(), warnings: &rate.Sometimes{Interval: time.Minute}}
}

// batch is what one round sends.
type batch struct {
	changes []host.Change
	owners  []string    // for each change, its sandbox's key
	running []host.Name // only for a start
	alive   []host.Name
	vouched Moment
}

func (s *sender) gather(b *Book) *batch {
	if b.lostRuns { // only a new tracker ends what it is not told of
		s.token, s.started, b.lostRuns = rand.Text(), false, false
	}
	if !slices.Contains(b.Tokens, s.token) {
		b.Tokens, b.dirty = append(b.Tokens, s.token), true
	}
	work, now := &batch{vouched: b.Vouched}, s.Now().At
	for key, sandbox := range b.Sandboxes {
		given := sandbox.History
		if s.started {
			given = given[sandbox.Confirmed:]
		}
		for _, change := range given {
			if waited := now.Sub(change.At); change.Step == host.Meter && waited > longWait {
				change.WaitedMS = waited.Milliseconds()
			}
			work.changes, work.owners = append(work.changes, change), append(work.owners, key)
		}
		if sandbox.Running && !s.started {
			work.running = append(work.running, sandbox.Name)
		}
		if sandbox.due && (b.unsent || !s.started) {
			work.alive = append(work.alive, sandbox.Name)
		}
	}
	b.unsent = false
	return work
}

func (s *sender) send(ctx context.Context, work *batch) (err error) {
	if s.started {
		err = s.postChanges(ctx, work.changes)
	} else {
		err = s.start(ctx, work)
	}
	if err == nil {
		s.Update(work.confirm)
		err = s.postAlive(ctx, work)
	}
	s.started = err == nil
	return err
}

// start gives the history and then the running sandboxes, in parts. It drops each change that is refused.
func (s *sender) start(ctx context.Context, work *batch) error {
	var reply struct {
		BootID string `json:"boot_id"`
	}
	part := 0
	put := func(history []host.Change, running []host.Name, more bool) error {
		part++
		// With "resume", a sandbox whose take was refused does not fail the start.
		return s.call(ctx, http.MethodPut, "", map[string]any{
			"history": s.asSent(history), "running": running, "part": part, "more": more,
			"lease_ms": s.Lease.Milliseconds(), "resume": true, "renew": false,
		}, &reply)
	}
	if err := put(nil, nil, true); err != nil {
		return err
	}
	s.sharesKernel = reply.BootID == work.vouched.Uptime.BootID
	for next, size := 0, maxItems; next < len(work.changes); {
		history := work.changes[next:min(next+size, len(work.changes))]
		err := put(history, nil, true)
		if index, refused := refusedChange(err); refused {
			s.drop(work, next+index, err)
			size = max(len(history)/2, 1) // the agent names only the first, and may refuse a meter of every sandbox
			continue
		} else if err != nil {
			return err
		}
		next, size = next+len(history), min(2*size, maxItems)
	}
	for names := range slices.Chunk(work.running, maxItems) {
		if err := put(nil, names, true); err != nil {
			return err
		}
	}
	return put(nil, nil, false)
}

// refusedChange returns the first change of a request that an error names.
func refusedChange(err error) (index int, found bool) {
	if refusal, ok := errors.AsType[*cell.Error](err); ok && len(refusal.Changes) > 0 {
		return refusal.Changes[0] - 1, true
	}
	return 0, false
}

// drop takes a refused change out of the batch and the book.
func (s *sender) drop(work *batch, index int, refusal error) {
	s.Log.Error("the agent has refused a change, which is not billed", "error", refusal)
	s.Update(func(b *Book) {
		sandbox := b.Sandboxes[work.owners[index]]
		at := slices.IndexFunc(sandbox.History, func(c host.Change) bool { return c.ID == work.changes[index].ID })
		if at >= 0 {
			sandbox.History = slices.Delete(sandbox.History, at, at+1)
		}
		if at >= 0 && at < sandbox.Confirmed {
			sandbox.Confirmed--
		}
		if sandbox.Gone {
			b.Forget(work.owners[index])
		}
		b.dirty = true
		b.metrics.refused.Inc()
	})
	work.changes, work.owners = slices.Delete(work.changes, index, index+1), slices.Delete(work.owners, index, index+1)
}

// confirm notes that the agent has saved the batch's changes.
func (work *batch) confirm(b *Book) {
	b.Inherited, b.dirty = time.Time{}, b.dirty || !b.Inherited.IsZero()
	b.Tokens = b.Tokens[len(b.Tokens)-1:]
	for i, change := range work.changes {
		key := work.owners[i]
		s := b.Sandboxes[key]
		if s == nil || s.Confirmed == len(s.History) || s.History[s.Confirmed].ID != change.ID {
			continue // it was confirmed before
		}
		s.Confirmed++
		s.trim()
		if s.Gone {
			b.Forget(key)
		}
		// To give a meter again is harmless, so that is not worth a write.
		b.dirty = b.dirty || change.Step != host.Meter
	}
}

func (s *sender) postChanges(ctx context.Context, changes []host.Change) error {
	for some := range slices.Chunk(changes, maxItems) {
		s.seq++
		if err := s.call(ctx, http.MethodPost, "/changes", map[string]any{"seq": s.seq, "changes": s.asSent(some)}, nil); err != nil {
			return err
		}
	}
	return nil
}

func (s *sender) postAlive(ctx context.Context, work *batch) error {
	for names := range slices.Chunk(work.alive, maxItems) {
		s.seq++
		request := map[string]any{"seq": s.seq, "time": work.vouched.At, "alive": names}
		if s.sharesKernel {
			request["uptime"] = work.vouched.Uptime
		}
		if err := s.call(ctx, http.MethodPost, "/alive", request, nil); err != nil {
			return err
		}
	}
	return nil
}

// asSent leaves out uptimes that would mean nothing to the agent.
func (s *sender) asSent(changes []host.Change) []host.Change {
	if !s.sharesKernel {
		for i := range changes {
			changes[i].Uptime = event.Uptime{}
		}
	}
	return changes
}

func (s *sender) call(ctx context.Context, method, path string, request, reply any) error {
	body, err := json.Marshal(request, durationsAsNanoseconds)
	if err != nil {
		return err
	}
	return s.ask(ctx, method, s.pathOf(s.token, path), body, reply)
}

func (s *sender) pathOf(token, rest string) string {
	return "/v1/trackers/" + token + rest + "?name=" + url.QueryEscape(s.Name)
}

func (c *Collector) ask(ctx context.Context, method, path string, body []byte, reply any) error {
	ctx, cancel := context.WithTimeout(ctx, requestWait)
	defer cancel()
	return c.Agent.Call(ctx, method, path, body, reply)
}

// durationsAsNanoseconds is for uptimes.
var durationsAsNanoseconds = jsonv1.FormatDurationAsNano(true)

// judge returns the outcome of a round if the collector must end for it, and otherwise logs it.
func (s *sender) judge(ctx context.Context, problem error) error {
	_, refused := refusedChange(problem) // a history may have it, as when it was only too old
	switch code := cell.CodeOf(problem); {
	case problem == nil || refused:
		s.answered = true
	case code == cell.TrackerFenced, !s.answered && (code == cell.Forbidden || errors.Is(problem, fs.ErrPermission)):
		return problem
	case ctx.Err() == nil:
		s.warnings.Do(func() { s.Log.Warn("usage cannot be saved at present, and stays in the history", "error", problem) })
	}
	return nil
}
