package journal

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/badsector"
	"github.com/larchpoint/plimsoll/internal/agent/journal/dedupe"
	"github.com/larchpoint/plimsoll/internal/agent/journal/retryid"
	"github.com/larchpoint/plimsoll/internal/agent/journal/wal"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// neverAgain fails unless a retry is a duplicate, or is refused as too old.
func (r *rig) neverAgain(e event.Event) {
	r.t.Helper()
	if saved, err := r.try(e); err == nil && !saved[0].Duplicate || err != nil && cell.CodeOf(err) != cell.Invalid {
		r.t.Fatalf("the retry got %+v and %v", saved[0], err)
	}
}

func identified(id string, t event.Time) event.Event {
	e := renews(1)[0]
	e.ID, e.Time = id, t
	return e
}

// fillIDFile saves enough ids for a file, and has it written.
func (r *rig) fillIDFile(name string) {
	r.save(withIDs(name, renews(retryid.InMemory+5000))...)
	for r.NextIDJob().do() {
	}
}

func TestP1ASlowClockLetsNoForgottenIDThrough(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	a := newAway(t, 1)
	a.wait(time.Minute)
	e := identified("meter", a.truth)
	a.save(e)
	for i := range 2 {
		a.fillIDFile(fmt.Sprint(i, "-"))
		a.wait(13 * time.Hour)
	}
	a.must(a.Trim(a.now))
	for i, happen := range []func(){
		func() { a.now.Wall = a.now.Wall.Add(-3 * time.Hour) },
		func() { a.now.Wall = e.Time.Add(time.Minute) }, // it has not shown the retry's time since the step
		func() { a.reboot(0) },
		func() { a.reboot(-48 * time.Hour) },
		func() { a.reboot(-8 * time.Hour) },
	} {
		happen()
		read := a.now.Wall
		a.wait(time.Second)
		a.save(identified(fmt.Sprint("fresh", i), read))
		a.refuses(cell.Invalid, e)
	}
}

func TestP1AHoldsTokenLetsNoForgottenIDThrough(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	a := newAway(t, 1)
	hold, err := a.Hold(0, a.now)
	a.must(err)
	e := identified("meter", event.Unset)
	e.Hold = hold.Token
	a.save(e)
	for i := range 2 {
		a.fillIDFile(fmt.Sprint(i, "-"))
		a.wait(13 * time.Hour)
	}
	a.must(a.Trim(a.now))
	a.refuses(cell.Invalid, e)
}

func TestP1IDsThatDamageTakesLetNoRetryThrough(t *testing.T) {
	const log = "/j/ids-0000000001.log"
	for name, spoil := range map[string]func(r *rig){
		"first frame": func(r *rig) { r.disk.FlipBitAt(log, 60) },
		"last frame":  func(r *rig) { r.disk.FlipBitAt(log, 160) },
		"zeroed":      func(r *rig) { r.must(writeAt(r.disk, log, make([]byte, badsector.PageBytes), 0)) },
		"deleted":     func(r *rig) { r.must(r.disk.Remove(log)) },
		"last frame, and no limits, as 0.2.0 left it": func(r *rig) {
			r.disk.FlipBitAt(log, 160)
			r.must(r.disk.Remove(r.disk.Paths()[slices.IndexFunc(r.disk.Paths(), func(p string) bool { return strings.HasSuffix(p, ".limits") })]))
		},
	} {
		for _, down := range []time.Duration{time.Second, 3 * time.Hour} {
			t.Run(fmt.Sprint(name, " ", down), func(t *testing.T) {
				r := newRig(t, 1)
				events := []event.Event{identified("a", start), identified("b", start+1)}
				r.save(events[0])
				r.save(events[1])
				r.land()
				r.dropLanded(1)
				r.pass(time.Second)
				r.must(r.Close())
				spoil(r)
				r.elapse(down)
				for i := range 3 {
					r.reopen()
					r.neverAgain(events[0])
					r.neverAgain(events[1])
					r.save(identified(fmt.Sprint("fresh", i), r.now.Wall))
					if down > time.Hour { // it happened while the agent was down, and so was never saved
						r.save(identified(fmt.Sprint("missed", i), start.Add(time.Hour)))
					}
					r.pass(time.Second)
					r.disk.Crash()
				}
			})
		}
	}
}

