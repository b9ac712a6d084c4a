package rules

import "github.com/larchpoint/plimsoll/event"

// The margin around a step that is Apart allows for other hosts' clocks, and for events that have yet to come. Events that its
// own journal has already given need none, if they follow it in both place and seq.

// IsOneJournal reports whether steps are all of one journal, and no rule leaves out or dates anew any of their events.
func IsOneJournal(steps []Step, unlabelled event.Time) bool {
	for i := range steps {
		s := &steps[i]
		if s.Host != steps[0].Host || s.Epoch != steps[0].Epoch || s.Boot != Untracked || s.Down != event.Unset {
			return false
		}
		if s.Flags&^(StandIn|Archived) != 0 || s.Marks&Forced != 0 || s.MayBeAssumed(unlabelled) {
			return false
		}
	}
	return true
}

// FindParting sorts the steps of one journal by place. It returns the last that is placed by a limit, and that all the
// earlier ones precede and all the later ones follow, in both place and seq. It returns 0 if there is none.
func FindParting(steps []Step, limit event.Time) int {
	SortByPlace(steps)
	var partings []int // so far; their seqs rise
	last, lastSeq := event.Unset, event.Seq(0)
	for i := range steps {
		s := &steps[i]
		for len(partings) > 0 && s.Seq < steps[partings[len(partings)-1]].Seq {
			partings = partings[:len(partings)-1]
		}
		if last < s.Place && s.Place <= limit && lastSeq < s.Seq {
			partings = append(partings, i)
		}
		last, lastSeq = max(last, s.Last()), max(lastSeq, s.LastSeq)
	}
	if len(partings) == 0 {
		return 0
	}
	return partings[len(partings)-1]
}
