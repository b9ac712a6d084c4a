package intake

import (
	"google.golang.org/protobuf/proto"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store/draft"
	"github.com/larchpoint/plimsoll/internal/store/enrol"
	"github.com/larchpoint/plimsoll/internal/store/ledger"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

const (
	maxRequests = MaxSessions + 1024
	// An entry takes requests until it has so many, or they have added so many bytes. It must fit in a frame.
	entryRequests, entryRequestBytes = 1024, 1 << 20
	// MaxTextBytes limits the free text that the leader keeps: reasons, names and details.
	MaxTextBytes = draft.MaxTextBytes
)

// request is a change that waits for the next entry. If run fails it has changed nothing.
// done is called once: with run's error, when the entry has been applied, or when the term ends.
type request struct {
	// ofGrants is true for a host's change of its grants.
	ofGrants bool
	run      func(*draft.Draft) error
	done     func(error, clock.Now)
}

func (c *Core) submit(r request, now clock.Now) {
	switch t := c.term; {
	case t == nil:
		r.done(errNotLeader, now)
	case len(t.requests) >= maxRequests:
		r.done(cell.Errorf(cell.Unavailable, "the leader has too many changes waiting"), now)
	default:
		t.requests = append(t.requests, r)
	}
}

func (c *Core) takeRequests(d *filling) {
	t := c.term
	n := 0
	for bytes := 0; n < min(len(t.requests), entryRequests) && bytes < entryRequestBytes; n++ {
		r, e := t.requests[n], d.Entry
		notices, namings, grants, controls := len(e.Notices), len(e.Namings), len(e.Grants), len(e.Controls)
		if err := r.run(&d.Draft); err != nil {
			r.done(err, d.Now)
		} else {
			d.done = append(d.done, r.done)
		}
		bytes += proto.Size(&wire.Entry{Notices: e.Notices[notices:], Namings: e.Namings[namings:], Grants: e.Grants[grants:], Controls: e.Controls[controls:]})
	}
	clear(t.requests[:n])
	t.requests = t.requests[n:]
}

// change submits an operator's request. Each is idempotent, so after cell.Unavailable, which
// leaves open whether it was made, the caller can ask again.
func (c *Core) change(run func(*draft.Draft) error, done func(error), now clock.Now) {
	c.submit(request{run: run, done: func(err error, _ clock.Now) { done(err) }}, now)
}

// Fence asks a producer to seal and land its journal. It stays in the minimum until then.
func (c *Core) Fence(id event.Producer, by string, done func(error), now clock.Now) {
	c.fence(id, by, (*draft.Draft).Force, done, now)
}

// FenceIfIdle is Fence, but the journal goes on taking events until its host is idle.
func (c *Core) FenceIfIdle(id event.Producer, by string, done func(error), now clock.Now) {
	c.fence(id, by, (*draft.Draft).FenceIfIdle, done, now)
}

func (c *Core) fence(id event.Producer, by string, step func(*draft.Draft, *ledger.Producer, string), done func(error), now clock.Now) {
	c.change(func(d *draft.Draft) error {
		p, err := d.Producer(id)
		if err == nil {
			step(d, p, by)
		}
		return err
	}, done, now)
}

// DeclareLost fences a producer and removes it from the minimum without its seal. It refuses one
// that can still land its journal. Until a recovery is confirmed, it takes one that the survivor has
// never heard of, as billing must be told of that disk too.
func (c *Core) DeclareLost(id event.Producer, by, reason string, done func(error), now clock.Now) {
	c.change(func(d *draft.Draft) error {
		p, err := d.Producer(id)
		if err != nil && enrol.MayHaveForgotten(d, id) {
			if p, err = enrol.Forgotten(d, id); err == nil {
				c.term.salvager.Lose(d, p, by, reason)
			}
		}
		if err != nil || p.State == wire.State_STATE_LOST {
			return err
		}
		s := c.term.connection(id, d.Now)
		switch {
		case p.State == wire.State_STATE_DROPPED:
			return cell.Errorf(cell.Conflict, "%v was dropped, and every event that it had confirmed has landed", id)
		case p.Left():
			return cell.Errorf(cell.Conflict, "%v has retired, and all its events have landed", id)
		case s != nil && !s.cannotLand() && !c.mayAwaitConfirmation(s), s == nil && c.term.presence[id].journalAtWork(d.Now):
			return cell.Errorf(cell.Conflict, "%v is connected and its journal is intact; to remove it, use `plimsoll host retire %s --epoch %d`", id, id.Host, id.Epoch)
		case c.term.young(len(d.Head.Minimum()), d.Now):
			return cell.Errorf(cell.Unavailable, "the leader is new, and %v may be about to reconnect", id)
		}
		c.term.salvager.Lose(d, p, by, reason)
		return nil
	}, done, now)
}

func (c *Core) control(change *wire.Control, done func(error), now clock.Now) {
	c.change(controlling(change), done, now)
}

func controlling(change *wire.Control) func(*draft.Draft) error {
	return func(d *draft.Draft) error {
		if err := d.Control(change); err != nil {
			return cell.Errorf(cell.Conflict, "%v", err)
		}
		return nil
	}
}
