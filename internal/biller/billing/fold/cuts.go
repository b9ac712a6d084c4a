package fold

import (
	"cmp"
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/rules"
)

// The Grid's grains suit a small fleet. A large one has too many events in a grain to keep them in memory, or to bill them
// after the window has ended. So the Folder cuts a grain wherever enough events have gathered, and more and more often
// toward the window's end. A cut always lies beyond every time that has been folded, so no step has to be divided.

const (
	// defaultCutEvents is Config.CutEvents when that is 0. So many take a core about 50 ms to bill.
	defaultCutEvents = 100_000
	// furthestCut is how far ahead of the lowest watermark a cut is of use. Beyond it, slices wait anyway, and fewer cost less.
	furthestCut = 30 * rules.Slack
	// shortestRest is the least of a grain that is worth a slice of its own. Hosts send about that often.
	shortestRest = rules.Slack / 5
)

// GrainAt returns the grain that has t, as the cuts have divided it.
func (s *slicer) GrainAt(t event.Time) (start, end event.Time) {
	start, end = s.Grid.GrainAt(t)
	later, _ := slices.BinarySearch(s.cuts, t+1)
	if later > 0 {
		start = max(start, s.cuts[later-1])
	}
	if later < len(s.cuts) {
		end = min(end, s.cuts[later])
	}
	return start, end
}

// next returns the start of the grain after the one that has t.
func (s *slicer) next(t event.Time) event.Time {
	_, end := s.GrainAt(t)
	return end
}

// GrainAt returns the grain that has t. Every slice begins and ends where a grain does.
func (f *Folder) GrainAt(t event.Time) (start, end event.Time) { return f.slicer.GrainAt(t) }

// Cut has a slice end at a time. Nothing may have been folded yet.
func (f *Folder) Cut(at event.Time) {
	f.slicer.cuts = append(f.slicer.cuts, at)
	f.slicer.owners[at] = at
}

// CutIfDue ends the latest grain now, if it has enough events. No cell has shown an event or a watermark beyond shown.
// A biller that is behind cuts only long grains, since short ones would slow its catching up.
func (f *Folder) CutIfDue(shown event.Time, behind bool) {
	at := max(shown, f.sealed) + 1
	start, end := f.GrainAt(at)
	if start > f.uncutFrom {
		f.uncutFrom, f.uncut = start, 0
	}
	ofWindow := f.config.windowOf(at) + f.config.Length - at
	if at == start || at > f.slicer.low+furthestCut || !f.isWorthCutting(at-start, end-at, ofWindow, behind) {
		return
	}
	f.slicer.cuts = append(f.slicer.cuts, at)
	f.uncutFrom, f.uncut = at, 0
}

// isWorthCutting decides on a grain that has lasted so long, given what is left of the grain and of its window.
func (f *Folder) isWorthCutting(lasted, ofGrain, ofWindow event.Time, behind bool) bool {
	// Each slice reads every sandbox's entry in the directory, which costs less than an event does for every 32nd.
	const bytesPerSandbox, sandboxesPerEvent = 128, 32
	// Far from the end, a slice should have three events for each sandbox, since a run of renews costs no more than one renew.
	const longerFarFromTheEnd = 3 * sandboxesPerEvent
	sandboxes := int(f.config.Budget.Sandboxes.Load() / bytesPerSandbox)
	enough := max(cmp.Or(f.config.CutEvents, defaultCutEvents), sandboxes/sandboxesPerEvent)
	switch {
	case f.uncut < enough || ofGrain < shortestRest || 4*ofGrain < lasted && ofGrain < ofWindow:
		return false
	case f.uncut >= longerFarFromTheEnd*enough && (ofWindow > lasted || behind) || f.lacksRoomToSeal(sandboxes):
		return true
	}
	// A cut three fifths of the way to the end lets each slice be billed before the next is sealed, on the cores that folding leaves.
	return 2*lasted >= 3*ofWindow && !behind
}

// lacksRoomToSeal reports whether the latest grain's renewals would fill the memory once they are filed, and shorter slices would help.
func (f *Folder) lacksRoomToSeal(sandboxes int) bool {
	const bytesPerRenewal = 80
	free := f.room() - f.bytes() + f.stuck + f.config.Budget.MaxBytes/6 // no closed window's lines wait at such a time
	return f.uncut >= sandboxes && !f.config.Budget.Crowded.Load() && int64(sandboxes)*bytesPerRenewal > free
}

// forgetCuts drops the cuts within the sealed slices. The Folder's own start stays, as it tells old events from late ones.
func (f *Folder) forgetCuts() {
	f.slicer.cuts = slices.DeleteFunc(f.slicer.cuts, func(cut event.Time) bool { return f.from < cut && cut < f.sealed })
}
