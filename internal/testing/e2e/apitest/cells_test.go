package apitest

import (
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/host"
	"github.com/larchpoint/plimsoll/internal/cli"
	"github.com/larchpoint/plimsoll/internal/sys/link"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func refused(t *testing.T, says string, args ...string) {
	t.Helper()
	var out strings.Builder
	if cli.Main(testkit.Context(t), args, nil, &out, &out) == 0 || !strings.Contains(out.String(), says) {
		t.Errorf("%v was not refused with %q: %s", args, says, &out)
	}
}

// billOneEvent runs a new host and a new biller until the host's event is on a bill.
func billOneEvent(t *testing.T, replicas []string, whileWaiting func()) {
	t.Helper()
	db := filepath.Join(t.TempDir(), "bills.db")
	background(t, "tally", "--store", "test="+strings.Join(replicas, ","), "--db", db)
	journal := testkit.Must(host.Open(host.Options{Host: "h1", Dir: t.TempDir(), WitnessDir: t.TempDir(), Cell: "test", Replicas: replicas, AllowVolatile: true}))
	defer journal.Close()
	if whileWaiting != nil {
		testkit.Eventually(t, "the host to hear the stray", func() bool { return strings.Contains(journal.Status().Detail, `is in cell "stray"`) })
		whileWaiting()
	}
	testkit.Check(t, journal.WaitEnrolled(testkit.Context(t)))
	testkit.Must(journal.Append(t.Context(), []event.Event{{Type: event.Usage, Tenant: "acme", Sandbox: "sb"}}))
	testkit.Eventually(t, "the bill", func() bool {
		var bills strings.Builder
		return cli.Main(t.Context(), []string{"bills", "--db", db}, nil, &bills, io.Discard) == 0 && strings.Contains(bills.String(), "acme")
	})
}

func TestBug2428ANewHostAndBillerWaitForTheCellThatTheyName(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	stray, _ := serve(t, "store", "--witness-dir", t.TempDir())
	run(t, "cell", "init", "--store", "stray="+stray, "--window", "1s")
	own := testkit.FreeAddr("127.0.0.1")
	billOneEvent(t, []string{stray, own}, func() {
		background(t, "store", "--listen", own, "--dir", t.TempDir(), "--witness-dir", t.TempDir())
		run(t, "cell", "init", "--store", "test="+own, "--window", "1s")
	})
	if status := run(t, "status", "--json", "--store", stray); strings.Contains(status, "tally") || strings.Contains(run(t, "host", "list", "--store", stray), "h1") {
		t.Errorf("the stray was used: %s", status)
	}
	refused(t, `no address belongs to the cell "test"`, "tally", "--store", "test="+stray, "--db", filepath.Join(t.TempDir(), "bills.db"))
	testkit.Eventually(t, "a command with no name to give the remedy", func() bool {
		var out strings.Builder
		unnamed := []string{"read", "--timeout", "2s", "--store", stray + "," + testkit.FreeAddr("127.0.0.1")}
		return cli.Main(t.Context(), unnamed, nil, &out, &out) != 0 && strings.Contains(out.String(), "give --store stray="+stray)
	})
}

func TestANewHostAndABillerMustNameTheirCell(t *testing.T) {
	const remedy = "give --store NAME=127.0.0.1:1"
	agent := []string{"agent", "--host", "h", "--dir", t.TempDir(), "--witness-dir", t.TempDir(), "--listen", "127.0.0.1:0", "--store", "127.0.0.1:1"}
	tally := []string{"tally", "--db", filepath.Join(t.TempDir(), "bills.db"), "--store", "a=127.0.0.1:2", "--store", "127.0.0.1:1"}
	for _, command := range [][]string{agent, tally} {
		refused(t, remedy, append(command, "--check-config")...)
		refused(t, remedy, command...)
	}
}

func TestBug2405ACellOnUnixSocketsNeedsNoFlag(t *testing.T) {
	testkit.Slow(t)
	t.Setenv(link.LoopbackVariable, "")
	refused(t, link.LoopbackVariable, "store", "--listen", testkit.FreeAddr("127.0.0.1"), "--dir", t.TempDir(), "--witness-dir", t.TempDir())
	dir := testkit.Must(os.MkdirTemp("", "sockets")) // a socket's path must be short
	t.Cleanup(func() { _ = os.RemoveAll(dir) })
	replicas := []string{dir + "/a", dir + "/b", dir + "/c", dir + "/d"}
	for _, path := range replicas {
		background(t, "store", "--listen", path, "--dir", t.TempDir(), "--witness-dir", t.TempDir())
	}
	run(t, "cell", "init", "--store", "test="+strings.Join(replicas[:3], ","), "--window", "1s")
	run(t, "cell", "add", "--store", replicas[0], "--replica", replicas[3])
	billOneEvent(t, replicas[:1], nil)
	for _, path := range replicas { // a follower passes this to the leader
		if hosts := run(t, "host", "list", "--store", path); !strings.Contains(hosts, "h1") {
			t.Errorf("%s lists %s", path, hosts)
		}
	}
}
