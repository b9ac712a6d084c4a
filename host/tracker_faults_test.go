package host_test

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/host"
	"github.com/larchpoint/plimsoll/host/memjournal"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func (b *bench) meter(second int, name string, amount int64) host.Change {
	c := b.change(host.Meter, second, 0)
	return withMeter(c, name, amount)
}

func withMeter(c host.Change, name string, amount int64) host.Change {
	c.ID, c.Meters, c.Dimensions = fmt.Sprint(c.At.UnixMicro(), name, amount), map[string]int64{name: amount}, map[string]string{}
	return c
}

func (b *bench) give(changes ...host.Change) {
	for _, c := range changes {
		testkit.Check(b, b.tracker.Record(b.Context(), c))
	}
}

func (b *bench) wantRefused(c host.Change, code cell.Code) {
	if err := b.tracker.Record(b.Context(), c); cell.CodeOf(err) != code {
		b.Errorf("%+v gave %v", c, err)
	}
}

func (b *bench) wantMetered(name string, want int64) {
	for _, e := range b.journal.Events() {
		if i := slices.IndexFunc(e.Values, func(v event.Value) bool { return v.Name == name }); i >= 0 {
			want -= e.Values[i].Amount
		}
	}
	if want != 0 {
		b.Errorf("%s is short by %d", name, want)
	}
}

// trackThrough starts a tracker on something that stands between it and the journal.
func (b *bench) trackThrough(r host.Recorder, history ...host.Change) {
	ctx, cancel := context.WithTimeout(b.Context(), time.Minute)
	defer cancel()
	tracker, err := host.Track(ctx, r, takenIn(history), host.TrackOptions{History: history, Log: slog.New(slog.DiscardHandler)})
	testkit.Check(b, err)
	b.tracker = tracker
}

// cutOff is a journal that has no grants, and can get none.
type cutOff struct{ *memjournal.Journal }

func (j cutOff) Append(ctx context.Context, events []event.Event) ([]host.Saved, error) {
	if slices.ContainsFunc(events, func(e event.Event) bool { return e.Type == event.Wake }) {
		time.Sleep(2 * time.Second)
		return nil, cell.Errorf(cell.NoGrant, "no grant")
	}
	return j.Journal.Append(ctx, events)
}

func (j cutOff) AppendUngranted(ctx context.Context, events []event.Event) ([]host.Saved, error) {
	return j.Journal.Append(ctx, events)
}

// crowded is a journal whose list has dropped the sandbox, and has one that was last renewed at the same time.
type crowded struct{ *memjournal.Journal }

func (j crowded) Running() host.Running {
	r := j.Journal.Running()
	for i := range r.Sandboxes {
		r.Sandboxes[i].Sandbox, r.Incomplete = "another", true
	}
	return r
}

func (j crowded) Append(ctx context.Context, events []event.Event) ([]host.Saved, error) {
	saved := make([]host.Saved, len(events))
	for i, e := range events {
		if e.Sandbox == sandbox.Sandbox {
			one, err := j.Journal.Append(ctx, events[i:i+1])
			if err != nil {
				return nil, err
			}
			saved[i] = one[0]
		}
	}
	return saved, nil
}

