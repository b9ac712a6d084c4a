package enrol

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/runs"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store/draft"
	"github.com/larchpoint/plimsoll/internal/store/ledger"
)

const maxJournalIDBytes = 64

// EpochOrigin is the time from which a recovered cell counts seconds to number its new epochs. The numbers fit 31 bits until 2088.
var EpochOrigin = event.TimeOf(time.Date(2020, time.January, 1, 0, 0, 0, 0, time.UTC))

// find returns the producer of a journal's epoch, or nil.
func (a *admission) find(e *wire.JournalEpoch) *ledger.Producer {
	for _, p := range a.draft.Head.Epochs(a.hello.Host) {
		sameNumber := uint32(p.Epoch) == e.Epoch
		if bytes.Equal(p.Enrolled.JournalId, e.JournalId) && (sameNumber || e.Epoch == 0) {
			return p
		}
		if sameNumber && len(p.Enrolled.JournalId) == 0 && !p.IsDebt() { // declared lost in a cell that had forgotten it
			return p
		}
	}
	return nil
}

// checkPlan refuses to enrol an epoch whose plan has been overtaken. The journal then plans again.
func (a *admission) checkPlan() error {
	c, plan := a.present, a.hello.Plan
	if c.Epoch != 0 || c.producer != nil || plan == nil {
		return nil
	}
	var why error
	switch {
	case plan.Life != a.draft.Cell.Life:
		why = errors.New("the cell has been recovered since the new epoch was planned")
	case len(c.table.Find(a.landed)) > 0:
		why = errors.New("another copy of the journal has landed events that the new epoch was to carry")
	case plan.KeepFrom != 0 && a.presentFloor() > event.Time(plan.KeepFrom):
		why = errors.New("the watermark has passed events that must keep their times")
	default:
		return nil
	}
	return Refusal{Kind: wire.RefusalKind_REFUSAL_RESYNC, error: why}
}

// closeAbandoned closes an epoch that a recovered cell enrolled for a request which an earlier life had already answered.
// That happens if the journal's write of the first answer failed, and yet reached the disk.
func (a *admission) closeAbandoned() error {
	var abandoned []*claim
	for _, c := range append(slices.Clone(a.earlier), a.present) {
		for _, p := range a.draft.Head.Members(a.hello.Host) {
			twice := c.Epoch != 0 && uint32(p.Epoch) > c.Epoch && bytes.Equal(p.Enrolled.JournalId, c.JournalId)
			unused := p.Seq == 0 && p.Bound <= event.Time(p.Enrolled.Floor) && !p.Closed
			if !twice || !unused || c.Copy || !c.table.Has(p.Runs.Tip()) {
				continue
			}
			if err := a.checkEnrolled(p); err != nil {
				return err
			}
			abandoned = append(abandoned, &claim{c.JournalEpoch, c.table, p})
		}
	}
	for _, c := range abandoned {
		a.rename(c, &wire.Naming{Closed: true})
	}
	return nil
}

// recreateForgotten enrols again the epochs that the survivor of a recovery never heard of. Their
// events keep their times, so that the windows come out as they did before.
func (a *admission) recreateForgotten() error {
	head := a.draft.Head
	for _, c := range append(slices.Clone(a.earlier), a.present) {
		id := event.Producer{Host: a.hello.Host, Epoch: event.Epoch(c.Epoch)}
		switch {
		case c.producer != nil || c.Epoch == 0:
			continue
		case !a.draft.Cell.Recovered() && id.Epoch < leastRecoveredEpoch:
			return fmt.Errorf("cell %q never enrolled this journal as %v", a.draft.Cell.Name, id)
		case head.Producer(id) != nil:
			continue // another journal has the number
		}
		floor := head.Watermark()
		if !a.draft.Cell.Recovered() { // the epoch is from a recovery that was given up, so no window has waited for it
			floor = head.Floor()
		}
		n := a.notice(c, id.Epoch, max(event.Time(c.EnrolFloor), floor))
		n.Naming.ByCopy = c.Copy
		if c != a.present && !c.Copy {
			n.Naming.Closed, n.Naming.Owes = true, a.missing(c).Wire()
		}
		var err error
		if c.producer, err = a.draft.Enrol(n); err != nil {
			return err
		}
	}
	return nil
}

func (a *admission) enrolPresent() (err error) {
	a.present.producer, err = a.draft.Enrol(a.notice(a.present, a.freeEpoch(), a.presentFloor()))
	return err
}

// presentFloor is where the epoch that the journal asks for would start.
func (a *admission) presentFloor() event.Time {
	if a.hello.Plan.GetKeepTimes() {
		return max(a.draft.Head.Watermark(), a.draft.Head.Frontier(a.draft.Cell.Window))
	}
	return max(a.draft.Head.Floor(), a.firstBound())
}

