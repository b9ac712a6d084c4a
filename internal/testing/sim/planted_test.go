package sim

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/testing/sim/actor"
	"github.com/larchpoint/plimsoll/internal/testing/sim/check"
	"github.com/larchpoint/plimsoll/internal/testing/sim/fault"
	"github.com/larchpoint/plimsoll/internal/testing/sim/workload"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
	"github.com/larchpoint/plimsoll/reader"
)

// planned returns the first fault of a run that is planned, and an hour old, but has started no process.
func planned(t *testing.T, keys string) *strike {
	t.Helper()
	w := testkit.Must(workload.Parse([]byte("{name: a, hosts: 1, ids: uuid, "+keys+"}"), ""))
	r := &run{Config: Config{Workload: w, Dir: t.TempDir()}}
	testkit.Check(t, r.plan())
	start := fault.Real().Add(-time.Hour)
	r.timeline.Store(&fault.Timeline{Origin: start, Start: start})
	return &strike{r, 0, w.Faults[0]}
}

func TestP11AConfirmedEventThatIsLostWithADisposableDiskIsCaught(t *testing.T) {
	for keys, want := range map[string]string{
		"faults: [{do: lose}]":                   "[]",
		"ack_landed: 1, faults: [{do: lose}]":    "1 saved events did not land",
		"ack_landed: 1, faults: [{do: destroy}]": "1 saved events did not land",
	} {
		s := planned(t, keys)
		group := s.groups[0]
		testkit.Check(t, os.MkdirAll(group.spec.SafeDir, 0o700))
		receipts := testkit.Must(check.OpenReceipts(actor.ReceiptsPath(group.spec.SafeDir, "host-0000")))
		testkit.Check(t, receipts.Begin([]check.Receipt{{Content: 1, Time: 1}, {Content: 2}})) // one is confirmed, and one is not
		testkit.Check(t, receipts.Close())
		testkit.Check(t, s.hit(t.Context(), group, diskCopy{}))
		testkit.Check(t, s.auditAll(t.Context()))
		if got := fmt.Sprint(s.violations.List()); !strings.Contains(got, want) {
			t.Errorf("%s: want %q, got %s", keys, want, got)
		}
	}
}

func TestASwapThatNeverComesFailsTheRun(t *testing.T) {
	s := planned(t, "spares: 1, duration: 2h, faults: [{do: destroy, target: leader}]")
	dead := s.replicas[0]
	idle := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(w).Encode(cell.Status{Spares: []cell.SpareReplica{{Replica: "spare"}}})
	}))
	defer idle.Close()
	s.layout.cells[0] = []string{dead.spec.Addr, idle.Listener.Addr().String()}
	if err := s.hit(t.Context(), dead, diskCopy{}); err == nil || !strings.Contains(err.Error(), "no spare has taken") {
		t.Errorf("got %v", err)
	}
}

func TestTheFirstTermOutlastsALookThatFails(t *testing.T) {
	s := planned(t, "faults: [{do: kill, target: leader}]")
	live := s.timeline.Swap(new(fault.Timeline))
	// The replica answers once, and live load starts at that moment.
	busy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		if s.timeline.Swap(live) == live {
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		_ = json.NewEncoder(w).Encode(cell.Status{Term: 1})
	}))
	defer busy.Close()
	s.layout.cells[0] = []string{busy.Listener.Addr().String()}
	o := s.observers[0]
	if err := o.findFirstTerm(t.Context()); err != nil || o.firstTerm != 1 {
		t.Errorf("the first term is %d: %v", o.firstTerm, err)
	}
}

func TestBug4220TheLastTermOutlastsALookThatFails(t *testing.T) {
	s := planned(t, "faults: [{do: kill, target: leader}]")
	var looks atomic.Int64
	busy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		switch looks.Add(1) {
		case 1:
			w.WriteHeader(http.StatusServiceUnavailable)
		case 2:
			_ = json.NewEncoder(w).Encode(cell.Status{Term: 1, Role: cell.Follower})
		default:
			_ = json.NewEncoder(w).Encode(cell.Status{Term: 3, Role: cell.Leader})
		}
	}))
	defer busy.Close()
	s.layout.cells[0] = []string{busy.Listener.Addr().String()}
	o := s.observers[0]
	o.firstTerm = 1
	if err := o.countAllElections(t.Context()); err != nil || o.seen.Elections != 2 {
		t.Errorf("it counts %d elections: %v", o.seen.Elections, err)
	}
}

func TestBug4221ALookThatEndsAfterTheStrikeChoosesNoSecondVictim(t *testing.T) {
	for takes, want := range map[time.Duration]string{lookAhead / 2: "[last]", 2 * lookAhead: "[early]", 2 * statusTimeout: "[early]"} {
		synctest.Test(t, func(t *testing.T) {
			s := &strike{run: &run{Config: Config{Machines: []string{"a", "b"}}}, Fault: workload.Fault{At: 3 * time.Second}}
			s.timeline.Store(&fault.Timeline{Origin: fault.Real(), Start: fault.Real()})
			victim := "early"
			chosen, err := s.lookInTime(t.Context(), func(ctx context.Context) ([]string, error) {
				if fault.Sleep(ctx, takes) != nil {
					return []string{"another that answered"}, nil
				}
				defer func() { victim = "last" }()
				return []string{victim}, nil
			})
			if fmt.Sprint(chosen) != want || err != nil {
				t.Errorf("looks of %v choose %v: %v", takes, chosen, err)
			}
		})
	}
}

func TestManifestsAreAskedForAgainSideBySide(t *testing.T) {
	const windows = 5
	s := planned(t, "faults: [{do: kill, target: leader}]")
	o := s.observers[0]
	// No manifest is given until all have been asked for.
	var asked atomic.Int64
	all := make(chan struct{})
	replica := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !strings.HasPrefix(r.URL.Path, "/v1/windows/") {
			_ = json.NewEncoder(w).Encode(cell.Status{})
			return
		}
		if asked.Add(1) == windows {
			close(all)
		}
		select {
		case <-all:
		case <-r.Context().Done():
		}
		_ = json.NewEncoder(w).Encode(cell.Manifest{Sealed: true})
	}))
	defer replica.Close()
	s.clients[0] = testkit.Must(reader.Open(reader.Options{Replicas: []string{replica.Listener.Addr().String()}}))
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	testkit.Check(t, o.recheckWindows(ctx, make([]check.Window, windows)))
	if asked.Load() < windows {
		t.Errorf("%d of %d were asked for", asked.Load(), windows)
	}
}
