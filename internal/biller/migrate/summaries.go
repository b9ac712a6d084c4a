package migrate

import (
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/billing/rules"
)

// summarised is a name in a Book that goes back to release 0.1, with the present verdict on its steps.
type summarised struct {
	*billing.Book
	steps   []rules.Step
	verdict *rules.Verdict
	// wasSought says that the cells' logs have just been searched for the name.
	wasSought bool
}

// isUnsure reports whether what the name is charged in [from, to) rests on what only a summary says.
func (n summarised) isUnsure(from, to event.Time) bool {
	if !slices.ContainsFunc(n.steps, func(s rules.Step) bool { return s.Place < n.Since }) {
		return false
	}
	covers := slices.DeleteFunc(slices.Clone(n.verdict.Covers), func(c rules.Cover) bool { return c.From >= to || c.To <= from })
	return len(covers) > 0 && (n.coverTwice(covers) || slices.ContainsFunc(n.steps, func(s rules.Step) bool { return n.misleads(&s, covers) }))
}

// lacksLog reports whether the name has a summary that no log replaces, and whose lease may outlast the upgrade.
func (n summarised) lacksLog() bool {
	return slices.ContainsFunc(n.steps, func(s rules.Step) bool {
		return s.Flags&rules.Summary != 0 && s.Last()+max(s.Reach(), rules.AssumedLease) > n.Since
	})
}

// coverTwice reports whether stays from before the upgrade cover a name in two cells at once, unless each
// cell still had its claim. Either the closed windows have charged one sandbox twice, or nothing says
// whether there are two.
func (n summarised) coverTwice(covers []rules.Cover) bool {
	old := slices.DeleteFunc(slices.Clone(covers), func(c rules.Cover) bool { return n.verdict.Stays[c.Stay].From >= n.Since })
	return slices.ContainsFunc(old, func(c rules.Cover) bool {
		beside := func(d rules.Cover) bool {
			return d.Cell != c.Cell && max(c.From, d.From, n.Since) < min(c.To, d.To)
		}
		claimed := func(s rules.Step) bool {
			return isKnownClaim(&s) && s.Place < n.Since && n.CellOf(&s) == int(c.Cell)
		}
		return slices.ContainsFunc(old, beside) && !slices.ContainsFunc(n.steps, claimed)
	})
}

// isKnownClaim reports whether a step begins with a claim that is no guess. Release 0.2 made summaries
// of epoch 0 from the takes that it read again.
func isKnownClaim(s *rules.Step) bool {
	return s.Kind == event.Claim && (s.Flags&rules.Summary == 0 || s.Epoch == 0)
}

// misleads reports whether a step is a summary that may be wrong about some covers of its name.
func (n summarised) misleads(s *rules.Step, covers []rules.Cover) bool {
	if s.Flags&rules.Summary == 0 {
		return false
	}
	given, heard := uint8(0), false
	for i := range n.steps {
		if later := &n.steps[i]; later.Flags&(rules.Summary|rules.StandIn) == 0 && later.Place >= s.Place {
			if isKnownClaim(later) && n.CellOf(later) == n.CellOf(s) {
				return false
			}
			given, heard = given|later.Given, heard || later.Host == s.Host && later.Place < n.Since
		}
	}
	runs := s.Stop == 0 && !rules.IsStop(s.Kind) && s.Until+s.Reach() > n.Since
	lacksItsSize := func(c rules.Cover) bool { return !c.Sized() && s.Sized() && int(c.Cell) != n.CellOf(s) }
	return s.Flags&rules.Borrowed != 0 && s.Given&^given != 0 || slices.ContainsFunc(covers, lacksItsSize) ||
		n.wasSought && runs && !heard // its last event may have raced a stop
}
