package host_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/host"
	"github.com/larchpoint/plimsoll/host/memjournal"
	"github.com/larchpoint/plimsoll/internal/biller/billing/naive"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

var (
	sandbox     = host.Name{Tenant: "Zoë", Sandbox: "sb"}
	onlySandbox = []host.Name{sandbox}
	quiet       = slog.New(slog.DiscardHandler)
)

// bench is a daemon with one sandbox and a lease of 30 s, on a fake clock that counts seconds from zero.
type bench struct {
	*testing.T
	journal *memjournal.Journal
	tracker *host.Tracker
	zero    time.Time
	dead    atomic.Bool
}

func (b *bench) change(step host.Step, second int, vcpu int64) host.Change {
	return host.Change{Name: sandbox, Step: step, At: b.zero.Add(time.Duration(second) * time.Second), Size: host.Size{VCPUMilli: vcpu}}
}

func (b *bench) until(second int) { time.Sleep(time.Until(b.change("", second, 0).At)) }

// track starts a tracker. Unless they are dead, it names every sandbox that the history or an earlier tracker has.
func (b *bench) track(lease time.Duration, history ...host.Change) {
	running := takenIn(history)
	for _, s := range b.journal.Running().Sandboxes {
		if s.Tracked || s.Name == sandbox {
			running = append(running, s.Name)
		}
	}
	if b.dead.Load() {
		running = nil
	}
	b.tracker = testkit.Must(host.Track(b.Context(), b.journal, running, host.TrackOptions{
		History: history, Lease: lease, Log: quiet, Alive: func(host.Name) bool { return !b.dead.Load() },
	}))
}

func (b *bench) restart(history ...host.Change) {
	testkit.Check(b, b.tracker.Close(b.Context()))
	b.track(0, history...)
}

// takenIn names the sandboxes that have a take in a history.
func takenIn(history []host.Change) (names []host.Name) {
	for _, c := range history {
		if c.Step.Takes() {
			names = append(names, c.Name)
		}
	}
	return names
}

func (b *bench) record(step host.Step, second int, vcpu int64) host.Change {
	b.until(second)
	c := b.change(step, second, vcpu)
	testkit.Check(b, b.tracker.Record(b.Context(), c))
	return c
}

func (b *bench) stopAt(second int) {
	b.until(second)
	testkit.Check(b, b.tracker.Close(b.Context()))
}

// saved gives each event's type, second and size.
func (b *bench) saved() string {
	var all []string
	for _, e := range b.journal.Events() {
		kind := e.Type.String()
		if e.Type == event.Note {
			kind = e.Note.String()
		}
		text := fmt.Sprint(kind, " ", b.second(e.Time))
		for _, v := range e.Values {
			if v.Name == event.VCPUMilli {
				text += fmt.Sprint(" x", v.Amount)
			}
		}
		all = append(all, text)
	}
	return strings.Join(all, ", ")
}

func (b *bench) second(at event.Time) float64 { return at.Std().Sub(b.zero).Seconds() }

// billed gives the seconds from which and to which each size is charged. A sandbox that the journal still lists is charged until now.
func (b *bench) billed() string {
	byName := map[string][]naive.Event{}
	for i, e := range b.journal.Events() {
		byName[e.Sandbox] = append(byName[e.Sandbox], naive.Event{Producer: event.Producer{Host: "h", Epoch: 1}, Seq: event.Seq(i + 1), Event: e})
	}
	var all []string
	for _, name := range slices.Sorted(maps.Keys(byName)) {
		until := event.MaxTime
		if slices.ContainsFunc(b.journal.Running().Sandboxes, func(s host.Sandbox) bool { return s.Sandbox == name }) {
			until = event.TimeOf(time.Now())
		}
		covers := naive.Rules(byName[name]).Covers
		for i := 0; i < len(covers); i++ {
			c := covers[i]
			for ; i+1 < len(covers) && covers[i+1].From == c.To && covers[i+1].VCPUMilli == c.VCPUMilli; i++ {
				c.To = covers[i+1].To
			}
			if to := min(c.To, until); c.From < to {
				all = append(all, fmt.Sprintf("%v-%v x%d", b.second(c.From), b.second(to), c.VCPUMilli))
			}
		}
	}
	return strings.Join(all, ", ")
}

// runScripts starts a sandbox of size 1 at second 0 for each script, and compares the bill with the one that the script returns.
func runScripts(t *testing.T, scripts map[string]func(*bench) (want string)) {
	for name, script := range scripts {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				b := &bench{T: t, journal: memjournal.New(), zero: time.Now()}
				b.track(0)
				b.record(host.Start, 0, 1)
				want := script(b)
				testkit.Check(t, b.tracker.Close(t.Context()))
				if got := b.billed(); got != want {
					t.Errorf("billed %s\n  want %s\n saved %s", got, want, b.saved())
				}
			})
		})
	}
}

