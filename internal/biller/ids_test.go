package biller

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/witness"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
	"github.com/larchpoint/plimsoll/reader"
)

// These tests run in simulated time. runFor takes longer than a cell takes a stopped biller to be running.

// stalled is one cell, with a host that has been away for more than a window.
type stalled struct {
	*cutFleet
	stall cell.Cut
	at    event.Time // the start of the window that waits for that host
}

func inStall(t *testing.T, test func(*stalled)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, cut := stalledFleet(t, 1)
		f.memories[0].Level = cell.FourthLevel
		test(&stalled{f, cut, cut.CompleteThrough.Window(f.h.Window)})
	})
}

// runAt runs a biller for a while, once the cutoff has reached a time, and returns how far it has closed.
func (f *cutFleet) runAt(config Config, cutoff event.Time) event.Time {
	f.Helper()
	testkit.Check(f, runFor(f.T, config, sourcesOf(f.cellsAt(cutoff))...))
	time.Sleep(2 * registerInterval)
	return closedOf(f.T, config)
}

func atCutoff(config Config) Config {
	config.AtCutoff = true
	return config
}

func TestBug5120AFlagThatIsPutBackEndsTheStall(t *testing.T) {
	inStall(t, func(s *stalled) {
		config := tempDB(s.T)
		s.runAt(atCutoff(config), s.stall.Start)
		restore := backUp(s.T, config)
		if closed := s.runAt(config, s.stall.Start); s.runAt(config, s.stall.End) != closed {
			s.Fatal("the bills do not stall without the flag")
		}
		if closed := s.runAt(atCutoff(config), s.stall.End); closed < s.stall.End {
			s.Fatalf("with the flag back, it is closed through %v of %v", closed, s.stall.End)
		}
		changes := s.pin(config.DB).CloseAt
		restore()
		s.runAt(atCutoff(config), s.h.End)
		if s.check(config.DB); !slices.Equal(s.pin(config.DB).CloseAt, changes) {
			s.Errorf("the changes were %+v, and after a restore are %+v", changes, s.pin(config.DB).CloseAt)
		}
	})
}

func TestBug5005AFlagThatIsTakenOutPassesNoHost(t *testing.T) {
	inStall(t, func(s *stalled) {
		config, calm := tempDB(s.T), s.cellsAt(s.stall.End)
		calm[0].pages = calm[0].pages[:slices.IndexFunc(calm[0].pages, func(p reader.Page) bool { return p.Cutoff.Window(s.h.Window) > p.Watermark })]
		last := calm[0].pages[len(calm[0].pages)-1]
		calm[0].watermark, calm[0].cutoff = last.Watermark, last.Cutoff
		for _, flag := range []bool{false, true, false, true, false} {
			config.AtCutoff = flag
			testkit.Check(s, runFor(s.T, config, calm[0]))
		}
		if s.runAt(config, s.h.End); s.check(config.DB) > 0 {
			s.Errorf("hosts are passed, and the changes are %+v", s.pin(config.DB).CloseAt)
		}
	})
}

func TestBug5121TheCutoffEndsAStallOfADatabaseThatWasOnceBilledByTenant(t *testing.T) {
	inStall(t, func(s *stalled) {
		config := tempDB(s.T)
		s.runAt(Config{DB: config.DB, ByTenant: true}, s.stall.End)
		if closed := s.runAt(atCutoff(config), s.stall.End); closed < s.stall.End {
			s.Fatalf("it is closed through %v of %v", closed, s.stall.End)
		}
		s.runAt(atCutoff(config), s.h.End)
		s.check(config.DB)
	})
}

func TestBug5004ACopyChangesTheSettingOnlyOnceItsOriginalIsRemoved(t *testing.T) {
	inStall(t, func(s *stalled) {
		original, copied := tempDB(s.T), tempDB(s.T)
		s.runAt(original, s.stall.End)
		copyDB(s.T, original.DB, copied.DB)
		position := s.memories[0].Readers[0].Name
		for _, config := range []Config{atCutoff(copied), atCutoff(copied), original} {
			if closed := s.runAt(config, s.stall.End); closed != s.at {
				s.Fatalf("%+v is closed through %v, and should wait at %v", config, closed, s.at)
			}
		}
		s.memories[0].register(position, nil)
		if closed := s.runAt(atCutoff(copied), s.stall.End); closed < s.stall.End {
			s.Fatalf("a database that has moved is closed through %v of %v", closed, s.stall.End)
		}
	})
}

