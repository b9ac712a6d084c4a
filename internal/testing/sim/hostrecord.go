package sim

import (
	"maps"
	"runtime"
	"sync"

	"github.com/larchpoint/plimsoll/internal/testing/sim/check"
	"github.com/larchpoint/plimsoll/internal/testing/sim/report"
	"github.com/larchpoint/plimsoll/internal/testing/sim/traffic"
	"github.com/larchpoint/plimsoll/internal/testing/sim/workload"
	"github.com/larchpoint/plimsoll/internal/testing/truth"
)

// fillHosts records what this machine's hosts were offered and saved.
func (r *run) fillHosts(record *report.Record) error {
	record.Trails, record.Owed = map[string]check.Trail{}, new(truth.Account)
	record.Append, record.Landed = report.NewHistogram(), report.NewHistogram()
	record.Granted, record.Acked = report.NewHistogram(), report.NewHistogram()
	record.Crossings = map[string][]report.Crossing{}
	var hosts []workload.Host
	saved, beyondRate := map[string]uint64{}, map[string]uint64{}
	for _, p := range r.groups {
		hosts = append(hosts, p.spec.Hosts...)
		maps.Copy(beyondRate, p.farewells)
		record.HostsCPU += p.metered.cpu
		record.HostsRSS += p.maxRSS
		for _, load := range p.loads {
			record.Append.Merge(load.Append)
			record.Landed.Merge(load.Landed)
			record.Granted.Merge(load.Granted)
			record.Acked.Merge(load.Acked)
			record.Owed.Merge(load.Owed)
			record.Offered += load.Unoffered
			if len(p.spec.Hosts[0].SlotFaults) == 0 {
				record.HealthyUnsaved += load.Unoffered
			}
			maps.Copy(record.Crossings, load.Crossings)
			record.WorstHostLanded = max(record.WorstHostLanded, load.WorstHostLanded)
			for host, events := range load.Backlogs {
				record.Backlog += events
				beyondRate[host] += events
			}
			for host, trail := range load.Saved {
				record.Trails[host], saved[host] = trail, trail.Events
			}
		}
	}
	for _, a := range r.audits {
		record.Trails[a.host.Name], saved[a.host.Name] = check.Trail{Events: a.landed}, a.saved
		record.Destroyed += a.destroyed
	}
	live, err := r.countLive(hosts)
	if err != nil {
		return err
	}
	for i, h := range hosts {
		offered := live[i] + beyondRate[h.Name]
		if r.Workload.Tracked() { // the tracker decides how many events there are
			offered, live[i] = saved[h.Name], saved[h.Name]
		}
		record.Offered += offered
		record.Saved += saved[h.Name]
		if r.Workload.Healthy(h) {
			record.HealthyOffered += live[i]
			record.HealthyUnsaved += offered - min(saved[h.Name], offered)
		}
	}
	return nil
}

// countLive draws each host's arrivals again, on every core, and returns how many there are.
func (r *run) countLive(hosts []workload.Host) ([]uint64, error) {
	sources, err := traffic.Sources(r.Workload, hosts)
	if err != nil {
		return nil, err
	}
	counts, cores := make([]uint64, len(hosts)), runtime.GOMAXPROCS(0)
	var counting sync.WaitGroup
	for first := range cores {
		counting.Go(func() {
			for i := first; i < len(hosts); i += cores {
				counts[i] = sources[i].Skip(r.Workload.Duration)
			}
		})
	}
	counting.Wait()
	return counts, nil
}
