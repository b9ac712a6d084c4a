package host_test

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/host"
	"github.com/larchpoint/plimsoll/host/memjournal"
	"github.com/larchpoint/plimsoll/internal/agent/journal/trackerid"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// call returns a meter of one call, which is dated so long after second 0 and has an uptime unless that is zero.
func (b *bench) call(after, uptime time.Duration) host.Change {
	c := b.meter(0, "calls", 1)
	c.At, c.Uptime.Elapsed = c.At.Add(after), uptime
	return c
}

func (b *bench) restart(history ...host.Change) {
	testkit.Check(b, b.tracker.Close(b.Context()))
	b.track(0, history...)
}

func TestBug1085AMeterThatACoarseTimeWouldHideIsRefused(t *testing.T) {
	onBench(t, func(b *bench) {
		b.until(1)
		coarse := b.call(time.Millisecond, 0)
		b.give(coarse, coarse)
		b.wantRefused(b.call(time.Millisecond, 0), cell.IDConflict)
		b.until(600)
		b.wantRefused(b.call(time.Millisecond, 0), cell.IDConflict)
		coarse.At = time.Now() // this daemon uses one map for all its meters
		b.give(coarse)
		b.wantRefused(coarse, cell.IDConflict)
		b.wantMetered("calls", 2)
		for _, id := range []string{"a", "b", "a"} {
			coarse.ID = id
			b.give(coarse)
		}
		b.wantMetered("calls", 4)
	})
}

func TestBug1085ARetryOfAMeterIsAccepted(t *testing.T) {
	onBench(t, func(b *bench) {
		b.journal.Fail(cell.Errorf(cell.JournalFull, "full"))
		ctx, cancel := context.WithTimeout(b.Context(), 10*time.Millisecond)
		defer cancel()
		if err := b.tracker.Record(ctx, b.call(0, 0)); err == nil {
			b.Fatal("a full journal saved the meter")
		}
		b.journal.Fail(nil)
		b.give(b.call(0, 0))
		b.restart(b.call(0, 0))
		b.give(b.call(0, 0))
		roundByChance := b.call(2*time.Millisecond, 0)
		b.give(b.call(time.Microsecond, 0), b.call(time.Microsecond, 0), roundByChance, roundByChance)
		b.wantMetered("calls", 3)
	})
}

func TestBug2001EqualMetersWithOtherReadingsOfOneMicrosecondAllCount(t *testing.T) {
	onBench(t, func(b *bench) {
		b.until(1)
		var all []host.Change
		for n := range time.Duration(4) {
			all = append(all, b.call(5*time.Microsecond, time.Hour+n+1), b.call(7*time.Microsecond+n+1, 0))
		}
		for _, c := range all {
			b.give(c, c)
			b.restart()
		}
		slices.Reverse(all)
		b.restart(all...)
		b.give(all...)
		// A history may keep less of each reading.
		b.restart(b.call(5*time.Microsecond, 0), b.call(5*time.Microsecond, time.Hour), b.call(7*time.Microsecond, time.Hour+1))
		b.wantMetered("calls", int64(len(all)))
	})
}

// release040 gives the journal a tracker's events as release 0.4.0 did.
type release040 struct{ *memjournal.Journal }

func (j release040) Append(ctx context.Context, events []event.Event) ([]host.Saved, error) {
	for i := range events {
		events[i].Hints = nil
	}
	return j.Journal.Append(ctx, events)
}

func TestBug2000UsageOfOneTimeCountsOnceWhateverEachTrackerIsGiven(t *testing.T) {
	for _, step := range []host.Step{host.Meter, host.Resize} {
		for _, upgrade := range []bool{false, true} {
			onBench(t, func(b *bench) {
				start := b.record(host.Start, 0, 1)
				used := func(tokens int64) host.Change {
					c := b.change(step, 1, 1)
					c.Meters = map[string]int64{"tokens": tokens}
					return c
				}
				if b.until(1); upgrade {
					b.trackThrough(release040{b.journal}, start)
				}
				b.give(used(1))
				b.restart(start, used(10))
				b.restart(start)
				b.give(used(100), used(10))
				b.wantMetered("tokens", 111)
				b.restart(start, used(100), used(10), used(1))
				b.wantMetered("tokens", 111)
			})
		}
	}
}

func TestBug2017AChangeWithOtherLabelsIsTheSameChange(t *testing.T) {
	for _, step := range []host.Step{host.Meter, host.Resize, host.Adopt, host.End} {
		onBench(t, func(b *bench) {
			start := b.record(host.Start, 0, 1)
			for _, labels := range []map[string]string{{"attempt": "1"}, {"attempt": "2"}, nil} {
				c := b.made(1, `{"meters": {"tokens": 700}}`)
				c.Step, c.Labels = step, labels
				b.give(c)
				b.restart(start)
			}
			b.wantMetered("tokens", 700)
		})
	}
}

func TestBug2000AStopWithOtherMetersIsRefusedAlthoughAHistoryHadIt(t *testing.T) {
	onBench(t, func(b *bench) {
		b.record(host.Start, 0, 1)
		end := b.record(host.End, 1, 0)
		end.Meters = map[string]int64{"egress": 5}
		b.restart(end)
		b.wantRefused(end, cell.IDConflict)
	})
}

