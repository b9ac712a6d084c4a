package host_test

import (
	"context"
	"encoding/json"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/host"
	"github.com/larchpoint/plimsoll/host/memjournal"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

const withGPUs = `{"step": "start", "sizes": {"gpu": 8}, "dimensions": {"tier": "gpu"}}`

func onBench(t *testing.T, script func(*bench)) {
	synctest.Test(t, func(t *testing.T) {
		b := &bench{T: t, journal: memjournal.New(), zero: time.Now()}
		b.track(0)
		script(b)
		testkit.Check(t, b.tracker.Close(t.Context()))
	})
}

// made waits for a second, and returns a change of size 1 from that second.
func (b *bench) made(second int, fields string) host.Change {
	b.until(second)
	c := b.change("", second, 1)
	testkit.Check(b, json.Unmarshal([]byte(fields), &c))
	return c
}

// wantLastSets compares the last lines of sets.
func (b *bench) wantLastSets(want ...string) {
	b.Helper()
	all := b.sets()
	if got := all[max(len(all)-len(want), 0):]; !slices.Equal(got, want) {
		b.Errorf("it saved\n%s\nand not\n%s", strings.Join(got, "\n"), strings.Join(want, "\n"))
	}
}

func TestBug2003ASandboxThatReturnsGetsNoSetsFromItsEarlierStay(t *testing.T) {
	for leave, arrive := range map[host.Step]host.Step{host.End: host.Adopt, host.Hibernate: host.Wake, host.Resize: host.Adopt} {
		onBench(t, func(b *bench) {
			b.give(b.made(0, withGPUs))
			b.record(leave, 1, 1)
			back := b.record(arrive, 5, 1)
			b.record(host.Resize, 6, 2)
			b.stopAt(7)
			b.track(0) // only the list has the terms now
			b.stopAt(8)
			b.track(0, back)
			b.wantLastSets(string(arrive)+" 5 - -", "renew 6 - -", "renew 7 - -", "renew 8 - -")
		})
	}
}

func TestBug2004AStartSaysThatItKeepsNoSets(t *testing.T) {
	for _, inHistory := range []bool{false, true} {
		onBench(t, func(b *bench) {
			b.give(b.made(0, withGPUs))
			b.stopAt(1)
			next := b.made(2, `{"step": "start"}`)
			if b.dead.Store(true); inHistory {
				b.track(0, next)
			} else {
				b.track(0)
				b.give(next)
			}
			if !slices.Contains(b.sets(), "claim 2 [] []") {
				b.Errorf("it saved %q", b.sets())
			}
		})
	}
}

func TestBug2006AHistoryMayBeginWithAResizeOfTheListedRun(t *testing.T) {
	restart := func(want string, steps []host.Step, seconds ...int) func(*bench) string {
		return func(b *bench) string {
			b.stopAt(1)
			history := []host.Change{b.change(host.Resize, 2, 64)}
			for i, step := range steps {
				history = append(history, b.change(step, seconds[i], 3))
			}
			b.until(8)
			b.track(0, history...)
			for i, c := range history { // as a client of the agent does with those that it has yet to confirm
				if i+1 < len(history) && c.At.Equal(history[i+1].At) {
					b.wantRefused(c, cell.IDConflict) // it may be a third change of that time
				} else {
					b.give(c)
				}
			}
			b.record(host.End, 50, 0)
			return want
		}
	}
	runScripts(t, map[string]func(*bench) string{
		"a pause":            restart("0-2 x1, 2-4 x64, 6-50 x3", []host.Step{host.Hibernate, host.Wake}, 4, 6),
		"a pause of no time": restart("0-2 x1, 2-4 x64, 4-50 x3", []host.Step{host.Hibernate, host.Wake}, 4, 4),
		"a reused name":      restart("0-2 x1, 2-4 x64, 6-50 x3", []host.Step{host.End, host.Start}, 4, 6),
		"an aborted move":    restart("0-2 x1, 2-6 x64, 6-50 x3", []host.Step{host.Adopt}, 6),
	})
}

func TestBug2010AMeterInAHistoryChargesNoTime(t *testing.T) {
	runScripts(t, map[string]func(*bench) string{
		"with Alive": func(b *bench) string {
			b.stopAt(11)
			b.dead.Store(true)
			b.until(200)
			b.track(0, b.meter(12, "tokens", 700))
			b.wantMetered("tokens", 700)
			return "0-10 x1"
		},
		"without": func(b *bench) string {
			b.stopAt(11)
			b.until(200)
			b.trackThrough(b.journal, b.meter(12, "tokens", 700))
			b.until(300)
			return "0-10 x1"
		},
	})
}

func TestBug2012AHistoryKeepsTheOrderOfAMeterAndAResizeOfOneTime(t *testing.T) {
	onBench(t, func(b *bench) {
		start := b.made(0, `{"step": "start", "dimensions": {"plan": "free"}}`)
		b.give(start)
		b.stopAt(1)
		before, after := unnamed(b.meter(2, "tokens", 500)), unnamed(b.meter(2, "tokens", 7))
		b.track(0, start, before, b.made(2, `{"step": "resize", "dimensions": {"plan": "paid"}}`), after)
		b.wantLastSets("usage 2 - [{plan free}]", "renew 2 [] [{plan paid}]", "usage 2 - [{plan paid}]", "renew 2 [] [{plan paid}]")
	})
}

func TestBug2201AnAliveThatSaysYesToAnyNameRevivesNothingThatTheHistoryLeftOut(t *testing.T) {
	for kept := range 2 {
		onBench(t, func(b *bench) {
			other := b.record(host.Start, 0, 1)
			other.Sandbox = "other"
			b.stopAt(1)
			b.until(100)
			options := host.TrackOptions{History: []host.Change{other}[:kept], Alive: func(host.Name) bool { return true }, Log: slog.New(slog.DiscardHandler)}
			b.tracker = testkit.Must(host.Track(b.Context(), b.journal, takenIn(options.History), options))
			b.until(200)
			if slices.ContainsFunc(b.journal.Running().Sandboxes, func(s host.Sandbox) bool { return s.Name == sandbox }) {
				b.Errorf("it saved %s", b.saved())
			}
		})
	}
}

func TestBug2000ASecondResizeOfOneTimeCountsAfterARestart(t *testing.T) {
	runScripts(t, map[string]func(*bench) string{"with no history": func(b *bench) string {
		b.record(host.Resize, 2, 64)
		b.restart()
		second := b.change(host.Resize, 2, 3)
		b.wantRefused(second, cell.IDConflict)
		second.ID = "the second"
		b.give(second)
		b.record(host.End, 50, 0)
		return "0-2 x1, 2-50 x3"
	}})
}

func TestBug2206AResizeWaitsForTheAnswerToAnOldStop(t *testing.T) {
	runScripts(t, map[string]func(*bench) string{"whose call timed out": func(b *bench) string {
		pause := b.record(host.Hibernate, 2, 0)
		b.record(host.Wake, 4, 1)
		b.until(6)
		b.restart()
		b.journal.Fail(cell.Errorf(cell.JournalFull, "full"))
		ctx, cancel := context.WithTimeout(b.Context(), time.Second)
		defer cancel()
		if err := b.tracker.Record(ctx, pause); err == nil {
			b.Error("a full journal answered")
		}
		time.AfterFunc(3*time.Second, func() { b.journal.Fail(nil) })
		b.record(host.Resize, 8, 3)
		b.record(host.End, 50, 0)
		return "0-2 x1, 4-8 x1, 8-50 x3"
	}})
}

// together queues changes while the journal fails, so that one append could have them all.
func (b *bench) together(changes ...host.Change) {
	b.journal.Fail(cell.Errorf(cell.Unavailable, "away"))
	ended, cancel := context.WithCancel(b.Context())
	cancel()
	for _, c := range changes {
		_ = b.tracker.Record(ended, c) // it stays queued
	}
	synctest.Wait()
	b.journal.Fail(nil)
	time.Sleep(time.Second)
}

func TestBug2213AnOldChangeThatIsGivenAgainLendsNoSets(t *testing.T) {
	onBench(t, func(b *bench) {
		start := b.made(0, withGPUs)
		b.give(start)
		resize := b.made(1, `{"step": "resize", "sizes": {"gpu": 8}, "dimensions": {"tier": "gpu"}}`)
		b.give(resize)
		b.record(host.End, 2, 0)
		b.give(b.made(3, `{"step": "start", "dimensions": {"tier": "cpu"}}`))
		b.restart()
		b.together(b.made(5, `{"step": "resize"}`), resize)
		b.record(host.Hibernate, 7, 0)
		b.restart()
		b.together(start, b.meter(7, "gib", 1))
		if secondLife := strings.Join(b.sets()[3:], "\n"); strings.Contains(secondLife, "gpu") {
			b.Errorf("the second life has\n%s", secondLife)
		}
	})
}

func TestBug2215ANoOfAnEarlierRunFreesNoneOfALateWake(t *testing.T) {
	runScripts(t, map[string]func(*bench) string{"after a stall of the daemon": func(b *bench) string {
		b.until(101)
		b.dead.Store(true)
		b.until(111)
		b.give(b.change(host.Hibernate, 101, 0))
		b.until(150)
		b.dead.Store(false)
		b.give(b.change(host.Wake, 102, 1))
		b.record(host.End, 200, 0)
		return "0-101 x1, 102-200 x1"
	}})
}
