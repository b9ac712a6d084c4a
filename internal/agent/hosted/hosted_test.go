package hosted

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/host/memjournal"
	"github.com/larchpoint/plimsoll/internal/agent/journal"
	"github.com/larchpoint/plimsoll/internal/agent/tokens"
	"github.com/larchpoint/plimsoll/internal/agent/tracker"
	"github.com/larchpoint/plimsoll/internal/biller/billing/naive"
	"github.com/larchpoint/plimsoll/internal/testing/memdisk"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func newService(t *testing.T, admit func() error) *Service {
	files, quiet := memdisk.New(1), slog.New(slog.DiscardHandler)
	testkit.Check(t, files.MkdirAll("/j"))
	list := testkit.Must(tokens.Open(files, "/j", "", quiet))
	s := New(Options{Journal: memjournal.New(), Admit: admit, Tokens: list, Log: quiet})
	t.Cleanup(s.Close)
	return s
}

func request(token, body string) Request {
	return Request{Token: token, Body: io.NewSectionReader(strings.NewReader(body), 0, int64(len(body)))}
}

func TestTheRequestOfADaemonThatHasDiedFencesNobody(t *testing.T) {
	s := newService(t, func() error { return nil })
	testkit.Must(s.Start(t.Context(), request("live", `{"running":[]}`)))
	gone := make(chan struct{})
	close(gone)
	for range 20 { // a select would choose at random
		dead := request("dead", `{"running":[]}`)
		dead.Gone = gone
		if _, err := s.Start(t.Context(), dead); cell.CodeOf(err) != cell.Unavailable {
			t.Fatalf("the error is %v", err)
		}
	}
	testkit.Check(t, s.Check("live", false))
}

func TestBug5421AStartFencesNobodyOnceItsConnectionIsClosed(t *testing.T) {
	s := newService(t, func() error { return nil })
	testkit.Must(s.Start(t.Context(), request("live", `{"running":[]}`)))
	abandoned := request("abandoned", `{"running":[]}`)
	abandoned.Gone, abandoned.HasHungUp = make(chan struct{}), func() bool { return true }
	if _, err := s.Start(t.Context(), abandoned); cell.CodeOf(err) != cell.Unavailable {
		t.Errorf("the error is %v", err)
	}
	testkit.Check(t, s.Check("live", false))
}

func TestAtLevel1NoRequestKeepsItsToken(t *testing.T) {
	refusal := cell.Errorf(cell.Level, "too low")
	s := newService(t, func() error { return refusal })
	_, startErr := s.Start(t.Context(), request("first", `{"running":[]}`))
	_, changesErr := s.Changes(t.Context(), request("first", `{"seq":1}`))
	if cell.CodeOf(startErr) != cell.Level || cell.CodeOf(changesErr) != cell.Level || s.Tokens.Of("first") != tokens.Unknown {
		t.Errorf("the errors are %v and %v", startErr, changesErr)
	}
	refusal = nil
	testkit.Must(s.Start(t.Context(), request("first", `{"running":[]}`)))
}

// uptimesSeen notes the uptime of each event that is appended.
type uptimesSeen struct {
	tracker.Recorder
	all []time.Duration
}

func (u *uptimesSeen) Append(ctx context.Context, events []event.Event) ([]journal.Saved, error) {
	for _, e := range events {
		if e.Change == "" && e.Hints != nil {
			u.all = append(u.all, e.Hints.Uptime.Elapsed)
		}
	}
	return u.Recorder.Append(ctx, events)
}

func TestBug3401AnAnswerKeepsItsUptime(t *testing.T) {
	s := newService(t, func() error { return nil })
	seen := &uptimesSeen{Recorder: s.Journal}
	s.Journal = seen
	const name = `{"tenant":"t","sandbox":"s"`
	at := time.Now().Format(time.RFC3339Nano)
	testkit.Must(s.Start(t.Context(), request("d", fmt.Sprintf(`{"renew":false,"running":[%s}],"history":[%s,"step":"start","vcpu_milli":1,"at":%q}]}`, name, name, at))))
	for i, list := range []string{"alive", "missing"} {
		answer := request("d", fmt.Sprintf(`{"seq":%d,"time":%q,"uptime":{"boot_id":"b","elapsed_ns":%d},%q:[%s}]}`, i, at, i+1, list, name))
		answer.DatesMissing = true
		testkit.Must(s.Alive(t.Context(), answer))
	}
	if !slices.Equal(seen.all, []time.Duration{1, 2}) {
		t.Errorf("the answers have the uptimes %v", seen.all)
	}
}

// A client fences the earlier tracker with an empty part, and then ends its history.
func TestBug1185AChangeBetweenThePartsOfAHistoryIsBilledFromItsOwnTime(t *testing.T) {
	synctest.Test(t, changeBetweenParts)
}

func changeBetweenParts(t *testing.T) {
	s := newService(t, func() error { return nil })
	saved := s.Journal.(*memjournal.Journal)
	record := func(token string, step tracker.Step, at event.Time) {
		const body = `{"seq":1,"changes":[{"tenant":"t","sandbox":"s","vcpu_milli":1,"step":%q,"at":%q}]}`
		testkit.Must(s.Changes(t.Context(), request(token, fmt.Sprintf(body, step, at.Std().Format(time.RFC3339Nano)))))
	}
	after := func(wait time.Duration) event.Time {
		time.Sleep(wait)
		return event.TimeOf(time.Now())
	}
	testkit.Must(s.Start(t.Context(), request("old", `{"running":[],"lease_ms":300}`)))
	started := after(0)
	record("old", tracker.Start, started)

	testkit.Must(s.Start(t.Context(), request("new", `{"running":[],"lease_ms":300,"part":1,"more":true}`)))
	slept, woke := after(2*tracker.MinLease), after(time.Millisecond)
	testkit.Must(s.Start(t.Context(), request("new", `{"part":2,"running":[]}`)))
	record("new", tracker.Hibernate, slept)
	record("new", tracker.Wake, woke)
	if len(saved.Running().Sandboxes) != 1 {
		t.Error("the journal does not list the sandbox that woke")
	}
	ended := after(2 * tracker.MinLease)
	record("new", tracker.End, ended)

	var events []naive.Event
	for i, e := range saved.Events() {
		events = append(events, naive.Event{Seq: event.Seq(i), Event: e})
	}
	var billed time.Duration
	for _, c := range naive.Rules(events).Covers {
		billed += c.To.Sub(c.From)
	}
	if ran := slept.Sub(started) + ended.Sub(woke); billed != ran {
		t.Errorf("%v are billed as %v", ran, billed)
	}
}
