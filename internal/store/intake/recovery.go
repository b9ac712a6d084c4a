package intake

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/entry"
	"github.com/larchpoint/plimsoll/internal/format/runs"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store/consensus"
	"github.com/larchpoint/plimsoll/internal/store/draft"
	"github.com/larchpoint/plimsoll/internal/store/ledger"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// Until a recovery is confirmed, what it was told can be corrected. A correction begins the same life
// again in the log, which can raise the published watermark, and forget the bills.

// Confirmed implements consensus.App.
func (c *Core) Confirmed() bool {
	return c.applied.Life().GetId() == c.id.Life && !c.applied.Unconfirmed()
}

// Confirms implements consensus.App.
func (*Core) Confirms(data []byte) bool {
	var e entry.Entry
	return e.Parse(data) == nil && slices.ContainsFunc(e.Controls, (*wire.Control).GetConfirmRecovery)
}

// takeCorrections follows each change to the applied ledger.
func (c *Core) takeCorrections() {
	c.id.Published = max(c.id.Published, event.Time(c.applied.Life().GetPublished()))
}

var errCorrected = errors.New("the recovery has been corrected")

// correct is change for a request that may begin the life again. Every host must then judge its events anew.
func (c *Core) correct(run func(*draft.Draft) error, done func(error), now clock.Now) {
	var corrected bool
	c.change(func(d *draft.Draft) error {
		before := len(d.Entry.Controls)
		err := run(d)
		corrected = len(d.Entry.Controls) > before
		return err
	}, func(err error) {
		if err == nil && corrected {
			c.refuseAll(wire.RefusalKind_REFUSAL_RESYNC, errCorrected)
		}
		done(err)
	}, now)
}

func publishedOf(d *draft.Draft) event.Time { return event.Time(d.Head.Life().GetPublished()) }

func beginAgain(d *draft.Draft, published event.Time, keepsBills bool) {
	life := &wire.Life{Id: d.Head.Life().Id, Published: int64(published), KeepsBills: keepsBills}
	draft.Must(d.Control(&wire.Control{Change: &wire.Control_BeginLife{BeginLife: life}}))
}

// RaisePublished corrects the watermark that a recovery was given. It keeps the bills.
func (c *Core) RaisePublished(published event.Time, done func(error), now clock.Now) {
	c.correct(func(d *draft.Draft) error {
		switch {
		case published <= publishedOf(d):
			return nil
		case !d.Head.Unconfirmed():
			return cell.Errorf(cell.Conflict, "a recovery can be corrected only before `cell recover --confirm`")
		}
		if err := consensus.CheckPublished(published, c.term.cellClock); err != nil {
			return err
		}
		beginAgain(d, published, true)
		return nil
	}, done, now)
}

// Reach says how far a biller has closed windows.
type Reach struct {
	Before event.Time `json:"before"`
	// HeldSeconds adds up how far each held tenant is behind that.
	HeldSeconds int64 `json:"held_seconds"`
}

// Hold counts a tenant that is closed only up to a time.
func (r *Reach) Hold(before event.Time) { r.HeldSeconds += int64(r.Before.Sub(before) / time.Second) }

func reachOf(bills ledger.Bills) Reach {
	r := Reach{Before: bills.Before}
	for _, h := range bills.Held {
		r.Hold(event.Time(h.Before))
	}
	return r
}

// ExpectBills comes before the parts of a record, and also if that cannot be given. The biller has
// seen a watermark at the end of its windows, so the recovery's is raised to there. Any record that
// reaches less far is stale, and is forgotten.
func (c *Core) ExpectBills(next Reach, done func(error), now clock.Now) {
	c.correct(func(d *draft.Draft) error {
		switch known := reachOf(d.Head.Bills()); {
		case next == known:
			return nil
		case !d.Head.Unconfirmed():
			return errTakesNoBills
		case next.Before < known.Before || next.Before == known.Before && next.HeldSeconds > known.HeldSeconds:
			return cell.Errorf(cell.Conflict, "the cell already has bills that have closed more, up to %v, and keeps them", known.Before)
		case next.Before > publishedOf(d) || slices.ContainsFunc(d.Head.BillParts(), func(b *wire.Bills) bool { return !b.Word.GetEarlier() }):
			beginAgain(d, next.Before, false)
		}
		return nil
	}, done, now)
}

var errTakesNoBills = cell.Errorf(cell.Conflict, "the cell takes bills only between `cell recover --watermark` and `--confirm`")

