package host_test

import (
	"context"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/host"
	"github.com/larchpoint/plimsoll/host/memjournal"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// prefixed is a Recorder of release 0.2, which keeps its tenants, and perhaps its ids, apart from others.
type prefixed struct {
	host.Recorder
	ids string
}

func (j prefixed) Append(ctx context.Context, events []event.Event) ([]host.Saved, error) {
	events = slices.Clone(events)
	for i := range events {
		events[i].Tenant, events[i].ID = "prod-"+events[i].Tenant, j.ids+events[i].ID
	}
	return j.Recorder.Append(ctx, events)
}

func (j prefixed) Running() host.Running {
	list := j.Recorder.Running()
	for i := range list.Sandboxes {
		list.Sandboxes[i].Tenant = strings.TrimPrefix(list.Sandboxes[i].Tenant, "prod-")
	}
	return list
}

// embedding does the same, and has its journal's Lookup and Backfill by accident.
type embedding struct {
	*memjournal.Journal
	by prefixed
}

func (j embedding) Append(ctx context.Context, events []event.Event) ([]host.Saved, error) {
	return j.by.Append(ctx, events)
}

func (j embedding) Running() host.Running { return j.by.Running() }

// contextless passes on a context of its own.
type contextless struct{ host.Recorder }

func (j contextless) Append(_ context.Context, events []event.Event) ([]host.Saved, error) {
	return j.Recorder.Append(context.Background(), events)
}

// savedThrough has a pause, a change of lease, a late stop and an absence, with a new tracker for each.
func savedThrough(t *testing.T, wrap func(*memjournal.Journal) host.Recorder) (saved string, tenants []string) {
	synctest.Test(t, func(t *testing.T) {
		b := &bench{T: t, journal: memjournal.New(), zero: time.Now()}
		var history []host.Change
		track := func(lease time.Duration) {
			b.tracker = testkit.Must(host.Track(t.Context(), wrap(b.journal), host.TrackOptions{History: history, Lease: lease}))
		}
		track(30 * time.Second)
		history = append(history, b.record(host.Start, 0, 1), b.record(host.Hibernate, 15, 0), b.record(host.Wake, 60, 2))
		b.stopAt(95)
		track(21 * time.Second)
		b.stopAt(120)
		history = append(history, b.change(host.Hibernate, 65, 0), b.change(host.Wake, 121, 1))
		b.until(150)
		track(30 * time.Second)
		b.stopAt(151)
		saved = b.saved()
		for _, e := range b.journal.Events() {
			tenants = append(tenants, e.Tenant)
		}
	})
	return saved, slices.Compact(tenants)
}

func TestATrackerSavesTheSameThroughARecorderThatRenames(t *testing.T) {
	want, _ := savedThrough(t, func(j *memjournal.Journal) host.Recorder { return j })
	for name, wrap := range map[string]func(*memjournal.Journal) host.Recorder{
		"tenants":            func(j *memjournal.Journal) host.Recorder { return prefixed{j, ""} },
		"tenants and ids":    func(j *memjournal.Journal) host.Recorder { return prefixed{j, "prod-"} },
		"embeds its journal": func(j *memjournal.Journal) host.Recorder { return embedding{j, prefixed{j, "prod-"}} },
	} {
		if got, tenants := savedThrough(t, wrap); got != want || !slices.Equal(tenants, []string{"prod-" + sandbox.Tenant}) {
			t.Errorf("%s: for %v it saved\n%s, not\n%s", name, tenants, got, want)
		}
	}
}

func TestARehearsalSavesNothingThroughARecorderThatDropsItsContext(t *testing.T) {
	want, _ := savedThrough(t, func(j *memjournal.Journal) host.Recorder { return j })
	if got, _ := savedThrough(t, func(j *memjournal.Journal) host.Recorder { return contextless{j} }); got != want {
		t.Errorf("it saved\n%s, not\n%s", got, want)
	}
}

// dying saves nothing after a wake.
type dying struct {
	host.Recorder
	dead bool
}

func (j *dying) Append(ctx context.Context, events []event.Event) ([]host.Saved, error) {
	if j.dead {
		return nil, context.Canceled
	}
	j.dead = events[0].Type == event.Wake
	return j.Recorder.Append(ctx, events)
}

func TestRepairsThatATrackerLeftAreFinishedThroughARecorderThatRenames(t *testing.T) {
	through := func(wrap func(host.Recorder) host.Recorder) (saved string) {
		synctest.Test(t, func(t *testing.T) {
			b := &bench{T: t, journal: memjournal.New(), zero: time.Now()}
			b.trackThrough(wrap(&dying{Recorder: b.journal}))
			history := []host.Change{b.record(host.Start, 0, 1), b.change(host.Hibernate, 5, 0), b.change(host.Wake, 15, 2), b.change(host.End, 65, 0)}
			b.until(85)
			b.give(history[1:3]...)
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			if b.tracker.Close(ctx) == nil {
				t.Error("the wake's repairs were saved")
			}
			b.trackThrough(wrap(b.journal), history...)
			b.stopAt(87)
			saved = b.saved()
		})
		return saved
	}
	want := through(func(j host.Recorder) host.Recorder { return j })
	if got := through(func(j host.Recorder) host.Recorder { return prefixed{j, ""} }); got != want {
		t.Errorf("it saved\n%s, not\n%s", got, want)
	}
}
