package cli

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/host"
	"github.com/larchpoint/plimsoll/internal/agent"
	"github.com/larchpoint/plimsoll/internal/sys/link"
	"github.com/larchpoint/plimsoll/internal/testing/e2e/celltest"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// realAgent is an agent and its cell, in this process.
type realAgent struct {
	t    *testing.T
	cfg  agent.Config
	stop func()
}

func startRealAgent(t *testing.T) *realAgent {
	testkit.Slow(t)
	c := celltest.Start(celltest.Options{})
	t.Cleanup(c.Close)
	dir := testkit.Must(os.MkdirTemp("", "agent")) // t.TempDir may be too long for a socket
	t.Cleanup(func() { testkit.OK(os.RemoveAll(dir)) })
	options := host.Options{Host: "h", Dir: dir, Cell: celltest.Name, Replicas: c.Addrs, WitnessDir: t.TempDir(), Log: slog.New(slog.DiscardHandler)}
	a := &realAgent{t: t, cfg: agent.Config{Options: options}}
	a.start()
	return a
}

func (a *realAgent) start() {
	a.stop = testkit.Background(a.t, func(ctx context.Context) error { return agent.Run(ctx, a.cfg) })
	testkit.Eventually(a.t, "an enrolled agent", func() bool {
		status, err := a.status()
		return err == nil && status.Connected
	})
}

func (a *realAgent) status() (host.Status, error) {
	return agent.NewClient(testkit.Must(link.New(link.Options{})), a.cfg.Dir).Status(a.t.Context())
}

// expect runs append with a directory for its records, and checks its status, its output and how many events the agent then has.
func (a *realAgent) expect(status int, saved event.Seq, says, input, records string, flags ...string) {
	a.t.Helper()
	var out strings.Builder
	got := Main(a.t.Context(), append([]string{"append", "--agent", a.cfg.Dir, "--resume-dir", records}, flags...), strings.NewReader(input), &out, &out)
	if has := testkit.Must(a.status()).SavedSeq; got != status || has != saved || !strings.Contains(out.String(), says) {
		a.t.Fatalf("status %d, %d saved and %q; want %d, %d and %q", got, has, &out, status, saved, says)
	}
}

func TestAnotherUsersRerunOfAnInterruptedAppendSavesEachEventOnce(t *testing.T) {
	a, first, second := startRealAgent(t), t.TempDir(), t.TempDir()
	input := strings.Repeat(renewLine, 5)
	a.expect(1, 3, "", strings.Repeat(renewLine, 3)+"oops", first, "--stream")
	a.stop()
	a.start()
	a.expect(1, 3, "another user", input, second)
	a.expect(1, 3, "another user", input, second, "--stream")
	a.expect(0, 5, "Saved before: 3", input, second, "--resume")
	a.expect(0, 10, "Events saved: 5", input, second)
	a.expect(0, 15, "Events saved: 5", input, t.TempDir())
	a.expect(1, 15, "have finished it", input, first)
}

func TestACopyOfARunsRecordHasNoMarksOfRefusedEvents(t *testing.T) {
	a, records, sound := startRealAgent(t), t.TempDir(), strings.Repeat(renewLine, 3)
	a.expect(1, 3, "line 4", sound+`{"type":"wake","tenant":"t","sandbox":"s","time":"2017-01-04T10:00:00Z"}`, t.TempDir(), "--stream")
	a.stop()
	a.start()
	a.expect(1, 6, "", sound+sound+"oops", records, "--stream", "--resume")
	a.expect(0, 9, "Saved before: 6", sound+sound+sound, records, "--stream", "--resume")
}

func TestAMistakeThatOnlyTheAgentCanFindIsNamedByItsLine(t *testing.T) {
	a, sound := startRealAgent(t), "\uFEFF\n"+bulkyEvents(250) // three requests
	a.expect(0, 1, "", `{"id":"saved","type":"renew","tenant":"t","sandbox":"s"}`, t.TempDir())
	for _, fields := range []string{`"id":"own-3"`, `"id":"own-248"`, `"id":"saved"`, `"time":"2017-01-04T10:00:00Z"`, `"hold":"none"`} {
		a.expect(1, 1, "line 252: ", fmt.Sprintf(`%s{%s,"type":"wake","tenant":"t","sandbox":"s"}`+"\n%s", sound, fields, renewLine), t.TempDir())
	}
	records := t.TempDir()
	a.expect(1, 251, "line 252: id", sound+`{"id":"saved","type":"wake","tenant":"t","sandbox":"s"}`+"\n"+renewLine, records, "--stream")
	a.expect(0, 252, "Saved before: 250", sound+renewLine, records, "--stream")
}

func TestAFileCanRetryItsOwnEventWithATime(t *testing.T) {
	const once = `{"id":"once","type":"renew","tenant":"t","sandbox":"s"`
	input := fmt.Sprintf("%s}\n%s%[1]s,\"time\":%[3]q}\n", once, bulkyEvents(250), time.Now().Format(time.RFC3339))
	startRealAgent(t).expect(0, 251, "Saved before: 1", input, t.TempDir())
}