func TestBug2001AllUptimesOfAProcessHaveOneReading(t *testing.T) {
	reading := func() uint16 {
		at, uptime := host.Now()
		return trackerid.Reading(at, uptime.Elapsed)
	}
	first := reading()
	for range 10_000 {
		if next := reading(); next == 0 || next != first {
			t.Fatalf("the readings %d and %d could meet those of another process", first, next)
		}
	}
}

func TestBug1085NowNeverGivesOneTimeTwice(t *testing.T) {
	var times [4][5000]time.Time
	var reading sync.WaitGroup
	for i := range times {
		reading.Go(func() {
			for j := range times[i] {
				times[i][j], _ = host.Now()
			}
		})
	}
	reading.Wait()
	distinct := map[int64]bool{}
	for i := range times {
		for _, at := range times[i] {
			distinct[at.UnixMicro()] = true
		}
	}
	if want := len(times) * len(times[0]); len(distinct) != want {
		t.Errorf("%d readings gave %d times", want, len(distinct))
	}
}

func TestBug2220AHistoryMayKeepFewerDigitsOfATimeOrUptime(t *testing.T) {
	const at, uptime = 5345 * time.Nanosecond, time.Hour + 678
	onBench(t, func(b *bench) {
		b.until(1)
		b.give(b.call(at, 0), b.call(time.Microsecond, uptime))
		for _, unit := range []time.Duration{10, 100} {
			for _, up := range []time.Duration{0, unit} {
				b.restart(b.call(at.Truncate(unit)+up, 0), b.call(time.Microsecond, uptime.Truncate(unit)+up))
				b.wantMetered("calls", 2)
			}
		}
		b.give(b.call(at+15, 0))
		b.wantMetered("calls", 3)
	})
}

func TestBug2220AHistoryMayKeepItsTimesAndUptimesAsFloats(t *testing.T) {
	floats := map[string]func(time.Time) time.Time{
		"nanoseconds": func(at time.Time) time.Time { return time.Unix(0, int64(float64(at.UnixNano()))) },
		"seconds":     func(at time.Time) time.Time { return time.Unix(0, int64(float64(at.UnixNano())/1e9*1e9)) },
		"split seconds": func(at time.Time) time.Time {
			whole, part := math.Modf(float64(at.UnixNano()) / 1e9)
			return time.Unix(int64(whole), int64(part*1e9))
		},
		"only the uptime": func(at time.Time) time.Time { return at },
	}
	for name, keep := range floats {
		for _, clock := range []string{"host.Now", "time.Now", "time.Now and an id"} {
			t.Run(name+" of "+clock, func(t *testing.T) {
				onBench(t, func(b *bench) {
					random := rand.New(rand.NewPCG(2220, 0))
					history := make([]host.Change, 300)
					b.until(1)
					for i := range history {
						c := b.call(time.Duration(i)*time.Millisecond+time.Duration(1000+random.IntN(900_000)), 0)
						switch clock {
						case "host.Now":
							c.At, c.Uptime.Elapsed = c.At.Truncate(time.Microsecond), time.Duration(random.Int64N(1<<(40+i%16)))
						case "time.Now and an id":
							c.ID = "call"
						}
						if i%4 > 0 { // the others were never saved
							b.give(c)
						}
						c.At, c.Uptime.Elapsed = keep(c.At), time.Duration(c.Uptime.Elapsed.Seconds()*1e9)
						history[i] = c
					}
					b.restart(history...)
					b.restart(history...)
					b.give(history...)
					b.wantMetered("calls", int64(len(history)))
				})
			})
		}
	}
}

func TestBug2220NearMetersOfOneHistoryAllCount(t *testing.T) {
	onBench(t, func(b *bench) {
		b.until(1)
		b.give(b.call(512, 0))
		b.restart(b.call(512, 0), b.call(768, 0), b.call(1024, 0))
		b.wantMetered("calls", 3)
	})
}

func TestBug2226AnEqualCoarseMeterIsRefusedAfterAFineOne(t *testing.T) {
	onBench(t, func(b *bench) {
		b.until(1)
		b.give(b.call(time.Microsecond, 0), b.call(time.Millisecond, 0))
		b.wantRefused(b.call(time.Millisecond, 0), cell.IDConflict)
	})
}

func TestBug2220AFloatIsNotTakenForAMeterAMicrosecondAway(t *testing.T) {
	for _, kept := range []time.Duration{1792, 2048} {
		onBench(t, func(b *bench) {
			b.until(1)
			b.give(b.call(time.Microsecond, 7))
			b.restart(b.call(kept, 7))
			b.wantMetered("calls", 2)
		})
	}
}

func TestBug2237AnUptimeThatTheJournalCannotTellApartHidesNoCoarseMeter(t *testing.T) {
	onBench(t, func(b *bench) {
		first := b.call(0, 1)
		b.give(first, first, b.call(0, 7))
		for _, uptime := range []time.Duration{1, 1 + trackerid.UptimeResidues, 0, 10} {
			b.wantRefused(b.call(0, uptime), cell.IDConflict)
		}
		b.give(b.call(time.Millisecond, 10))
		b.wantRefused(b.call(time.Millisecond, 11), cell.IDConflict)
		b.wantMetered("calls", 3)
	})
}
