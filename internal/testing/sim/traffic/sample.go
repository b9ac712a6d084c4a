package traffic

import (
	"math/rand/v2"
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/testing/sim/workload"
)

const (
	// sampleEvents is about how many events the tenants of a sample have in all.
	sampleEvents = 300_000
	// A sample begins with the tenants of so many events, on each of so many hosts that will be away.
	sampleFromHost, sampleHosts = 40, 50
)

// Sample chooses tenants that are small enough for a checker to keep all their events. It depends on the workload
// alone, and prefers tenants of the hosts that will be away. It returns nil for all tenants.
func Sample(w *workload.Workload, hosts []workload.Host) map[string]bool {
	b := w.Backlog
	all := w.Rate*float64(w.Cells)*w.Duration.Seconds() + float64(b.Hosts)*b.RatePerHost*b.Span.Seconds()
	if w.Tracked() {
		all += float64(w.Hosts*w.SandboxesPerHost) * 3 * float64(w.Duration) / float64(w.TrackerLease())
	}
	if all <= sampleEvents || w.Trace != "" {
		return nil
	}
	m := NewModel(w)
	events := make(map[string]float64, w.Tenants)
	var below float64
	for rank, through := range m.cumulative {
		events[tenantName(rank)], below = all*(through-below)/m.cumulative[w.Tenants-1], through
	}
	sample, left := map[string]bool{}, float64(sampleEvents)
	offer := func(tenant string) {
		if n := events[tenant]; !sample[tenant] && (n <= left/4 || len(sample) == 0 && n <= 4*left) {
			sample[tenant], left = true, left-max(n, 100) // a tenant has rows to keep, however few its events
		}
	}
	away := slices.DeleteFunc(slices.Clone(hosts), func(h workload.Host) bool { return w.Healthy(h) && !h.Backlogged })
	slices.SortStableFunc(away, func(a, b workload.Host) int { return diskOrder(a.AckLanded) - diskOrder(b.AckLanded) })
	for _, h := range away[:min(len(away), sampleHosts)] {
		lifecycle := m.Host(h.Index, 0)
		for range sampleFromHost {
			var e event.Event
			lifecycle.Next(0, &e)
			offer(e.Tenant)
		}
	}
	for _, rank := range rand.New(rand.NewPCG(w.Seed, 3)).Perm(w.Tenants) {
		offer(tenantName(rank))
	}
	return sample
}

// diskOrder puts the hosts with lasting disks first, since only those come back with a backlog.
func diskOrder(disposable bool) int {
	if disposable {
		return 1
	}
	return 0
}
