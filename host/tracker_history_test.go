package host_test

import (
	"cmp"
	"context"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/host"
	"github.com/larchpoint/plimsoll/host/memjournal"
	"github.com/larchpoint/plimsoll/internal/agent/journal"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

const day = 24 * 60 * 60 // seconds

// relisted is a journal with another list.
type relisted struct {
	*memjournal.Journal
	edit func(*host.Running)
}

func (j relisted) Running() host.Running {
	r := j.Journal.Running()
	j.edit(&r)
	return r
}

// replaced is a new journal that has recalled its host's ids.
func (b *bench) replaced() host.Recorder {
	return relisted{b.journal, func(r *host.Running) { r.Sandboxes, r.Down = nil, event.Unset }}
}

// counted is a journal that counts its appends.
type counted struct {
	*memjournal.Journal
	appends int
}

func (j *counted) Append(ctx context.Context, events []event.Event) ([]host.Saved, error) {
	j.appends++
	return j.Journal.Append(ctx, events)
}

// overtaken is a journal that saves a dead daemon's append just after it has first given its list.
type overtaken struct {
	*memjournal.Journal
	lists    int
	inFlight func()
}

func (j *overtaken) Running() host.Running {
	r := j.Journal.Running()
	if j.lists--; j.lists == 0 {
		j.inFlight()
	}
	return r
}

// forgetful is a journal that has dropped a sandbox by the time that its stop comes, and so stamps that on arrival.
type forgetful struct{ *memjournal.Journal }

func (j forgetful) Backfill(ctx context.Context, by host.Clock, events []event.Event) ([]host.Saved, error) {
	for i := range events {
		events[i].Time = cmp.Or(events[i].Time, event.TimeOf(time.Now()))
	}
	return j.Journal.Backfill(ctx, by, events)
}

// plain is a Recorder with no Lookup, which makes its own list.
type plain struct{ host.Recorder }

func (j plain) Running() host.Running { return journal.WithLookup(j.Recorder.Running(), nil) }

func stopInFlight(lists int) func(*bench) string {
	return func(b *bench) string {
		b.until(4)
		old, end := b.tracker, b.change(host.End, 4, 0)
		b.trackThrough(&overtaken{b.journal, lists, func() { testkit.Check(b, old.Record(b.Context(), end)) }}, b.change(host.Start, 0, 1), end)
		testkit.Check(b, old.Close(b.Context()))
		return "reap 4"
	}
}

func TestATrackerTakesUpAHistory(t *testing.T) {
	for name, script := range map[string]func(*bench) (want string){
		"a stop in flight, saved before the lookup": stopInFlight(1),
		"a stop in flight, saved about the lookup":  stopInFlight(2),
		"a stop in flight, saved after the lookup":  stopInFlight(3),
		"a meter that was refused": func(b *bench) string {
			history := []host.Change{b.change(host.Start, 0, 1), b.record(host.Hibernate, 1, 0), b.meter(3, "egress", 512), b.record(host.Wake, 5, 1)}
			b.stopAt(6)
			b.track(0, history...)
			return "hibernate 1, wake 5 x1"
		},
		"a long history that is past the horizon": func(b *bench) string {
			history := []host.Change{b.change(host.Start, -3*day, 1)}
			for minute := range 2000 {
				history = append(history, b.meter(-3*day+60*(minute+1), "egress", 1))
			}
			b.stopAt(1)
			j := &counted{Journal: b.journal}
			if b.trackThrough(j, history...); j.appends > 0 {
				b.Errorf("it took %d appends", j.appends)
			}
			return ""
		},
		"a replaced journal, and a stop that is not saved": func(b *bench) string {
			b.stopAt(1)
			b.until(50)
			b.trackThrough(b.replaced(), b.change(host.Start, 0, 1), b.change(host.End, 45, 0))
			return "renew 10 x1, renew 20 x1, renew 30 x1, renew 40 x1, reap 45"
		},
		"a journal that was replaced while the machine was down": func(b *bench) string {
			b.stopAt(5)
			b.journal.RebootFor(90 * time.Second)
			b.until(100)
			b.trackThrough(b.replaced(), b.change(host.Start, 0, 1))
			return "wake 100 x1"
		},
		"a copy that has not heard what its original saved": func(b *bench) string {
			b.stopAt(1)
			b.until(50)
			b.trackThrough(relisted{b.journal, func(r *host.Running) { r.Behind = true }}, b.change(host.Wake, 45, 2))
			return "wake 45 x2"
		},
		"an image that learns from the cell that it is a copy": func(b *bench) string {
			b.stopAt(1)
			b.journal.RebootFor(40 * time.Second)
			b.until(50)
			b.trackThrough(relisted{b.journal, func(r *host.Running) {
				r.Behind = time.Since(b.zero) > 50500*time.Millisecond
				r.Unchecked = !r.Behind
			}})
			return ""
		},
		"a cut-off boot, whose sandbox does not wait for the cell": func(b *bench) string {
			b.stopAt(1)
			b.journal.RebootFor(40 * time.Second)
			b.until(50)
			b.trackThrough(relisted{b.journal, func(r *host.Running) { r.Unchecked = true }}, b.change(host.Start, 0, 1))
			return "reap 1, wake 50 x1"
		},
		"a list that fills before a reboot's stop is saved": func(b *bench) string {
			b.stopAt(5)
			b.journal.RebootFor(90 * time.Second)
			b.until(100)
			b.trackThrough(forgetful{b.journal}, b.change(host.Start, 0, 1))
			return "reap 5, wake 100 x1"
		},
		"a name that is started again as soon as the daemon is back": func(b *bench) string {
			b.stopAt(1)
			b.until(35)
			b.track(0, b.change(host.Start, 0, 1))
			b.record(host.Start, 35, 2)
			return "renew 10 x1, renew 20 x1, renew 30 x1, claim 35 x2"
		},
		"a death that is past the horizon": func(b *bench) string {
			b.stopAt(15)
			b.until(2 * day)
			b.track(0)
			return "renew 10 x1, reap 10"
		},
		"a stop that is past the horizon": func(b *bench) string {
			b.stopAt(11)
			b.until(2 * day)
			b.track(0, b.change(host.Start, 0, 1), b.change(host.End, 14, 0))
			return "renew 10 x1, reap 14"
		},
		"a start that a very slow clock dated, which the journal never saw": func(b *bench) string {
			b.stopAt(15)
			b.until(25)
			slow := b.change(host.Start, 20-3*day, 2)
			slow.Sandbox = "slow"
			b.track(0, slow)
			b.until(26)
			return "renew 10 x1, reap 10, wake 25 x2"
		},
		"a wake that a renew overtakes": func(b *bench) string {
			b.until(11)
			b.give(b.change(host.Hibernate, 8, 0), b.change(host.Wake, 9, 2))
			return "renew 10 x1, hibernate 8, wake 9 x2, renew 10 x2"
		},
		"a late resize, and a shorter lease": func(b *bench) string {
			b.stopAt(11)
			b.track(3*time.Second, b.change(host.Start, 0, 1), b.change(host.Resize, 2, 2))
			if lease := b.journal.Events()[2].Values[0]; lease != (event.Value{Name: event.LeaseMS, Amount: 30_000}) {
				b.Errorf("the resize has %v, which does not reach the next renew", lease)
			}
			return "renew 10 x1, renew 2 x2, renew 10 x2, renew 11 x2"
		},
		"a Recorder with no Lookup, and renews that follow a saved stop and wake": func(b *bench) string {
			history := []host.Change{b.change(host.Start, 0, 1), b.record(host.Hibernate, 2, 0), b.record(host.Wake, 4, 1)}
			b.stopAt(25)
			b.trackThrough(plain{b.journal}, history...)
			return "hibernate 2, wake 4 x1, renew 14 x1, renew 24 x1"
		},
		"a Recorder with no Lookup": func(b *bench) string {
			history := []host.Change{b.change(host.Start, 0, 1), b.record(host.Hibernate, 2, 0), b.record(host.Wake, 4, 1), b.change(host.Resize, 20, 2)}
			b.stopAt(5)
			b.until(35)
			b.trackThrough(plain{b.journal}, history...)
			b.until(36)
			return "hibernate 2, wake 4 x1, renew 14 x1, renew 20 x2, renew 30 x2"
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				b := &bench{T: t, journal: memjournal.New(), zero: time.Now()}
				b.track(0)
				b.record(host.Start, 0, 1)
				want := strings.TrimSuffix("claim 0 x1, "+script(b), ", ")
				testkit.Check(t, b.tracker.Close(t.Context()))
				if got := b.saved(); got != want {
					t.Errorf("saved %s\n want %s", got, want)
				}
			})
		})
	}
}
