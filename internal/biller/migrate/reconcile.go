package migrate

import (
	"math"
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/ident"
	"github.com/larchpoint/plimsoll/internal/biller/billing/rules"
	"github.com/larchpoint/plimsoll/internal/biller/billing/state"
)

// sources reconciles the three sources of a name's steps from before an upgrade: the summaries of format 2,
// the logs that were read again, and the events that were folded.
type sources struct {
	*ident.Names
	Since event.Time // of the upgrade
}

func isReread(s rules.Step) bool { return s.Flags&rules.Reread != 0 }

// withoutReread returns the steps by which release 0.2 has charged a name, and overwrites the others.
func withoutReread(steps []rules.Step) []rules.Step {
	return rules.DropSplit(slices.DeleteFunc(steps, isReread))
}

// reconcile makes all the steps that the Book has of a name into those that the present rules judge. It overwrites them.
func (u sources) reconcile(steps []rules.Step) []rules.Step {
	if !slices.ContainsFunc(steps, isReread) {
		return steps
	}
	return u.dropFolded(u.trimSummaries(steps))
}

// dropFolded leaves each event once. Those between the last save of format 2 and the upgrade were both
// read again and folded, and format 2 may also have kept one as a straggler.
func (u sources) dropFolded(steps []rules.Step) []rules.Step {
	isFolded := func(s *rules.Step) bool { return s.Flags&(rules.Reread|rules.Summary) == 0 && s.Place < u.Since }
	var folded []rules.Step
	steps = slices.DeleteFunc(steps, func(s rules.Step) bool {
		if isFolded(&s) {
			folded = append(folded, s)
		}
		return isFolded(&s)
	})
	has := func(s *rules.Step, kind event.Type, place event.Time) bool {
		return slices.ContainsFunc(folded, func(f rules.Step) bool {
			spans := !rules.IsStop(kind) && f.Seq <= s.Seq && s.Seq <= f.LastSeq
			isFirst := f.Kind == kind && f.Place == place && (f.Seq == s.Seq || kind == s.Stop)
			return f.Host == s.Host && f.Epoch == s.Epoch && (spans || isFirst || f.Stop == kind && f.StopAt == place)
		})
	}
	for range len(folded) {
		s := folded[0]
		if folded = folded[1:]; s.Renews > 0 || !has(&s, s.Kind, s.Place) || s.Stop != 0 && !has(&s, s.Stop, s.StopAt) {
			folded = append(folded, s)
		}
	}
	steps = slices.DeleteFunc(steps, func(s rules.Step) bool { return isReread(s) && has(&s, s.Kind, s.Place) })
	return append(steps, folded...)
}

// trimSummaries leaves of a name's summaries what the steps that were read again do not say. Doing
// so twice changes nothing.
func (u sources) trimSummaries(steps []rules.Step) []rules.Step {
	var read []rules.Step
	first := event.Time(math.MaxInt64)
	for _, s := range steps {
		if isReread(s) {
			read, first = append(read, s), min(first, s.Place)
		}
	}
	kept := steps[:0]
	for _, s := range steps {
		if s.Flags&rules.Summary == 0 {
			kept = append(kept, s)
			continue
		}
		from, given := event.MaxTime, uint8(0)
		for i := range read {
			if read[i].Host == s.Host {
				from = min(from, read[i].Place)
			}
			if u.CellOf(&read[i]) == u.CellOf(&s) {
				given |= read[i].Given
			}
		}
		switch {
		case from > s.Last():
			kept = append(kept, s)
		case from > s.Place: // the log has the end of its stay
			s.Before, s.Until, s.Renews, s.Stop, s.StopAt = s.Place, s.Place, 0, 0, 0
			kept = append(kept, s)
		case s.Given&^given != 0: // the log has all of its stay, whose terms come from a stay that it has dropped
			at := first - state.Margin
			s.Place, s.Before, s.Until, s.StopAt = at, at, at, at
			s.Kind, s.Renews, s.Stop = event.Claim, 0, event.Hibernate
			s.Flags |= rules.Borrowed
			kept = append(kept, s)
		}
	}
	return kept
}
