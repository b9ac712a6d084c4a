package agent

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/host"
	"github.com/larchpoint/plimsoll/internal/agent/hosted"
	"github.com/larchpoint/plimsoll/internal/sys/httpapi"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// object is a request as an outside program makes it.
type object = map[string]any

func names(sandboxes ...string) []object {
	list := []object{}
	for _, sandbox := range sandboxes {
		list = append(list, object{"tenant": "t", "sandbox": sandbox})
	}
	return list
}

func change(sandbox, step string, at time.Time) object {
	return object{"tenant": "t", "sandbox": sandbox, "step": step, "at": at, "vcpu_milli": 1000}
}

func starts(first, count int) (history []object) {
	now := time.Now()
	for i := range count {
		history = append(history, change(fmt.Sprint("sb-", first+i), "start", now))
	}
	return history
}

// ask sends a request such as "PUT a" or "POST a/alive". A PUT with no "running" names each sandbox that its history starts.
func (r *rig) ask(request string, body object) (reply hosted.Reply, err error) {
	method, path, _ := strings.Cut(request, " ")
	if _, given := body["running"]; method == "PUT" && !given {
		history, _ := body["history"].([]object)
		running := names()
		for _, c := range history {
			if c["step"] == "start" {
				running = append(running, names(c["sandbox"].(string))...)
			}
		}
		body = with(body, object{"running": running})
	}
	err = r.call(method, "/v1/trackers/"+path, strings.NewReader(string(testkit.Must(json.Marshal(body)))), &reply)
	return reply, err
}

func (r *rig) does(request string, body object) hosted.Reply {
	r.Helper()
	reply, err := r.ask(request, body)
	testkit.Check(r, err)
	return reply
}

// denies checks that a request is refused, and saves nothing.
func (r *rig) denies(request string, body object, code cell.Code, says string) {
	r.Helper()
	before := r.status().SavedSeq
	if _, err := r.ask(request, body); cell.CodeOf(err) != code || !strings.Contains(err.Error(), says) {
		r.Errorf("%s gives %q: %v, want %s: %s", request, cell.CodeOf(err), err, code, says)
	}
	if after := r.status().SavedSeq; after != before {
		r.Errorf("%s saved %d events", request, after-before)
	}
}

func (r *rig) wantListed(want ...string) {
	r.Helper()
	var list host.Running
	testkit.Check(r, r.call("GET", "/v1/sandboxes", nil, &list))
	var got []string
	for _, s := range list.Sandboxes {
		got = append(got, s.Sandbox)
	}
	if !slices.Equal(got, want) {
		r.Errorf("the journal lists %v, not %v", got, want)
	}
}

func (r *rig) trackerStatus() hosted.Status {
	var status Status
	testkit.Check(r, r.call("GET", "/v1/status", nil, &status))
	return status.Tracker
}

func (r *rig) restarted() *rig {
	r.stop()
	return start(r.TB, r.cfg, "/readyz")
}

func startForTracker(t *testing.T) *rig {
	t.Parallel()
	return start(t, configFor(t, startCell(t, "")), "/readyz")
}

func TestAFencedTrackerStaysFencedAndThePresentOneResumes(t *testing.T) {
	r := startForTracker(t)
	history := []object{change("a", "start", time.Now())}
	alive := func(seq int) object { return object{"seq": seq, "time": time.Now(), "alive": names("a")} }
	r.denies("POST old/alive", alive(1), cell.NotFound, "PUT")
	r.does("PUT old", object{"history": history})
	r.does("PUT new", object{"history": history})
	for range 2 {
		r.denies("PUT old", object{}, cell.TrackerFenced, "for good")
		r.denies("POST old/alive", alive(1), cell.TrackerFenced, "")
		r.denies("POST old/changes", object{"bad": 1}, cell.TrackerFenced, "")
		r = r.restarted()
	}
	r.denies("POST new/alive", alive(1), cell.NotFound, "")
	r.denies("PUT new", object{"part": 2}, cell.NotFound, "")
	r.does("PUT new", object{"history": history})
	r.does("POST new/alive", alive(1))
	r.wantListed("a")
}