// firstBound is the bound that a journal which begins with no events would send as soon as it was welcomed, or Unset.
// The journal enrols there. At the watermark it would hold every window until its first bound had landed, and
// a stream of new hosts would pass that hold on without end.
//
// A floor never falls, so the host's clock and the cell's must agree, and the earlier of them counts.
func (a *admission) firstBound() event.Time {
	d, hostClock := a.draft, event.Time(a.hello.Clock)
	empty := a.present.Saved == 0 && a.present.Branch == nil
	agreed := d.ClockSettled && hostClock.Valid() && hostClock.Sub(d.CellClock).Abs() <= time.Duration(a.hello.MaxSkewMs)*time.Millisecond
	if !empty || !agreed || d.Head.Unconfirmed() {
		return event.Unset
	}
	return min(hostClock, d.CellClock).Add(-time.Duration(a.hello.GraceMs) * time.Millisecond)
}

// enrolDebt enrols an epoch that no journal has, to hold the watermark for some events of another epoch.
func (a *admission) enrolDebt(of *claim, names runs.Set) {
	n := journalless(event.Producer{Host: a.hello.Host, Epoch: a.freeEpoch()}, a.draft.Head.Watermark())
	n.Branch = &wire.Branch{Epoch: of.Epoch}
	if of.Epoch == 0 {
		n.Branch.Epoch = of.Branch.GetEpoch()
	}
	n.Naming.Closed, n.Naming.Owes, n.Naming.MaxSkewMs = true, names.Wire(), a.hello.MaxSkewMs
	_, err := a.draft.Enrol(n)
	draft.Must(err)
}

// journalless returns the enrolment of a producer under which nothing will ever land.
func journalless(id event.Producer, floor event.Time) *wire.Notice {
	return &wire.Notice{
		Kind: wire.NoticeKind_NOTICE_ENROLLED, Host: id.Host, Epoch: uint32(id.Epoch), Floor: int64(floor),
		Naming: &wire.Naming{Runs: runs.Unnamed(nil).Wire()},
	}
}

func (a *admission) notice(c *claim, epoch event.Epoch, floor event.Time) *wire.Notice {
	return &wire.Notice{
		Kind: wire.NoticeKind_NOTICE_ENROLLED, Host: a.hello.Host, Epoch: uint32(epoch), JournalId: c.JournalId,
		Floor: int64(floor), Branch: c.Branch,
		Naming: &wire.Naming{Runs: c.table.From(0).Wire(), MaxSkewMs: a.hello.MaxSkewMs, Droppable: a.offer(c).Terms(a.draft, 0), ForkedRuns: a.forkedRuns()},
	}
}

// freeEpoch returns a number above every epoch that the cell or the journal knows of.
func (a *admission) freeEpoch() event.Epoch {
	var highest event.Epoch
	for _, e := range a.hello.Epochs {
		highest = max(highest, event.Epoch(e.Epoch))
	}
	return EpochAbove(a.draft, a.hello.Host, highest)
}

// EpochAbove returns a number that is above highest, and above every epoch that the host can have had in this cell.
func EpochAbove(d *draft.Draft, host string, highest event.Epoch) event.Epoch {
	for _, p := range d.Head.Epochs(host) {
		highest = max(highest, p.Epoch)
	}
	if d.Cell.Recovered() {
		highest = max(highest, highestForgotten(d))
	}
	return highest + 1
}

// leastRecoveredEpoch is below every number that a recovered cell gives out.
const leastRecoveredEpoch = 100_000_000

// highestForgotten is at or above every epoch that the survivor of a recovery may have forgotten. Readers have seen
// events under those numbers, and their journals may yet return. A counter on the survivor's disk would not do, since
// the cell may be recovered from that disk more than once. So the number comes from the clock.
func highestForgotten(d *draft.Draft) event.Epoch {
	now := max(d.CellClock, d.Head.Watermark(), d.Cell.Published, EpochOrigin)
	return event.Epoch(min(now.Sub(EpochOrigin)/time.Second, math.MaxInt32))
}

// MayHaveForgotten reports whether an unconfirmed recovery can have forgotten an epoch, even if the earlier life's clock was a
// year fast. A host's new epochs go on from its highest, so accepting a mistyped number could leave the host no numbers at all.
func MayHaveForgotten(d *draft.Draft, id event.Producer) bool {
	const year = 366 * 24 * 60 * 60
	return d.Head.Unconfirmed() && id.Epoch > 0 && id.Epoch <= highestForgotten(d)+year && event.CheckHost(id.Host) == nil
}

// Forgotten enrols an epoch that the survivor of an unconfirmed recovery has never heard of, so that its loss can be declared.
func Forgotten(d *draft.Draft, id event.Producer) (*ledger.Producer, error) {
	return d.Enrol(journalless(id, d.Head.Watermark()))
}
