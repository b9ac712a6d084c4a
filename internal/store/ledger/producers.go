package ledger

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/entry"
	"github.com/larchpoint/plimsoll/internal/format/wire"
)

// Producer is a row of the producer table. Only the ledger changes it, and only until it leaves.
// It is never removed. Each look-up of a producer that has left may give a new copy, so compare producers with Is.
type Producer struct {
	event.Producer
	Enrolled *wire.Notice // has its journal id, first floor and branch
	State    wire.State
	IfIdle   bool      // it is fenced, and may finish its sandboxes before it seals
	Adopted  bool      // it is fenced because its own journal is being adopted
	Seq      event.Seq // the last that has landed
	Sum      event.Sum
	Bound    event.Time
	Grants   Grants
	naming
	numbering numbering
	recapping recapping
	runEnds   []*wire.Checksum // replaced and never changed
	// inherited is its bound when a recovery began, until that is confirmed.
	inherited event.Time
	slot      int // its place in the minimum, until it leaves
}

// Is reports whether p and other are the same epoch of the same host. other may be nil.
func (p *Producer) Is(other *Producer) bool { return other != nil && p.Producer == other.Producer }

// Left reports whether p has left the minimum.
func (p *Producer) Left() bool { return p.State.Left() }

// Standing describes p as of the entry at index.
func (p *Producer) Standing(index uint64) *wire.Standing {
	return &wire.Standing{Seq: uint64(p.Seq), Sum: uint64(p.Sum), Bound: int64(p.Bound), State: p.State, IfIdle: p.IfIdle, Adopted: p.Adopted, Index: index}
}

// Epochs returns a host's producers in order. After a recovery, some may be missing.
func (l *Ledger) Epochs(host string) []*Producer {
	epochs := slices.Concat(l.departedOf(host), l.hosts[host])
	slices.SortFunc(epochs, func(a, b *Producer) int { return cmp.Compare(a.Epoch, b.Epoch) })
	return epochs
}

// Producer returns nil if there is no such producer.
func (l *Ledger) Producer(id event.Producer) *Producer {
	for _, p := range l.hosts[id.Host] {
		if p.Epoch == id.Epoch {
			return p
		}
	}
	if r, ok := l.departed.Get(id); ok {
		return fromRow(r)
	}
	return nil
}

func (l *Ledger) place(id event.Producer) (int, bool) {
	return slices.BinarySearchFunc(l.hosts[id.Host], id.Epoch, func(p *Producer, e event.Epoch) int { return cmp.Compare(p.Epoch, e) })
}

// HasHadHosts reports whether any producer has ever enrolled.
func (l *Ledger) HasHadHosts() bool { return len(l.minimum) > 0 || l.departed.Size() > 0 }

// Land adds a run of events to its producer and raises the producer's bound.
func (l *Ledger) Land(b *entry.Landing) error {
	members := l.hosts[string(b.Host)]
	at := slices.IndexFunc(members, func(p *Producer) bool { return p.Epoch == b.Epoch })
	if at < 0 {
		return errNoMember(event.Producer{Host: string(b.Host), Epoch: b.Epoch})
	}
	p := members[at]
	switch {
	case b.Count > 0 && b.FirstSeq != p.Seq+1:
		return fmt.Errorf("a batch of %v starts at seq %d, and the next to land is %d", p.Producer, b.FirstSeq, p.Seq+1)
	case b.Count > 0 && p.Seq+event.Seq(b.Count) > p.Limit:
		return fmt.Errorf("event %d of %v has landed under another epoch", p.Limit+1, p.Producer)
	case p.Closed && b.Bound != p.Bound:
		return fmt.Errorf("%v is closed, so its bound stands", p.Producer)
	case b.Bound < p.Bound || b.Bound > event.MaxTime:
		return fmt.Errorf("the bound of %v cannot go from %d to %d", p.Producer, p.Bound, b.Bound)
	}
	if b.Count > 0 {
		l.cutoff.landedBehind = l.cutoff.landedBehind || p.Bound < l.cutoff.at
		p.noteRunEnds(b)
		p.recapping.land(l.generations.spacing.now())
		p.Seq, p.Sum = p.Seq+event.Seq(b.Count), b.Sum
		limitRivals(p, members, p.Seq-event.Seq(b.Count))
	}
	l.generations.follow(p, b)
	p.Bound, l.bounds[p.slot] = b.Bound, b.Bound
	return nil
}

