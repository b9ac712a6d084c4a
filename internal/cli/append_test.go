package cli

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/agent"
	"github.com/larchpoint/plimsoll/internal/sys/httpapi"
)

const renewLine = `{"type":"renew","tenant":"t","sandbox":"s"}` + "\r\n"

// passUnlessAppend answers as an agent that finds no fault in an input, and has lost its copies of runs' records.
func passUnlessAppend(w http.ResponseWriter, r *http.Request) bool {
	if r.URL.Path != "/v1/events" {
		httpapi.Reply(w, struct{}{})
	}
	return r.URL.Path != "/v1/events"
}

func TestAppendSavesNothingThroughAnAgentOlderThanRelease05(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/v1/events" {
			t.Error("it has sent events")
		}
		httpapi.Fail(w, cell.Errorf(cell.NotFound, "no such request"))
	}))
	defer server.Close()
	var out strings.Builder
	status := Main(t.Context(), []string{"append", "--agent", server.Listener.Addr().String(), "--resume-dir", t.TempDir()}, strings.NewReader(renewLine), &out, &out)
	if status != 1 || !strings.Contains(out.String(), "upgrade it to 0.5.0 first") {
		t.Errorf("status %d, and %q", status, &out)
	}
}

func TestFenceAfterNeedsAckLanded(t *testing.T) {
	store := httptest.NewServer(http.NotFoundHandler())
	defer store.Close()
	var out strings.Builder
	status := Main(t.Context(), []string{"agent", "--host", "h", "--dir", t.TempDir(), "--store", "c=" + store.Listener.Addr().String(), "--fence-after", "5s"}, nil, &out, &out)
	if status != 2 || !strings.Contains(out.String(), "--fence-after needs --ack landed") {
		t.Errorf("status %d, and %q", status, &out)
	}
}

// scriptedAgent answers each request with what answer returns for its number, from 1, or else
// counts its lines as saved.
func scriptedAgent(t *testing.T, answer func(request int64) error) (addr string, saved *atomic.Int64) {
	var requests atomic.Int64
	saved = new(atomic.Int64)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		if passUnlessAppend(w, r) {
			return
		}
		if err := answer(requests.Add(1)); cell.CodeOf(err) != "" {
			httpapi.Fail(w, err)
			return
		} else if err != nil {
			panic(http.ErrAbortHandler)
		}
		lines := bytes.Count(body, []byte("\n"))
		saved.Add(int64(lines))
		httpapi.Reply(w, agent.Counts{Saved: lines})
	}))
	t.Cleanup(server.Close)
	return server.Listener.Addr().String(), saved
}

func TestAppendSaysExactlyWhatWasSaved(t *testing.T) {
	many := strings.Repeat(renewLine, 60000)
	for name, c := range map[string]struct {
		input   string
		failing int64
		failure error
		status  int
		saved   int64
		says    string
	}{
		"a file with a mark and blank lines": {input: "\uFEFF" + many + "\r\n" + renewLine, saved: 60001, says: "Events saved: 60001"},
		"a mistake at the end":               {input: many + `{"type":"nap"}`, status: 1, says: `line 60001, event 60001: unknown type "nap"`},
		"not yet enrolled":                   {renewLine, 1, cell.Errorf(cell.NotEnrolled, "wait"), 0, 1, "Events saved: 1"},
		"a refusal half way":                 {many, 2, cell.Errorf(cell.JournalFull, "full"), 1, 25396, "full; the first 25396 events, through line 25396,"},
		"no answer":                          {renewLine, 1, io.EOF, 1, 0, "may or may not be saved"},
	} {
		addr, saved := scriptedAgent(t, func(request int64) error { return map[int64]error{c.failing: c.failure}[request] })
		var out strings.Builder
		status := Main(t.Context(), []string{"append", "--agent", addr, "--resume-dir", t.TempDir()}, strings.NewReader(c.input), &out, &out)
		if status != c.status || saved.Load() != c.saved || !strings.Contains(out.String(), c.says) {
			t.Errorf("%s: exit status %d, %d saved, and %q", name, status, saved.Load(), &out)
		}
	}
}

func TestAppendStreamSavesBeforeTheInputGoesOn(t *testing.T) {
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	addr, saved := scriptedAgent(t, func(int64) error { return nil })
	in, typing := io.Pipe()
	defer typing.Close()
	go func() {
		defer interrupt()
		_, _ = io.WriteString(typing, renewLine+renewLine[:9]) // a writer's buffer can end anywhere
		for deadline := time.Now().Add(10 * time.Second); saved.Load() == 0 && time.Now().Before(deadline); {
			time.Sleep(time.Millisecond)
		}
	}()
	var out strings.Builder
	if status := Main(ctx, []string{"append", "--stream", "--agent", addr, "--resume-dir", t.TempDir()}, in, &out, &out); status != 1 || saved.Load() != 1 {
		t.Fatalf("exit status %d, %d saved, and %q", status, saved.Load(), &out)
	}
}

func TestAppendStreamSavesAllBeforeAMistake(t *testing.T) {
	addr, saved := scriptedAgent(t, func(int64) error { return nil })
	var out strings.Builder
	status := Main(t.Context(), []string{"append", "--stream", "--agent", addr, "--resume-dir", t.TempDir()}, strings.NewReader(strings.Repeat(renewLine, 90000)+"oops"), &out, &out)
	if status != 1 || saved.Load() != 90000 || !strings.Contains(out.String(), "the first 90000 events, through line 90000,") {
		t.Fatalf("exit status %d, %d saved, and %q", status, saved.Load(), &out)
	}
}
