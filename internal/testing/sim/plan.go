package sim

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/sys/certs"
	"github.com/larchpoint/plimsoll/internal/sys/link"
	"github.com/larchpoint/plimsoll/internal/testing/ports"
	"github.com/larchpoint/plimsoll/internal/testing/sim/actor"
	"github.com/larchpoint/plimsoll/internal/testing/sim/traffic"
	"github.com/larchpoint/plimsoll/internal/testing/sim/workload"
	"github.com/larchpoint/plimsoll/reader"
)

// plan works out this machine's processes.
func (r *run) plan() (err error) {
	w := r.Workload
	port := func(replica int) int { return r.Port + replica }
	if len(r.Machines) == 0 {
		first, err := ports.Reserve("127.0.0.1", w.Cells*(w.Replicas+w.Spares+1))
		if err != nil {
			return err
		}
		r.Machines, port = []string{"127.0.0.1"}, func(replica int) int { return first + replica }
	}
	if r.Start != event.Unset && w.Backlog.Hosts == 0 {
		r.Start = w.FirstStart(r.Start)
	}
	r.layout = newLayout(w, r.Machines, port)
	if w.Standby && r.Postgres && r.TLS { // without TLS, the database would be open to the whole network
		r.layout.separateStandbys(w, r.Machines, port)
	}
	r.HostDir = cmp.Or(r.HostDir, filepath.Join(r.Dir, "hosts"))
	for _, dir := range []string{r.Dir, r.HostDir} {
		if entries, _ := os.ReadDir(dir); len(entries) > 0 && !r.Resume {
			return fmt.Errorf("%s is not empty", dir)
		}
	}
	if err := errors.Join(os.MkdirAll(filepath.Join(r.Dir, "logs"), 0o700), os.MkdirAll(r.spoolPath(""), 0o700), os.MkdirAll(r.HostDir, 0o700)); err != nil {
		return err
	}
	if err := r.connect(); err != nil {
		return err
	}
	for cell, addrs := range r.layout.cells {
		if err := r.planCell(cell, addrs); err != nil {
			return err
		}
	}
	for i, machine := range r.layout.billers {
		if machine == r.Index {
			r.billers = append(r.billers, r.newBills(i))
		}
	}
	if i := slices.Index(r.layout.standbys, r.Index); i >= 0 {
		r.standby = r.newStandby(i)
	}
	r.timeline.Store(r.firstTimeline())
	if err := r.planHosts(); err != nil {
		return err
	}
	if r.Resume && len(r.processes)+len(r.observers) > len(r.replicas) {
		return fmt.Errorf("machine %d cannot resume: it has hosts, a checker or the biller, and their records are gone", r.Index)
	}
	return nil
}

// connect gives this machine its own way to the cells.
func (r *run) connect() (err error) {
	if r.TLS {
		dir := filepath.Join(r.Dir, "tls")
		r.credentials = actor.Credentials{CADir: cmp.Or(r.CADir, filepath.Join(r.Dir, "ca")), Dir: dir}
		if r.CADir == "" {
			err = certs.NewCA(r.credentials.CADir, actor.CertificatesValid)
		}
	}
	if err == nil {
		err = r.credentials.Issue(link.Operator, operator)
	}
	if err == nil {
		r.net, err = link.New(r.credentials.Options(operator))
	}
	return err
}

func (r *run) planCell(cell int, addrs []string) error {
	options := r.credentials.Options(operator)
	client, err := reader.Open(reader.Options{Replicas: addrs, TLSDir: options.TLSDir, Insecure: options.Insecure})
	if err != nil {
		return err
	}
	r.clients = append(r.clients, client)
	for i, addr := range addrs {
		if r.layout.replicas[cell][i] != r.Index {
			continue
		}
		name := fmt.Sprintf("cell-%d-replica-%d", cell, i)
		p := r.newProcess(name, actor.Spec{Role: actor.Replica, Dir: filepath.Join(r.Dir, name), Addr: addr, Listen: listenAddr(addr)})
		p.cell, r.replicas = cell, append(r.replicas, p)
	}
	if r.layout.checkers[cell] == r.Index {
		r.observers = append(r.observers, newObserver(r, cell))
	}
	return nil
}

// planHosts puts hosts in one process only if the same faults hit them, so that a fault can be a
// real signal to a real process.
func (r *run) planHosts() error {
	hosts, err := r.Workload.Deal()
	if err != nil {
		return err
	}
	if r.Workload.AtCutoff() && len(r.observers)+len(r.billers) > 0 {
		r.sample = traffic.Sample(r.Workload, hosts)
	}
	credentials, err := r.credentials.CopyTo(filepath.Join(r.HostDir, "tls"))
	if err != nil {
		return err
	}
	perProcess := hostsPerProcess
	if r.Workload.Light {
		perProcess = lightHostsPerProcess
	}
	filling, slots := map[string]*process{}, map[int]*process{}
	for _, h := range hosts {
		for _, o := range r.observers {
			o.expect(h)
		}
		if r.layout.machineOf(h) != r.Index {
			continue
		}
		kind := fmt.Sprint(h.SlotFaults, h.Backlogged)
		p := cmp.Or(slots[h.Slot], filling[kind])
		if p == nil || h.Slot == h.Index && len(p.spec.Hosts) == perProcess {
			name := fmt.Sprint("hosts-", len(r.groups))
			p = r.newProcess(name, actor.Spec{Role: actor.Hosts, Dir: filepath.Join(r.HostDir, name)})
			// The hosts' certificates and receipts are kept off the replicas' disk.
			p.spec.Credentials, p.spec.SafeDir = credentials, filepath.Join(r.HostDir, "kept", name)
			filling[kind], r.groups = p, append(r.groups, p)
			if r.Workload.Suffers(h, workload.Join) {
				p.faults, p.ready = []workload.Fault{r.Workload.Faults[h.SlotFaults[0]]}, true // down until it joins
			}
		}
		slots[h.Slot] = p
		if p.spec.Hosts = append(p.spec.Hosts, h); r.Workload.Exposed(h) {
			r.audits = append(r.audits, &audit{run: r, host: h, dir: p.spec.SafeDir})
		}
	}
	return nil
}
