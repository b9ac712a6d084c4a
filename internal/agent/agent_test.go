package agent

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/user"
	"path/filepath"
	"strings"
	"testing"
	"time"

	cloudevents "github.com/cloudevents/sdk-go/v2"
	cehttp "github.com/cloudevents/sdk-go/v2/protocol/http"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/host"
	"github.com/larchpoint/plimsoll/host/hostmetrics"
	"github.com/larchpoint/plimsoll/internal/agent/decode"
	"github.com/larchpoint/plimsoll/internal/sys/certs"
	"github.com/larchpoint/plimsoll/internal/sys/link"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

const events = "/v1/events"

var anHourAgo = event.TimeOf(time.Now().Add(-time.Hour).Truncate(time.Second))

func withField(field string) string { return strings.Replace(renew, "{", "{"+field+",", 1) }

func TestP1SavedEventsLandAndRetriesAreRecognizedAfterARestart(t *testing.T) {
	r := start(t, configFor(t, startCell(t, "")), "/readyz")
	first := r.save(withField(`"id":"a"`) + withField(`"time":"`+anHourAgo.String()+`"`))
	if len(first) != 2 || first[0].Epoch != 1 || first[1].Seq != 2 || first[0].Moved || !first[1].Moved {
		t.Fatalf("saved %+v", first)
	}
	r.stop()
	r = start(t, r.cfg, "/readyz")
	first[0].Duplicate = true
	if again := r.save(withField(`"id":"a"`)); again[0] != first[0] {
		t.Fatalf("a retry gives %+v, want %+v", again[0], first[0])
	}
	r.refuses(cell.IDConflict, `"a"`, events, renew+withField(`"id":"a","labels":{"x":"y"}`))
	r.refuses(cell.Invalid, `line 3, event 3: unknown field "colour"`, events, renew+renew+withField(`"colour":1`))
	if none, many := r.save("[]"), r.save(strings.Repeat(renew, 5000)); len(none) != 0 || many[4999].Seq != 5002 {
		t.Fatalf("a refused request saved something: the last is %+v", many[4999])
	}
	testkit.Retry(t, func() error {
		if s := r.status(); s.LandedSeq != 5002 || !s.Connected {
			return fmt.Errorf("status is %+v", s)
		}
		return nil
	})
	var metrics string
	testkit.OK(r.call("GET", "/metrics", nil, &metrics))
	for _, line := range []string{"saved_events_total 5000", "unlanded_events 0", `refusals_total{code="invalid"} 1`} {
		if !strings.Contains(metrics, hostmetrics.Prefix+line+"\n") {
			t.Errorf("the metrics lack %s", line)
		}
	}
	mixed := renew + renew + withField(`"id":"a"`) + withField(`"time":"`+anHourAgo.String()+`"`)
	if counts, err := r.client.Load(t.Context(), []byte(mixed), 0); err != nil || counts != (Counts{Saved: 3, Moved: 1, Duplicates: 1}) {
		t.Errorf("the counts are %+v: %v", counts, err)
	}
}

func TestP5AHoldKeepsItsTime(t *testing.T) {
	cfg := configFor(t, startCell(t, ""))
	cfg.Grace = -1
	r := start(t, cfg, "/readyz")
	var kept, released host.Hold
	testkit.OK(r.call("POST", "/v1/holds", nil, &released))
	testkit.OK(r.call("POST", "/v1/holds", strings.NewReader(`{"ttl":"2m"}`), &kept))
	testkit.OK(r.call("DELETE", "/v1/holds/"+released.Token, nil, nil))
	testkit.Retry(t, func() error {
		if s := r.status(); s.Bound != kept.Time || s.Holds != 1 {
			return fmt.Errorf("status is %+v, and the hold is at %v", s, kept.Time)
		}
		return nil
	})
	saved := r.save(withField(`"hold":"`+kept.Token+`"`) + withField(`"hold":"`+released.Token+`"`))
	if saved[0].Time != kept.Time || saved[0].Moved || !saved[1].Moved {
		t.Fatalf("saved %+v, with the hold at %v", saved, kept.Time)
	}
	for _, body := range []string{`{"ttl":"soon"}`, `{"ttl":"-1s"}`, `{"ttl":"6m"}`, `{"ttl":30}`, `{"tll":"1s"}`} {
		r.refuses(cell.Invalid, "", "/v1/holds", body)
	}
}