func TestBug3400AnUnknownNameFailsOnlyADaemonsOwnStart(t *testing.T) {
	r := startForTracker(t)
	start := object{"history": []object{change("a", "start", time.Now())}, "running": names("a", "lost")}
	if _, err := r.ask("PUT d", start); cell.CodeOf(err) != cell.Invalid {
		t.Errorf("the start gives %v", err)
	}
	if stopped := r.does("PUT d", with(start, object{"resume": true})).Stopped; len(stopped) > 0 {
		t.Errorf("the reply has %v as stopped", stopped)
	}
	r.wantListed("a", "lost")
}

func TestBug3400ANamedSandboxStaysStoppedHoweverManyOthersItsHistoryStops(t *testing.T) {
	r := startForTracker(t)
	history := []object{change("a", "start", time.Now())}
	r.does("PUT old", object{"history": history})
	history = append(history, change("a", "end", time.Now()))
	for i := range 9000 {
		history = append(history, change(fmt.Sprint(i), "end", time.Now()))
	}
	testkit.Retry(t, func() error { // a busy machine may not save a batch in time
		_, err := r.ask("PUT new", object{"history": history, "running": names("a")})
		return err
	})
	r.wantListed()
}

func TestWithBothListsOfTokensDamagedAStaleTrackerIsStillFenced(t *testing.T) {
	r := startForTracker(t)
	r.does("PUT old", object{})
	r.does("PUT new", object{})
	r.stop()
	for _, name := range []string{"trackers", "trackers.copy"} {
		testkit.Check(t, os.Truncate(filepath.Join(r.cfg.Dir, name), 100))
	}
	r = r.restarted()
	r.denies("POST new/changes", object{"seq": 1}, cell.NotFound, "")
	r.does("PUT new", object{})
	r.denies("POST old/changes", object{"seq": 1}, cell.TrackerFenced, "")
}

func TestBadInputSavesNothingAndFencesNobody(t *testing.T) {
	testkit.Slow(t)
	r := startForTracker(t)
	now := time.Now()
	r.does("PUT live", object{"history": []object{change("a", "start", now)}})
	bad := append(starts(0, 1500), change("b", "nap", now))
	r.denies("PUT other", object{"history": bad}, cell.Invalid, `change 1501 of "history"`)
	r.denies("PUT other", object{"lease_ms": 10}, cell.Invalid, `"lease_ms"`)
	r.denies("PUT other", object{"part": 0}, cell.Invalid, `"part"`)
	r.denies("PUT "+strings.Repeat("x", 129), object{}, cell.Invalid, "token")
	r.denies("POST live/changes", object{"seq": 1, "changes": bad}, cell.Invalid, `change 1501 of "changes"`)
	r.denies("POST live/changes", object{"changes": bad[:1]}, cell.Invalid, `"seq"`)
	r.denies("POST live/alive", object{"seq": 1, "alive": names("a")}, cell.Invalid, `"time"`)
	r.denies("POST live/alive", object{"seq": 1, "time": now, "alive": names("a"), "missing": names("a")}, cell.Invalid, "both")
	r.denies("POST live/alive", object{"seq": 1, "time": now, "alive": slices.Repeat(names("a"), 1001)}, cell.TooLarge, "1000")
	// The clients of release 0.5.0 keep their queues after this code.
	r.denies("PUT other", object{"running": nil}, cell.Unavailable, "upgrade")
	r.denies("PUT other", object{"alive": names()}, cell.Unavailable, "upgrade")
	r.denies("PUT other?name=../a", object{}, cell.Invalid, "name")
	if r.does("POST live/alive", object{"seq": 1, "time": time.Now(), "alive": names("a")}).Ignored {
		t.Error("a refused request used up its seq")
	}
	r.wantListed("a")
}