func TestATrackerBillsWhatHappened(t *testing.T) {
	runScripts(t, map[string]func(*bench) (want string){
		"a whole life": func(b *bench) string {
			b.record(host.Resize, 15, 2)
			b.record(host.Hibernate, 27, 0)
			b.record(host.Wake, 100, 3)
			b.record(host.End, 112, 0)
			b.until(200)
			return "0-15 x1, 15-27 x2, 100-112 x3"
		},
		"an outage of the journal": func(b *bench) string {
			b.journal.Fail(cell.Errorf(cell.JournalFull, "full"))
			b.until(25)
			ctx, cancel := context.WithTimeout(b.Context(), time.Second)
			defer cancel()
			err := b.tracker.Record(ctx, b.change(host.Resize, 25, 2))
			if !errors.Is(err, context.DeadlineExceeded) || cell.CodeOf(err) != cell.JournalFull {
				b.Errorf("Record gave %v", err)
			}
			b.until(50)
			b.journal.Fail(nil)
			b.until(51)
			return "0-25 x1, 25-51 x2"
		},
		"a resize that a renew overtakes": func(b *bench) string {
			b.until(11)
			testkit.Check(b, b.tracker.Record(b.Context(), b.change(host.Resize, 9, 2)))
			b.until(21)
			return "0-9 x1, 9-21 x2"
		},
		"a death that is reported late": func(b *bench) string {
			b.until(15)
			b.dead.Store(true)
			b.until(60)
			testkit.Check(b, b.tracker.Record(b.Context(), b.change(host.End, 15, 0)))
			return "0-15 x1"
		},
		"changes while the daemon is down": func(b *bench) string {
			resize := b.record(host.Resize, 5, 2)
			b.stopAt(6)
			b.until(65)
			b.track(0, b.change(host.Start, 0, 1), resize, b.change(host.Hibernate, 28, 0), b.change(host.Wake, 50, 3))
			b.until(66)
			return "0-5 x1, 5-28 x2, 50-66 x3"
		},
		"a history that was all saved, under another lease": func(b *bench) string {
			end := b.record(host.End, 5, 0)
			b.stopAt(6)
			b.track(time.Minute, b.change(host.Start, 0, 1), end)
			return "0-5 x1"
		},
		"a sandbox that has vanished": func(b *bench) string {
			b.stopAt(15)
			b.until(100)
			b.dead.Store(true)
			b.track(0)
			return "0-10 x1"
		},
		"a reboot": func(b *bench) string {
			b.stopAt(15)
			b.journal.Reboot()
			b.until(100)
			b.dead.Store(true)
			b.track(0)
			return "0-15 x1"
		},
		"a reboot, after which the sandbox is restored": func(b *bench) string {
			b.stopAt(15)
			b.journal.Reboot()
			b.until(100)
			b.track(0, b.change(host.Start, 0, 1))
			b.stopAt(101)
			b.until(111)
			b.track(0, b.change(host.Start, 0, 1))
			b.until(112)
			return "0-15 x1, 100-112 x1"
		},
		"mistakes": func(b *bench) string {
			tooOld, stranger := b.change(host.End, -100_000, 0), b.change(host.Resize, 0, 1)
			tooOld.Sandbox, stranger.Sandbox = "old", "stranger"
			for _, c := range []host.Change{tooOld, stranger, b.change(host.Resize, 0, 0), b.change("stop", 0, 0), {Name: sandbox, Step: host.End}} {
				if err := b.tracker.Record(b.Context(), c); cell.CodeOf(err) != cell.Invalid {
					b.Errorf("%+v gave %v", c, err)
				}
			}
			b.stopAt(1)
			b.track(0, tooOld, b.change(host.Start, 0, 1), b.change(host.End, 1, 0))
			return "0-1 x1"
		},
	})
}

// A change is recognized after an upgrade only if its id stays the same.
func TestAChangesIDIsFixed(t *testing.T) {
	var id string
	tracker := testkit.Must(host.Track(t.Context(), spy(func(e event.Event) { id = e.ID }), nil, host.TrackOptions{}))
	testkit.Check(t, tracker.Record(t.Context(), host.Change{Name: sandbox, Step: host.End, At: time.Unix(1, 0)}))
	testkit.Check(t, tracker.Close(t.Context()))
	if id != "b5f6f3bf-9ad1-e7a8-7e1f-f1c82971a11c" {
		t.Fatalf("the id is %s", id)
	}
}

type spy func(event.Event)

func (spy) Running() host.Running { return host.Running{} }

func (s spy) Append(_ context.Context, events []event.Event) ([]host.Saved, error) {
	s(events[0])
	return nil, nil
}
