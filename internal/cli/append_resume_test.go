package cli

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/host"
	"github.com/larchpoint/plimsoll/internal/agent"
	"github.com/larchpoint/plimsoll/internal/cli/attempt"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/sys/httpapi"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// requestFate is what becomes of one request.
type requestFate int

const (
	answered requestFate = iota
	refused
	lostBeforeSave
	lostAfterSave
	notLanded
)

// rememberingAgent saves each id once, as an agent does.
type rememberingAgent struct {
	t         *testing.T
	addr, dir string
	mu        sync.Mutex
	fates     []requestFate // of the next requests; later ones are answered
	ids       map[string]bool
	saved     []string // each event's sandbox
	forgetful bool     // a planted bug: ids stop nothing
}

func newRememberingAgent(t *testing.T) *rememberingAgent {
	a := &rememberingAgent{t: t, dir: t.TempDir(), ids: map[string]bool{}}
	server := httptest.NewServer(a)
	t.Cleanup(server.Close)
	a.addr = server.Listener.Addr().String()
	return a
}

func (a *rememberingAgent) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if r.URL.Path == "/v1/status" {
		httpapi.Reply(w, host.Status{IDHorizonSeconds: 24 * 3600})
		return
	}
	body, fate := testkit.Must(io.ReadAll(r.Body)), answered
	if passUnlessAppend(w, r) {
		return
	}
	if len(a.fates) > 0 {
		fate, a.fates = a.fates[0], a.fates[1:]
	}
	switch fate {
	case answered:
		httpapi.Reply(w, a.save(body))
	case refused:
		httpapi.Fail(w, cell.Errorf(cell.JournalFull, "full"))
	case lostAfterSave:
		a.save(body)
		panic(http.ErrAbortHandler)
	case notLanded:
		a.save(body)
		httpapi.Fail(w, cell.Errorf(cell.NotLanded, "they may yet land"))
	case lostBeforeSave:
		panic(http.ErrAbortHandler)
	}
}

func (a *rememberingAgent) save(body []byte) (counts agent.Counts) {
	for line := range bytes.Lines(body) {
		var e struct{ ID, Sandbox string }
		testkit.OK(json.Unmarshal(line, &e))
		if a.ids[e.ID] {
			counts.Duplicates++
			continue
		}
		a.ids[e.ID], a.saved = e.ID != "" && !a.forgetful, append(a.saved, e.Sandbox)
		counts.Saved++
	}
	return counts
}

func (a *rememberingAgent) run(in io.Reader, flags string, fates ...requestFate) (status int, output string) {
	a.mu.Lock()
	a.fates = fates
	a.mu.Unlock()
	var out strings.Builder
	status = Main(a.t.Context(), append([]string{"append", "--agent", a.addr, "--resume-dir", a.dir}, strings.Fields(flags)...), in, &out, &out)
	return status, out.String()
}

func (a *rememberingAgent) count() int {
	a.mu.Lock()
	defer a.mu.Unlock()
	return len(a.saved)
}

// expect runs append, and checks its status, its output and how many events the agent then has.
func (a *rememberingAgent) expect(status, saved int, says, input, flags string, fates ...requestFate) {
	a.t.Helper()
	got, output := a.run(strings.NewReader(input), flags, fates...)
	if got != status || a.count() != saved || !strings.Contains(output, says) {
		a.t.Fatalf("status %d, %d saved and %q; want %d, %d and %q", got, a.count(), output, status, saved, says)
	}
}

// bulkyEvents returns events for sandboxes that are numbered in order. About 100 fill a request.
func bulkyEvents(n int) string {
	var text strings.Builder
	for i := range n {
		id := map[bool]string{true: fmt.Sprintf(`"id":"own-%d",`, i)}[i%7 == 3]
		fmt.Fprintf(&text, `{%s"type":"renew","tenant":"t","sandbox":"%d","labels":{"pad":"%s"}}`+"\n", id, i, strings.Repeat("x", 10000))
	}
	return text.String()
}

// appendUntilDone repeats a run through random faults, and reports whether each event was saved once and in order.
func appendUntilDone(t *testing.T, seed uint64, forgetful bool) bool {
	const events = 350
	a, random, input := newRememberingAgent(t), rand.New(rand.NewPCG(seed, 0)), bulkyEvents(events)
	a.forgetful = forgetful
	for status := 1; status != 0; {
		fates := append(make([]requestFate, random.IntN(3)), requestFate(random.IntN(4)))
		status, _ = a.run(strings.NewReader(input), []string{"", "--stream"}[random.IntN(2)], fates...)
	}
	for i, sandbox := range a.saved {
		if sandbox != fmt.Sprint(i) {
			return false
		}
	}
	return len(a.saved) == events && len(testkit.Must(os.ReadDir(a.dir))) == 0
}