func TestOnlyTheNewestAliveRenewsAndRetriesSaveNothingTwice(t *testing.T) {
	r := startForTracker(t)
	r.does("PUT a", object{"lease_ms": 300})
	start := object{"seq": 5, "changes": []object{change("a", "start", time.Now())}}
	r.does("POST a/changes", start)
	saved := r.status().SavedSeq
	r.does("POST a/changes", start)
	time.Sleep(300 * time.Millisecond) // a hosted tracker does not renew by itself
	for i, c := range []struct {
		seq     int
		ignored bool
	}{{4, true}, {6, false}, {6, true}, {5, true}, {9, false}} {
		reply := r.does("POST a/alive", object{"seq": c.seq, "time": time.Now(), "alive": names("a", "stranger")})
		if !c.ignored {
			saved++
		}
		if got := r.status().SavedSeq; reply.Ignored != c.ignored || got != saved || !c.ignored && len(reply.Stopped) != 1 {
			t.Fatalf("request %d: %+v, with %d events saved and not %d", i, reply, got, saved)
		}
	}
}

func TestARefusalNamesItsChangesAndTheOthersAreSaved(t *testing.T) {
	r := startForTracker(t)
	r.does("PUT a", object{})
	now := time.Now()
	changes := append(starts(0, 1200), change("old", "start", now.Add(-48*time.Hour)), change("last", "start", now), change("none", "resize", now))
	_, err := r.ask("POST a/changes", object{"seq": 1, "changes": changes})
	refusal, _ := errors.AsType[*cell.Error](err)
	if refusal == nil || refusal.Code != cell.Invalid || !slices.Equal(refusal.Changes, []int{1201, 1203}) || !strings.Contains(refusal.Message, `change 1201, the start of sandbox "old"`) {
		t.Errorf("the error is %+v", refusal)
	}
	if got := r.trackerStatus().Sandboxes; got != 1201 {
		t.Errorf("%d sandboxes run", got)
	}
}

func TestAHistoryInPartsEndsListedSandboxesOnlyAfterTheLast(t *testing.T) {
	r := startForTracker(t)
	now := time.Now()
	a, b := change("a", "start", now), change("b", "start", now)
	r.does("PUT first", object{"history": []object{a, b, change("gone", "start", now), change("vouched", "start", now)}})
	r.does("PUT second", object{"history": []object{a}, "running": names("a", "vouched"), "part": 1, "more": true})
	r.wantListed("a", "b", "gone", "vouched")
	r.does("PUT second", object{"history": []object{b}, "part": 2})
	r.wantListed("a", "b", "vouched")

	// Plain requests add to the history too.
	r.does("PUT third", object{"history": []object{a}})
	reply := r.does("PUT third", object{"history": []object{b, change("a", "end", time.Now())}, "running": names("b")})
	if r.wantListed("b"); !slices.Equal(reply.Stopped, []host.Name{{Tenant: "t", Sandbox: "a"}}) {
		t.Errorf("the stopped sandboxes are %v", reply.Stopped)
	}
}

func TestALongHistoryCanComeWhole(t *testing.T) {
	testkit.Slow(t)
	r := startForTracker(t)
	r.does("PUT a", object{"history": starts(0, 12_000)}) // more than is held in memory
	var metrics string
	testkit.Check(t, r.call("GET", "/metrics", nil, &metrics))
	if !strings.Contains(metrics, "plimsoll_agent_tracker_sandboxes 12000\n") {
		t.Errorf("the status is %+v", r.trackerStatus())
	}
	if left := testkit.Must(filepath.Glob(filepath.Join(r.cfg.Dir, "request-*"))); len(left) > 0 {
		t.Errorf("%v is left", left)
	}
}

func TestAFullJournalAnswersWithItsCause(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	replicas := startCell(t, "")
	r := start(t, configFor(t, replicas), "/readyz")
	r.cfg.Replicas, r.cfg.MaxBytes = []string{testkit.FreeAddr("127.0.0.1")}, 1<<20
	r.stop()
	_ = os.Remove(filepath.Join(r.cfg.Dir, "replicas")) // or it would find the cell
	r = r.restarted()
	r.does("PUT a", object{})
	var request object
	var err error
	started := 0
	for ; err == nil; started += 1000 {
		request = object{"seq": started, "changes": starts(started, 1000)}
		_, err = r.ask("POST a/changes", request)
	}
	began := time.Now()
	if _, again := r.ask("POST a/changes", request); cell.CodeOf(err) != cell.JournalFull || cell.CodeOf(again) != cell.JournalFull || time.Since(began) > 4*time.Second {
		t.Fatalf("after %d sandboxes: %v, and then %v", started, err, again)
	}
	if problem := r.trackerStatus().Problem; !strings.Contains(problem, "full") {
		t.Errorf("the problem is %q", problem)
	}
}