// TakeBills tells a recovered cell a part of what its biller had billed. The biller's record begins at from.
func (c *Core) TakeBills(part *wire.Bills, from event.Time, done func(error), now clock.Now) {
	c.change(func(d *draft.Draft) error {
		known, watermark := d.Head.Bills().Before, d.Head.Watermark()
		switch {
		case known != event.Unset && (part.Before == 0 || event.Time(part.Before) == known):
			return nil // a repeat
		case known != event.Unset:
			return cell.Errorf(cell.Conflict, "the cell has already been given the bills up to %v", known)
		case !d.Head.Unconfirmed():
			return errTakesNoBills
		case event.Time(part.Before) > publishedOf(d):
			return cell.Errorf(cell.Conflict, "the biller has closed windows up to %v, and the recovery was given the lower watermark %v: correct that first",
				event.Time(part.Before), publishedOf(d))
		case from > watermark.Window(c.id.Window):
			return cell.Errorf(cell.Conflict, "the biller's record of events begins at %v, after the survivor's watermark, %v: go on without it", from, watermark)
		}
		part.From = int64(from)
		part.Runs = slices.DeleteFunc(part.Runs, func(r *wire.BilledRun) bool {
			return slices.ContainsFunc(d.Head.Epochs(r.Host), func(p *ledger.Producer) bool { return p.Runs.Has(runs.ID(r.Run)) })
		})
		err := d.Control(&wire.Control{Change: &wire.Control_Bills{Bills: part}})
		if err == nil && part.Before != 0 {
			c.term.registrar.RetireWrittenOff(d)
		}
		return err
	}, done, now)
}

// ConfirmRecovery lets the watermark of a recovered cell move again.
func (c *Core) ConfirmRecovery(done func(error), now clock.Now) {
	c.control(&wire.Control{Change: &wire.Control_ConfirmRecovery{ConfirmRecovery: true}}, done, now)
}

// CheckNoneForgotten fails if the bills prove that there is a journal which the cell does not know, and so
// would not wait for. An epoch that has listed its runs explains no other, whether or not it is still connected.
func (c *Core) CheckNoneForgotten(now clock.Now) error {
	l, t := c.applied, c.term
	if t == nil {
		return errNotLeader
	} else if !l.Unconfirmed() {
		return nil
	}
	lost, away := map[string]bool{}, map[string]bool{}
	_, losses := l.Open(l.Watermark(), event.MaxTime)
	for _, loss := range losses {
		lost[loss.Host] = true
	}
	for _, p := range l.Minimum() {
		if !t.presenceOf(p).runsKnown {
			away[p.Host] = true
		}
	}
	maps.Copy(away, lost)
	if err := c.checkStrangers(away); err != nil {
		return err
	}
	if !t.beganLife && t.young(len(l.Minimum()), now) && c.checkStrangers(lost) != nil {
		return cell.Errorf(cell.Unavailable, "the leader is new, and the hosts that may account for some billed events have yet to reconnect: try again in a few seconds")
	}
	return nil
}

// checkStrangers fails if the bills have a run that the cell does not know, unless it may be of a host with an
// epoch whose runs are not all known. That is any of them if the record does not name the run's host.
func (c *Core) checkStrangers(unsure map[string]bool) error {
	l := c.applied
	var events event.Seq
	hosts := map[string]bool{}
	for run, numbers := range l.BilledStrangers() {
		switch r := l.Bills().Runs[run]; {
		case r == nil && len(unsure) == 0:
			events += numbers.Count()
		case r != nil && !unsure[r.Host] && event.Time(r.Since) > l.Watermark(): // or an earlier recovery forgot it
			events, hosts[r.Host] = events+numbers.Count(), true
		}
	}
	if events == 0 {
		return nil
	}
	return cell.Errorf(cell.Unavailable, "%d billed events are from a journal that the cell does not know%s: compare `plimsoll host list` with your inventory, "+
		"and start, adopt or declare lost each host or copy of a disk that is missing", events, ofHosts(slices.Sorted(maps.Keys(hosts))))
}

func ofHosts(hosts []string) string {
	const most = 10
	switch {
	case len(hosts) == 0:
		return ""
	case len(hosts) > most:
		return fmt.Sprintf(", of %s and %d more hosts", strings.Join(hosts[:most], ", "), len(hosts)-most)
	}
	return ", of " + strings.Join(hosts, ", ")
}