func TestAnInterruptedAppendThatIsRunAgainSavesEachEventOnce(t *testing.T) {
	testkit.Slow(t)
	seeds := testkit.Seeds(uint64(20))
	for seed := range seeds {
		if !appendUntilDone(t, seed, false) {
			t.Errorf("seed %d", seed)
		}
	}
	for seed := range uint64(50) {
		if !appendUntilDone(t, seed, true) {
			return
		}
	}
	t.Error("the planted bug was not caught")
}

func TestAnAppendThatHasNotLandedIsResumed(t *testing.T) {
	a := newRememberingAgent(t)
	a.expect(1, 1, "run it again", renewLine, "", notLanded)
	a.expect(0, 1, "Saved before: 1", renewLine, "")
}

func TestAnAppendThatFinishedOrSavedNothingIsNotResumed(t *testing.T) {
	a := newRememberingAgent(t)
	a.expect(1, 1, "run it again", renewLine, "", lostAfterSave)
	a.expect(0, 1, "Saved before: 1", renewLine, "")
	a.expect(0, 2, "Events saved: 1", renewLine, "")
	a.expect(1, 2, "full", renewLine, "", refused)
	a.expect(0, 4, "Events saved: 2", renewLine+renewLine, "")
}

func TestAnInputThatOnlyBeginsLikeAnInterruptedOneNeedsAChoice(t *testing.T) {
	a, longer := newRememberingAgent(t), renewLine+renewLine+renewLine
	a.expect(1, 2, "", renewLine+renewLine, "", lostAfterSave)
	a.expect(0, 4, "", renewLine+strings.ReplaceAll(renewLine, `"s"`, `"other"`), "")
	a.expect(1, 4, "--no-resume", longer, "")
	a.expect(0, 7, "", longer, "--no-resume")
	a.expect(0, 8, "Saved before: 2", longer, "--resume")
}

func TestEventsInDoubtAreNotSentAgainIfNoIDCanStopThem(t *testing.T) {
	a := newRememberingAgent(t)
	a.expect(1, 0, "", renewLine, "", lostBeforeSave)
	name := testkit.Must(os.ReadDir(a.dir))[0].Name()
	record := testkit.Must(attempt.Interrupted(a.dir, name[:strings.LastIndex(name, "-")+1]))[0]
	record.SentAt -= 25 * 3600
	testkit.Check(t, record.Save())
	record.Close()
	a.expect(1, 0, "forgotten their ids", renewLine, "")
	a.expect(0, 1, "", renewLine, "--resume")

	largest := `{"type":"renew","tenant":"t","sandbox":"` + strings.Repeat("s", 65530) + `"}`
	a.expect(1, 2, "", largest, "", lostAfterSave)
	a.expect(1, 2, "too large to be given an id", largest, "")
}

func TestARunningProgramThatBeginsAsBeforeLosesNoEvent(t *testing.T) {
	testkit.Slow(t)
	a := newRememberingAgent(t)
	a.expect(1, 3, "", strings.Repeat(renewLine, 3)+"oops", "--stream")
	in, program := io.Pipe()
	go func() {
		defer program.Close()
		_, _ = io.WriteString(program, renewLine)
		for deadline := time.Now().Add(testkit.Patience); a.count() == 3 && time.Now().Before(deadline); {
			time.Sleep(10 * time.Millisecond)
		}
		_, _ = io.WriteString(program, strings.Repeat(renewLine, 3))
	}()
	if status, output := a.run(in, "--stream --no-resume"); status != 0 || a.count() != 7 {
		t.Fatalf("status %d, %d saved and %q", status, a.count(), output)
	}
}

func TestASlowStreamThatBeginsAsAnInterruptedOneNeedsAChoice(t *testing.T) {
	testkit.Slow(t)
	a := newRememberingAgent(t)
	a.expect(1, 3, "", strings.Repeat(renewLine, 3)+"oops", "--stream")
	in, program := io.Pipe()
	defer program.Close()
	go func() {
		_, _ = io.WriteString(program, renewLine)
		for a.count() == 3 && clock.Sleep(t.Context(), 10*time.Millisecond) {
		}
		_ = program.Close()
	}()
	if status, output := a.run(in, "--stream"); status != 1 || a.count() != 3 || !strings.Contains(output, "--no-resume if it is new") {
		t.Fatalf("status %d, %d saved and %q", status, a.count(), output)
	}
	a.expect(0, 4, "Saved before: 3", strings.Repeat(renewLine, 4), "--stream --resume")
}

