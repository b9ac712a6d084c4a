package jointest

import (
	"bytes"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/agent"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
	"github.com/larchpoint/plimsoll/reader"
)

var fleetSize = flag.Int("hosts", 200, "how many hosts join")

const lease = 9 * time.Second

type object = map[string]any

// daemon drives one host's tracker over HTTP, and keeps its own account of what its tenant has used.
type daemon struct {
	*machine
	tenant string
	random *rand.Rand
	client *http.Client
	seq    int
	used   usage
}

// sandbox is one that a daemon has started.
type sandbox struct {
	name      string
	vcpuMilli int64
	since     time.Time
}

func now() time.Time { return time.Now().Truncate(time.Microsecond) }

func newDaemon(m *machine, i int) *daemon {
	dial := func(ctx context.Context, _, _ string) (net.Conn, error) {
		return (&net.Dialer{}).DialContext(ctx, "unix", filepath.Join(m.dir, agent.SocketName))
	}
	client := &http.Client{Transport: &http.Transport{DialContext: dial}, Timeout: testkit.Patience}
	return &daemon{machine: m, tenant: fmt.Sprint("tenant-", i), random: rand.New(rand.NewPCG(uint64(i), 0)), client: client}
}

// send repeats a request until the agent confirms it. If that never happens, the test fails and the daemon ends.
func (d *daemon) send(method, path string, body object) {
	text := testkit.Must(json.Marshal(body))
	var last string
	for end := time.Now().Add(testkit.Patience); time.Now().Before(end); time.Sleep(500 * time.Millisecond) {
		resp, err := d.client.Do(testkit.Must(http.NewRequestWithContext(d.lab.Ctx, method, "http://localhost/v1/trackers/daemon"+path, bytes.NewReader(text))))
		if err != nil {
			last = err.Error()
			continue
		}
		last = readAll(resp.Body)
		_ = resp.Body.Close() // it has been read
		if resp.StatusCode == http.StatusOK {
			return
		}
	}
	d.lab.Errorf("%s never confirmed %s: %s", d.dir, text, last)
	runtime.Goexit()
}

func (d *daemon) post(path string, body object) {
	d.seq++
	body["seq"] = d.seq
	d.send(http.MethodPost, path, body)
}

func (d *daemon) start() sandbox {
	s := sandbox{fmt.Sprint("sb-", d.seq), 1 + d.random.Int64N(8000), now()}
	d.post("/changes", object{"changes": []object{{"tenant": d.tenant, "sandbox": s.name, "step": "start", "at": s.since, "vcpu_milli": s.vcpuMilli}}})
	return s
}

func (d *daemon) end(s sandbox) {
	at, amount := now(), 1+d.random.Int64N(1000)
	d.post("/changes", object{"changes": []object{{"tenant": d.tenant, "sandbox": s.name, "step": "end", "at": at, "id": "end", "dimensions": object{}, "meters": object{"n": amount}}}})
	d.charge(s, at)
	d.used.N += amount
}

func (d *daemon) renew(s sandbox) time.Time {
	at := now()
	d.post("/alive", object{"time": at, "alive": []object{{"tenant": d.tenant, "sandbox": s.name}}})
	return at
}

func (d *daemon) charge(s sandbox, until time.Time) {
	ran := until.Sub(s.since).Microseconds()
	d.used.RunningUS += ran
	d.used.VCPUMilliUS += ran * s.vcpuMilli
}

// run works until the certificate that the host began with has expired, so the rest can land only after a renewal.
// The machine is then scaled down, or destroyed with a sandbox running.
func (d *daemon) run(destroyed bool, started func()) {
	defer started()
	d.send(http.MethodPut, "", object{"running": []object{}, "lease_ms": lease.Milliseconds()})
	lasting := d.start()
	started()
	for until := d.certificate().NotAfter.Add(3 * time.Second); time.Now().Before(until); {
		brief := d.start()
		time.Sleep(time.Second + time.Duration(d.random.Int64N(int64(2*time.Second))))
		d.end(brief)
		d.renew(lasting)
	}
	if destroyed {
		d.charge(lasting, d.renew(lasting).Add(lease))
		d.Kill()
	} else {
		d.end(lasting)
		d.Stop()
	}
	testkit.OK(os.RemoveAll(d.dir))
}

func TestHostsWithOnlyATokenJoinRenewLeaveAndAreBilledExactly(t *testing.T) {
	l := newLab(t, "15s")
	began := time.Now()
	var daemons []*daemon
	var starting, running sync.WaitGroup
	defer running.Wait()
	for i := range *fleetSize {
		destroyed := i%2 == 1
		mode := map[bool]string{false: "--retire-on-exit", true: "--ack=landed"}[destroyed]
		d := newDaemon(l.boot(fmt.Sprint("h", i), mode), i)
		daemons = append(daemons, d)
		starting.Add(1)
		running.Go(func() { d.run(destroyed, sync.OnceFunc(starting.Done)) })
		if i == *fleetSize/2 { // the signer crashes among the joins, and is restarted as systemd would
			l.signer.Kill()
			l.signer.Start(l.New)
		}
	}
	starting.Wait()
	t.Logf("%d hosts ran a sandbox after %v", *fleetSize, time.Since(began).Round(time.Millisecond))
	l.crashSignerAndLeader()
	running.Wait()

	billed := l.bills(time.Now().Add(lease + time.Second))
	for _, d := range daemons {
		if billed[d.tenant] != d.used || d.used.N == 0 {
			t.Errorf("%s used %+v, and was billed %+v", d.tenant, d.used, billed[d.tenant])
		}
	}
	want := map[cell.State]int{cell.StateRetired: *fleetSize - *fleetSize/2, cell.StateDropped: *fleetSize / 2}
	if got := l.lastStates(); !maps.Equal(got, want) || len(billed) != *fleetSize {
		t.Errorf("%d tenants were billed, and the hosts ended as %v, want %v", len(billed), got, want)
	}
}

// crashSignerAndLeader keeps both down for three seconds.
func (l *lab) crashSignerAndLeader() {
	leader := 0
	testkit.Eventually(l, "a leader", func() bool {
		leader = (leader + 1) % len(l.Replicas)
		return l.Status(leader).Role == cell.Leader
	})
	l.signer.Kill()
	l.Replicas[leader].Kill()
	time.Sleep(3 * time.Second)
	l.signer.Start(l.New)
	l.Replicas[leader].Start(l.New)
}

// lastStates counts the hosts with the token's prefix, by the state of each host's last epoch.
func (l *lab) lastStates() map[cell.State]int {
	client := testkit.Must(reader.Open(reader.Options{Replicas: l.Addrs, TLSDir: l.Issue("operator", "operator")}))
	defer client.Close()
	last := map[string]cell.Host{}
	for _, h := range testkit.Must(client.Hosts(l.Ctx)) {
		if strings.HasPrefix(h.Host, "web-") && h.Epoch > last[h.Host].Epoch {
			last[h.Host] = h
		}
	}
	counts := map[cell.State]int{}
	for _, h := range last {
		counts[h.State]++
	}
	return counts
}
