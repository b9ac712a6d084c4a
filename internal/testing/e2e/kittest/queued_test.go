package kittest

import (
	"encoding/json"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/host"
	"github.com/larchpoint/plimsoll/internal/agent/journal/stamp"
	"github.com/larchpoint/plimsoll/internal/agent/producer"
	"github.com/larchpoint/plimsoll/internal/testing/e2e/upgradetest"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// busyDaemon is a client's test daemon. It does not wait for one change before it takes the next, so its client's queue grows.
type busyDaemon struct {
	*world
	socket  string
	process *process
}

// restart kills the daemon, and gives the next one every change that has ever happened, whether saved, queued or lost on the way.
func (d *busyDaemon) restart(command []string, running []host.Name) {
	if d.process != nil {
		d.process.kill()
	}
	d.process = start(d.t, exec.Command(command[0], slices.Concat(command[1:], []string{d.socket})...))
	testkit.Check(d.t, json.NewEncoder(d.process.in).Encode(trackerStart{History: d.truth(), Running: running}))
	d.expect(d.process, "ready")
}

func (d *busyDaemon) running() []host.Name {
	names := []host.Name{}
	for name, last := range d.last {
		if !last.Stops() {
			names = append(names, name)
		}
	}
	return names
}

func (d *busyDaemon) give(c host.Change) {
	d.keep(c)
	testkit.Check(d.t, json.NewEncoder(d.process.in).Encode(c))
}

// step makes one sandbox change, and reports two equal meters, which are dated in whole seconds.
func (d *busyDaemon) step() {
	c := d.next()
	if c.At, c.Uptime = host.Now(); c.Step.Takes() {
		d.addMeters(&c, 1)
	}
	d.give(c)
	for range 2 {
		meter := host.Change{Name: host.Name{Tenant: c.Tenant, Sandbox: "gateway"}, Step: host.Meter, At: c.At.Truncate(time.Second)}
		d.addMeters(&meter, 1)
		d.give(meter)
	}
}

// during keeps the load up while something else happens, and for a hundred steps on either side.
func (d *busyDaemon) during(happen func()) {
	begun, over, ended := make(chan struct{}), make(chan struct{}), make(chan struct{})
	go func() {
		defer close(ended)
		pace := time.Tick(5 * time.Millisecond)
		for steps, left := 0, 100; left > 0; steps++ {
			if steps == 100 {
				close(begun)
			}
			<-pace
			d.step()
			select {
			case <-over:
				left--
			default:
			}
		}
	}()
	defer func() { close(over); <-ended }()
	select {
	case <-begun:
		happen()
	case <-ended: // the load has failed the test
	}
}

// interrupt kills the agent under load, and starts it as a binary. That takes about a second. If a busy machine
// makes it last for over the skew, counted from the agent's last sign of life, the gateway's bare times are rightly marked.
// It returns when the agent was dead.
func (d *busyDaemon) interrupt(agent *upgradetest.Host, binary string) (killed time.Time) {
	starts := func() int { return strings.Count(agent.Output(), "agent is listening") }
	var lastSign time.Time
	d.during(func() {
		lastSign = time.Now().Add(-stamp.CeilingLead)
		agent.Kill()
		killed = time.Now()
	})
	d.during(func() {
		before := starts()
		agent.Start(binary)
		testkit.Eventually(d.t, "the agent to listen", func() bool { return starts() > before })
		if time.Since(lastSign) > producer.DefaultMaxSkew {
			d.mayBeGuessed = "gateway"
		}
	})
	return killed
}

// wantQueuedMetersBilledOnce follows the changelog's steps from release 0.6.0, with a daemon on that release's client and then on this one.
func wantQueuedMetersBilledOnce(t *testing.T, released, present []string) {
	r := upgradetest.Build(t)
	l := upgradetest.Found(t, r, r.Old)
	biller, agent := l.StartBiller(r.Old, "billing", "bills.db"), l.StartHost(r.Old, "busy")
	d := &busyDaemon{world: newWorld(t, 6, nil), socket: agent.Socket}
	d.restart(released, d.running())
	d.interrupt(agent, r.Old)
	d.during(func() {
		l.RestartReplica(0, r.New)
		biller.Restart(r.New)
	})
	d.switches = append(d.switches, d.interrupt(agent, r.New))
	d.restart(released, d.running())
	d.switches = append(d.switches, d.interrupt(agent, r.Old))
	d.restart(released, d.running()) // its history has what the new agent saved
	d.during(l.Upgrade)

	d.switches = append(d.switches, d.interrupt(agent, r.New))
	if log := d.process.log(); strings.Contains(log, "is refused") {
		t.Errorf("the old client has dropped a change:\n%s", log)
	}
	d.restart(present, d.running())
	d.interrupt(agent, r.New)

	for name := range d.last {
		d.give(host.Change{Name: name, Step: host.End, At: time.Now()})
	}
	testkit.Check(t, d.process.in.Close())
	d.expect(d.process, "saved")
	wantBilled(t, r.New, l.Path("bills.db"), d.world)
}

func TestThePythonClientLosesAndDoublesNoQueuedMeterInAnUpgrade(t *testing.T) {
	needPython(t)
	t.Parallel()
	daemon := func(source string) []string { // -P keeps the daemon's own directory off the path
		return []string{"env", "PYTHONPATH=" + source + "/clients/python", "python3", "-BP", module + "/clients/python/test_daemon.py"}
	}
	wantQueuedMetersBilledOnce(t, daemon(testkit.ReleaseSource(t)), daemon(module))
}
