package intake

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store/ledger"
)

const (
	maxJournalIDBytes = 64
	// Until a recovery is confirmed, a new journal skips this many epochs. The survivor may have
	// forgotten journals that have those numbers and are still to be adopted.
	forgottenEpochs = 100
)

func (c *Core) checkHello(h *wire.Hello) error {
	switch {
	case h.Version != wire.ShipVersion:
		return fmt.Errorf("the host speaks protocol version %d, and this release speaks version %d", h.Version, wire.ShipVersion)
	case h.CellId != c.id.Cell && (h.CellId != 0 || h.Epoch != 0):
		return fmt.Errorf("the journal belongs to the cell with id %d, and this is cell %q, with id %d", h.CellId, c.id.Name, c.id.Cell)
	case len(h.JournalId) == 0 || len(h.JournalId) > maxJournalIDBytes:
		return fmt.Errorf("a journal id has 1 to %d bytes", maxJournalIDBytes)
	}
	return event.CheckHost(h.Host)
}

func (c *Core) recovered() bool { return len(c.id.Earlier) > 0 || c.id.Published != event.Unset }

// sealedBefore is the end of the windows that earlier lives may have sealed.
func (c *Core) sealedBefore() int64 { return int64(c.id.Published.Window(c.id.Window)) }

// admit finds or enrols the producer that a hello names.
func (c *Core) admit(d *draft, s *Session, h *wire.Hello, by string) error {
	if s.send == nil {
		return nil
	}
	for _, p := range d.head.Epochs(h.Host) {
		if bytes.Equal(p.Enrolled.JournalId, h.JournalId) {
			s.head = p
		}
	}
	var err error
	if s.head == nil {
		s.head, err = c.enrol(d, h)
	} else if h.Epoch != 0 && event.Epoch(h.Epoch) != s.head.Epoch {
		err = fmt.Errorf("the journal calls itself epoch %d, and was enrolled as %v", h.Epoch, s.head.Producer)
		if c.recovered() {
			err = refusal{wire.RefusalKind_REFUSAL_RENUMBER, err}
		}
	}
	if _, classified := errors.AsType[refusal](err); err != nil && !classified {
		return refusal{wire.RefusalKind_REFUSAL_DENIED, err}
	}
	if err == nil && h.Fence {
		d.fence(s.head, by)
	}
	return err
}

func (c *Core) enrol(d *draft, h *wire.Hello) (*ledger.Producer, error) {
	n := &wire.Notice{
		Kind: wire.NoticeKind_NOTICE_ENROLLED, Host: h.Host, Epoch: h.Epoch, JournalId: h.JournalId,
		Floor: int64(d.head.Floor()), Branch: h.Branch,
	}
	switch {
	case h.Epoch == 0 && h.SearchedLife != 0 && h.SearchedLife != c.id.Life:
		return nil, refusal{wire.RefusalKind_REFUSAL_RESYNC, errors.New("the cell has been recovered since the fork search")}
	case h.Epoch == 0:
		highest := h.Branch.GetEpoch()
		for _, p := range d.head.Epochs(h.Host) {
			if h.Branch != nil && p.Enrolled.Branch != nil && uint32(p.Epoch) > h.SearchedEpoch {
				return nil, refusal{wire.RefusalKind_REFUSAL_RESYNC, fmt.Errorf("the fork search did not cover %v", p.Producer)}
			}
			if h.BranchAhead && uint32(p.Epoch) == h.Branch.GetEpoch() && uint64(p.Seq) > h.Branch.Seq {
				return nil, refusal{wire.RefusalKind_REFUSAL_RESYNC, fmt.Errorf("more of %v has landed since the fork search", p.Producer)}
			}
			if uint32(p.Epoch) == h.Gap.GetEpoch() && p.State == wire.State_STATE_RETIRED {
				return nil, refusal{wire.RefusalKind_REFUSAL_RESYNC, fmt.Errorf("%v has retired since the fork search", p.Producer)}
			}
			highest = max(highest, uint32(p.Epoch))
		}
		if n.Epoch = highest + 1; d.head.Unconfirmed() {
			n.Epoch += forgottenEpochs
		}
		if h.KeepTimes && h.Branch != nil {
			n.Floor = int64(d.head.Watermark())
		}
		if h.KeepFrom != 0 && n.Floor > h.KeepFrom {
			return nil, refusal{wire.RefusalKind_REFUSAL_RESYNC, errors.New("the watermark has passed events that must keep their times")}
		}
	case c.recovered() && d.head.Producer(event.Producer{Host: h.Host, Epoch: event.Epoch(h.Epoch)}) != nil:
		return nil, refusal{wire.RefusalKind_REFUSAL_RENUMBER, fmt.Errorf("the recovered cell has another journal as %s/%d", h.Host, h.Epoch)}
	case c.recovered():
		// The survivor never heard of it. Its events keep their times, so that the windows come
		// out as they did before.
		n.Floor = max(h.EnrolFloor, int64(d.head.Watermark()))
	default:
		return nil, fmt.Errorf("cell %q never enrolled this journal as %s/%d", c.id.Name, h.Host, h.Epoch)
	}
	if h.Branch != nil {
		n.Branch = proto.CloneOf(h.Branch)
		n.Branch.Doubtful = h.Epoch != 0 || h.SearchedEpoch == wire.NotSearched || d.head.Unconfirmed() ||
			slices.ContainsFunc(d.head.Epochs(h.Host), func(p *ledger.Producer) bool { return p.Enrolled.Branch.GetDoubtful() })
	}
	if h.Gap != nil {
		old := d.head.Producer(event.Producer{Host: h.Host, Epoch: event.Epoch(h.Gap.Epoch)})
		n.Gap = proto.CloneOf(h.Gap)
		n.Gap.Abandoned = old != nil && old.State == wire.State_STATE_RETIRED && (uint64(old.Seq) != h.Gap.Seq || uint64(old.Sum) != h.Gap.Sum)
	}
	p, err := d.enrol(n)
	if err == nil {
		c.announce(n)
	}
	return p, err
}

func (d *draft) enrol(n *wire.Notice) (*ledger.Producer, error) {
	if err := d.head.Note(n); err != nil {
		return nil, err
	}
	d.entry.Notices = append(d.entry.Notices, n)
	return d.head.Producer(event.Producer{Host: n.Host, Epoch: event.Epoch(n.Epoch)}), nil
}

// announce makes the sessions of a new epoch's parent start again, and if it is a doubtful branch,
// all of its host's. A copy of the journal may be about to send events that the branch holds too, or
// others in the place of a gap, and only a welcome tells it so.
func (c *Core) announce(n *wire.Notice) {
	parent := event.Producer{Host: n.Host, Epoch: event.Epoch(cmp.Or(n.Branch.GetEpoch(), n.Gap.GetEpoch()))}
	if parent.Epoch == 0 {
		return
	}
	for _, s := range slices.Clone(c.tenure.sessions) {
		if s.head == nil || s.head.Host != n.Host || !n.Branch.GetDoubtful() && s.head.Producer != parent {
			continue
		}
		kind := wire.RefusalKind_REFUSAL_RESYNC
		if s.applied == nil {
			kind = wire.RefusalKind_REFUSAL_BUSY // before the welcome, the other would make it abandon its new epoch
		}
		c.refuse(s, kind, fmt.Errorf("a copy of the journal of %v has branched", parent))
	}
}
