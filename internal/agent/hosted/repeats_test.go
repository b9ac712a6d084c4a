package hosted

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/host/memjournal"
	"github.com/larchpoint/plimsoll/internal/agent/journal/trackerid"
	"github.com/larchpoint/plimsoll/internal/agent/tracker"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

type object = map[string]any

func requestWith(token string, body object) Request {
	return request(token, string(testkit.Must(json.Marshal(body))))
}

// happen returns a change that is dated a millisecond after the last.
func happen(sandbox int, step tracker.Step, vcpu int64) tracker.Change {
	time.Sleep(time.Millisecond)
	return tracker.Change{Name: tracker.Name{Tenant: "t", Sandbox: fmt.Sprint(sandbox)}, Step: step, At: time.Now(), Size: tracker.Size{VCPUMilli: vcpu}}
}

func TestBug2007AHistoryThatIsGivenAgainBringsBackNoOldSize(t *testing.T) {
	testkit.Slow(t)
	synctest.Test(t, func(t *testing.T) {
		s := newService(t, func() error { return nil })
		history := []tracker.Change{happen(0, tracker.Start, 64)}
		for size := int64(40); size > 0; size-- {
			history = append(history, happen(0, tracker.Resize, size))
		}
		var others []tracker.Change // so many that the tracker no longer knows the ids of the first
		for range 1 << 16 {
			others = append(others, happen(1, tracker.Meter, 0))
		}
		testkit.Must(s.Start(t.Context(), requestWith("a", object{"history": slices.Concat(history, others)})))
		for _, stall := range []time.Duration{time.Minute, 48 * time.Hour} {
			time.Sleep(stall)
			testkit.Must(s.Start(t.Context(), requestWith("a", object{"history": history})))
			events := s.Journal.(*memjournal.Journal).Events()
			if last := events[len(events)-1]; last.Type != event.Renew || trackerid.TermsOf(&last).VCPUMilli != 1 {
				t.Errorf("after %v, the last event is a %v with %v", stall, last.Type, last.Values)
			}
		}
	})
}

func TestBug2008AHistoryOfConfirmedChangesAlwaysFits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const sandboxes = 1200
		s := newService(t, func() error { return nil })
		s.MaxBytes = sandboxes * 50
		var starts, resizes, history []tracker.Change
		for i := range sandboxes {
			start, resize := happen(i, tracker.Start, 8), happen(i, tracker.Resize, 1)
			resize.Dimensions = map[string]string{"job": resize.Sandbox}
			starts, resizes, history = append(starts, start), append(resizes, resize), append(history, start, resize)
		}
		testkit.Must(s.Start(t.Context(), request("a", `{}`)))
		testkit.Must(s.Changes(t.Context(), requestWith("a", object{"seq": 1, "changes": slices.Concat(starts, resizes)})))
		for range 2 {
			if _, err := s.Start(t.Context(), requestWith("b", object{"history": history})); err != nil {
				t.Fatal(err)
			}
		}
		for _, e := range s.Journal.(*memjournal.Journal).Events() {
			if e.Type == event.Renew && trackerid.TermsOf(&e).VCPUMilli != 1 {
				t.Fatalf("sandbox %s is renewed with %v", e.Sandbox, e.Values)
			}
		}
		if got := s.Status().Sandboxes; got != sandboxes {
			t.Errorf("%d sandboxes run", got)
		}
	})
}

func TestBug1085AMeterThatACoarseTimeWouldHideIsRefusedWithNoClient(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, meter := newService(t, func() error { return nil }), happen(0, tracker.Meter, 0)
		saved := s.Journal.(*memjournal.Journal)
		meter.Meters = map[string]int64{"calls": 1}
		post := func(seq int, want cell.Code, changes ...tracker.Change) {
			t.Helper()
			if _, err := s.Changes(t.Context(), requestWith("a", object{"seq": seq, "changes": changes})); cell.CodeOf(err) != want {
				t.Errorf("request %d gave %v", seq, err)
			}
		}
		testkit.Must(s.Start(t.Context(), request("a", `{}`)))
		post(1, cell.IDConflict, meter, meter)
		saved.Fail(cell.Errorf(cell.JournalFull, "full"))
		post(2, cell.JournalFull, meter)
		saved.Fail(nil)
		time.Sleep(time.Second)
		post(3, "", meter) // a retry
		post(3, "", meter) // a copy
		post(4, cell.IDConflict, meter)
		testkit.Must(s.Start(t.Context(), request("a", `{"part": 1, "more": false, "renew": false}`)))
		post(1, "", meter) // a retry through a client of release 0.4.0
		meter.ID = "the second"
		post(5, "", meter)
		if got := len(saved.Events()); got != 2 {
			t.Errorf("%d meters are saved", got)
		}
	})
}

