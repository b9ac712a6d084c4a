package host_test

import (
	"context"
	"fmt"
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
		if events[i].Tenant = "prod-" + events[i].Tenant; events[i].ID != "" {
			events[i].ID = j.ids + events[i].ID
		}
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

// embedding does the same, and has its journal's other methods by accident.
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
			b.tracker = testkit.Must(host.Track(t.Context(), wrap(b.journal), takenIn(history), host.TrackOptions{History: history, Lease: lease}))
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
		if saved = b.saved(); !strings.HasSuffix(b.billed(), "0-15 x1, 60-65 x2, 121-151 x1") {
			t.Errorf("it is billed %s", b.billed())
		}
		for _, e := range b.journal.Events() {
			tenants = append(tenants, e.Tenant)
		}
	})
	return saved, slices.Compact(tenants)
}

// differs says how what is saved through a wrapper differs from what is saved through another.
func differs(t *testing.T, wrap, like func(*memjournal.Journal) host.Recorder) error {
	want, _ := savedThrough(t, like)
	if got, tenants := savedThrough(t, wrap); got != want || !slices.Equal(tenants, []string{"prod-" + sandbox.Tenant}) {
		return fmt.Errorf("for %v it saved\n%s, not\n%s", tenants, got, want)
	}
	return nil
}

func TestATrackerSavesTheSameThroughARecorderThatRenames(t *testing.T) {
	for _, ids := range []string{"", "prod-"} {
		testkit.Check(t, differs(t,
			func(j *memjournal.Journal) host.Recorder { return prefixed{j, ids} },
			func(j *memjournal.Journal) host.Recorder { return j }))
	}
}

func TestATrackerSavesTheSameThroughARecorderThatRenamesAndEmbedsItsJournal(t *testing.T) {
	testkit.Check(t, differs(t,
		func(j *memjournal.Journal) host.Recorder { return embedding{j, prefixed{j, "prod-"}} },
		func(j *memjournal.Journal) host.Recorder { return j }))
}

func TestATrackerSavesTheSameThroughARecorderThatDropsItsContext(t *testing.T) {
	want, _ := savedThrough(t, func(j *memjournal.Journal) host.Recorder { return j })
	if got, _ := savedThrough(t, func(j *memjournal.Journal) host.Recorder { return contextless{j} }); got != want {
		t.Errorf("it saved\n%s, not\n%s", got, want)
	}
}

// counting has a daemon's own meter ride along with each append.
type counting struct {
	host.Recorder
	confirmed int
}

func (j *counting) Append(ctx context.Context, events []event.Event) ([]host.Saved, error) {
	own := event.Event{Type: event.Renew, Tenant: "own", Sandbox: "meter", Values: []event.Value{{Name: "n", Amount: 1}}}
	saved, err := j.Recorder.Append(ctx, append(slices.Clone(events), own))
	if err != nil {
		return nil, err
	}
	j.confirmed++
	return saved[:len(events)], nil
}

func TestP1AllThatATrackersRecorderHasConfirmedIsSaved(t *testing.T) {
	var through counting
	var journal *memjournal.Journal
	savedThrough(t, func(j *memjournal.Journal) host.Recorder {
		journal, through.Recorder = j, j
		return &through
	})
	if own := slices.DeleteFunc(journal.Events(), func(e event.Event) bool { return e.Tenant != "own" || e.ID != "" }); len(own) != through.confirmed {
		t.Errorf("%d were confirmed, and %d saved", through.confirmed, len(own))
	}
}