func TestP1AnIDWhoseRecordAndLogAreBothLostLetsNoRetryThrough(t *testing.T) {
	r := newRig(t, 1)
	e := identified("a", start)
	r.save(e)
	r.land()
	r.pass(time.Second)
	r.disk.FlipBitAt(r.log.Path(r.log.Active()), wal.HeaderBytes+5)
	r.disk.CrashKeeping(0)
	r.reopen()
	r.refuses(cell.Invalid, e)
}

// The journal keeps the right time, and its caller reads the wall clock.
func TestP1ARetryThatAWrongClockHasDatedIsJudgedByItsTrueTime(t *testing.T) {
	for _, off := range []time.Duration{time.Hour, -time.Hour} {
		r := newRig(t, 1)
		r.now.Wall = r.now.Wall.Add(off)
		e := identified("a", r.now.Wall)
		r.save(e)
		r.elapse(time.Second)
		r.now.Wall = r.now.Wall.Add(-off)
		r.pass(time.Second)
		r.disk.FlipBitAt(r.log.Path(r.log.Active()), wal.HeaderBytes+5)
		r.disk.CrashKeeping(0)
		r.reopen()
		r.neverAgain(e)
		r.save(identified("fresh", r.now.Wall))
	}
}

func TestAPowerCutAfterEventsWithNoIDsShortensNoHorizon(t *testing.T) {
	for seed := range testkit.Seeds(uint64(8)) {
		r := newRig(t, seed)
		r.save(identified("a", start))
		for range 3 {
			r.save(renews(wal.SegmentEvents)...)
			r.land()
			r.dropLanded(1 << 40)
		}
		for range 2 {
			r.pass(time.Minute)
			r.disk.Crash()
			if r.reopen(); r.IDHorizon(r.now) != DefaultMaxLate {
				t.Fatalf("seed %d: the horizon is %v", seed, r.IDHorizon(r.now))
			}
		}
	}
}

func TestP1IDsFromAFastClockAreTheLastToMakeWay(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	r := newRig(t, 1)
	e := identified("ahead", start.Add(10*time.Hour))
	r.save(e)
	for i := range 3 {
		r.fillIDFile(fmt.Sprint(i, "-"))
	}
	r.pass(time.Hour)
	if !r.ids.Shorten(r.now.Wall) {
		t.Fatal("no file made way")
	}
	r.neverAgain(e)
}

// Each commit takes 90 bytes of the log of ids, where a file takes 36 for an id.
func TestSingleAppendsWithIDsNeverFillASmallJournal(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	r := newRig(t, 1, func(o *Options) { o.MaxBytes = 16 << 20 })
	for n := range 700_000 {
		if _, err := r.try(identified(fmt.Sprint(n), event.Unset)); err != nil {
			t.Fatalf("after %d events, all landed: %v", n, err)
		}
		if n%500 == 0 {
			r.land()
			r.pass(25 * time.Second)
			r.must(r.Trim(r.now))
			for r.NextIDJob().do() {
			}
			if r.ids.Bytes() > retryid.MinBudget {
				t.Fatalf("after %d events the ids take %d bytes", n, r.ids.Bytes())
			}
		}
	}
}

func TestIDsFromALargerBudgetDoNotFillASmallerOneForGood(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	r := newRig(t, 1)
	for i := range 4 { // which are merged into a file that must stay until more follow it
		r.save(withIDs(fmt.Sprint(i, "-"), renews(260_000))...)
		for r.NextIDJob().do() {
		}
	}
	r.land()
	r.must(r.Close())
	r.options.MaxBytes = 16 << 20
	r.reopen()
	r.pass(time.Hour)
	r.save(identified("new", event.Unset))
}