func TestBug2205MetersThatGrowTooOldInAClientsQueueAreSavedOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const outage = 48 * time.Hour
		s := newService(t, func() error { return nil })
		var queued []tracker.Change
		for _, step := range []tracker.Step{tracker.Start, tracker.Meter, tracker.Resize, tracker.End} {
			c := happen(0, step, 1)
			c.Meters, c.WaitedMS = map[string]int64{"calls": 1}, outage.Milliseconds()
			queued = append(queued, c)
		}
		unqueued := happen(0, tracker.Meter, 0)
		unqueued.Meters = queued[0].Meters
		time.Sleep(outage)
		testkit.Must(s.Start(t.Context(), requestWith("a", object{"history": queued})))
		_, err := s.Changes(t.Context(), requestWith("a", object{"seq": 1, "changes": append(queued, unqueued)}))
		if refusal, _ := errors.AsType[*cell.Error](err); refusal == nil || !slices.Equal(refusal.Changes, []int{5}) {
			t.Errorf("only the meter that was too old from the first should be refused: %v", err)
		}
		metered := slices.DeleteFunc(s.Journal.(*memjournal.Journal).Events(), func(e event.Event) bool { return !slices.ContainsFunc(e.Values, trackerid.IsMeter) })
		if len(metered) != len(queued) {
			t.Errorf("%d of %d meters are saved", len(metered), len(queued))
		}
	})
}

func TestBug2220AFloatOfTheFirstHistoryCountsOnceWhenItsClientResumes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newService(t, func() error { return nil })
		start := happen(0, tracker.Start, 1)
		start.At, start.Meters = start.At.Add(2*time.Microsecond), map[string]int64{"calls": 1}
		time.Sleep(time.Second)
		testkit.Must(s.Start(t.Context(), requestWith("a", object{"history": []tracker.Change{start}})))
		start.At = time.Unix(0, start.At.UnixNano()&^255)
		for _, agent := range []*Service{s, New(s.Options)} {
			testkit.Must(agent.Start(t.Context(), requestWith("b", object{"history": []tracker.Change{start}})))
			agent.Close()
		}
		hasNoMeter := func(e event.Event) bool { return !slices.ContainsFunc(e.Values, trackerid.IsMeter) }
		if n := len(slices.DeleteFunc(s.Journal.(*memjournal.Journal).Events(), hasNoMeter)); n != 1 {
			t.Errorf("the meter is saved %d times", n)
		}
	})
}

func TestBug2241AFloatUptimeCountsOnceAlthoughTheAgentRestartsAfterTheFence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newService(t, func() error { return nil })
		meter := happen(0, tracker.Meter, 0)
		meter.Uptime.Elapsed, meter.Meters = 200*24*time.Hour+3, map[string]int64{"calls": 1}
		testkit.Must(s.Start(t.Context(), requestWith("a", object{"history": []tracker.Change{meter}})))
		testkit.Must(s.Start(t.Context(), request("b", `{"more":true}`)))
		s.Close()
		s = New(s.Options)
		defer s.Close()
		meter.Uptime.Elapsed = time.Duration(float64(meter.Uptime.Elapsed))
		testkit.Must(s.Start(t.Context(), requestWith("b", object{"history": []tracker.Change{meter}})))
		if n := len(s.Journal.(*memjournal.Journal).Events()); n != 1 {
			t.Errorf("the meter is saved %d times", n)
		}
	})
}

func TestBug2241AnUptimeThatWasCutDownCountsOnce(t *testing.T) {
	var wrong error
	synctest.Test(t, func(t *testing.T) {
		s := newService(t, func() error { return nil })
		meter := happen(0, tracker.Meter, 0)
		meter.Uptime.Elapsed, meter.Meters = time.Hour+3, map[string]int64{"calls": 1}
		testkit.Must(s.Start(t.Context(), requestWith("a", object{"history": []tracker.Change{meter}})))
		testkit.Must(s.Start(t.Context(), request("b", `{"more":true}`)))
		s.Close()
		s = New(s.Options)
		defer s.Close()
		meter.Uptime.Elapsed-- // its float was just below the whole nanosecond
		testkit.Must(s.Start(t.Context(), requestWith("b", object{"history": []tracker.Change{meter}})))
		if n := len(s.Journal.(*memjournal.Journal).Events()); n != 1 {
			wrong = fmt.Errorf("the meter is saved %d times", n)
		}
	})
	testkit.KnownBug(t, 2241, wrong)
}
