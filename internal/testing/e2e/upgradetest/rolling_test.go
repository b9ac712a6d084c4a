package upgradetest

import (
	"flag"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/store/consensus"
	"github.com/larchpoint/plimsoll/internal/store/replica"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

var (
	hostCount = flag.Int("hosts", 4, "how many agents the rolling upgrade has")
	rate      = flag.Int("rate", 2000, "how many events they save each second, together")
	pause     = flag.Duration("pause", 0, "how long the rolling upgrade runs on after each step")
)

const usageEvent = `{"id":"usage","type":"usage","tenant":"acme","values":{"n":1}}`

// TestP1ARollingUpgradeFromTheLastReleaseLosesNothing follows the steps in CHANGELOG.md. With -v it prints the slowest close of each step.
func TestP1ARollingUpgradeFromTheLastReleaseLosesNothing(t *testing.T) {
	r := Build(t)
	l := Found(t, r, r.Old, r.Old, r.Old)
	var hosts []*Host
	for i := range *hostCount {
		hosts = append(hosts, l.StartHost(r.Old, fmt.Sprint("h", i)))
	}
	biller := l.StartBiller(r.Old, "billing", "bills.db", "--close-at", "cutoff")
	archive := "file://" + l.Path("archive")
	archiver := l.Start(r.Old, l.As("reader", "archive", "archive", "--to", archive)...)
	archiver.Await("archived a window")
	load := startLoad(l, hosts, *rate)
	l.awaitClose(biller)
	steps := &steps{lab: l, biller: biller}
	steps.take("nothing, while the load settles", func() {})
	steps.take("nothing, on 0.6.0", func() {})

	steps.take("the first replica", func() { l.RestartReplica(0, r.New) })
	l.wantUpgradeRefused(l.Addrs[1], l.Addrs[2])
	steps.take("that replica, back to 0.6.0 and forward again", func() {
		l.RestartReplica(0, r.Old)
		l.RestartReplica(0, r.New)
	})
	steps.take("the second replica", func() { l.RestartReplica(1, r.New) })
	l.wantUpgradeRefused(l.Addrs[2])
	steps.take("an empty replica of 0.6.0, which copies the log from the new ones", func() {
		l.EmptyReplica(2)
		l.Replicas[2].Start(r.Old)
		l.AwaitServing(2)
	})
	steps.take("the third replica", func() { l.RestartReplica(2, r.New) })
	l.wantUpgradeRefused("reader archive", "reader billing")

	steps.take("the archiver", func() { archiver.Restart(r.New) })
	steps.take("that archiver, back to 0.6.0 and forward again", func() {
		for _, binary := range []string{r.Old, r.New} {
			had := strings.Count(archiver.Output(), "archived a window")
			testkit.Eventually(t, "another window", func() bool { return strings.Count(archiver.Output(), "archived a window") > had })
			archiver.Stop()
			l.Run(r.Old, "archive", "verify", "--to", archive)
			archiver.Start(binary)
		}
	})
	steps.take("the biller, while a host is passed", func() {
		hosts[1].signal(syscall.SIGSTOP)
		l.awaitClose(biller)
		biller.Restart(r.New)
		l.awaitClose(biller)
		hosts[1].signal(syscall.SIGCONT)
	})
	steps.take("an agent that comes early", func() { hosts[0].Restart(r.New) })
	steps.take("that agent, back to 0.6.0 and forward again", func() {
		hosts[0].Restart(r.Old)
		l.awaitClose(biller)
		hosts[0].Restart(r.New)
	})
	hosts[0].save(usageEvent)
	steps.take("cell upgrade", l.Upgrade)
	steps.take("an agent of 0.6.0, which restarts at the new level", func() { hosts[1].Restart(r.Old) })
	restarts := make([]time.Duration, len(hosts))
	steps.take("the agents, a tenth at a time", func() {
		for some := range slices.Chunk(hosts[1:], (len(hosts)+9)/10) {
			var restarting sync.WaitGroup
			for _, h := range some {
				restarting.Go(func() { restarts[slices.Index(hosts, h)] = h.timeRestart(r.New) })
			}
			restarting.Wait()
			l.awaitClose(biller)
		}
	})
	steps.take("nothing, on the new release", func() {})

	saved := load.total() + 1
	l.awaitProof("bills.db")
	if byLevel := load.checkLanded(); byLevel[cell.ThirdLevel] == 0 || byLevel[cell.FourthLevel] == 0 {
		t.Errorf("the events by their level are %v", byLevel)
	}
	if billed := l.billed(r.New, "bills.db"); billed != saved {
		t.Errorf("%d events were saved, and %d billed", saved, billed)
	}
	if readers := testkit.Must(l.reader().Readers(l.Ctx)); len(readers) != 2 {
		t.Errorf("the upgraded readers did not take over their positions: %+v", readers)
	}
	archiver.Stop()
	l.Run(r.New, "archive", "verify", "--to", archive)
	t.Logf("%d hosts saved %d events; the longest restart of an agent took %.2f s", len(hosts), saved, slices.Max(restarts).Seconds())
	steps.report()
}

func TestP1AnAgentThatIsUpgradedBeforeItsCellLosesNothing(t *testing.T) {
	r := Build(t)
	l := Found(t, r, r.Old, r.Old, r.Old)
	hosts := []*Host{l.StartHost(r.Old, "early"), l.StartHost(r.New, "new"), l.StartHost(r.Old, "late")}
	biller := l.StartBiller(r.Old, "billing", "bills.db")
	load := startLoad(l, hosts, *rate)
	l.awaitClose(biller)
	steps := &steps{lab: l, biller: biller}
	steps.take("an agent", func() { hosts[0].Restart(r.New) })
	steps.take("the biller", func() { biller.Restart(r.New) })
	for i := range l.Replicas {
		steps.take("a replica", func() { l.RestartReplica(i, r.New) })
	}
	steps.take("cell upgrade", l.Upgrade)

	saved := load.total()
	l.awaitClose(biller)
	load.checkLanded()
	if billed := l.billed(r.New, "bills.db"); billed != saved {
		t.Errorf("%d events were saved, and %d billed", saved, billed)
	}
	steps.report()
}

// The operator of 0.6.0 has never run `cell upgrade`. Asking for it too early must raise the cell to no level.
func TestBug5300ACellOfTheLastReleaseAtLevel2GoesStraightToLevel4(t *testing.T) {
	r := Build(t)
	l := foundAt(t, r, r.Old, cell.SecondLevel)
	hosts := []*Host{l.StartHost(r.Old, "early"), l.StartHost(r.Old, "late")}
	biller := l.StartBiller(r.Old, "billing", "bills.db")
	load := startLoad(l, hosts, *rate)
	l.awaitClose(biller)
	l.wantUpgradeRefused(l.Addrs...)
	steps := &steps{lab: l, biller: biller}
	for _, binary := range []string{r.New, r.Old, r.New} {
		steps.take("an agent", func() { hosts[0].Restart(binary) })
	}
	for i := range l.Replicas {
		steps.take("a replica", func() { l.RestartReplica(i, r.New) })
	}
	steps.take("the biller", func() { biller.Restart(r.New) })
	steps.take("cell upgrade", l.Upgrade)

	saved := load.total()
	l.awaitClose(biller)
	if byLevel := load.checkLanded(); len(byLevel) != 2 || byLevel[cell.SecondLevel] == 0 || byLevel[cell.FourthLevel] == 0 {
		t.Errorf("the events by their level are %v", byLevel)
	}
	if billed := l.billed(r.New, "bills.db"); billed != saved {
		t.Errorf("%d events were saved, and %d billed", saved, billed)
	}
}

// foundAt makes a cell of three replicas of a release, at the level at which an earlier release left its cells.
func foundAt(t *testing.T, r Releases, binary string, level int) *Lab {
	l := startReplicas(t, r, []string{binary, binary, binary})
	founding := consensus.Founding{Name: cellName, Window: time.Second, Members: make([]consensus.Member, len(l.Addrs))}
	for i, addr := range l.Addrs {
		testkit.Check(t, replica.Ask(testkit.Context(t), l.Net, addr, http.MethodGet, "/v1/cell/member", nil, &founding.Members[i]))
		founding.Members[i].Level = level
	}
	testkit.Check(t, replica.Ask(testkit.Context(t), l.Net, l.Addrs[0], http.MethodPost, "/v1/cell/init", founding, nil))
	for i := range l.Replicas {
		l.AwaitServing(i)
	}
	return l
}

func TestACellOfLevel1RefusesUsageUntilItIsUpgraded(t *testing.T) {
	r := Build(t)
	l := foundAt(t, r, r.New, cell.FirstLevel)
	host, biller := l.StartHost(r.New, "h"), l.StartBiller(r.New, "billing", "bills.db")
	host.save(plainEvent)
	l.awaitClose(biller)
	if _, err := host.Agent.Append(l.Ctx, []byte(usageEvent), 0); cell.CodeOf(err) != cell.Level {
		t.Fatalf("a usage event gets %v", err)
	}
	l.Upgrade()
	l.awaitLevel(0, cell.HighestLevel)
	host.save(usageEvent) // with no restart, and no new connection
	l.awaitClose(biller)
	if billed := l.billed(r.New, "bills.db"); billed != 11 {
		t.Errorf("the biller has billed %d of 11", billed)
	}
}

func (h *Host) signal(s syscall.Signal) { testkit.Check(h.lab, h.cmd.Process.Signal(s)) }

// timeRestart returns how long the agent was away from its cell.
func (h *Host) timeRestart(binary string) time.Duration {
	began := time.Now()
	for h.Restart(binary); time.Since(began) < testkit.Patience; time.Sleep(50 * time.Millisecond) {
		if status, _ := h.Agent.Status(h.lab.Ctx); status.Connected { // an agent that is starting gives an error
			break
		}
	}
	return time.Since(began)
}

// wantUpgradeRefused expects a refusal that names each culprit.
func (l *Lab) wantUpgradeRefused(culprits ...string) {
	l.Helper()
	_, err := l.Try(l.New, l.AsOperator("cell", "upgrade")...)
	for _, culprit := range culprits {
		if err == nil || !strings.Contains(err.Error(), culprit+" has not stated level 4") {
			l.Fatalf("the upgrade was not refused for %s: %v", culprit, err)
		}
	}
}

// steps times the closes during each step of an upgrade.
type steps struct {
	lab    *Lab
	biller *Service
	taken  []step
}

type step struct {
	name     string
	from, to time.Time
}

// take returns once a window that ends after the step has closed.
func (s *steps) take(name string, do func()) {
	s.lab.Helper()
	from := time.Now()
	do()
	s.lab.awaitClose(s.biller)
	time.Sleep(*pause)
	s.taken = append(s.taken, step{name, from, time.Now()})
}

func (s *steps) report() {
	all := closings(s.biller)
	for _, step := range s.taken {
		var slowest time.Duration
		for _, c := range all {
			if c.at.After(step.from) && c.firstEnd.Before(step.to) {
				slowest = max(slowest, c.at.Sub(c.firstEnd))
			}
		}
		s.lab.Logf("slowest close %5.2f s in %5.1f s: %s", slowest.Seconds(), step.to.Sub(step.from).Seconds(), step.name)
	}
}