// An agent refuses a note that has an id.
func TestAppendGivesANoteNoID(t *testing.T) {
	const note = `{"type":"note","tenant":"t","sandbox":"s","boot":"","note":"sign"}`
	a := newRememberingAgent(t)
	a.expect(0, 1, "", note, "")
	if _, withoutID := a.ids[""]; !withoutID {
		t.Fatalf("the ids are %v", a.ids)
	}
}

// A program that announces itself with a fixed id begins each run with the same event.
func TestAStreamIsHeldOnlyUntilItDiffersFromAnInterruptedOne(t *testing.T) {
	const first = `{"id":"hello","type":"claim","tenant":"t","sandbox":"base"}` + "\n"
	a := newRememberingAgent(t)
	a.expect(1, 51, "", first+strings.Repeat(renewLine, 50)+"oops", "--stream")
	in, program := io.Pipe()
	savedWhileRunning := 0
	go func() {
		defer program.Close()
		_, _ = io.WriteString(program, first+renewLine+strings.ReplaceAll(renewLine, `"s"`, `"other"`))
		for deadline := time.Now().Add(testkit.Patience); savedWhileRunning < 53 && time.Now().Before(deadline); {
			time.Sleep(10 * time.Millisecond)
			savedWhileRunning = a.count()
		}
	}()
	if status, output := a.run(in, "--stream"); status != 0 || savedWhileRunning != 53 {
		t.Fatalf("status %d, %d saved while the program ran, and %q", status, savedWhileRunning, output)
	}
}

// The program that feeds the second run may itself be cut short, and sooner than the first run was.
func TestAnInputThatEndsWithinAnInterruptedOneIsNotSavedAgain(t *testing.T) {
	for _, flags := range []string{"", "--stream", "--resume"} {
		a, two := newRememberingAgent(t), renewLine+renewLine
		a.expect(1, 4, "", two+two, "", lostAfterSave)
		a.expect(1, 4, "ends after 2", two, flags)
		a.expect(1, 4, "nothing was saved", two+`{"ty`, flags)
		a.expect(0, 4, "Saved before: 4", two+two, flags)
	}
}

func TestAnAppendIsResumedUnderAnotherNameOfItsAgent(t *testing.T) {
	a := newRememberingAgent(t)
	a.expect(1, 1, "", renewLine, "", lostAfterSave)
	a.addr = strings.Replace(a.addr, "127.0.0.1", "localhost", 1)
	a.expect(0, 1, "Saved before: 1", renewLine, "")

	t.Chdir(t.TempDir())
	testkit.Check(t, os.WriteFile("agent.sock", nil, 0o600))
	testkit.Check(t, os.Symlink("agent.sock", "link.sock"))
	if direct, linked := agentIdentity("./agent.sock"), agentIdentity("./link.sock"); direct != linked {
		t.Errorf("one socket is both %s and %s", direct, linked)
	}
}

func TestAnAppendToWhatMayBeTheSameAgentNeedsAChoice(t *testing.T) {
	for _, flags := range []string{"", "--stream"} {
		a := newRememberingAgent(t)
		a.expect(1, 1, "", renewLine, flags, lostAfterSave)
		a.addr = strings.Replace(a.addr, "127.0.0.1", "[::ffff:127.0.0.1]", 1)
		a.expect(1, 1, "--resume if it is the same agent", renewLine, flags)
		a.expect(0, 1, "Saved before: 1", renewLine, flags+" --resume")
	}
}

func TestAStreamNeedsNoTemporaryDirectory(t *testing.T) {
	a := newRememberingAgent(t)
	t.Setenv("TMPDIR", a.dir+"/absent")
	a.expect(0, 1, "Events saved: 1", renewLine, "--stream")
}

func TestAnAppendUnderSudoDoesNotRepeatAnotherUsersInterruptedOne(t *testing.T) {
	a := newRememberingAgent(t)
	a.dir = testkit.Must(os.MkdirTemp("/var/tmp", "plimsoll-9"))
	defer os.RemoveAll(a.dir)
	a.expect(1, 1, "", renewLine, "", lostAfterSave)
	var out strings.Builder
	status := Main(t.Context(), []string{"append", "--agent", a.addr}, strings.NewReader(renewLine), &out, &out)
	if status != 1 || a.count() != 1 || !strings.Contains(out.String(), "--resume-dir "+a.dir) {
		t.Fatalf("status %d, %d saved and %q", status, a.count(), out.String())
	}
	a.expect(0, 1, "Saved before: 1", renewLine, "")
}
