// Package apitest checks what outside programs rely on against a live cell: the OpenAPI file, the
// Python example and the CloudEvents export.
package apitest

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	cloudevents "github.com/cloudevents/sdk-go/v2/event"
	"github.com/getkin/kin-openapi/openapi3"
	"github.com/getkin/kin-openapi/openapi3filter"
	"github.com/getkin/kin-openapi/routers"
	"github.com/getkin/kin-openapi/routers/legacy"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/cli"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

var anHourAgo = time.Now().UTC().Add(-time.Hour).Truncate(time.Second)

func run(t *testing.T, args ...string) string {
	t.Helper()
	var out, errs strings.Builder
	if cli.Main(t.Context(), args, nil, &out, &errs) != 0 {
		t.Fatalf("%v: %s", args, &errs)
	}
	return out.String()
}

// background runs a command until stop is called or the test ends.
func background(t *testing.T, args ...string) (stop func()) {
	return testkit.Background(t, func(ctx context.Context) error {
		if cli.Main(ctx, append(args, "--log-level", "error"), nil, io.Discard, t.Output()) != 0 && ctx.Err() == nil {
			return fmt.Errorf("%v failed", args)
		}
		return nil
	})
}

// serve runs a server command on a free port until stop is called or the test ends.
func serve(t *testing.T, args ...string) (addr string, stop func()) {
	t.Helper()
	addr = testkit.FreeAddr("127.0.0.1")
	stop = background(t, append(args, "--dir", t.TempDir(), "--listen", addr)...)
	await(t, addr, "/healthz", "true")
	return addr, stop
}

// await returns once a GET succeeds and its reply has the text.
func await(t *testing.T, addr, path, text string) {
	t.Helper()
	var body []byte
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(20 * time.Millisecond) {
		if resp, err := http.Get("http://" + addr + path); err == nil {
			body, _ = io.ReadAll(resp.Body)
			if resp.Body.Close() == nil && resp.StatusCode == http.StatusOK && strings.Contains(string(body), text) {
				return
			}
		}
	}
	t.Fatalf("%s%s never had %s; last: %s", addr, path, text, body)
}

// startCell returns the addresses of three replicas, joined by commas.
func startCell(t *testing.T) string {
	t.Helper()
	testkit.Slow(t)
	addrs := make([]string, 3)
	for i := range addrs {
		addrs[i], _ = serve(t, "store", "--witness-dir", t.TempDir())
	}
	store := strings.Join(addrs, ",")
	run(t, "cell", "init", "--store", "test="+store, "--window", "1s")
	return store
}

func startAgent(t *testing.T, store, host string) (addr string, stop func()) {
	t.Helper()
	addr, stop = serve(t, "agent", "--host", host, "--store", "test="+store)
	await(t, addr, "/readyz", "true")
	return addr, stop
}

func TestThePythonExampleClosesAWindow(t *testing.T) {
	if _, err := exec.LookPath("python3"); err != nil {
		testkit.Lacks(t, "python3")
	}
	store := startCell(t)
	agent, _ := startAgent(t, store, "h1")
	out, err := exec.CommandContext(t.Context(), "python3", "../../../../examples/close_window.py", "--agent", agent, "--store", store).CombinedOutput()
	if err != nil || !strings.Contains(string(out), `"events": {"acme": `) {
		t.Fatalf("%v: %s", err, out)
	}
}

// contract sends requests, and checks both sides of each exchange against the OpenAPI file.
type contract struct {
	t        *testing.T
	router   routers.Router
	unused   map[string]bool // operations that have not yet succeeded
	deadline time.Time       // until which a 503 is tried again
}

