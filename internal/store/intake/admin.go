package intake

import (
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store/ledger"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

const (
	maxRequests = MaxSessions + 1024
	// An entry takes requests until it has so many, or they have added so many bytes. It must fit in a frame.
	entryRequests, entryRequestBytes = 1024, 1 << 20
	// MaxTextBytes limits the free text that the leader keeps: reasons, names and details.
	MaxTextBytes = 1024
	// A loss reaches at least this far past its declaration. By default a host's clock may be 5 s ahead of
	// the cell's, and an event 5 s ahead of that.
	lossLead = 10 * time.Second
)

// request is a change that waits for the next entry. If run fails it has changed nothing.
// done is called once: with run's error, when the entry has been applied, or when the term ends.
type request struct {
	run  func(*draft) error
	done func(error, clock.Now)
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

func (c *Core) takeRequests(d *draft) {
	t := c.term
	n := 0
	for bytes := 0; n < min(len(t.requests), entryRequests) && bytes < entryRequestBytes; n++ {
		r, e := t.requests[n], d.entry
		notices, namings, grants, controls := len(e.Notices), len(e.Namings), len(e.Grants), len(e.Controls)
		if err := r.run(d); err != nil {
			r.done(err, d.now)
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
func (c *Core) change(run func(*draft) error, done func(error), now clock.Now) {
	c.submit(request{run, func(err error, _ clock.Now) { done(err) }}, now)
}

// Fence asks a producer to seal and land its journal. It stays in the minimum until then.
func (c *Core) Fence(id event.Producer, by string, done func(error), now clock.Now) {
	c.fence(id, by, (*draft).force, done, now)
}

// FenceIfIdle is Fence, but the journal goes on taking events until its host is idle.
func (c *Core) FenceIfIdle(id event.Producer, by string, done func(error), now clock.Now) {
	c.fence(id, by, (*draft).fenceIfIdle, done, now)
}

func (c *Core) fence(id event.Producer, by string, step func(*draft, *ledger.Producer, string), done func(error), now clock.Now) {
	c.change(func(d *draft) error {
		p, err := d.producer(id)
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
	c.change(func(d *draft) error {
		p, err := d.producer(id)
		if err != nil && d.head.Unconfirmed() && id.Epoch > 0 && c.mayHaveForgotten(d.head, id.Epoch) && event.CheckHost(id.Host) == nil {
			if p, err = d.enrol(journalless(id, d.head.Watermark())); err == nil {
				c.lose(d, p, by, reason)
			}
		}
		if err != nil || p.State == wire.State_STATE_LOST {
			return err
		}
		s := c.term.connection(id, d.now)
		switch {
		case p.Left():
			return cell.Errorf(cell.Conflict, "%v has retired, and all its events have landed", id)
		case s != nil && !s.cannotLand() && !c.mayAwaitConfirmation(s):
			return cell.Errorf(cell.Conflict, "%v is connected and its journal is intact; to remove it, use `plimsoll host retire %s --epoch %d`", id, id.Host, id.Epoch)
		case c.term.young(len(d.head.Minimum()), d.now):
			return cell.Errorf(cell.Unavailable, "the leader is new, and %v may be about to reconnect", id)
		}
		c.lose(d, p, by, reason)
		return nil
	}, done, now)
}

// leadOf is how far ahead of the cell's clock p's events may be.
func leadOf(p *ledger.Producer) time.Duration {
	return max(lossLead, 2*time.Duration(p.MaxSkewMS)*time.Millisecond)
}

func (c *Core) lose(d *draft, p *ledger.Producer, by, reason string) {
	d.fence(p, by)
	d.note(p, &wire.Notice{Kind: wire.NoticeKind_NOTICE_LOST, Loss: &wire.Loss{
		Host: p.Host, Epoch: uint32(p.Epoch), LandedSeq: uint64(p.Seq),
		From: int64(d.head.LossFrom(p)), To: int64(max(p.Bound, c.term.cellClock).Add(leadOf(p))), By: clip(by), Reason: clip(reason),
	}})
	c.branchOff(d, p)
}

func (c *Core) control(change *wire.Control, done func(error), now clock.Now) {
	c.change(controlling(change), done, now)
}

func controlling(change *wire.Control) func(*draft) error {
	return func(d *draft) error {
		if err := d.control(change); err != nil {
			return cell.Errorf(cell.Conflict, "%v", err)
		}
		return nil
	}
}

func (d *draft) producer(id event.Producer) (*ledger.Producer, error) {
	if p := d.head.Producer(id); p != nil {
		return p, nil
	}
	return nil, cell.Errorf(cell.NotFound, "the cell has no epoch %d of host %.300q", id.Epoch, id.Host)
}

// clip makes text fit in an entry, whose strings must be valid UTF-8.
func clip(text string) string {
	return strings.Clone(strings.ToValidUTF8(text[:min(len(text), MaxTextBytes)], ""))
}
