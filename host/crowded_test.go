package host_test

import (
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/host"
	"github.com/larchpoint/plimsoll/host/memjournal"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// crowdedJournal has had a tracker whose sandboxes do not fit in the list. Sandbox i has the size i+1.
func crowdedJournal(t *testing.T) (*memjournal.Journal, []host.Change) {
	journal, history := memjournal.New(), make([]host.Change, 100)
	for i := range history { // long names fill the list soon
		name := host.Name{Tenant: "t", Sandbox: fmt.Sprint(i, strings.Repeat("x", 50_000))}
		history[i] = host.Change{Name: name, Step: host.Start, At: time.Now(), Size: host.Size{VCPUMilli: 1000}, Dimensions: map[string]string{"n": fmt.Sprint(i)}}
	}
	first := testkit.Must(host.Track(t.Context(), journal, host.TrackOptions{History: history}))
	time.Sleep(11 * time.Second)
	for i := range history {
		history[i].Step, history[i].At, history[i].VCPUMilli = host.Resize, time.Now(), int64(i+1)
		testkit.Check(t, first.Record(t.Context(), history[i]))
	}
	time.Sleep(25 * time.Second)
	testkit.Check(t, first.Close(t.Context()))
	if !journal.Running().Incomplete {
		t.Fatal("the list has dropped nothing")
	}
	return journal, history
}

func TestBug643ATrackerWithNoHistoryTakesOverTheSandboxesThatTheListDropped(t *testing.T) {
	testkit.Slow(t)
	for _, reboots := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			journal, history := crowdedJournal(t)
			want := map[bool]string{true: "renew %d %d", false: "reap"}
			if time.Sleep(5 * time.Second); reboots {
				journal.RebootFor(time.Minute)
				want = map[bool]string{true: "sign renew %d %d", false: "sign reap"}
			}
			var log lockedBuffer
			saved, alive := len(journal.Events()), func(name host.Name) bool { return name.Sandbox[0] != '3' && strings.HasSuffix(name.Sandbox, "x") }
			second := testkit.Must(host.Track(t.Context(), journal, host.TrackOptions{Alive: alive, Log: slog.New(slog.NewTextHandler(&log, nil))}))
			time.Sleep(time.Second)
			testkit.Check(t, second.Close(t.Context()))

			said := map[string][]string{}
			for _, e := range journal.Events()[saved:] {
				said[e.Sandbox] = append(said[e.Sandbox], summary(&e))
			}
			for i, c := range history {
				expected := strings.ReplaceAll(want[alive(c.Name)], "%d %d", fmt.Sprint(i+1, i))
				if got := strings.Join(said[c.Sandbox], " "); got != expected {
					t.Errorf("with reboots %v, sandbox %d has %q, want %q", reboots, i, got, expected)
				}
			}
			if second.MayLackSandboxes() || strings.Contains(log.String(), "are not renewed") {
				t.Error("the tracker says that it may lack sandboxes")
			}
		})
	}
}

// summary gives a renew's size and dimension, and takes any note for a sign.
func summary(e *event.Event) string {
	switch e.Type {
	case event.Note:
		return "sign"
	case event.Renew:
		return fmt.Sprint("renew ", e.Values[len(e.Values)-1].Amount, " ", e.Dimensions[0].Text)
	}
	return e.Type.String()
}

// lackingJournal learns at a time that it may lack sandboxes, as a copy does when it reaches its cell.
type lackingJournal struct {
	*memjournal.Journal
	from time.Time
}

func (j *lackingJournal) MayLackTracked() bool { return !time.Now().Before(j.from) }

func (j *lackingJournal) Running() host.Running {
	list := j.Journal.Running()
	list.Source = j
	return list
}

func TestBug735ATrackerThatReliesOnAJournalSaysThatItMayLackSandboxes(t *testing.T) {
	for _, after := range []time.Duration{0, time.Hour} {
		for _, whole := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				var log lockedBuffer
				options := host.TrackOptions{Log: slog.New(slog.NewTextHandler(&log, nil)), Alive: func(host.Name) bool { return true }}
				if whole {
					options.History = []host.Change{{Name: host.Name{Tenant: "t", Sandbox: "sb"}, Step: host.Start, At: time.Now(), Size: host.Size{VCPUMilli: 1}}}
				}
				tracker := testkit.Must(host.Track(t.Context(), &lackingJournal{memjournal.New(), time.Now().Add(after)}, options))
				time.Sleep(after + time.Minute)
				testkit.Check(t, tracker.Close(t.Context()))
				if errors := strings.Count(log.String(), "are not renewed"); errors > 1 || (errors == 0) != whole || !tracker.MayLackSandboxes() {
					t.Errorf("after %v, with a history of %d, the log has %q", after, len(options.History), log.String())
				}
			})
		}
	}
}