// Note changes a producer's state. One leaves the minimum only after it has been fenced.
func (l *Ledger) Note(n *wire.Notice) error {
	id := event.Producer{Host: n.Host, Epoch: event.Epoch(n.Epoch)}
	if n.Kind == wire.NoticeKind_NOTICE_ENROLLED {
		return l.enrol(id, n)
	}
	p, err := l.member(id)
	if err != nil {
		return err
	}
	fenced := p.State == wire.State_STATE_FENCED
	switch {
	case n.Kind == wire.NoticeKind_NOTICE_FENCED && !fenced:
		p.State, p.IfIdle, p.Adopted = wire.State_STATE_FENCED, n.IfIdle, n.Adopted
		return nil
	case n.Kind == wire.NoticeKind_NOTICE_RETIRED && fenced:
		p.State = wire.State_STATE_RETIRED
	case n.Kind == wire.NoticeKind_NOTICE_LOST && fenced && n.Loss != nil && l.mayStartLoss(p, event.Time(n.Loss.From)):
		p.State = wire.State_STATE_LOST
		l.losses = append(l.losses, n.Loss)
	case n.Kind == wire.NoticeKind_NOTICE_DROPPED && fenced && l.FenceAfter(p) > 0 && n.Loss.GetDropped() && event.Time(n.Loss.From) == p.Bound:
		p.State = wire.State_STATE_DROPPED
		l.losses = append(l.losses, n.Loss)
	default:
		return fmt.Errorf("%v does not fit %v, which is in %v", n.Kind, id, p.State)
	}
	l.leave(p)
	return nil
}

// LossFrom is where a loss of p begins. Until a recovery is confirmed, the journal that raised its bound may be
// an image of the disk that is lost, and the earlier life may have declared that loss from any bound since the survivor's.
func (l *Ledger) LossFrom(p *Producer) event.Time {
	if !l.unconfirmed {
		return p.Bound
	}
	return max(p.inherited, event.Time(p.Enrolled.Floor), l.watermark)
}

func (l *Ledger) mayStartLoss(p *Producer, from event.Time) bool {
	return from == p.Bound || l.unconfirmed && l.watermark <= from && from < p.Bound
}

// setUnconfirmed begins or ends a recovery. One that begins within another inherits no later bounds.
func (l *Ledger) setUnconfirmed(unconfirmed bool) {
	if l.unconfirmed == unconfirmed {
		return
	}
	l.unconfirmed = unconfirmed
	for _, p := range l.minimum {
		if p.inherited = event.Unset; unconfirmed {
			p.inherited = p.Bound
		}
	}
}

// Force takes the condition from a producer's fence, if it has one.
func (l *Ledger) Force(n *wire.Notice) {
	if p := l.Producer(event.Producer{Host: n.Host, Epoch: event.Epoch(n.Epoch)}); p != nil && p.IfIdle {
		p.IfIdle = false
	}
}

func (l *Ledger) enrol(id event.Producer, n *wire.Notice) error {
	names, err := namingOf(n.Naming, n.JournalId)
	if err != nil {
		return err
	}
	p := &Producer{Producer: id, Enrolled: n, State: wire.State_STATE_LIVE, Bound: event.Time(n.Floor), naming: names}
	p.Grants = l.firstGrants(p.Bound)
	p.recapping.name(len(p.Runs), l.generations.spacing.now())
	if err := l.insert(p); err != nil {
		return err
	}
	l.findLimit(p)
	return nil
}

func (l *Ledger) leave(p *Producer) {
	l.leaveMinimum(p)
	l.generations.abandon(&p.numbering)
	at, _ := l.place(p.Producer)
	l.hosts[p.Host] = slices.Delete(l.hosts[p.Host], at, at+1)
	if len(l.hosts[p.Host]) == 0 {
		delete(l.hosts, p.Host)
	}
	p.Grants, p.IfIdle, p.Adopted, p.inherited = Grants{}, false, false, event.Unset
	l.departed.Add(p.row())
	p.deleteRunsFrom(l.undeparted)
}

// member returns a producer that is in the minimum.
func (l *Ledger) member(id event.Producer) (*Producer, error) {
	p := l.Producer(id)
	if p == nil || p.Left() {
		return nil, errNoMember(id)
	}
	return p, nil
}

func errNoMember(id event.Producer) error { return fmt.Errorf("%v has left or was never enrolled", id) }

func (l *Ledger) insert(p *Producer) error {
	switch {
	case l.Producer(p.Producer) != nil || p.Epoch == 0:
		return fmt.Errorf("the epoch of %v is not free", p.Producer)
	case p.Left():
		l.departed.Add(p.row())
		return nil
	case p.Bound < l.watermark || p.Bound > event.MaxTime:
		return fmt.Errorf("%v cannot join at %d when the watermark is %d", p.Producer, p.Bound, l.watermark)
	}
	at, _ := l.place(p.Producer)
	l.hosts[p.Host] = slices.Insert(l.hosts[p.Host], at, p)
	l.joinMinimum(p)
	return nil
}