func (c *contract) call(addr, request, body string, status int, header ...string) (reply map[string]any) {
	t := c.t
	t.Helper()
	method, path, _ := strings.Cut(request, " ")
	req, err := http.NewRequestWithContext(t.Context(), method, "http://"+addr+path, strings.NewReader(body))
	testkit.Check(t, err)
	req.Header.Set("Content-Type", "application/json")
	for pair := range slices.Chunk(header, 2) {
		req.Header.Set(pair[0], pair[1])
	}
	route, params, err := c.router.FindRoute(req)
	testkit.Check(t, err)
	input := &openapi3filter.RequestValidationInput{Request: req, Route: route, PathParams: params}
	if status < http.StatusBadRequest {
		testkit.Check(t, openapi3filter.ValidateRequest(t.Context(), input))
		delete(c.unused, route.Operation.OperationID)
	}
	resp, err := http.DefaultClient.Do(req)
	testkit.Check(t, err)
	defer resp.Body.Close()
	text, err := io.ReadAll(resp.Body)
	if testkit.Check(t, err); resp.StatusCode == http.StatusServiceUnavailable && time.Now().Before(c.deadline) {
		time.Sleep(100 * time.Millisecond)
		return c.call(addr, request, body, status, header...)
	}
	if resp.StatusCode != status {
		t.Fatalf("%s: %s %s, want %d", request, resp.Status, text, status)
	}
	testkit.Check(t, openapi3filter.ValidateResponse(t.Context(), &openapi3filter.ResponseValidationInput{
		RequestValidationInput: input, Status: status, Header: resp.Header, Body: io.NopCloser(bytes.NewReader(text)),
		Options: &openapi3filter.Options{IncludeResponseStatus: true},
	}))
	_ = json.Unmarshal(text, &reply) // not every reply is JSON
	return reply
}

