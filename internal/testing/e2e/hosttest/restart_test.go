package hosttest

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	embedded "github.com/larchpoint/plimsoll/host"
	"github.com/larchpoint/plimsoll/internal/agent"
	"github.com/larchpoint/plimsoll/internal/sys/httpapi"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// call sends one request to the host's agent.
func (h *host) call(method, path, body string, reply any) error {
	dial := func(ctx context.Context, _, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "unix", filepath.Join(h.dir, agent.SocketName))
	}
	client := http.Client{Transport: &http.Transport{DialContext: dial, DisableKeepAlives: true}}
	resp, err := client.Do(testkit.Must(http.NewRequestWithContext(h.ctx, method, "http://localhost"+path, strings.NewReader(body))))
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK {
		return httpapi.Refusal(resp)
	}
	return json.NewDecoder(resp.Body).Decode(reply)
}

// runAgent starts the agent and saves nothing.
func (h *host) runAgent(store, awaited string, flags ...string) *host {
	h.Helper()
	h.process = h.start(append([]string{"agent", "--host", h.name, "--dir", h.dir, "--store", store}, flags...)...)
	h.eventually(h.name+" answer "+awaited, func() bool { return h.call("GET", awaited, "", new(any)) == nil })
	return h
}

// sandbox names one that the history expects one event of.
func (h *host) sandbox() int { return h.history.name(1) }

func (h *host) send(sandbox int, kind, more string) (embedded.Saved, error) {
	body := fmt.Sprintf(`{"id":"%d","type":%q,"tenant":"t","sandbox":"%[1]d"%[3]s}`, sandbox, kind, more)
	saved, err := h.agent.Append(h.ctx, []byte(body), 0)
	if err != nil {
		return embedded.Saved{}, err
	}
	h.history.confirm(sandbox, saved)
	return saved[0], nil
}

func TestEventsKeepTheirTimesThroughAnAgentsAbsence(t *testing.T) {
	l := newLab(t)
	h := l.newHost("h")
	var hold embedded.Hold
	l.check(h.call("POST", "/v1/holds", `{"ttl":"5m"}`, &hold))
	unheld := l.newHost("unheld")
	for _, gone := range []*host{h, unheld} {
		gone.end(syscall.SIGKILL)
	}
	time.Sleep(2 * time.Second) // past the ceiling, and a window's end
	happened := event.TimeOf(time.Now())
	time.Sleep(time.Second)

	unheld.runAgent(l.store, "/readyz")
	time.Sleep(time.Second)
	if saved := testkit.Must(unheld.send(unheld.sandbox(), "claim", fmt.Sprintf(`,"time":%q`, happened))); saved.Time != happened {
		t.Errorf("a retry from %v was saved as %+v", happened, saved)
	}

	h.runAgent(l.store, "/readyz")
	var listed struct{ Holds []embedded.Hold }
	if l.check(h.call("GET", "/v1/holds", "", &listed)); len(listed.Holds) != 1 || listed.Holds[0] != hold {
		t.Errorf("the holds are %+v, want %+v", listed.Holds, hold)
	}
	l.wantHeldBy("h/1 hold", hold.Time)
	if saved := testkit.Must(h.send(h.sandbox(), "reap", fmt.Sprintf(`,"hold":%q`, hold.Token))); saved.Time != hold.Time {
		t.Errorf("an event held at %v was saved as %+v", hold.Time, saved)
	}
	l.finish()
}

func TestP1ARetryIsKnownAfterItsLandedRecordIsDamaged(t *testing.T) {
	l := newLab(t)
	h := l.hostAt("h").runAgent(l.store, "/readyz")
	sandbox := h.sandbox()
	first := testkit.Must(h.send(sandbox, "claim", ""))
	l.waitPast(first.Time.Add(2 * time.Second))
	h.end(syscall.SIGKILL)
	segment := testkit.Must(filepath.Glob(filepath.Join(h.dir, "*.seg")))[0]
	data := testkit.Must(os.ReadFile(segment))
	data[len(data)-1] ^= 1
	l.check(os.WriteFile(segment, data, 0o600))

	h.runAgent(l.store, "/readyz")
	first.Duplicate = true
	if again, err := h.send(sandbox, "claim", fmt.Sprintf(`,"time":%q`, first.Time-1000)); again != first {
		t.Errorf("the retry got %+v and %v, want %+v", again, err, first)
	}
	l.finish()
}

func TestAHostDoesNotRetireUnderARunningSandbox(t *testing.T) {
	l := newLab(t)
	h := l.hostAt("h").runAgent(l.store, "/readyz")
	testkit.Must(h.send(h.sandbox(), "claim", `,"values":{"lease_ms":1}`))
	sandbox := h.sandbox()
	claim := testkit.Must(h.send(sandbox, "claim", `,"values":{"vcpu_milli":2000,"lease_ms":600000}`))
	l.refused(fmt.Sprintf(`h is running 1 sandbox, "%d" of "t"`, sandbox), "host", "retire", "h", "--store", l.store)
	l.wantStates("h", "live")

	h.end(syscall.SIGKILL)
	h.runAgent(l.store, "/readyz")
	var running embedded.Running
	l.check(h.call("GET", "/v1/sandboxes", "", &running))
	if s := running.Sandboxes; len(s) != 2 || running.LastAlive < claim.Time || s[0].VCPUMilli+s[1].VCPUMilli != 2000 {
		t.Errorf("got %+v", running)
	}
	l.run("host", "retire", "h", "--force", "--store", l.store)

	idle := l.hostAt("idle").runAgent(l.store, "/readyz")
	testkit.Must(idle.send(idle.sandbox(), "reap", ""))
	l.run("host", "retire", "idle", "--store", l.store)
	l.finish()
}

func TestAnAgentThatHasYetToRejoinAsksForARetry(t *testing.T) {
	l := newLab(t)
	h := l.newHost("h")
	h.end(syscall.SIGKILL)
	l.run("host", "adopt", "--from", h.dir, "--store", l.store)
	h.runAgent(l.nowhere, "/healthz", "--rejoin")
	if _, err := h.try(1); cell.CodeOf(err) != cell.NotEnrolled {
		t.Errorf("got %s: %v", cell.CodeOf(err), err)
	}
	l.finish()
}

func TestP1ABatchThatWasRefusedCanBeSentAgain(t *testing.T) {
	l := newLab(t)
	dir := l.hostAt("h").dir
	open := func(maxBytes int64) *embedded.Journal {
		j := testkit.Must(embedded.Open(embedded.Options{Host: "h", Dir: dir, AllowVolatile: true, Cell: "test", Replicas: l.addrs, MaxBytes: maxBytes}))
		l.check(j.WaitEnrolled(l.ctx))
		return j
	}
	var batch event.Packed
	first := l.history.name(1000)
	for i := range 1000 {
		l.check(batch.Add(&event.Event{ID: fmt.Sprint(first + i), Type: event.Renew, Tenant: "t", Sandbox: fmt.Sprint(first + i)}))
	}
	j := open(100)
	if _, err := j.AppendPacked(l.ctx, &batch); cell.CodeOf(err) != cell.JournalFull {
		t.Errorf("got %v", err)
	}
	l.check(j.Close())
	j = open(0)
	defer j.Close()
	saved, err := j.AppendPacked(l.ctx, &batch)
	if err != nil || len(saved) != 1000 || saved[999].Duplicate || batch.Len() != 0 {
		t.Fatalf("the retry saved %d events and left %d: %v", len(saved), batch.Len(), err)
	}
	l.history.confirm(first, saved)
	l.finish()
}