func TestCloudEventsFromTheOfficialSDK(t *testing.T) {
	cfg := configFor(t, startCell(t, ""))
	cfg.Listen = testkit.FreeAddr("127.0.0.1")
	r := start(t, cfg, "/readyz")
	usage := func(source, id string) cloudevents.Event {
		e := cloudevents.NewEvent()
		e.SetID(id)
		e.SetSource(source)
		e.SetType("plimsoll.usage.claim")
		e.SetSubject("acme")
		e.SetTime(anHourAgo.Std())
		e.SetExtension("priority", 3)
		testkit.OK(e.SetData(cloudevents.ApplicationJSON, map[string]any{"sandbox": "s", "values": map[string]int{"vcpu_milli": 2000}}))
		return e
	}
	client, ctx := testkit.Must(cloudevents.NewClientHTTP()), cloudevents.ContextWithTarget(t.Context(), r.client.url)
	for _, mode := range []context.Context{cloudevents.WithEncodingBinary(ctx), cloudevents.WithEncodingStructured(ctx)} {
		if result := client.Send(mode, usage("/a", "1")); !cloudevents.IsACK(result) {
			t.Fatal(result)
		}
	}
	batch := testkit.Must(cehttp.NewHTTPRequestFromEvents(ctx, r.client.url, []cloudevents.Event{usage("/a", "1"), usage("/b", "1")}))
	resp, err := http.DefaultClient.Do(batch)
	testkit.OK(err)
	testkit.OK(resp.Body.Close())
	// Each mode gave the same event as this, or the id would conflict.
	same := r.save(`{"id":"/a 1","type":"claim","tenant":"acme","sandbox":"s","time":"` + anHourAgo.String() + `","values":{"vcpu_milli":2000}}`)
	if s := r.status(); !same[0].Duplicate || s.SavedSeq != 2 || s.Counts.Duplicates != 3 {
		t.Fatalf("the batch got %s, and the status is %+v", resp.Status, s)
	}
}

// lonely configures an agent whose cell never answers.
func lonely(t *testing.T) Config {
	silent := testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(func() { testkit.OK(silent.Close()) })
	return configFor(t, []string{silent.Addr().String()})
}

func TestRefusals(t *testing.T) {
	cfg := lonely(t)
	cfg.Listen, cfg.MetricsListen = testkit.FreeAddr("127.0.0.1"), testkit.FreeAddr("127.0.0.1")
	r := start(t, cfg, "/healthz")
	r.refuses(cell.NotEnrolled, "", events, renew)
	r.refuses(cell.Forbidden, "web pages", events, renew, "Origin", "https://example.com")
	r.refuses(cell.Forbidden, "localhost", events, renew, "Host", "example.com")
	if err := r.call("GET", "/readyz", nil, nil); cell.CodeOf(err) != cell.Unavailable {
		t.Errorf("/readyz gives %v", err)
	}
	huge := strings.Repeat(renew+strings.Repeat(" ", 1<<16), decode.MaxRequestBytes>>16)
	r.refuses(cell.TooLarge, "split it", events, huge)
	r.refuses(cell.Invalid, "line 1", events, "oops"+huge[:8<<20])
	if err := r.call("POST", events, struct{ io.Reader }{strings.NewReader(huge)}, nil); cell.CodeOf(err) != cell.TooLarge {
		t.Errorf("a large body of unknown length gives %v", err)
	}
	r.client = NewClient(testkit.Must(link.New(link.Options{})), cfg.MetricsListen)
	if r.refuses(cell.NotFound, "", events, renew); r.status().Host != "h" {
		t.Error("the metrics port has no status")
	}
	cfg = lonely(t)
	cfg.Listen = "0.0.0.0:0"
	if err := Run(t.Context(), cfg); cell.CodeOf(err) != cell.Forbidden || len(testkit.Must(os.ReadDir(cfg.Dir))) > 0 {
		t.Errorf("an open port without TLS gives %v", err)
	}
}

