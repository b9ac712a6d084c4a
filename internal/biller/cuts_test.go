package biller

import (
	"fmt"
	"regexp"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billdb"
	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/biller/core"
	"github.com/larchpoint/plimsoll/internal/biller/witness"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
	"github.com/larchpoint/plimsoll/reader"
)

// wantWindows is wantAlike for a database that must be closed to the end.
func (f *cutFleet) wantWindows(config Config, want []billdb.Window) {
	f.Helper()
	if closed := closedOf(f.T, config); closed != f.h.End {
		f.Fatalf("it is closed through %v of %v", closed, f.h.End)
	}
	f.wantAlike(config, want)
}

// wantAlike fails unless each of a database's windows has the events and passed hosts of another's.
func (f *cutFleet) wantAlike(config Config, want []billdb.Window) {
	f.Helper()
	for _, w := range f.windows(config.DB) {
		at := slices.IndexFunc(want, func(other billdb.Window) bool { return other.Start == w.Start })
		if at >= 0 && (w.Tally != want[at].Tally || !slices.Equal(w.Passed, want[at].Passed)) {
			f.Fatalf("it has\n%+v\nin place of\n%+v", w, want[at])
		}
	}
}

var suggestedFrom = regexp.MustCompile(`start with --from (\S+)`)

// Retention has cut the log at each of several points of an absence.
func TestBug5007ANewDatabaseClosesNoWindowWhoseCutIsGone(t *testing.T) {
	inStall(t, func(s *stalled) {
		first := atCutoff(tempDB(s.T))
		s.runAt(first, s.h.End)
		want, tried := s.windows(first.DB), 0
		for i, page := range s.cut[0].Pages {
			if len(page.Cuts) == 0 || page.Cutoff.Window(s.h.Window) <= page.Watermark || page.Cutoff >= s.h.End.Add(-2*s.h.Window) || tried == 4 {
				continue
			}
			tried++
			late, c := atCutoff(tempDB(s.T)), s.cellsAt(s.h.End)[0]
			late.Intent, c.dropped = witness.Replace, uint64(i+1)
			for err := runFor(s.T, late, c); err != nil; err = runFor(s.T, late, c) {
				advice := suggestedFrom.FindStringSubmatch(err.Error())
				if advice == nil {
					s.Fatal(err)
				}
				s.wantAlike(late, want)
				late.DB = tempDB(s.T).DB // a window may lack an event that landed early, although the one before it did not
				testkit.Check(s, late.From.UnmarshalText([]byte(advice[1])))
			}
			s.wantWindows(late, want)
		}
		if tried == 0 {
			s.Error("no cut passes a host")
		}
	})
}

// In every other history, retention has dropped the cuts by the time of the change.
func TestBug5008TheCutoffEndsAQuietStallWithTheWindowsCuts(t *testing.T) {
	t.Parallel()
	tried := 0
	for seed := uint64(0); tried < 8; seed++ {
		synctest.Test(t, func(t *testing.T) {
			f := newCutFleet(t, sparse(seed), seed)
			stall, ok := f.quietStall()
			if !ok {
				return
			}
			tried++
			config := tempDB(t)
			if closed := f.runAt(config, stall); tried%2 == 0 {
				c := f.cellsAt(stall)[0]
				c.dropped = uint64(len(c.pages) - 1)
				testkit.Check(t, runFor(t, atCutoff(config), c))
				if changes := f.pin(config.DB).CloseAt; len(changes) > 0 || closedOf(t, config) != closed {
					t.Fatalf("with no cuts, it makes the changes %+v", changes)
				}
			}
			f.runAt(atCutoff(config), stall)
			f.runAt(atCutoff(config), f.h.End)
			whole := Config{DB: tempDB(t).DB, AtCutoff: true, Intent: witness.Replace}
			f.runAt(whole, f.h.End)
			f.wantWindows(config, f.windows(whole.DB))
		})
	}
}

// sparse has a few hosts in one cell, which save an event in few of the windows.
func sparse(seed uint64) billingtest.History {
	r, h := testkit.Rand(seed), billingtest.History{Cells: 1, Window: time.Minute, End: minute(20)}
	for host := range 4 {
		j := billingtest.Journal{Producer: event.Producer{Host: fmt.Sprint("h", host), Epoch: 1}}
		for n := r.IntN(3); n < 19; n += 1 + r.IntN(8) {
			j.Events = append(j.Events, event.Event{Type: event.Claim, Tenant: "t", Sandbox: fmt.Sprint(host, "-", n), Time: minute(n) + 1})
		}
		h.Journals = append(h.Journals, j)
	}
	return h
}

