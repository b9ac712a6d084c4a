package recovery

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/runs"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store/consensus"
	"github.com/larchpoint/plimsoll/internal/store/draft"
	"github.com/larchpoint/plimsoll/internal/store/enrol"
	"github.com/larchpoint/plimsoll/internal/store/ledger"
)

// Until a recovery is confirmed, an operator can correct what the recovery was told. A correction begins the same life
// again in the log. That can raise the published watermark, and can forget the bills.

// RaisePublished corrects the watermark that a recovery was given. The cell keeps any bills that it has.
func RaisePublished(d *draft.Draft, published event.Time) error {
	switch {
	case published <= publishedOf(d):
		return nil
	case !d.Head.Unconfirmed():
		return cell.Errorf(cell.Conflict, "a recovery can be corrected only before `cell recover --confirm`")
	}
	if err := consensus.CheckPublished(published, d.CellClock); err != nil {
		return err
	}
	beginAgain(d, published, true)
	return nil
}

// ExpectBills comes before the parts of a biller's record, and also if that record cannot be given. The biller has seen a
// watermark at the end of its windows, so the recovery's watermark is raised to there. A record that
// the cell already has, and that reaches less far, is stale and is forgotten.
func ExpectBills(d *draft.Draft, next Reach) error {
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
}

// TakeBills stores a part of the biller's record, which begins at from. After the last part it retires the debts that the bills write off.
func TakeBills(d *draft.Draft, registrar *enrol.Registrar, part *wire.Bills, from event.Time) error {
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
	case from > watermark.Window(d.Cell.Window):
		return cell.Errorf(cell.Conflict, "the biller's record of events begins at %v, after the survivor's watermark, %v: go on without it", from, watermark)
	}
	part.From = int64(from)
	if d.Head.Level() < cell.FourthLevel {
		part.LateThrough = 0
	} else if part.LateThrough != 0 {
		part.SurvivorCutoff = int64(d.Head.Cutoff()) // which rests until the confirmation
	}
	part.Runs = slices.DeleteFunc(part.Runs, func(r *wire.BilledRun) bool {
		return slices.ContainsFunc(d.Head.Epochs(r.Host), func(p *ledger.Producer) bool { return p.Runs.Has(runs.ID(r.Run)) })
	})
	err := d.Control(&wire.Control{Change: &wire.Control_Bills{Bills: part}})
	if err == nil && part.Before != 0 {
		registrar.RetireWrittenOff(d)
	}
	return err
}

// TakeWord stores an operator's word that no event of an epoch after some seq was billed.
func TakeWord(d *draft.Draft, w cell.Word) error {
	if !d.Cell.Recovered() {
		return cell.Errorf(cell.Conflict, "the cell has never been recovered, so no event is in doubt")
	}
	if _, err := d.Producer(w.Producer); err != nil {
		return err
	}
	word := &wire.Word{Host: w.Host, Epoch: uint32(w.Epoch), Ticket: w.Ticket, Through: uint64(min(w.Through, runs.End))}
	return d.Control(&wire.Control{Change: &wire.Control_Bills{Bills: &wire.Bills{Word: word}}})
}

// CheckBillsGiven fails if a recovery has no bills, although a registered reader has closed windows.
func CheckBillsGiven(l *ledger.Ledger) error {
	if !l.Unconfirmed() || l.Bills().Before != event.Unset {
		return nil
	}
	for _, at := range l.Readers() {
		if at.Owner != cell.ArchiveOwner && event.Time(at.ClosedThrough) != event.Unset {
			return cell.Errorf(cell.Conflict, "the reader %s has billed this cell, and the recovery does not know which events: run `plimsoll cell recover` with --bills first; "+
				"only if its database cannot be used, add --no-bills and follow the manual's \"Without the bills\"", at.Name)
		}
	}
	return nil
}

// CheckDropKnown fails if a recovered cell refuses hosts, and no bills have shown that it is still dropped.
func CheckDropKnown(l *ledger.Ledger) error {
	if !l.Unconfirmed() || l.Bills().Before != event.Unset || l.DroppedBy() == "" {
		return nil
	}
	return cell.Errorf(cell.Conflict, "the cell refuses hosts because %s had dropped it, but an operator may have let hosts in since: run `plimsoll cell recover` with --bills first, "+
		"or let hosts in with `DELETE /v1/cell/dropped` and compare `plimsoll host list` with your inventory again", l.DroppedBy())
}

// CheckNoneForgotten fails if the bills prove that there is a journal which the cell does not know, and so would not wait for.
// runsKnown reports whether a producer's journal has listed its runs to this leader. Such a producer cannot account for an unknown run,
// whether or not it is still connected. reconnecting says that hosts which an earlier leader has heard may have yet to find this leader.
func CheckNoneForgotten(l *ledger.Ledger, runsKnown func(*ledger.Producer) bool, reconnecting bool) error {
	if !l.Unconfirmed() {
		return nil
	}
	lost, away := map[string]bool{}, map[string]bool{}
	_, losses := l.Open(l.Watermark(), event.MaxTime)
	for _, loss := range losses {
		if !loss.Dropped {
			lost[loss.Host] = true
		}
	}
	for _, p := range l.Minimum() {
		if !runsKnown(p) {
			away[p.Host] = true
		}
	}
	maps.Copy(away, lost)
	if err := checkStrangers(l, away); err != nil {
		return err
	}
	if reconnecting && checkStrangers(l, lost) != nil {
		return cell.Errorf(cell.Unavailable, "the leader is new, and the hosts that may account for some billed events have yet to reconnect: try again in a few seconds")
	}
	return nil
}

func publishedOf(d *draft.Draft) event.Time { return event.Time(d.Head.Life().GetPublished()) }

func beginAgain(d *draft.Draft, published event.Time, keepsBills bool) {
	life := &wire.Life{Id: d.Head.Life().Id, Published: int64(published), KeepsBills: keepsBills}
	draft.Must(d.Control(&wire.Control{Change: &wire.Control_BeginLife{BeginLife: life}}))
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

var errTakesNoBills = cell.Errorf(cell.Conflict, "the cell takes bills only between `cell recover --watermark` and `--confirm`")

// checkStrangers fails if the bills have a run that the cell does not know. It excuses the runs of the hosts in unsure, which
// have an epoch whose runs are not all known. If the bills do not name a run's host, any host in unsure excuses that run.
func checkStrangers(l *ledger.Ledger, unsure map[string]bool) error {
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
