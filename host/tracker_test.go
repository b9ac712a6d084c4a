package host_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/host"
	"github.com/larchpoint/plimsoll/host/memjournal"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

var sandbox = host.Name{Tenant: "Zoë", Sandbox: "sb"}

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

func (b *bench) track(lease time.Duration, history ...host.Change) {
	b.tracker = testkit.Must(host.Track(b.Context(), b.journal, host.TrackOptions{
		History: history, Lease: lease, Log: slog.New(slog.DiscardHandler), Alive: func(host.Name) bool { return !b.dead.Load() },
	}))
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
		text := fmt.Sprint(e.Type, " ", e.Time.Std().Sub(b.zero).Seconds())
		for _, v := range e.Values {
			if v.Name == event.VCPUMilli {
				text += fmt.Sprint(" x", v.Amount)
			}
		}
		all = append(all, text)
	}
	return strings.Join(all, ", ")
}

func TestATrackerSavesWhatHappened(t *testing.T) {
	for name, script := range map[string]func(*bench) (want string){
		"a whole life": func(b *bench) string {
			b.record(host.Resize, 15, 2)
			b.record(host.Hibernate, 27, 0)
			b.record(host.Wake, 100, 3)
			b.record(host.End, 112, 0)
			b.until(200)
			return "renew 10 x1, renew 15 x2, renew 25 x2, hibernate 27, wake 100 x3, renew 110 x3, reap 112"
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
			return "renew 10 x1, renew 20 x1, renew 25 x2, renew 35 x2, renew 45 x2"
		},
		"a resize that a renew overtakes": func(b *bench) string {
			b.until(11)
			testkit.Check(b, b.tracker.Record(b.Context(), b.change(host.Resize, 9, 2)))
			b.until(21)
			return "renew 10 x1, renew 9 x2, renew 10 x2, renew 20 x2"
		},
		"a death that is reported late": func(b *bench) string {
			b.until(15)
			b.dead.Store(true)
			b.until(60)
			testkit.Check(b, b.tracker.Record(b.Context(), b.change(host.End, 15, 0)))
			return "renew 10 x1, reap 15"
		},
		"changes while the daemon is down": func(b *bench) string {
			resize := b.record(host.Resize, 5, 2)
			b.stopAt(6)
			b.until(65)
			b.track(0, b.change(host.Start, 0, 1), resize, b.change(host.Hibernate, 28, 0), b.change(host.Wake, 50, 3))
			b.until(66)
			return "renew 5 x2, renew 15 x2, renew 25 x2, hibernate 28, wake 50 x3, renew 60 x3"
		},
		"a history that was all saved, under another lease": func(b *bench) string {
			end := b.record(host.End, 5, 0)
			b.stopAt(6)
			b.track(time.Minute, b.change(host.Start, 0, 1), end)
			return "reap 5"
		},
		"a sandbox that has vanished": func(b *bench) string {
			b.stopAt(15)
			b.until(100)
			b.track(0)
			return "renew 10 x1, reap 10"
		},
		"a reboot": func(b *bench) string {
			b.stopAt(15)
			b.journal.Reboot()
			b.until(100)
			b.track(0)
			return "renew 10 x1, reap 15"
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
			return "renew 10 x1, reap 15, wake 100 x1, renew 110 x1"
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
			return "reap 1"
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				b := &bench{T: t, journal: memjournal.New(), zero: time.Now()}
				b.track(0)
				b.record(host.Start, 0, 1)
				want := "claim 0 x1, " + script(b)
				testkit.Check(t, b.tracker.Close(t.Context()))
				if got := b.saved(); got != want {
					t.Errorf("saved %s\n want %s", got, want)
				}
			})
		})
	}
}

// A change is recognized after an upgrade only if its id stays the same. The Python client's test has this one too.
func TestAChangesIDIsFixed(t *testing.T) {
	var id string
	tracker := testkit.Must(host.Track(t.Context(), spy(func(e event.Event) { id = e.ID }), host.TrackOptions{}))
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
