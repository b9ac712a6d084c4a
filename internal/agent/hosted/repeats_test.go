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

// startWith returns a PUT that names every sandbox with a take in its history.
func startWith(token string, history []tracker.Change) Request {
	running := []tracker.Name{}
	for _, c := range history {
		if c.Step.Takes() {
			running = append(running, c.Name)
		}
	}
	return requestWith(token, object{"history": history, "running": running})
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
		testkit.Must(s.Start(t.Context(), startWith("a", slices.Concat(history, others))))
		for _, stall := range []time.Duration{time.Minute, 48 * time.Hour} {
			time.Sleep(stall)
			testkit.Must(s.Start(t.Context(), startWith("a", history)))
			events := s.Journal.(*memjournal.Journal).Events()
			if last := events[len(events)-1]; last.Type != event.Renew || trackerid.TermsOf(&last).VCPUMilli != 1 {
				t.Errorf("after %v, the last event is a %v with %v", stall, last.Type, last.Values)
			}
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
			c.ID, c.Dimensions = string(step), map[string]string{}
			c.Meters, c.WaitedMS = map[string]int64{"calls": 1}, outage.Milliseconds()
			queued = append(queued, c)
		}
		unqueued := happen(0, tracker.Meter, 0)
		unqueued.ID, unqueued.Meters, unqueued.Dimensions = "unqueued", queued[0].Meters, queued[0].Dimensions
		time.Sleep(outage)
		testkit.Must(s.Start(t.Context(), startWith("a", queued)))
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
		testkit.Must(s.Start(t.Context(), startWith("a", []tracker.Change{start})))
		start.At = time.Unix(0, start.At.UnixNano()&^255)
		for _, agent := range []*Service{s, New(s.Options)} {
			testkit.Must(agent.Start(t.Context(), startWith("b", []tracker.Change{start})))
			agent.Close()
		}
		hasNoMeter := func(e event.Event) bool { return !slices.ContainsFunc(e.Values, trackerid.IsMeter) }
		if n := len(slices.DeleteFunc(s.Journal.(*memjournal.Journal).Events(), hasNoMeter)); n != 1 {
			t.Errorf("the meter is saved %d times", n)
		}
	})
}

func TestBug2241AnUptimeThatWasCutDownCountsOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newService(t, func() error { return nil })
		meter := happen(0, tracker.Meter, 0)
		meter.ID, meter.Dimensions = "a", map[string]string{}
		meter.Uptime.Elapsed, meter.Meters = time.Hour+3, map[string]int64{"calls": 1}
		testkit.Must(s.Start(t.Context(), startWith("a", []tracker.Change{meter})))
		testkit.Must(s.Start(t.Context(), request("b", `{"more":true,"running":[]}`)))
		s.Close()
		s = New(s.Options)
		defer s.Close()
		meter.Uptime.Elapsed-- // its float was just below the whole nanosecond
		testkit.Must(s.Start(t.Context(), startWith("b", []tracker.Change{meter})))
		if n := len(s.Journal.(*memjournal.Journal).Events()); n != 1 {
			t.Errorf("the meter is saved %d times", n)
		}
	})
}

func TestBug3000ARequestThatIsSentAgainIsRefusedOnlyIfItsLastChangeMayBeNew(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, start := newService(t, func() error { return nil }), happen(0, tracker.Start, 1)
		end := start
		end.Step = tracker.End
		for _, token := range []string{"a", "a", "b"} {
			testkit.Must(s.Start(t.Context(), startWith(token, nil)))
			testkit.Must(s.Changes(t.Context(), requestWith(token, object{"seq": 1, "changes": []tracker.Change{start, end}})))
		}
		_, err := s.Changes(t.Context(), requestWith("b", object{"seq": 2, "changes": []tracker.Change{start, end, start}}))
		if refusal, _ := errors.AsType[*cell.Error](err); refusal == nil || refusal.Code != cell.IDConflict || !slices.Equal(refusal.Changes, []int{3}) {
			t.Errorf("the error is %+v", refusal)
		}
	})
}

func TestARefusedHistoryNamesItsChange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var history []tracker.Change
		for i := range 700 {
			history = append(history, happen(i%699, tracker.Meter, 0))
			history[i].ID = "a"
		}
		_, err := newService(t, func() error { return nil }).Start(t.Context(), startWith("a", history))
		if refusal, _ := errors.AsType[*cell.Error](err); refusal == nil || refusal.Code != cell.IDConflict || !slices.Equal(refusal.Changes, []int{700}) {
			t.Errorf("the error is %+v", refusal)
		}
	})
}

// A client sends a change twice after an outage, a refusal or a lost reply.
func TestBug5423NoChangeOfThePresentRunIsOutdated(t *testing.T) {
	for _, resizes := range []int{20, 31, 32, 33, 40, 300} {
		for _, firstAs := range []string{"history", "changes"} {
			synctest.Test(t, func(t *testing.T) {
				s := newService(t, func() error { return nil })
				var queue []tracker.Change
				var want []int
				for _, take := range []tracker.Step{tracker.Start, tracker.Wake} {
					queue = append(queue, happen(0, take, 1))
					for size := range resizes {
						queue = append(queue, happen(0, tracker.Resize, int64(2+size)))
					}
					if take == tracker.Start {
						queue = append(queue, happen(0, tracker.Hibernate, 0))
						for i := range queue {
							want = append(want, i+1)
						}
					}
				}
				post := func() Reply {
					return testkit.Must(s.Changes(t.Context(), requestWith("a", object{"seq": 1, "changes": queue})))
				}
				if firstAs == "history" {
					testkit.Must(s.Start(t.Context(), startWith("a", queue)))
				} else {
					testkit.Must(s.Start(t.Context(), startWith("a", nil)))
					post()
				}
				if got := post().Outdated; !slices.Equal(got, want) {
					t.Errorf("with %d resizes that were first sent as %s, the first %d changes are outdated, not %v", resizes, firstAs, len(want), got)
				}
			})
		}
	}
}
