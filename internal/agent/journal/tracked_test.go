package journal

import (
	"encoding/json"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/dedupe"
	"github.com/larchpoint/plimsoll/internal/agent/journal/frames"
	"github.com/larchpoint/plimsoll/internal/agent/journal/level"
	"github.com/larchpoint/plimsoll/internal/agent/journal/lineage"
	"github.com/larchpoint/plimsoll/internal/agent/journal/recall"
	"github.com/larchpoint/plimsoll/internal/agent/journal/retryid"
	"github.com/larchpoint/plimsoll/internal/agent/journal/running"
	"github.com/larchpoint/plimsoll/internal/agent/journal/trackerid"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
	"github.com/larchpoint/plimsoll/internal/testing/eventtest"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func usage(id string) event.Event {
	return event.Event{ID: id, Type: event.Usage, Tenant: "acme", Sandbox: "sb", Values: []event.Value{{Name: "tokens", Amount: 7}}}
}

// withTerms returns a tracker's event for "sb". It is a change if it has a name for that.
func withTerms(kind event.Type, change string, gpus, leaseMS int64) event.Event {
	e := tracked(kind, "sb", event.Value{Name: event.LeaseMS, Amount: leaseMS}, event.Value{Name: event.VCPUMilli, Amount: 1000 * gpus})
	e.Sizes, e.Dimensions = []event.Value{{Name: "gpu", Amount: gpus}}, []event.Label{{Name: "gpu_type", Text: strings.Repeat("h", int(gpus))}}
	e.Change = strings.Repeat(change, event.ChangeBytes)
	return e
}

func (r *rig) stateVersion() byte { return testkit.Must(disk.ReadFile(r.disk, "/j/state"))[3] }

func TestAnEventOfLevel2WaitsForTheLevel(t *testing.T) {
	sized, placed := about(event.Claim, "sb"), about(event.Reap, "sb")
	sized.Sizes, placed.Dimensions = []event.Value{}, []event.Label{{Name: "region", Text: "eu"}}
	for _, e := range []event.Event{usage("u"), noted(event.Missing, "sb"), tracked(event.Renew, "sb"), sized, placed} {
		a, plain := newAway(t, 1), about(event.Claim, "other")
		plain.ID = "plain"
		a.refuses(cell.Level, plain, e)
		a.must(a.RaiseLevel(level.Tracked))
		a.must(a.RaiseLevel(level.First))
		a.reboot(0)
		if a.save(plain)[0].Duplicate || a.Level() != level.Tracked || a.stateVersion() == lineage.NewestVersion {
			t.Fatalf("the level is %d and the state has version %d, or the refusal spent an id", a.Level(), a.stateVersion())
		}
		a.save(e)
	}
}

func TestATrackersNameWaitsForLevel3(t *testing.T) {
	r, e := newRig(t, 1), tracked(event.Claim, "sb")
	e.Tracker = "k8s"
	r.must(r.RaiseLevel(level.Tracked))
	r.refuses(cell.Level, e)
	r.must(r.RaiseLevel(level.Named))
	r.save(e)
}

// Release 0.5 reads states up to version 4, and release 0.6 up to 5. Each may have left the state, at any level that it has heard of.
func TestBug5029NoReleaseOpensAJournalThatItWouldMisread(t *testing.T) {
	for known, want := range map[int]byte{level.First: 5, level.Tracked: 5, level.Named: 5, cell.FourthLevel: 6} {
		r := newRig(t, 1)
		r.must(r.RaiseLevel(known))
		raised := r.stateVersion()
		for _, name := range lineage.Files {
			r.must(disk.Replace(r.disk, "/j/"+name, frames.EncodeAs(4, r.State())))
		}
		if r.beDown(0); raised != want || r.stateVersion() != want {
			t.Errorf("at level %d the state has version %d, and an older one opens as version %d", known, raised, r.stateVersion())
		}
	}
}

func TestAFullDiskTakesTheLevel(t *testing.T) {
	a := newAway(t, 1)
	a.disk.SetCapacity(a.disk.Used())
	a.must(a.RaiseLevel(level.Tracked))
	if a.restart(); a.Level() != level.Tracked {
		t.Errorf("the level is %d", a.Level())
	}
}

func TestP1EveryFieldOutlastsAShiftACompactionAndARestart(t *testing.T) {
	for seed := range uint64(20) {
		a := newTracked(t, seed)
		a.must(a.RaiseLevel(cell.HighestLevel))
		a.reboot(time.Hour)
		var given []event.Event
		for i := range 100 {
			e := eventtest.AsGiven(eventtest.AnyEvent.Example(int(seed)*100 + i))
			e.ID, e.Time = "", event.Unset
			if e.Tracked { // two trackers cannot share a sandbox
				e.Tenant += e.Tracker
			}
			given = append(given, e.Clone())
			a.save(e)
			a.wait(time.Millisecond)
		}
		boot := a.Boot(a.now)
		a.must(a.CloseSegment())
		a.do(a.NextCompaction(0))
		a.must(a.settle())
		a.restart()
		got, _ := a.shipped(0)
		for i, want := range given {
			if want.Time, want.ReportedTime, want.ClockFault = got[i].Time, got[i].Time.Add(time.Hour), true; want.Tracked {
				want.Boot = boot
			}
			if !reflect.DeepEqual(got[i], want) {
				t.Fatalf("seed %d: event %d ships as\n%+v, want\n%+v", seed, i, got[i], want)
			}
		}
	}
}

func TestUsageAndNotesChangeNoList(t *testing.T) {
	a := newTracked(t, 1)
	a.save(withTerms(event.Claim, "a", 2, 30_000), about(event.Claim, "stopped"), about(event.Reap, "stopped"))
	a.reboot(0)
	want := a.Running()
	for range 3 {
		a.wait(2 * time.Second)
		for _, sandbox := range []string{"sb", "stopped", "new", ""} {
			meter := usage("")
			meter.Sandbox, meter.Dimensions = sandbox, []event.Label{}
			if a.save(meter); sandbox != "" {
				a.save(noted(event.Heard, sandbox), noted(event.Sign, sandbox), noted(event.Missing, sandbox))
			}
		}
		if got := a.Running(); !reflect.DeepEqual(got.Sandboxes, want.Sandboxes) || len(got.Sandboxes) != 1 {
			t.Fatalf("the list is %+v, want %+v", got, want)
		}
		a.restart()
	}
	a.save(about(event.Reap, "sb"))
	a.wantLastBilledAt(want.Sandboxes[0].Ended)
}

func TestTheListHasTheTermsOfTheLastChange(t *testing.T) {
	a := newTracked(t, 1)
	wantTerms := func(gpus, leaseMS int64) {
		t.Helper()
		want := withTerms(event.Renew, "", gpus, leaseMS)
		for _, filed := range []bool{false, false, true} {
			list := a.Running().Sandboxes
			if len(list) != 1 || !list[0].Tracked || list[0].VCPUMilli != 1000*gpus || list[0].LeaseMS != leaseMS ||
				!reflect.DeepEqual(list[0].Sizes.List(), want.Sizes) || !reflect.DeepEqual(list[0].Dimensions.List(), want.Dimensions) {
				t.Fatalf("the list is %+v, want %d GPUs and a lease of %d", list, gpus, leaseMS)
			}
			if filed {
				a.must(a.sandboxes.Save(a.history.End()))
			}
			a.restart()
		}
	}
	began := a.truth
	a.save(withTerms(event.Claim, "a", 1, 30_000))
	a.wait(time.Hour)
	a.save(withTerms(event.Renew, "", 1, 30_000))
	a.save(dated(withTerms(event.Renew, "b", 4, 30_000), a.truth.Add(-time.Minute))) // which that renew has overtaken
	wantTerms(4, 30_000)
	a.wait(time.Second)
	a.save(withTerms(event.Renew, "", 1, 9000)) // it had waited for the journal
	wantTerms(4, 9000)
	early := tracked(event.Hibernate, "sb")
	early.Change = "cccccccccccc"
	a.save(dated(withTerms(event.Renew, "d", 2, 9000), began.Add(time.Second)), dated(early, a.truth.Add(-2*time.Minute)))
	wantTerms(4, 9000)
	text := string(testkit.Must(json.Marshal(a.Running().Sandboxes[0])))
	if !strings.Contains(text, `"sizes":{"gpu":4},"dimensions":{"gpu_type":"hhhh"},"tracked":true`) {
		t.Errorf("it is listed as %s", text)
	}
}

func TestBug636TheListKeepsAResizeThatAnAssumedReapOvertook(t *testing.T) {
	a := newTracked(t, 1)
	a.save(withTerms(event.Claim, "a", 1, 30_000))
	a.wait(time.Minute)
	assumed := tracked(event.Reap, "sb")
	assumed.Labels = []event.Label{{Name: event.AssumedLabel, Text: "true"}}
	a.save(assumed)
	a.wait(time.Second)
	a.save(dated(withTerms(event.Renew, "b", 4, 30_000), a.truth.Add(-30*time.Second)), withTerms(event.Renew, "", 4, 30_000))
	if list := a.Running().Sandboxes; len(list) != 1 || list[0].VCPUMilli != 4000 || list[0].Sizes.List()[0].Amount != 4 {
		t.Errorf("the list is %+v, want the size of the resize", list)
	}
}

func TestASetIsKeptUnlessItIsReplaced(t *testing.T) {
	a := newTracked(t, 1)
	claim, clears := withTerms(event.Claim, "", 2, 1000), about(event.Renew, "sb")
	claim.Tracked, clears.Sizes = false, []event.Value{}
	for i, step := range []struct {
		e                 event.Event
		sizes, dimensions int
	}{{claim, 1, 1}, {about(event.Renew, "sb"), 1, 1}, {clears, 0, 1}} {
		a.wait(time.Second)
		a.save(step.e)
		if got := a.Running().Sandboxes[0]; len(got.Sizes.List()) != step.sizes || len(got.Dimensions.List()) != step.dimensions || got.Tracked {
			t.Errorf("after event %d it is %+v", i, got)
		}
	}
}

func TestBug637AMeterWithALocalIDHasItsContentAgainOnceItHasLanded(t *testing.T) {
	saved := usage("")
	saved.Time, saved.Dimensions = 1e15, []event.Label{{Name: "region", Text: "eu"}}
	landed := saved.Clone()
	saved.ID = trackerid.TimedID(running.NameOf(&saved), saved.Time, "meter")
	var w dedupe.Scratch
	if w.LandedContent(&landed, retryid.Key(saved.ID)) != w.ContentHash(&saved) {
		t.Error("a retry of the meter would conflict with the landed event")
	}
}

func TestATrackedStopWithNoTimeIsStampedAfterAReboot(t *testing.T) {
	for _, wrong := range []time.Duration{0, -time.Hour, time.Hour} {
		a := newTracked(t, 1)
		a.save(withTerms(event.Claim, "a", 1, 30_000))
		a.reboot(wrong)
		a.save(dated(about(event.Renew, "other"), a.truth.Add(-30*time.Second)), tracked(event.Reap, "sb"))
		a.must(a.settle())
		if a.wantLastBilledAt(a.truth); a.lastSaved().Boot != a.Boot(a.now) {
			t.Errorf("it ships as %+v", a.lastSaved())
		}
	}
}

func TestASignIsTakenAfterAnOutageOfAnyLength(t *testing.T) {
	a := newTracked(t, 1)
	boot, down := a.present(), a.truth
	a.wait(10 * DefaultMaxLate)
	a.reboot(0)
	a.pass(0)
	if got := a.bootOf(signOf(a.List(a.now).Breaks[0])); got != boot {
		t.Errorf("it has boot %q, want %q", got, boot)
	}
	a.wantLastBilledAt(down)
}

func TestP9UsageAndNotesFollowARenewAcrossASmallStepBack(t *testing.T) {
	lateStop := tracked(event.Hibernate, "sb")
	lateStop.Change = "aaaaaaaaaaaa"
	for _, e := range []event.Event{usage(""), noted(event.Missing, "sb"), noted(event.Heard, "sb")} {
		a := newTracked(t, 1)
		a.save(tracked(event.Claim, "sb"))
		a.wait(10 * time.Second)
		renewed := a.save(tracked(event.Renew, "sb"))[0].Time
		if e.Note == event.Heard {
			a.save(dated(lateStop, a.truth.Add(-8*time.Second)))
		}
		a.now.Wall = a.now.Wall.Add(-2 * time.Second)
		if got := a.save(e)[0].Time; got != renewed {
			t.Errorf("%v %v is placed %v from the renew that it followed", e.Type, e.Note, got.Sub(renewed))
		}
	}
}

func TestP1WhatARetryMustRepeat(t *testing.T) {
	first := withTerms(event.Claim, "a", 2, 30_000)
	first.ID = "id"
	for name, try := range map[string]struct {
		change func(*event.Event)
		repeat bool
	}{
		"another lease":    {func(e *event.Event) { e.Values[0].Amount++ }, true},
		"another change":   {func(e *event.Event) { e.Change = "bbbbbbbbbbbb" }, true},
		"another vCPU":     {func(e *event.Event) { e.Values[1].Amount++ }, false},
		"other sizes":      {func(e *event.Event) { e.Sizes[0].Amount++ }, false},
		"no sizes":         {func(e *event.Event) { e.Sizes = nil }, false},
		"other dimensions": {func(e *event.Event) { e.Dimensions[0].Text = "a100" }, false},
		"added dimensions": {func(e *event.Event) { e.Dimensions, e.Hints = []event.Label{}, &event.Hints{DerivedID: true} }, true},
	} {
		t.Run(name, func(t *testing.T) {
			a, again := newTracked(t, 1), first.Clone()
			try.change(&again)
			a.save(first)
			for range 2 { // the second time in another boot, with the ids read from the segment
				if !try.repeat {
					a.refuses(cell.IDConflict, again)
				} else if !a.save(again)[0].Duplicate {
					t.Error("it is saved again")
				}
				for _, path := range a.disk.Paths() {
					if strings.HasPrefix(path, "/j/ids-") {
						a.must(a.disk.Remove(path))
					}
				}
				a.must(a.disk.SyncDir("/j"))
				a.reboot(0)
			}
		})
	}
}

// The files of ids that release 0.3.0 wrote have this hash.
func TestTheContentOfAnEventOfLevel1IsHashedAsEver(t *testing.T) {
	e := about(event.Claim, "sb", event.Value{Name: event.LeaseMS, Amount: 30_000}, event.Value{Name: "tokens", Amount: 7})
	e.Labels = []event.Label{{Name: "template", Text: "py"}}
	if got := new(dedupe.Scratch).ContentHash(&e); got != 0x179396e2 {
		t.Errorf("the hash is %#x", got)
	}
}

func TestALeaseOfZeroCoversNothing(t *testing.T) {
	a := newAway(t, 1)
	a.save(about(event.Renew, "zero", event.Value{Name: event.LeaseMS}))
	for range 2 {
		if err := a.Busy(a.now); err != nil || len(a.Covered(a.now)) > 0 || a.sandboxes.Census() != (running.Census{Count: 1, LeaseMS: 1}) {
			t.Fatalf("it is busy with %v, and covers %+v", err, a.Covered(a.now))
		}
		a.must(a.sandboxes.Save(a.history.End()))
		a.restart()
	}
	a.save(about(event.Renew, "zero", event.Value{Name: event.LeaseMS, Amount: 1000}))
	if a.Busy(a.now) == nil {
		t.Error("a later lease covers nothing")
	}
}

func TestAnOpenThatFailsBeforeEnrolmentLeavesTheStateAlone(t *testing.T) {
	a := newAway(t, 1)
	a.options.Dir = "/unenrolled"
	a.reopen()
	a.must(a.Close())
	before := a.contents("/unenrolled/state")
	a.must(disk.Replace(a.disk, "/unenrolled/"+recall.FileName, frames.EncodeAs(frames.FirstVersion+1, struct{}{})))
	a.options.Rand = rand.NewChaCha8([32]byte{1})
	if _, err := Open(a.options, a.now); err == nil || !reflect.DeepEqual(a.contents("/unenrolled/state"), before) {
		t.Errorf("the open gave %v, or changed the state", err)
	}
}
