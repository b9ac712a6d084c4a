package host_test

import (
	"context"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/host"
	"github.com/larchpoint/plimsoll/host/memjournal"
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
	return relisted{b.journal, func(r *host.Running) { r.Sandboxes, r.Down, r.Breaks = nil, event.Unset, nil }}
}

// counted is a journal that counts its calls, and the appends that it takes, each of which may cost a sync.
type counted struct {
	*memjournal.Journal
	calls, appends int
}

func (j *counted) Append(ctx context.Context, events []event.Event) ([]host.Saved, error) {
	saved, err := j.Journal.Append(ctx, events)
	j.calls++
	if err == nil {
		j.appends++
	}
	return saved, err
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

// plain is a Recorder that has only Append and Running.
type plain struct{ host.Recorder }

func stopInFlight(lists int) func(*bench) string {
	return func(b *bench) string {
		b.stopAt(4)
		var inFlight []event.Event
		end := b.change(host.End, 4, 0)
		b.trackThrough(spy(func(e event.Event) { inFlight = append(inFlight, e) }))
		b.give(end)
		b.stopAt(4)
		b.trackThrough(&overtaken{b.journal, lists, func() { testkit.Must(b.journal.Append(b.Context(), inFlight)) }}, b.change(host.Start, 0, 1), end)
		return "0-4 x1"
	}
}

func TestATrackerTakesUpAHistory(t *testing.T) {
	runScripts(t, map[string]func(*bench) (want string){
		"a stop in flight, saved before the list is read":      stopInFlight(1),
		"a stop in flight, saved just before the list is read": stopInFlight(2),
		"a stop in flight, saved after the list is read":       stopInFlight(3),
		"a meter of a paused sandbox": func(b *bench) string {
			history := []host.Change{b.change(host.Start, 0, 1), b.record(host.Hibernate, 1, 0), b.meter(3, "egress", 512), b.record(host.Wake, 5, 1)}
			b.stopAt(6)
			b.track(0, history...)
			b.wantMetered("egress", 512)
			return "0-1 x1, 5-6 x1"
		},
		"a long history that is past the horizon": func(b *bench) string {
			history := []host.Change{b.change(host.Start, -3*day, 1)}
			for minute := range 2000 {
				history = append(history, b.meter(-3*day+60*(minute+1), "egress", 1))
			}
			b.stopAt(1)
			j := &counted{Journal: b.journal}
			if b.trackThrough(j, history...); j.appends > 3 || j.calls > len(history)+20 { // each change is refused once, after a few halvings
				b.Errorf("it took %d appends, in %d calls", j.appends, j.calls)
			}
			return "0-1 x1"
		},
		"a replaced journal, and a stop that is not saved": func(b *bench) string {
			b.stopAt(1)
			b.until(50)
			b.trackThrough(b.replaced(), b.change(host.Start, 0, 1), b.change(host.End, 45, 0))
			return "0-45 x1"
		},
		"a journal that was replaced while the machine was down": func(b *bench) string {
			b.stopAt(5)
			b.journal.RebootFor(90 * time.Second)
			b.until(100)
			b.trackThrough(b.replaced(), b.change(host.Start, 0, 1))
			b.until(101)
			return "100-101 x1" // nothing shows when the machine went down, and the claim is the last evidence before that
		},
		"a copy that has not heard what its original saved": func(b *bench) string {
			b.stopAt(1)
			b.until(50)
			b.trackThrough(relisted{b.journal, func(r *host.Running) { r.Behind = true }}, b.change(host.Wake, 45, 2))
			return "0-30 x1, 45-52 x2"
		},
		"an image that learns from the cell that it is a copy": func(b *bench) string {
			b.stopAt(1)
			b.journal.RebootFor(40 * time.Second)
			b.until(50)
			b.trackThrough(relisted{b.journal, func(r *host.Running) {
				r.Behind = time.Since(b.zero) > 50500*time.Millisecond
				r.Unchecked = !r.Behind
			}})
			return "0-1 x1"
		},
		"a cut-off boot, whose sandbox does not wait for the cell": func(b *bench) string {
			b.stopAt(1)
			b.journal.RebootFor(40 * time.Second)
			b.until(50)
			b.trackThrough(relisted{b.journal, func(r *host.Running) { r.Unchecked = true }}, b.change(host.Start, 0, 1))
			return "0-1 x1, 50-52 x1"
		},
		"a name that is started again as soon as the daemon is back": func(b *bench) string {
			b.stopAt(1)
			b.until(35)
			b.track(0, b.change(host.Start, 0, 1))
			b.record(host.Start, 35, 2)
			return "0-35 x1"
		},
		"a death that is past the horizon": func(b *bench) string {
			b.stopAt(15)
			b.until(2 * day)
			b.dead.Store(true)
			b.track(0)
			return "0-10 x1"
		},
		"a stop that is past the horizon": func(b *bench) string {
			b.stopAt(11)
			b.until(2 * day)
			b.track(0, b.change(host.Start, 0, 1), b.change(host.End, 14, 0))
			return "0-14 x1"
		},
		"a start that a very slow clock dated, which the journal never saw": func(b *bench) string {
			b.stopAt(15)
			b.until(25)
			slow := b.change(host.Start, 20-3*day, 2)
			slow.Sandbox = "slow"
			options := host.TrackOptions{History: []host.Change{slow}, Alive: func(name host.Name) bool { return name == slow.Name }}
			b.tracker = testkit.Must(host.Track(b.Context(), b.journal, []host.Name{slow.Name}, options))
			b.until(26)
			return "0-10 x1, 25-26 x2"
		},
		"a wake that a renew overtakes": func(b *bench) string {
			b.until(11)
			b.give(b.change(host.Hibernate, 8, 0), b.change(host.Wake, 9, 2))
			return "0-8 x1, 9-11 x2"
		},
		"a late resize, and a shorter lease": func(b *bench) string {
			b.stopAt(11)
			b.track(3*time.Second, b.change(host.Start, 0, 1), b.change(host.Resize, 2, 2))
			return "0-2 x1, 2-11 x2"
		},
		"a Recorder with only a list, and renews that follow a saved stop and wake": func(b *bench) string {
			history := []host.Change{b.change(host.Start, 0, 1), b.record(host.Hibernate, 2, 0), b.record(host.Wake, 4, 1)}
			b.stopAt(25)
			b.trackThrough(plain{b.journal}, history...)
			return "0-2 x1, 4-25 x1"
		},
		"a Recorder with only a list": func(b *bench) string {
			history := []host.Change{b.change(host.Start, 0, 1), b.record(host.Hibernate, 2, 0), b.record(host.Wake, 4, 1), b.change(host.Resize, 20, 2)}
			b.stopAt(5)
			b.until(35)
			b.trackThrough(plain{b.journal}, history...)
			b.until(36)
			return "0-2 x1, 4-20 x1, 20-36 x2"
		},
	})
}
