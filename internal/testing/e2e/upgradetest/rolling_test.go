package upgradetest

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

var (
	hostCount = flag.Int("hosts", 4, "how many agents the rolling upgrade has")
	rate      = flag.Int("rate", 2000, "how many events they save each second, together")
	pause     = flag.Duration("pause", 0, "how long the rolling upgrade runs on after each step")
)

func TestMain(m *testing.M) { Main(m) }

const usageEvent = `{"id":"usage","type":"usage","tenant":"acme","values":{"n":1}}`

// TestP1ARollingUpgradeFromTheLastReleaseLosesNothing follows docs/operating/upgrading.md. With -v it prints the slowest close of each step.
func TestP1ARollingUpgradeFromTheLastReleaseLosesNothing(t *testing.T) {
	r := Build(t)
	l := Found(t, r, r.Old, r.Old, r.Old)
	var hosts []*Host
	for i := range *hostCount {
		hosts = append(hosts, l.StartHost(r.Old, fmt.Sprint("h", i)))
	}
	biller := l.StartBiller(r.Old, "billing", "bills.db")
	archive := "file://" + l.Path("archive")
	archiver := l.Start(r.Old, l.As("reader", "archive", "archive", "--to", archive)...)
	archiver.Await("archiving")
	load := startLoad(l, hosts, *rate)
	l.awaitClose(biller)
	steps := &steps{lab: l, biller: biller}
	steps.take("nothing, while the load settles", func() {})
	steps.take("nothing, on 0.3.0", func() {})

	steps.take("the first replica", func() { l.RestartReplica(0, r.New) })
	l.wantUpgradeRefused(l.Addrs[1], l.Addrs[2])
	steps.take("that replica, back to 0.3.0 and forward again", func() {
		l.RestartReplica(0, r.Old)
		l.RestartReplica(0, r.New)
	})
	steps.take("the second replica", func() { l.RestartReplica(1, r.New) })
	l.wantUpgradeRefused(l.Addrs[2])
	steps.take("an empty replica of 0.3.0, which copies the log from the new ones", func() {
		l.EmptyReplica(2)
		l.Replicas[2].Start(r.Old)
		l.AwaitServing(2)
	})
	steps.take("the third replica", func() { l.RestartReplica(2, r.New) })
	l.wantUpgradeRefused("reader archive", "reader billing")

	steps.take("the archiver", func() { archiver.Restart(r.New) })
	steps.take("the biller", func() { biller.Restart(r.New) })
	steps.take("an agent that comes early", func() { hosts[0].Restart(r.New) })
	testkit.Eventually(t, "409 level", func() bool {
		_, err := hosts[0].Agent.Append(l.Ctx, []byte(usageEvent), 0)
		if err == nil {
			t.Fatal("a usage event was saved in a cell at level 1")
		}
		return cell.CodeOf(err) == cell.Level
	})
	steps.take("cell upgrade", l.Upgrade)
	hosts[0].save(usageEvent) // with no restart, and no new connection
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
	l.awaitClose(biller)
	if byLevel := load.checkLanded(); byLevel[1] == 0 || byLevel[2] == 0 {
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

func TestP1ACellOfTheFourthReleaseUpgradesUnderLoad(t *testing.T) {
	r := fourth.withCheckout(t)
	l := Found(t, r, r.Old, r.Old, r.Old)
	hosts := []*Host{l.StartHost(r.Old, "early"), l.StartHost(r.Old, "late")}
	biller := l.StartBiller(r.Old, "billing", "bills.db")
	archive := "file://" + l.Path("archive")
	archiver := l.Start(r.Old, l.As("reader", "archive", "archive", "--to", archive)...)
	archiver.Await("archiving")
	load := startLoad(l, hosts, *rate)
	l.awaitClose(biller)
	steps := &steps{lab: l, biller: biller}
	steps.take("an agent that comes early", func() { hosts[0].Restart(r.New) })
	for i := range l.Replicas {
		steps.take("a replica", func() { l.RestartReplica(i, r.New) })
	}
	steps.take("the archiver", func() { archiver.Restart(r.New) })
	steps.take("the biller", func() { biller.Restart(r.New) })
	steps.take("the other agent", func() { hosts[1].Restart(r.New) })

	saved := load.total()
	l.awaitClose(biller)
	load.checkLanded()
	if billed := l.billed(r.New, "bills.db"); billed != saved {
		t.Errorf("%d events were saved, and %d billed", saved, billed)
	}
	if readers := testkit.Must(l.reader().Readers(l.Ctx)); len(readers) != 2 {
		t.Errorf("the upgraded readers did not take over their positions: %+v", readers)
	}
	archiver.Stop()
	l.Run(r.New, "archive", "verify", "--to", archive)
	steps.report()
}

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
		if err == nil || !strings.Contains(err.Error(), culprit+" has not stated level 2") {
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