// cutOffCell answers no request for its testimony while it is away, and goes on with its stream.
type cutOffCell struct {
	*gatedCell
	away atomic.Bool
}

func (c *cutOffCell) Witness(ctx context.Context, request cell.WitnessRequest) (cell.Testimony, error) {
	if c.away.Load() {
		return cell.Testimony{}, cell.Errorf(cell.Unavailable, "cut off")
	}
	return c.gatedCell.Witness(ctx, request)
}

func TestBug5002ATwinThatWasCutOffClosesNothingUntilItHasHeardOfChanges(t *testing.T) {
	inStall(t, func(s *stalled) {
		first, second := tempDB(s.T), atCutoff(tempDB(s.T))
		second.Intent = witness.Second
		s.runAt(atCutoff(first), s.stall.Start)
		link := &cutOffCell{gatedCell: &gatedCell{fakeCell: s.cellsAt(s.h.End)[0]}}
		link.through.Store(int64(event.Unset))
		ctx, stop := context.WithCancel(s.Context())
		var twin sync.WaitGroup
		twin.Go(func() {
			if err := run(ctx, second, []source{link}); ctx.Err() == nil {
				s.Error(err)
			}
		})
		time.Sleep(registerInterval)
		link.away.Store(true)
		s.runAt(first, s.stall.Start)
		link.through.Store(int64(event.MaxTime))
		time.Sleep(registerInterval)
		link.away.Store(false)
		time.Sleep(2 * registerInterval)
		stop()
		twin.Wait()
		s.check(second.DB)
		if one, two := s.pin(first.DB), s.pin(second.DB); one.IDPrefix != two.IDPrefix || len(one.CloseAt) != 2 || !slices.Equal(one.CloseAt, two.CloseAt) {
			s.Errorf("the first has %+v, and its twin %+v", one, two)
		}
	})
}

func TestBug5003ADatabaseThatFollowsAnotherWithFewerCellsGoesByItsChanges(t *testing.T) {
	t.Parallel()
	for _, wasAtCutoff := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			f, cut := stalledFleet(t, 2)
			old, next := Config{DB: tempDB(t).DB, AtCutoff: wasAtCutoff}, Config{DB: tempDB(t).DB, AtCutoff: !wasAtCutoff}
			next.From = f.runAt(old, cut.End)
			testkit.Check(t, runFor(t, next, f.cellsAt(f.h.End)[1]))
			was, is := f.pin(old.DB), f.pin(next.DB)
			if is.IDPrefix == was.IDPrefix || is.CloseAt.Last(next.From-1).Cutoff != wasAtCutoff || is.CloseAt.Last(event.MaxTime).Cutoff == wasAtCutoff {
				t.Errorf("from %v, %+v follows %+v", next.From, is, was)
			}
		})
	}
}

func TestBug5124ACellThatOnlyACopyHasAddedDoesNotStopTheOriginal(t *testing.T) {
	t.Parallel()
	for _, besideIt := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			f, original, copied := newFleet(twoTenants(6, []int{0}, []int{3})), tempDB(t), tempDB(t)
			f.bill(t, original, minute(2), 0)
			copyDB(t, original.DB, copied.DB)
			copied.AddCells = []string{second}
			f.bill(t, copied, minute(2), 0, 1)
			if time.Sleep(time.Second); besideIt {
				f.bill(t, original, minute(3), 0)
			}
			if time.Sleep(3 * registerInterval); !besideIt { // it may have moved there, and been restored here
				position := f.memories[1].Readers[0].Name
				wantRefusal(t, runFor(t, original, f.cells(f.h.End, 0)[0]), "DELETE /v1/readers/"+position)
				f.memories[0].register(position, nil)
			}
			testkit.Check(t, runFor(t, original, f.cells(f.h.End, 0)[0]))
			if closed := closedOf(t, original); closed != f.h.End {
				t.Errorf("the original is closed through %v", closed)
			}
		})
	}
}