func TestAStalledBulkLoadDoesNotDelaySmallRequests(t *testing.T) {
	r := start(t, configFor(t, startCell(t, "")), "/readyz")
	conn := testkit.Must(net.Dial("unix", filepath.Join(r.cfg.Dir, SocketName)))
	testkit.Must(fmt.Fprintf(conn, "POST %s HTTP/1.1\r\nHost: h\r\nContent-Length: %d\r\n\r\n", events, decode.MaxRequestBytes))
	testkit.Must(conn.Write([]byte(strings.Repeat(renew, 50000)))) // more than the socket buffers, so it has been admitted
	if saved := r.save(renew); saved[0].Seq != 1 {
		t.Fatalf("saved %+v", saved)
	}
	testkit.OK(conn.Close())
	if saved := r.save(strings.Repeat(renew, 5000)); saved[0].Seq != 2 {
		t.Fatalf("half a request was saved: the next event is %+v", saved[0])
	}
}

func TestTheSocketIsClosedToOthersAndNeverTakenOver(t *testing.T) {
	cfg := lonely(t)
	path := filepath.Join(cfg.Dir, SocketName)
	testkit.OK(os.WriteFile(path, nil, 0o600))
	if err := Run(t.Context(), cfg); err == nil || !strings.Contains(err.Error(), "not a socket") {
		t.Fatalf("with a file in the way: %v", err)
	}
	testkit.OK(os.Remove(path))
	stale := testkit.Must(net.ListenUnix("unix", &net.UnixAddr{Name: path}))
	stale.SetUnlinkOnClose(false)
	testkit.OK(stale.Close())
	r := start(t, cfg, "/healthz")
	if err := Run(t.Context(), cfg); err == nil || !strings.Contains(err.Error(), "another process") || r.status().Host != "h" {
		t.Fatalf("a second agent: %v", err)
	}
	if mode := testkit.Must(os.Stat(path)).Mode().Perm(); mode != 0o600 {
		t.Fatalf("the mode is %v", mode)
	}
	r.stop()
	group, err := user.LookupGroupId(fmt.Sprint(os.Getgid()))
	if err != nil {
		t.Skip(err)
	}
	cfg.SocketGroup = group.Name
	if start(t, cfg, "/healthz"); testkit.Must(os.Stat(path)).Mode().Perm() != 0o660 {
		t.Fatal("the group cannot use the socket")
	}
}

func TestOnlyTheHostAndOperatorsWriteOverTLS(t *testing.T) {
	pki := t.TempDir()
	testkit.OK(certs.NewCA(pki, time.Hour))
	holders := map[string]link.Role{"replica": link.Replica, "operator": link.Operator, "reader": link.Reader, "h": link.Host, "other": link.Host}
	for name, role := range holders {
		testkit.OK(certs.Issue(pki, filepath.Join(pki, name), certs.Request{Role: role, Name: name, Addrs: []string{"127.0.0.1"}, Valid: time.Hour}))
	}
	cfg := configFor(t, startCell(t, pki))
	cfg.Listen, cfg.TLSDir = testkit.FreeAddr("127.0.0.1"), filepath.Join(pki, "h")
	r := start(t, cfg, "/readyz")
	for name := range holders {
		r.client = NewClient(testkit.Must(link.New(link.Options{TLSDir: filepath.Join(pki, name), ServerRole: link.Host})), cfg.Listen)
		if name == "h" || name == "operator" {
			r.save(renew)
		} else {
			r.refuses(cell.Forbidden, name, events, renew)
			r.refuses(cell.Forbidden, name, "/v1/holds", "")
			for _, request := range []string{"PUT a", "POST a/changes", "POST a/alive"} {
				r.denies(request, object{}, cell.Forbidden, name)
			}
		}
	}
}

func TestSystemdIsToldAndItsWatchdogFedWithoutTheStore(t *testing.T) {
	path := filepath.Join(shortDir(t), "notify")
	systemd := testkit.Must(net.ListenPacket("unixgram", path))
	defer systemd.Close()
	testkit.OK(systemd.SetDeadline(time.Now().Add(30 * time.Second)))
	t.Setenv("NOTIFY_SOCKET", path)
	t.Setenv("WATCHDOG_USEC", "400000")
	t.Setenv("WATCHDOG_PID", "")
	start(t, lonely(t), "/healthz")
	for _, want := range []string{"READY=1", "WATCHDOG=1", "WATCHDOG=1"} {
		message := make([]byte, 64)
		if n, _, err := systemd.ReadFrom(message); err != nil || string(message[:n]) != want {
			t.Fatalf("got %q and %v, want %s", message[:n], err, want)
		}
	}
}
