package check

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/testing/truth"
)

// This file checks the cutoff: a cell's cuts against the events that a reader saw, and a biller's windows against both.

// Cutoff is what a violation of one of the cutoff's rules is listed under.
const Cutoff = "cutoff"

// lateRun is events of one batch and one window that are due in a later window.
type lateRun struct {
	Window // by their times
	event.Producer
	first    event.Seq
	earliest event.Time
	due      event.Time // the start of the window that they are due in
}

// DueWindow sums up the events that are due in one window of one cell.
type DueWindow struct {
	OnTime, Late Window
	Earliest     event.Time // the time of the earliest late event, if there is one
	// These are from the window's cut.
	CompleteThrough event.Time
	Passed          []cell.Passed `json:",omitzero"`
}

// Enrolled says that a producer enrolled on a page with this cutoff. The windows that end by then may have been cut without it.
type Enrolled struct {
	Producer event.Producer
	Cutoff   event.Time
}

// Cuts checks the cutoff in one cell's pages, from the first. It is safe for concurrent use.
type Cuts struct {
	violations *Violations
	window     time.Duration

	mu                sync.Mutex
	cutoff, watermark event.Time                    // of the last page
	uncut, cut        map[event.Time]*DueWindow     // by their starts
	enrolledBy        map[event.Producer]event.Time // the cutoff of the page on which each enrolled
	dropped           []Enrolled
}

// NewCuts returns a checker that reports to v.
func NewCuts(v *Violations, window time.Duration) *Cuts {
	return &Cuts{
		violations: v, window: window, uncut: map[event.Time]*DueWindow{}, cut: map[event.Time]*DueWindow{},
		enrolledBy: map[event.Producer]event.Time{},
	}
}

// Page takes the next page's events, and then its cuts.
func (s *Cuts) Page(page *Summary) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if page.cutoff < max(s.cutoff, page.watermark) {
		s.violations.Addf(Cutoff, "the cutoff is %s, after a cutoff of %s and with the watermark at %s", page.cutoff, s.cutoff, page.watermark)
	}
	for _, b := range page.batches {
		if due := max(b.earliest, b.cutoff); due < s.cutoff || b.cutoff > page.cutoff {
			s.violations.Addf(Cutoff, "%s: an event is due at %s, on a page that takes the cutoff from %s to %s", b.Producer, due, s.cutoff, page.cutoff)
		}
	}
	for _, n := range page.notices {
		switch n.Kind {
		case cell.NoticeEnrolled:
			s.enrolledBy[n.Producer] = page.cutoff
		case cell.NoticeDropped:
			s.dropped = append(s.dropped, Enrolled{n.Producer, s.enrolledBy[n.Producer]})
		}
	}
	for _, w := range page.onTime {
		entry(s.uncut, w.Start).OnTime.Add(w)
	}
	for _, late := range page.late {
		due := entry(s.uncut, late.due)
		due.Late.Add(late.Window)
		due.Earliest = min(cmp.Or(due.Earliest, late.earliest), late.earliest)
	}
	for _, c := range page.cuts {
		s.checkCut(c, page)
	}
	for start := range s.uncut {
		if start.Add(s.window) <= page.cutoff {
			s.violations.Addf(Cutoff, "window %s has due events that no cut covers at the cutoff %s", start, page.cutoff)
			delete(s.uncut, start)
		}
	}
	for _, late := range page.late {
		s.checkNamed(late)
	}
	s.cutoff, s.watermark = page.cutoff, page.watermark
}

func (s *Cuts) checkCut(c cell.Cut, page *Summary) {
	due := entry(s.uncut, c.Start)
	delete(s.uncut, c.Start)
	if c.End <= s.cutoff || c.End > page.cutoff || s.cut[c.Start] != nil {
		s.violations.Addf(Cutoff, "window %s was cut on a page that takes the cutoff from %s to %s", c.Start, s.cutoff, page.cutoff)
	}
	if c.Tally != due.OnTime.Tally || c.Late != due.Late.Tally {
		s.violations.Addf(Cutoff, "window %s: the cut has %+v and %+v late, and a reader saw %+v and %+v", c.Start, c.Tally, c.Late, due.OnTime.Tally, due.Late.Tally)
	}
	if c.CompleteThrough > min(c.End, page.watermark) || c.CompleteThrough < min(c.End, s.watermark) {
		s.violations.Addf(Cutoff, "window %s was cut as complete through %s, on a page that takes the watermark from %s to %s", c.Start, c.CompleteThrough, s.watermark, page.watermark)
	}
	due.CompleteThrough, due.Passed = c.CompleteThrough, c.Passed
	s.cut[c.Start] = due
}

