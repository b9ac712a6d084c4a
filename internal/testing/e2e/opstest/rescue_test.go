package opstest

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/prometheus/procfs"

	"github.com/larchpoint/plimsoll/internal/agent/producer"
	"github.com/larchpoint/plimsoll/internal/sys/link"
	"github.com/larchpoint/plimsoll/internal/testing/memdisk"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// ownDisk is a program that gives each host's own directory.
const ownDisk = `printf '{"dir": "%s", "stopped": true}' "$PWD/$2"`

type rescuer struct {
	*process
	lab     *lab
	metrics string
}

// writeProgram makes a script that runs in the lab's directory, and notes its arguments in "calls".
func (l *lab) writeProgram(name, script string) string {
	// A file that is open for writing while another test forks could not be run.
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	text := fmt.Sprintf("#!/bin/sh\ncd %q\necho \"$*\" >>calls\n%s\n", l.dir, script)
	testkit.Check(l, os.WriteFile(l.path(name), []byte(text), 0o700))
	return l.path(name)
}

func (l *lab) calls() string { return readFile(l.path("calls")) }

func (l *lab) rescuer(program string, flags ...string) rescuer {
	metrics := l.freeAddr()
	args := []string{"rescue", "--store", l.store, "--after", "300ms", "--run", program, "--metrics-listen", metrics}
	return rescuer{l.start(append(args, flags...)...), l, metrics}
}

func (r rescuer) awaitOutcome(outcome string, times float64) {
	r.lab.Helper()
	r.lab.awaitMetric(r.metrics, `plimsoll_rescue_attempts_total{outcome="`+outcome+`"}`, times)
}

func TestP6TheExampleProgramRescuesEachKindOfDeadHost(t *testing.T) {
	l := newLab(t)
	for _, name := range []string{"detachable", "destroyed", "hung"} {
		l.deadMachine(name)
	}
	l.machine("steady").boot(l.store)
	l.writeProgram("machines", `case $1 in
		disk-state) echo "$2" ;;
		mount-disk) mkdir -p "$3/var/lib/plimsoll" && mv "$2" "$3/var/lib/plimsoll/agent" ;;
		*) echo "done, on standard output" ;;
	esac`)
	example := testkit.Must(filepath.Abs("../../../../examples/rescue.sh"))
	program := l.writeProgram("program", `PATH=$PWD:$PATH RESCUE_MOUNTS=$PWD/mnt exec `+strconv.Quote(example)+` "$@"`)

	cautious := l.rescuer(program)
	l.awaitState("detachable", "retired 2")
	cautious.awaitOutcome("loss_not_allowed", 1)
	cautious.awaitOutcome("no_answer", 2)
	l.awaitMetric(cautious.metrics, "plimsoll_rescue_unresolved_producers", 2)
	if got := l.state("destroyed") + "; " + l.state("hung"); got != "live 1; live 1" {
		t.Fatalf("with no word that allows it, hosts became: %s", got)
	}
	testkit.Check(t, cautious.end(syscall.SIGTERM))

	l.machine("hung").boot(l.store)
	l.rescuer(program, "--declare-lost").awaitOutcome("declared_lost", 1)
	losses := l.awaitSealed().Losses
	if len(losses) != 1 || losses[0].Host != "destroyed" || losses[0].Reason != "the inventory lists its disk as destroyed" {
		t.Errorf("the losses are %+v", losses)
	}
	if calls := l.calls(); !strings.Contains(calls, "test detachable 1\n") || !strings.Contains(calls, "reboot hung\n") || strings.Contains(calls, "steady") {
		t.Errorf("the calls were:\n%s", calls)
	}
}

func TestP6RescueTouchesNoWrongDisk(t *testing.T) {
	l := newLab(t)
	elsewhere := startLab(t, labOptions{replicas: 1, name: "elsewhere"})
	l.deadMachine("neighbour")
	for _, l := range []*lab{l, elsewhere} { // each has dead/1 and dead/2
		testkit.Check(t, os.Rename(l.deadMachine("dead").dir, l.path("first")))
		m := l.machine("dead").boot(l.store)
		l.awaitState("dead", "live 1, live 1")
		_ = m.end(syscall.SIGKILL)
	}
	testkit.Check(t, os.Remove(l.path("dead/agent.sock")))
	testkit.Check(t, os.CopyFS(l.path("copy"), os.DirFS(l.path("dead"))))

	for words, dir := range map[string]string{
		"journal of neighbour/1, not of dead/2": l.path("neighbour"),
		"journal of dead/1, not of dead/2":      l.path("first"),
		"of the cell with id":                   elsewhere.path("dead"),
		"there is no journal":                   l.path("missing"),
		"unsealed copy":                         l.path("copy"),
	} {
		before := readFile(filepath.Join(dir, "state"))
		r := l.rescuer(l.writeProgram("program", `[ "$2 $3" = "dead 2" ] && echo '{"dir": "`+dir+`", "stopped": true}'`))
		l.await(words, r.output)
		testkit.Check(t, r.end(syscall.SIGTERM))
		if readFile(filepath.Join(dir, "state")) != before {
			t.Errorf("the journal in %s was changed", dir)
		}
	}
	if got := l.state("dead") + "; " + l.state("neighbour"); got != "live 1, live 1; live 1" {
		t.Errorf("the hosts became: %s", got)
	}
}