func TestBothServersKeepToTheOpenAPIFile(t *testing.T) {
	doc, err := openapi3.NewLoader().LoadFromFile("../../../../docs/openapi.yaml")
	testkit.Check(t, err)
	router, err := legacy.NewRouter(doc)
	testkit.Check(t, err)
	c := &contract{t, router, map[string]bool{}, time.Now().Add(2 * time.Minute)}
	for _, path := range doc.Paths.Map() {
		for _, operation := range path.Operations() {
			c.unused[operation.OperationID] = true
		}
	}
	store := startCell(t)
	replica, _, _ := strings.Cut(store, ",")
	agent, _ := startAgent(t, store, "h1")
	_, destroy := startAgent(t, store, "h2")
	for _, path := range []string{"/healthz", "/readyz", "/metrics", "/v1/status"} {
		await(t, replica, path, "")
		c.call(agent, "GET "+path, "", 200)
		c.call(replica, "GET "+path, "", 200)
	}

	const renew = `"type":"renew","tenant":"acme","sandbox":"sb-1"`
	c.call(agent, fmt.Sprint("DELETE /v1/holds/", c.call(agent, "POST /v1/holds", `{"ttl":"1m"}`, 200)["hold"]), "", 204)
	hold := c.call(agent, "POST /v1/holds", `{}`, 200)
	c.call(agent, "GET /v1/holds", "", 200)
	c.call(agent, "POST /v1/grants", `{"tenant":"acme"}`, 200)
	c.call(agent, "GET /v1/grants", "", 200)
	c.call(agent, "POST /v1/events", fmt.Sprintf(`[{%s,"hold":%q},{%[1]s,"time":%[3]q}]`, renew, hold["hold"], anHourAgo.In(time.FixedZone("", 7200)).Format(time.RFC3339)), 200)
	c.call(agent, "POST /v1/events", `{`+renew+`,"id":"a","values":{"big":"9223372036854775807","small":-1},"labels":{"k":"v"}}`, 200)
	c.call(agent, "POST /v1/events", `{`+renew+`,"id":"a"}`, 409)
	c.call(agent, "POST /v1/events", `{"type":"nap"}`, 400)
	c.call(agent, "POST /v1/events", `{`+renew+`}`, 415, "Content-Encoding", "br")
	binary := []string{"ce-specversion", "1.0", "ce-id", "7", "ce-source", "/d", "ce-type", "renew", "ce-subject", "acme"}
	c.call(agent, "POST /v1/events", `{"sandbox":"sb-1"}`, 200, binary...)
	if counts := c.call(agent, "POST /v1/events", `{"sandbox":"sb-1"}`, 200, append(binary, "Prefer", "return=minimal")...); counts["duplicates"] != 1.0 {
		t.Errorf("the counts are %v", counts)
	}
	c.call(agent, "GET /v1/sandboxes", "", 200)
	oldStop := `[{"id":"old-stop","type":"reap","tenant":"acme","sandbox":"old","time":"2020-01-01T00:00:00Z"}]`
	if found := c.call(agent, "POST /v1/events/lookup", oldStop, 200)["found"].([]any); found[0].(map[string]any)["too_old"] != true {
		t.Errorf("a stop of 2020 is found as %v", found)
	}
	c.call(agent, "POST /v1/events/backfill", `[{"id":"/d 7","type":"renew","tenant":"acme","sandbox":"sb-1"}]`, 200) // a duplicate
	c.call(agent, "POST /v1/events/check", `[{`+renew+`}]`, 204)
	c.call(agent, "POST /v1/events/check", oldStop, 400)
	c.call(agent, "PUT /v1/appends/0123456789abcdef/RUN", `{"record":"AQID"}`, 204)
	c.call(agent, "GET /v1/appends/0123456789abcdef", "", 200)
	c.call(agent, "DELETE /v1/appends/0123456789abcdef/RUN", "", 204)
	c.call(agent, "POST /v1/events/backfill?clock=noon", oldStop, 400)
	c.call(replica, "POST /v1/hosts/h1/1/fence", `{"if_idle":true}`, 409)

	destroy()
	await(t, replica, "/v1/watermark", `"unreachable"`)
	c.call(replica, "GET /v1/holders", "", 200)
	stalled := c.call(replica, "GET /v1/watermark", "", 200)
	c.call(replica, "POST /v1/hosts/h2/1/lost", `{"reason":"fire"}`, 204)
	c.call(replica, "POST /v1/hosts/h1/1/fence", "{}", 204)
	await(t, replica, "/v1/hosts", `"retired"`)
	c.call(agent, "POST /v1/events", `{`+renew+`}`, 410)
	c.call(replica, "GET /v1/hosts", "", 200)

	watermark, err := event.ParseTime(stalled["watermark"].(string))
	testkit.Check(t, err)
	window := "/v1/windows/" + watermark.Window(time.Second).String()
	await(t, replica, window, `"sealed":true`)
	if m := c.call(replica, "GET "+window, "", 200); len(m["losses"].([]any)) != 1 {
		t.Errorf("the manifest does not have the loss: %v", m)
	}
	if list := c.call(replica, "GET /v1/windows?limit=5", "", 200); len(list["windows"].([]any)) == 0 {
		t.Errorf("got the list %v", list)
	}
	if none := c.call(replica, "GET /v1/events?host=h1&tenant=nobody&sandbox=s&from=2020-01-01T00:00:00Z", "", 200); len(none["events"].([]any)) > 0 {
		t.Errorf("got the page %v", none)
	}
	page := c.call(replica, "GET /v1/events?limit=10&wait=1s", "", 200)
	if len(page["events"].([]any)) != 4 || len(page["notices"].([]any)) < 5 {
		t.Errorf("got the page %v", page)
	}
	c.call(replica, "GET /v1/events?cursor=junk", "", 400)
	c.call(replica, "PUT /v1/readers/billing", fmt.Sprintf(`{"cursor":%q}`, page["cursor"]), 200)
	c.call(replica, "PUT /v1/readers/billing/progress", fmt.Sprintf(`{"cursor":%q}`, page["cursor"]), 200)
	c.call(replica, "PUT /v1/readers/billing/progress?room=0", fmt.Sprintf(`{"cursor":%q}`, page["cursor"]), 200)
	c.call(replica, "PUT /v1/readers/billing/progress?room=-1", fmt.Sprintf(`{"cursor":%q}`, page["cursor"]), 400)
	c.call(replica, "GET /v1/readers", "", 200)
	life := testkit.Must(cell.ParseCursor(page["cursor"].(string))).Life
	c.call(replica, "POST /v1/names", fmt.Sprintf(`{"life":"%d","events":[]}`, life), 200)
	c.call(replica, "POST /v1/databases", `{}`, 200)
	c.call(replica, "POST /v1/databases", `{"database":{"owner":"no owner","id":"a","cells":[]}}`, 400)
	c.call(replica, "GET /v1/replicas", "", 200)
	c.call(replica, "PUT /v1/readers/billing/dropped", "", 204)
	c.call(replica, "DELETE /v1/cell/dropped", "", 204)
	c.call(replica, "POST /v1/cell/upgrade", "", 200)
	c.call(replica, "DELETE /v1/readers/billing", "", 204)

	agent, _ = startAgent(t, store, "h3")
	const name = `"tenant":"acme","sandbox":"sb-1"`
	now := time.Now().Format(time.RFC3339Nano)
	start := fmt.Sprintf(`{%s,"step":"start","at":%q,"vcpu_milli":1,"sizes":{"gpu":1},"dimensions":{"region":"eu"}}`, name, now)
	c.call(agent, "PUT /v1/trackers/old", `{"history":[`+start+`],"running":[{`+name+`}],"lease_ms":30000}`, 200)
	c.call(agent, "POST /v1/trackers/old/alive", fmt.Sprintf(`{"seq":1,"time":%q,"alive":[{%s}],"missing":[]}`, now, name), 200)
	c.call(agent, "POST /v1/trackers/old/changes", fmt.Sprintf(`{"seq":2,"changes":[{%s,"step":"end","at":%q}]}`, name, now), 200)
	c.call(agent, "POST /v1/trackers/old/changes", `{"seq":3,"changes":[{}]}`, 400)
	c.call(agent, "GET /v1/status", "", 200)
	c.call(agent, "PUT /v1/trackers/new", `{"running":[]}`, 200)
	c.call(agent, "PUT /v1/trackers/old", `{}`, 409)

	c.call(agent, "POST /v1/events", `{"type":"usage","tenant":"acme","values":{"tokens":7},"dimensions":{"region":"eu"}}`, 200)
	biller, _ := startBiller(t, store, t.TempDir()+"/bills.db")
	c.followBills(biller)
	c.askUsage(biller)
	if len(c.unused) > 0 {
		t.Errorf("never tried: %v", c.unused)
	}
}