func TestATrackerBillsOnlyWhatRan(t *testing.T) {
	runScripts(t, map[string]func(*bench) (want string){
		"a restart after a reboot, with a hibernate in the history": func(b *bench) string {
			history := []host.Change{b.change(host.Start, 0, 1), b.record(host.Hibernate, 2, 0), b.record(host.Wake, 4, 1)}
			b.stopAt(5)
			b.journal.Reboot()
			b.until(100)
			b.track(0, history...)
			b.stopAt(101)
			b.track(0, history...)
			b.until(102)
			return "0-2 x1, 4-5 x1, 100-102 x1"
		},
		"a meter that the reboot kept from being saved": func(b *bench) string {
			b.stopAt(5)
			b.journal.RebootFor(90 * time.Second)
			b.until(100)
			b.track(0, b.change(host.Start, 0, 1), b.meter(6, "egress", 1))
			b.until(101)
			b.wantMetered("egress", 1)
			return "0-5 x1, 100-101 x1" // a meter is no evidence that the sandbox ran
		},
		"a stop that is dated after the outage": func(b *bench) string {
			b.stopAt(5)
			b.journal.RebootFor(90 * time.Second)
			b.until(100)
			b.track(0, b.change(host.Start, 0, 1), b.change(host.End, 99, 0))
			return "0-5 x1"
		},
		"a daemon that was down before the reboot": func(b *bench) string {
			b.stopAt(1)
			b.until(35)
			b.journal.Reboot()
			b.until(100)
			b.track(0, b.change(host.Start, 0, 1))
			return "0-35 x1"
		},
		"a reboot, with the sandbox dropped from the list": func(b *bench) string {
			b.stopAt(25)
			b.journal.Reboot()
			b.until(100)
			b.trackThrough(crowded{b.journal}, b.change(host.Start, 0, 1))
			b.until(101)
			return "0-25 x1, 100-101 x1"
		},
		"a much longer lease": func(b *bench) string {
			b.stopAt(1)
			b.track(5*time.Minute, b.change(host.Start, 0, 1))
			b.until(111)
			return "0-111 x1"
		},
		"a take with no grant": func(b *bench) string {
			hibernate := b.record(host.Hibernate, 1, 0)
			b.stopAt(5)
			b.trackThrough(cutOff{b.journal}, hibernate, b.change(host.Wake, 2, 1), b.change(host.End, 4, 0))
			return "0-1 x1, 2-4 x1"
		},
		"two meters of one time, given again under another lease": func(b *bench) string {
			b.until(5)
			meters := []host.Change{b.meter(5, "egress", 100), b.meter(5, "ingress", 7)}
			b.give(slices.Concat(meters, meters)...)
			b.stopAt(6)
			b.track(time.Minute, append([]host.Change{b.change(host.Start, 0, 1)}, meters...)...)
			b.give(meters...)
			b.wantMetered("egress", 100)
			b.wantMetered("ingress", 7)
			return "0-6 x1"
		},
		"a meter that the history left out": func(b *bench) string {
			b.until(5)
			b.give(b.meter(5, "egress", 100))
			b.stopAt(6)
			b.track(time.Minute, b.change(host.Start, 0, 1))
			b.give(b.meter(5, "ingress", 7), b.meter(5, "egress", 100))
			b.wantMetered("ingress", 7)
			b.wantMetered("egress", 100)
			return "0-6 x1"
		},
		"a second end, with other meters": func(b *bench) string {
			b.until(5)
			end := withMeter(b.change(host.End, 5, 0), "egress", 1)
			b.give(end)
			end.Meters = map[string]int64{"egress": 2}
			b.wantRefused(end, cell.IDConflict)
			return "0-5 x1"
		},
		"a start that is given again after its end, and after a restart": func(b *bench) string {
			b.record(host.End, 5, 0)
			b.give(b.change(host.Start, 0, 1))
			b.stopAt(30)
			b.track(time.Minute)
			b.give(b.change(host.Start, 0, 1))
			b.until(100)
			return "0-5 x1"
		},
		"an end that is given again in a later run": func(b *bench) string {
			end := b.record(host.End, 5, 0)
			b.record(host.Start, 7, 2)
			b.give(end)
			b.until(18)
			return "0-5 x1, 7-18 x2"
		},
		"a name that is started again after a death that was not reported": func(b *bench) string {
			b.until(15)
			b.dead.Store(true)
			b.record(host.Start, 60, 2)
			return "0-10 x1"
		},
		"a start that the journal refuses": func(b *bench) string {
			b.record(host.End, 1, 0)
			b.wantRefused(b.change(host.Start, -100_000, 1), cell.Invalid)
			b.until(100)
			return "0-1 x1"
		},
		"a resize that several renews overtake": func(b *bench) string {
			b.until(35)
			b.give(b.change(host.Resize, 9, 2))
			b.until(36)
			return "0-9 x1, 9-36 x2"
		},
		"the same, and a crash before it is recorded": func(b *bench) string {
			b.stopAt(25)
			b.track(0, b.change(host.Start, 0, 1), b.change(host.Resize, 9, 2))
			return "0-9 x1, 9-25 x2"
		},
		"a history that is out of order": func(b *bench) string {
			start := b.change(host.Start, 0, 1)
			b.stopAt(1)
			b.until(9)
			b.track(0, b.change(host.Wake, 4, 2), b.change(host.Hibernate, 2, 0), start)
			b.stopAt(15)
			b.track(0, b.change(host.End, 15, 0), b.change(host.Wake, 4, 2))
			return "0-2 x1, 4-15 x2"
		},
		"a history that a fast clock dated": func(b *bench) string {
			b.record(host.End, 1, 0)
			history := []host.Change{b.change(host.Wake, 3, 1), b.change(host.Hibernate, 2, 0)}
			b.until(2)
			b.give(history...)
			b.stopAt(5)
			b.track(0, history...)
			b.until(100)
			return "0-1 x1"
		},
	})
}

// cramped is a journal that never has room for more than two events at once.
type cramped struct{ *memjournal.Journal }

func (j cramped) Append(ctx context.Context, events []event.Event) ([]host.Saved, error) {
	if len(events) > 2 {
		return nil, cell.Errorf(cell.JournalFull, "no room")
	}
	return j.Journal.Append(ctx, events)
}

func TestATrackerSplitsAnAppendThatNeverFits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		journal := memjournal.New()
		var history []host.Change
		for _, name := range "abcdefg" {
			history = append(history, host.Change{Name: host.Name{Tenant: "t", Sandbox: string(name)}, Step: host.Start, At: time.Now(), Size: host.Size{VCPUMilli: 1}})
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		tracker, err := host.Track(ctx, cramped{journal}, takenIn(history), host.TrackOptions{History: history, Log: slog.New(slog.DiscardHandler)})
		testkit.Check(t, err)
		testkit.Check(t, tracker.Close(ctx))
		if saved := len(journal.Running().Sandboxes); saved != len(history) {
			t.Errorf("%d of %d starts are saved", saved, len(history))
		}
	})
}
