package tracker_test

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal"
	"github.com/larchpoint/plimsoll/internal/agent/tracker"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

const period = tracker.DefaultLease / 3

// renewWatch is a journal that measures how a tracker renews.
type renewWatch struct {
	sync time.Duration

	mu         sync.Mutex
	last       map[string]time.Time // when each running sandbox's last take or renew was appended
	appends    []time.Time          // of renews
	renews     int
	longestGap time.Duration
	latest     time.Duration // the most that a renew's time was before its append
}

func (*renewWatch) Running() journal.Running { return journal.Running{} }

func (w *renewWatch) Append(_ context.Context, events []event.Event) ([]journal.Saved, error) {
	defer time.Sleep(w.sync)
	w.mu.Lock()
	defer w.mu.Unlock()
	now := time.Now()
	for _, e := range events {
		if before, ran := w.last[e.Sandbox]; ran {
			w.longestGap = max(w.longestGap, now.Sub(before))
		}
		if w.last[e.Sandbox] = now; e.Type.IsStop() {
			delete(w.last, e.Sandbox)
		}
		if e.Type == event.Renew {
			w.renews++
			w.latest = max(w.latest, tracker.ReadClocks().Time.Sub(e.Time))
		}
	}
	if events[0].Type == event.Renew {
		w.appends = append(w.appends, now)
	}
	return make([]journal.Saved, len(events)), nil
}

// over returns the appends of renews, and the renews, in the time to come. It fails if a sandbox has ever waited for longer than slack past its period.
func (w *renewWatch) over(t *testing.T, span, slack time.Duration) (appends, renews int) {
	t.Helper()
	w.mu.Lock()
	appends, renews = len(w.appends), w.renews
	w.mu.Unlock()
	time.Sleep(span)
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, last := range w.last {
		w.longestGap = max(w.longestGap, time.Since(last))
	}
	if w.longestGap > period+slack {
		t.Errorf("a sandbox had no renew for %v", w.longestGap)
	}
	return len(w.appends) - appends, w.renews - renews
}

func watched(t *testing.T, sync time.Duration, alive func(tracker.Name) bool) (*renewWatch, *tracker.Tracker) {
	w := &renewWatch{sync: sync, last: map[string]time.Time{}}
	driver := testkit.Must(tracker.New(t.Context(), w, tracker.Options{Paced: true, Log: slog.New(slog.DiscardHandler)}))
	go driver.KeepAsking(alive)
	testkit.OK(driver.Start(t.Context(), true))
	t.Cleanup(func() {
		driver.Fence()
		time.Sleep(time.Second) // for a call of alive
	})
	return w, driver
}

// record gives a step to the sandboxes with the numbers first, first+every and so on below end.
func record(t *testing.T, driver *tracker.Tracker, step tracker.Step, first, end, every int) {
	var changes []tracker.Change
	for i := first; i < end; i += every {
		changes = append(changes, change(i, step))
	}
	testkit.Check(t, driver.Record(t.Context(), changes...))
}

func TestSandboxesThatComeAndGoAreRenewedInOneAppend(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, driver := watched(t, time.Millisecond, nil)
		random := rand.New(rand.NewPCG(1, 1))
		for i := range 400 {
			if record(t, driver, tracker.Start, i, i+1, 1); i >= 200 {
				record(t, driver, tracker.End, i-200, i-199, 1)
			}
			time.Sleep(time.Duration(random.Int64N(int64(300 * time.Millisecond))))
		}
		if appends, renews := w.over(t, 6*period, 100*time.Millisecond); appends != 6 || renews != 6*200 {
			t.Errorf("%d renews in %d appends", renews, appends)
		}
	})
}

func TestAHundredThousandSandboxesAreRenewedInSweepsThatMergeAsTheyEmpty(t *testing.T) {
	testkit.Slow(t)
	synctest.Test(t, func(t *testing.T) {
		const all = 100_000
		w, driver := watched(t, 5*time.Millisecond, nil)
		for first := 0; first < all; first += tracker.MaxBatch {
			time.Sleep(137 * time.Microsecond)
			record(t, driver, tracker.Start, first, first+tracker.MaxBatch, 1)
		}
		w.over(t, period, 250*time.Millisecond)
		if appends, renews := w.over(t, period, 250*time.Millisecond); appends > 101 || renews < all-tracker.MaxBatch || renews > all+tracker.MaxBatch {
			t.Errorf("%d renews in %d appends", renews, appends)
		}
		for first := 1; first < 200; first++ {
			record(t, driver, tracker.End, first, all, 200)
		}
		w.over(t, 10*period, 250*time.Millisecond)
		if appends, renews := w.over(t, 3*period, 250*time.Millisecond); appends != 3 || renews != 3*500 {
			t.Errorf("with 500 left, %d renews in %d appends", renews, appends)
		}
	})
}

func TestASlowDaemonsRenewsDoNotWaitForTheirSweep(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, driver := watched(t, time.Millisecond, func(tracker.Name) bool {
			time.Sleep(20 * time.Millisecond)
			return true
		})
		record(t, driver, tracker.Start, 0, 200, 1)
		w.over(t, 2*period, 4200*time.Millisecond) // the first sweep takes 4 s
		w.mu.Lock()
		w.longestGap = 0
		w.mu.Unlock()
		w.over(t, 3*period, 200*time.Millisecond)
		w.mu.Lock()
		defer w.mu.Unlock()
		if w.latest > 150*time.Millisecond {
			t.Errorf("a renew was appended %v after its time", w.latest)
		}
	})
}

func TestHostsThatStartTogetherRenewApart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var fleet []*renewWatch
		for range 100 {
			time.Sleep(7 * time.Microsecond)
			w, driver := watched(t, 0, nil)
			record(t, driver, tracker.Start, 0, 3, 1)
			fleet = append(fleet, w)
		}
		time.Sleep(2*period + time.Second)
		inSecond := map[int64]int{}
		for _, w := range fleet {
			w.mu.Lock()
			inSecond[w.appends[0].Unix()]++
			inSecond[w.appends[1].Unix()]++
			w.mu.Unlock()
		}
		for second, hosts := range inSecond {
			if hosts > 30 {
				t.Errorf("%d hosts of 100 renewed in second %d", hosts, second)
			}
		}
	})
}