func TestTheCloudEventsSDKReadsTheExportAndAnAgentTakesItBack(t *testing.T) {
	store := startCell(t)
	agent, _ := startAgent(t, store, "h1")
	post := func(contentType, body string, landed int) {
		resp, err := http.Post("http://"+agent+"/v1/events", contentType, strings.NewReader(body))
		testkit.Check(t, err)
		defer resp.Body.Close()
		if text, _ := io.ReadAll(resp.Body); resp.StatusCode != http.StatusOK {
			t.Fatalf("%s: %s", body, text)
		}
		await(t, agent, "/v1/status", fmt.Sprintf(`"landed_seq":%d,`, landed))
	}
	post("application/json", `{"id":"a","type":"wake","tenant":"é","sandbox":"sb-1","time":"`+anHourAgo.Format(time.RFC3339)+`","values":{"n":"9223372036854775807"}}`, 1)
	line := run(t, "read", "--store", "test="+store, "--format", "cloudevents")
	var e cloudevents.Event
	testkit.Check(t, json.Unmarshal([]byte(line), &e))
	testkit.Check(t, e.Validate())
	const data = `{"tenant":"é","sandbox":"sb-1","values":{"n":"9223372036854775807"},"id":"a"}`
	if e.Source() != "/plimsoll/test/h1/1" || !regexp.MustCompile(`^1-[0-9a-f]{16}$`).MatchString(e.ID()) || e.Type() != "plimsoll.usage.wake" || e.Subject() != "é" ||
		e.Extensions()["reportedtime"] != anHourAgo.Format("2006-01-02T15:04:05.000000Z") || string(e.Data()) != data {
		t.Fatalf("the SDK read %v", e)
	}
	agent, _ = startAgent(t, store, "h2")
	post("application/cloudevents+json", line, 1)
	if both := run(t, "read", "--store", "test="+store, "--format", "cloudevents"); !strings.Contains(both, strings.Replace(data, `"id":"a"`, `"id":"/plimsoll/test/h1/1 `+e.ID()+`"`, 1)) {
		t.Fatalf("got %s", both)
	}
}

// issue makes a certificate in a directory under the CA's, which is named for the role.
func issue(t *testing.T, ca, role, name string) {
	args := []string{"certs", "issue", role, name, "--ca-dir", ca, "--out", filepath.Join(ca, role)}
	if role == "replica" {
		args = append(args, "--cell", "test")
	}
	run(t, args...)
}