// quietStall returns a cutoff at which the first cell has cut the watermark's window before it landed any later event.
func (f *cutFleet) quietStall() (cutoff event.Time, ok bool) {
	var before reader.Page
	latest := event.Unset
	for _, page := range f.cut[0].Pages {
		start := page.Watermark.Window(f.h.Window)
		if start > before.Watermark && latest < start && before.Cutoff >= start.Add(f.h.Window) && page.Cutoff > before.Cutoff && page.Cutoff < f.h.End-1 {
			return page.Cutoff, true
		}
		before, latest = page, max(latest, slices.Max(page.Batches[0].Times))
	}
	return event.Unset, false
}

// recoverStalled bills up to the cut, and then recovers the cell from a survivor with so many pages, with those bills.
// It returns how far those are closed.
func (s *stalled) recoverStalled(config Config, pages int) event.Time {
	closed, m := s.runAt(config, s.stall.End), s.memories[0]
	m.BilledThrough, m.LateThrough = closed, closed+1
	if pages > 0 {
		m.SurvivorCutoff = s.cut[0].Pages[pages-1].Cutoff
	}
	s.recover(0, pages, closed, config.DB)
	return closed
}

// Bug 5009 is the database that follows.
func TestBug5011OnlyTheDatabaseThatClosedThemGoesOnFromWindowsWhoseCutsAreLost(t *testing.T) {
	for _, lost := range []bool{true, false} {
		t.Run(fmt.Sprint("lost=", lost), func(t *testing.T) {
			inStall(t, func(s *stalled) {
				config, survivor := atCutoff(tempDB(s.T)), len(s.cellsAt(s.stall.End)[0].pages)
				s.runAt(config, s.at)
				restore := backUp(s.T, config)
				if lost {
					survivor = len(s.cellsAt(s.at)[0].pages)
				}
				closed, cells := s.recoverStalled(config, survivor), func() []source { return sourcesOf(s.cellsAt(s.h.End)) }
				following, replacement := atCutoff(tempDB(s.T)), atCutoff(tempDB(s.T))
				following.From, replacement.Intent = closed, witness.Replace
				if lost {
					wantRefusal(s.T, runFor(s.T, following, cells()...), "twice or never")
				}
				s.runAt(config, s.h.End)
				s.check(config.DB)
				want := s.windows(config.DB)
				restore()
				for _, other := range []Config{config, replacement} {
					if lost {
						wantRefusal(s.T, runFor(s.T, other, cells()...), "--accept-loss "+closed.String())
						if now := closedOf(s.T, other); now > s.stall.Start {
							s.Fatalf("it has closed through %v", now)
						}
						continue
					}
					s.runAt(other, s.h.End)
					s.wantWindows(other, want)
				}
				replacement.From = closed.Add(s.h.Window)
				s.runAt(replacement, s.h.End)
				s.wantWindows(replacement, want)
				config.AcceptLoss = closed
				s.runAt(config, s.h.End)
			})
		})
	}
}

func TestBug5010AWindowThatIsProvenWithoutBilledEventsStopsADatabaseThatNeverHadThem(t *testing.T) {
	inStall(t, func(s *stalled) {
		config := atCutoff(tempDB(s.T))
		closed, pages := s.runAt(config, s.stall.End), s.cut[0].Pages
		var lacking *cell.Manifest
		for i := len(s.cellsAt(s.stall.End)[0].pages); lacking == nil; i++ {
			if len(pages[i].Sealed) > 0 {
				lacking = &pages[i].Sealed[0]
			}
		}
		lacking.Resealed, lacking.Losses = true, make([]cell.Loss, 1)
		s.memories[0].BilledThrough, s.memories[0].BilledDigest = s.h.End, new(lacking.Digest+1)
		wantRefusal(s.T, runFor(s.T, config, s.cellsAt(s.h.End)[0]), "lacks events that those had")
		config.AcceptLoss = s.h.End
		s.runAt(config, s.h.End)
		listed := false
		for _, u := range unresolvedIn(s.T, config.DB) {
			listed = listed || u.Detail == core.WrittenOff && u.For == lacking.Start
		}
		if !listed || lacking.End > closed {
			s.Errorf("the window at %v, which had closed by %v, is listed: %v", lacking.Start, closed, listed)
		}
	})
}