func TestARetiredHostRefusesItsTrackerAtOnce(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	replicas := startCell(t, "")
	r := start(t, configFor(t, replicas), "/readyz")
	r.does("PUT a", object{"history": []object{change("a", "start", time.Now())}})
	fence := func() error { return fenceIfIdle(t.Context(), replicas[0]) }
	testkit.Eventually(t, "the sandbox to keep the host", func() bool { return cell.CodeOf(fence()) == cell.Conflict })
	r.does("POST a/changes", object{"seq": 1, "changes": []object{change("a", "end", time.Now())}})
	testkit.Retry(t, fence)
	testkit.Eventually(t, "the seal", func() bool { return r.status().Sealed })
	r.denies("POST a/changes", object{"seq": 2, "changes": starts(0, 1)}, cell.Sealed, "--rejoin")
	r.denies("PUT b", object{}, cell.Sealed, "")

	r.cfg.Rejoin = true
	r = r.restarted()
	r.does("PUT a", object{"history": starts(0, 1)})
	r.wantListed("sb-0")
}

func fenceIfIdle(ctx context.Context, replica string) error {
	req := testkit.Must(http.NewRequestWithContext(ctx, http.MethodPost, "http://"+replica+"/v1/hosts/h/1/fence", strings.NewReader(`{"if_idle":true}`)))
	resp, err := http.DefaultClient.Do(req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusNoContent {
		return httpapi.Refusal(resp)
	}
	return nil
}

func TestALateChangeIsSavedWithItsNotesBeforeTheReply(t *testing.T) {
	testkit.Slow(t)
	r := startForTracker(t)
	r.does("PUT a", object{})
	for i := range 50 {
		name, now := fmt.Sprint(i), time.Now()
		r.does("POST a/changes", object{"seq": 2 * i, "changes": []object{change(name, "start", now.Add(-time.Minute)), change(name, "end", now)}})
		r.does("POST a/changes", object{"seq": 2*i + 1, "changes": []object{change(name, "resize", now.Add(-2*time.Second))}})
		if queued := r.trackerStatus().Queued; queued > 0 {
			t.Fatalf("%d events are still queued", queued)
		}
	}
}

func TestBug643APutWithNoHistoryTakesOverOrEndsEverySandboxOfACrowdedHost(t *testing.T) {
	testkit.Slow(t)
	r := startForTracker(t)
	history := starts(0, 20_000)
	r.does("PUT a", object{"history": history})
	r = r.restarted()
	var running []string
	for _, c := range history[:19_900] {
		running = append(running, c["sandbox"].(string))
	}
	r.does("PUT b", object{"running": names(running...)})
	slices.Sort(running)
	r.wantListed(running...)
}

func TestTrackersOfTwoNamesShareAnAgent(t *testing.T) {
	r := startForTracker(t)
	now := time.Now()
	pod := []object{change("pod", "start", now)}
	r.does("PUT daemon", object{"history": []object{change("vm", "start", now)}})
	r.does("PUT old?name=pods", object{"history": pod})
	for range 2 {
		r.does("PUT daemon", object{"running": names("vm")})
		r.does("PUT new?name=pods", object{"running": names("pod")})
		r.wantListed("pod", "vm")
		r.denies("PUT old?name=pods", object{}, cell.TrackerFenced, "")
		r.denies("PUT daemon", object{"running": names("pod")}, cell.Invalid, `"pod"`)
		for _, step := range []string{"start", "adopt", "end"} {
			r.denies("POST daemon/changes", object{"seq": 1, "changes": []object{change("pod", step, time.Now())}}, cell.Taken, "pods")
		}
		r = r.restarted()
	}
	r.does("PUT last?name=pods", object{})
	r.wantListed("vm")
	r.does("PUT daemon", object{"history": []object{change("pod", "start", time.Now())}, "running": names("pod", "vm")})
	r.wantListed("pod", "vm")
}