func TestRescueOutlastsAProgramThatHangsFailsOrPrintsNonsense(t *testing.T) {
	l := newLab(t)
	l.deadMachine("dead")
	r := l.rescuer(l.writeProgram("program", `case $(wc -l <calls) in
		1) sleep 600 & echo $! >child; wait ;;
		2) echo '{"destroyed": "but then it failed"}'; echo 'the API said no' >&2; exit 3 ;;
		3) echo 'Attached!' ;;
		*) sleep 3 & `+ownDisk+` ;;
	esac`), "--timeout", "5s", "--declare-lost")
	r.awaitOutcome("timed_out", 1)
	child := testkit.Must(strconv.Atoi(strings.TrimSpace(readFile(l.path("child")))))
	testkit.Eventually(t, "the program's child to be killed", func() bool {
		p, _ := procfs.NewProc(child) // if it is gone, so is its state
		stat, err := p.Stat()
		return err != nil || stat.State == "Z"
	})
	for _, outcome := range []string{"program_failed", "bad_answer", "adopted"} {
		r.awaitOutcome(outcome, 1)
	}
	l.await("the API said no", r.output)
	l.awaitState("dead", "retired 2")
}

func TestP6RescueLeavesAHostThatComesBackMeanwhile(t *testing.T) {
	l := newLab(t)
	names := []string{"adoptable", "losable"}
	for _, name := range names {
		l.deadMachine(name)
	}
	r := l.rescuer(l.writeProgram("program", `until [ -e back ]; do sleep 0.05; done
		if [ "$2" = losable ]; then echo '{"destroyed": "so we thought"}'; else `+ownDisk+`; fi`), "--declare-lost")
	for _, name := range names {
		l.await(name, l.calls)
		l.machine(name).boot(l.store)
		l.awaitState(name, "live 3")
	}
	testkit.Check(t, os.WriteFile(l.path("back"), nil, 0o600))
	r.awaitOutcome("not_needed", 2)
	for _, name := range names {
		l.machine(name).save("reap")
		l.awaitState(name, "live 4")
	}
}

func TestP1TwoRescuersAndOneThatIsKilledLandEachEventOnce(t *testing.T) {
	t.Parallel()
	l := startLab(t, labOptions{replicas: 1, name: "test", tls: true})
	names := []string{"a", "b", "c", "d"}
	for _, name := range names {
		l.deadMachine(name, "--tls-dir", l.issue("host", name))
	}
	// Neither gets an answer until both have asked, so that they race for the disks.
	program := l.writeProgram("program", `until [ "$(wc -l <calls)" -ge 12 ]; do sleep 0.02; done; `+ownDisk)
	operator := l.issue("operator", "rescuer", "--addr", l.ip)
	doomed := l.rescuer(program, "--tls-dir", operator)
	testkit.Eventually(t, "four programs", func() bool { return strings.Count(l.calls(), "\n") == len(names) })
	_ = doomed.end(syscall.SIGKILL)
	l.rescuer(program, "--tls-dir", operator)
	l.rescuer(program, "--tls-dir", operator)
	for _, name := range names {
		l.awaitState(name, "retired 2")
	}
	if losses := l.awaitSealed().Losses; len(losses) > 0 {
		t.Errorf("the losses are %+v", losses)
	}
	if events := strings.Count(l.run("read", "--store", l.store, "--tls-dir", operator), `"sandbox"`); events != 2*len(names) {
		t.Errorf("%d events have landed", events)
	}
	l.refused("needs the role operator", "rescue", "--store", l.store, "--run", program, "--tls-dir", l.issue("reader", "r"))
}

func TestRescueDoesNothingInAPartitionOf300Hosts(t *testing.T) {
	l := newLab(t)
	network := testkit.Must(link.New(link.Options{}))
	for i := range 300 { // their disks are in memory, to spare the machine 300 journals' syncs
		p := testkit.Must(producer.Open(producer.Config{
			Host: fmt.Sprint("h", i), Dir: "/j", Cell: l.name, Replicas: l.addrs, Net: network, FS: memdisk.New(uint64(i)),
		}))
		l.Cleanup(func() { testkit.Check(t, p.Close()) })
		go func() {
			_ = p.WaitEnrolled(l.ctx) // the count of hosts shows a failure
			_ = p.Close()
		}()
	}
	l.awaitMetric(l.addrs[0], `plimsoll_store_producers{reason="unreachable"}`, 300)
	program := l.writeProgram("program", `echo '{"destroyed": "everything"}'`)
	r := l.rescuer(program, "--declare-lost")
	l.await("300 hosts are away, which is over --max-away (100)", r.output)
	l.awaitMetric(r.metrics, `plimsoll_rescue_restrained{cause="too_many_away"}`, 1)
	l.await("503", func() string { return get(r.metrics, "/readyz") })

	// A dry run that is allowed so many goes through them all meanwhile, and runs nothing either.
	l.rescuer(program, "--declare-lost", "--dry-run", "--max-away", "300", "--at-once", "25").awaitOutcome("dry_run", 300)
	if calls := l.calls(); calls != "" {
		t.Errorf("the program was run:\n%.200s", calls)
	}
}

func TestRescueWaitsWhileAnyCellHasNoLeader(t *testing.T) {
	l := newLab(t)
	other := startLab(t, labOptions{replicas: 1, name: "other"})
	l.deadMachine("dead")
	other.replicas[0].signal(syscall.SIGSTOP)
	r := l.rescuer(l.writeProgram("program", ownDisk), "--store", other.store)
	l.await("has no leader, or cannot be asked", r.output)
	if calls := l.calls(); calls != "" {
		t.Errorf("the program was run: %s", calls)
	}
	other.replicas[0].signal(syscall.SIGCONT)
	l.awaitState("dead", "retired 2")
	l.awaitSealed()
}