// checkNamed checks that the cut of the late events' own window named their producer, at a bound and a seq before them.
// An epoch that enrolled after that cut is excused.
func (s *Cuts) checkNamed(late lateRun) {
	cut := cmp.Or(s.cut[late.Start], &DueWindow{})
	named := slices.ContainsFunc(cut.Passed, func(p cell.Passed) bool {
		return p.Producer == late.Producer && p.Bound <= late.earliest && p.LandedSeq < late.first
	})
	if !named && s.enrolledBy[late.Producer] < late.Start.Add(s.window) {
		s.violations.Addf(Cutoff, "%s: seq %d, at %s, landed after its window was cut, and the cut does not name it", late.Producer, late.first, late.earliest)
	}
}

// Dues is what one cell's reader saw of the cutoff.
type Dues struct {
	Windows map[event.Time]DueWindow // by their starts
	Cutoff  event.Time               // the windows that end by then have been cut
	Dropped []Enrolled               `json:",omitzero"` // when each dropped producer had enrolled
}

// Dues returns the windows that have a cut or due events.
func (s *Cuts) Dues() Dues {
	s.mu.Lock()
	defer s.mu.Unlock()
	d := Dues{Windows: map[event.Time]DueWindow{}, Cutoff: s.cutoff, Dropped: slices.Clone(s.dropped)}
	for _, windows := range []map[event.Time]*DueWindow{s.cut, s.uncut} {
		for start, w := range windows {
			d.Windows[start] = *w
		}
	}
	return d
}

// Events returns the events of each window, for CompareBills.
func (d Dues) Events() (all []Window) {
	for start, w := range d.Windows {
		due := Window{Start: start}
		due.Add(w.OnTime)
		due.Add(w.Late)
		all = append(all, due)
	}
	return all
}

// Marker is what a biller says of a closed window.
type Marker struct {
	Start, End, CompleteThrough event.Time
	Passed                      []cell.Passed `json:",omitzero"`
	PassedOmitted               int           `json:",omitzero"`
}

// CompareMarkers checks a biller's windows, which are in order, against its cells.
func CompareMarkers(v *Violations, markers []Marker, cells []Dues) {
	var before event.Time
	for _, m := range markers {
		if m.CompleteThrough < before || m.CompleteThrough > m.End {
			v.Addf(Cutoff, "window %s is complete through %s, and the one before it through %s", m.Start, m.CompleteThrough, before)
		}
		before = m.CompleteThrough
		proven, passed := m.End, map[cell.Passed]bool{}
		for _, c := range cells {
			for start, w := range c.Windows {
				if start >= m.End && w.Earliest != event.Unset && w.Earliest < m.CompleteThrough {
					v.Addf(Cutoff, "window %s is complete through %s, but an event of %s is due in window %s", m.Start, m.CompleteThrough, w.Earliest, start)
				}
			}
			proven = min(proven, cmp.Or(c.Windows[m.Start].CompleteThrough, m.End))
			for _, p := range c.Windows[m.Start].Passed {
				passed[p] = true
			}
		}
		if slices.ContainsFunc(cells, func(c Dues) bool { return c.Cutoff < m.End }) {
			continue
		}
		if want := proven.Window(m.End.Sub(m.Start)); m.CompleteThrough != want {
			v.Addf(Cutoff, "window %s is complete through %s, and its cuts through %s", m.Start, m.CompleteThrough, proven)
		}
		if len(m.Passed)+m.PassedOmitted != len(passed) || slices.ContainsFunc(m.Passed, func(p cell.Passed) bool { return !passed[p] }) {
			v.Addf(Cutoff, "window %s lists %d passed hosts, which are not the %d of its cuts", m.Start, len(m.Passed)+m.PassedOmitted, len(passed))
		}
	}
}

// CompareRows holds each billed row of the windows that end by until to what was due, and returns how many it compared.
func CompareRows(v *Violations, due, billed truth.Rows, until event.Time) (compared int) {
	tenants := slices.AppendSeq(slices.Collect(maps.Keys(due)), maps.Keys(billed))
	slices.Sort(tenants)
	for _, tenant := range slices.Compact(tenants) {
		for _, end := range due.Ends(billed, tenant) {
			if end > until {
				break
			}
			compared++
			if want, got := due[tenant][end], billed[tenant][end]; got != want {
				v.Addf("P9", "the row of %s for the window to %s has %v (values %d, sizes %d), and the events that were due give %v (%d, %d)",
					tenant, end, got, got.Values, got.SizesUS, want, want.Values, want.SizesUS)
			}
		}
	}
	return compared
}