// The lost id was itself dated by a wrong clock, so its time says nothing of how old it is.
func TestP1AnIDThatAWrongClockDatedAndDamageTookLetsNoRetryThrough(t *testing.T) {
	for _, off := range []time.Duration{-time.Hour, time.Hour} {
		t.Run(off.String(), func(t *testing.T) {
			a := newAway(t, 1)
			a.reboot(off)
			a.must(a.settle())
			e := identified("a", a.now.Wall)
			a.save(e)
			a.wait(time.Second)
			a.NoteAlive(a.now)
			a.must(a.Close())
			a.disk.FlipBitAt(a.log.Path(a.log.Active()), wal.HeaderBytes+5)
			a.must(a.disk.Remove("/j/ids-0000000001.log"))
			if off > 0 { // nothing is left of that clock
				a.loseSpells()
				a.now.Wall = a.truth
			}
			a.reopen()
			a.neverAgain(e)
			a.save(identified("fresh", a.now.Wall))
		})
	}
}

func TestATimeAheadIsMovedAfterDamageTookAnID(t *testing.T) {
	a := newAway(t, 1)
	a.save(identified("lost", a.now.Wall))
	a.must(a.Close())
	a.disk.FlipBitAt(a.log.Path(a.log.Active()), wal.HeaderBytes+5)
	a.must(a.disk.Remove("/j/ids-0000000001.log"))
	a.reopen()
	a.must(a.settle())
	a.wait(12 * time.Second)
	a.save(identified("now", a.now.Wall))
	if saved := a.save(identified("ahead", a.now.Wall.Add(90*time.Second)))[0]; !saved.Moved {
		t.Errorf("it is saved as %+v", saved)
	}
}

func TestP1OnlyTheFutureTimesThatLostIDsHadAreRefused(t *testing.T) {
	for _, others := range []int{0, 3 * dedupe.MaxAheadSpans} {
		a := newAway(t, 1)
		a.save(identified("first", a.now.Wall))
		var lost []event.Event
		for i := range others + 1 {
			lost = append(lost, identified(fmt.Sprint(i), a.now.Wall.Add(time.Hour+time.Duration(i*i%97)*time.Second)))
		}
		offset := a.log.Active().Bytes()
		a.save(lost...)
		a.disk.Crash()
		a.disk.FlipBitAt(a.log.Path(a.log.Active()), offset+wal.HeaderBytes+5)
		_ = a.disk.Remove("/j/ids-0000000001.log") // the power cut may have
		for life := range 2 {
			a.reopen()
			a.must(a.settle())
			a.wait(12 * time.Second)
			for _, e := range lost {
				if _, err := a.try(e); err == nil || !strings.Contains(err.Error(), "--max-skew") {
					t.Fatalf("a retry gets %v", err)
				}
			}
			for _, by := range []time.Duration{8 * time.Second, 90 * time.Second, 2 * time.Hour} {
				a.save(identified(fmt.Sprint(life, by), a.now.Wall.Add(by)), identified(fmt.Sprint(life, by, "again"), a.now.Wall.Add(by)))
			}
			a.must(a.Close())
		}
	}
}

// The first start finds the damaged record's ids only in their log, which no commit syncs.
func TestAPowerCutLongAfterDamageShortensNoHorizon(t *testing.T) {
	r := newRig(t, 1)
	old := identified("old", start)
	r.save(old)
	r.save(identified("sound", start))
	r.must(r.closeFiles())
	r.disk.FlipBitAt(r.log.Path(r.log.Active()), wal.HeaderBytes+5)
	r.reopen()
	r.pass(15 * time.Second)
	last := identified("last", r.now.Wall)
	r.disk.CrashKeeping(0)
	r.elapse(3 * time.Second)
	r.reopen()
	if saved := r.save(last, old); saved[0].Duplicate || !saved[1].Duplicate {
		t.Fatalf("the answers are %+v", saved)
	}
}
