package workload

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/event"
)

// Host is one simulated host's part of a workload.
type Host struct {
	Index       int
	Name        string
	Cell        int
	Rate        float64 // live events a second
	Skew        time.Duration
	Backlogged  bool
	BacklogRate float64
	ReturnAt    time.Duration
	Faults      []int // indexes into Workload.Faults

	AckLanded bool // its appends return only once they have landed, and its disk is disposable
	// A slot is a host and those that replace it, one after another, under churn. They share a process.
	Slot       int   // the Index of the slot's first host
	SlotFaults []int // the faults that hit any host of the slot
	// When churn starts the host and ends it, or else zero. A host that Dies gives no notice; the others retire.
	JoinsAt, LeavesAt time.Duration
	Dies              bool
}

// BatchDue returns when h appends an event that falls due at the given time after the start of live load.
// With a batch, each host appends once in every such span, and the hosts' turns are spread evenly over it.
func (w *Workload) BatchDue(h Host, due time.Duration) time.Duration {
	if w.Batch == 0 {
		return due
	}
	// Hosts with nearby indexes share a process, and would queue for it if their turns were nearby too.
	const scatter = 2654435761 // a prime, so that every turn is taken
	turn := w.Batch * time.Duration(int64(h.Index)*scatter%int64(w.Hosts)) / time.Duration(w.Hosts)
	wait := (turn - due%w.Batch + w.Batch) % w.Batch
	return due + wait
}

// Suffers reports whether a fault with one of these actions hits h.
func (w *Workload) Suffers(h Host, actions ...Action) bool {
	return slices.ContainsFunc(h.Faults, func(i int) bool { return slices.Contains(actions, w.Faults[i].Do) })
}

// Exposed reports whether h may die in an append, leave, lose saved events with its disk, or have
// its stamps moved.
func (w *Workload) Exposed(h Host) bool {
	if w.Grants && len(h.Faults) > 0 {
		return true // a take that waits for its host to return is moved, and its append does not say from where
	}
	if h.LeavesAt > 0 || h.AckLanded && len(h.Faults) > 0 {
		return true
	}
	return w.Suffers(h, Kill, Reboot, Wipe, Rollback, DiskFull, Retire, Adopt, Lose, ClockStep, Freeze)
}

// UpsetsClockOf reports whether a fault steps h's clock, or the clocks that h checks it against.
func (w *Workload) UpsetsClockOf(h Host) bool {
	return w.Suffers(h, ClockStep, Freeze) || w.StepsClocks(Leader, Follower, Replicas)
}

// Watched reports whether h cannot know which of its events land, or at what times. What its
// sandboxes ran is then worked out by its cell's checker.
func (w *Workload) Watched(h Host) bool {
	// If a healthy host is dropped, the checker reads the log again for that host. A short retention rules that out.
	return w.Exposed(h) || w.UpsetsClockOf(h) || h.AckLanded && w.Retain < w.Duration+time.Hour
}

// HasGrants reports whether h runs with grants.
func (w *Workload) HasGrants(h Host) bool { return w.Grants && !h.AckLanded }

// Healthy reports whether nothing is ever done to h, except that it may join and retire.
func (w *Workload) Healthy(h Host) bool {
	return !h.Dies && !slices.ContainsFunc(h.Faults, func(i int) bool { return w.Faults[i].Do != Join })
}

// SharesSandboxes reports whether several hosts may have events for one sandbox.
func (w *Workload) SharesSandboxes() bool { return w.Trace != "" || w.Scripted() }

// HasLines reports whether the generated events have dimensions, so that the bills have lines to check.
func (w *Workload) HasLines() bool { return w.Dimensions > 0 }

// longestAlignedWindow is the longest window whose boundary a run waits for before live load starts.
const longestAlignedWindow = time.Minute

// FirstStart is the first time, from earliest on, at which live load can start without a backlog. That is a
// window's boundary, so that a fault's time says where in a window it falls. With long windows it is a whole second.
func (w *Workload) FirstStart(earliest event.Time) event.Time {
	step := w.Window
	if step > longestAlignedWindow {
		step = time.Second
	}
	return (earliest - 1).Window(step).Add(step)
}

// Overtime is how long after the workload's end a host that has fallen behind keeps appending.
const Overtime = 2 * time.Second

// AccountedUntil is the time up to which usage is checked, if live load starts at origin. That is the end of the last
// window that ends during live load. If events may correct earlier windows, and the run awaits its last window, it is after the last event.
func (w *Workload) AccountedUntil(origin event.Time) event.Time {
	until := origin.Add(w.Duration)
	switch {
	case !w.AwaitsLastWindow():
	case w.Tracked(), w.AtCutoff():
		until = origin.Add(w.End() + Overtime + w.ClockSkew + w.Window)
	case w.SharesSandboxes():
		until = until.Add(w.Window)
	}
	return until.Window(w.Window)
}

// AwaitsLastWindow reports whether a run waits for the end of the window that has its last event.
// Under the cutoff it waits longer, since that window's adjustments complete the windows before it.
func (w *Workload) AwaitsLastWindow() bool {
	return w.Window <= ShortWindow || w.AtCutoff() && w.Window <= time.Minute
}

// ShortWindow is the longest window that every run waits for the end of.
const ShortWindow = 10 * time.Second

// Lateness is how long before another event of its host, or before the watermark, an event can be placed.
func (w *Workload) Lateness() time.Duration {
	var longestFault time.Duration
	for _, f := range w.Faults {
		longestFault = max(longestFault, f.For)
	}
	return time.Minute + w.StampFirst.Max + longestFault
}

// FaultCell is the cell that a fault on replicas hits. All such faults hit the same one, so that
// they can be combined, and so that the other cells show whether they are affected.
func (w *Workload) FaultCell() int { return int(w.Seed % uint64(w.Cells)) }

// CellsOf returns the cells that a biller bills.
func (w *Workload) CellsOf(biller int) (cells []int) {
	for cell := biller; cell < w.Cells; cell += w.Billers {
		cells = append(cells, cell)
	}
	return cells
}

// Deal returns every host, those that join included. It depends on the workload alone.
func (w *Workload) Deal() ([]Host, error) {
	random := rand.New(rand.NewPCG(w.Seed, 0))
	hosts := make([]Host, w.Hosts)
	for i := range hosts {
		hosts[i] = w.newHost(i)
	}
	if w.Hosts > 1 {
		for rank, i := range random.Perm(w.Hosts) {
			hosts[i].Skew = time.Duration(float64(w.ClockSkew) * (float64(rank)/float64(w.Hosts-1) - 0.5))
		}
	}
	b := w.Backlog
	for i, share := range zipfShares(random, b.Hosts, w.HostZipf) {
		hosts[i].Backlogged, hosts[i].BacklogRate = true, share*b.RatePerHost*float64(b.Hosts)
		hosts[i].ReturnAt = b.ReturnAt + b.ReturnOver/time.Duration(max(b.Hosts-1, 1))*time.Duration(i)
	}
	for cell := range w.Cells {
		size := (w.Hosts - cell + w.Cells - 1) / w.Cells
		busy := size - int(math.Round(w.IdleHosts*float64(size)))
		for i, share := range zipfShares(random, busy, w.HostZipf) {
			hosts[cell+i*w.Cells].Rate = share * w.Rate
		}
	}
	disposal := rand.New(rand.NewPCG(w.Seed, 2)) // apart, so that ack_landed and churn change no other draw
	w.dealAckLanded(disposal, hosts)
	hosts, err := w.dealFaults(random, hosts)
	if err != nil {
		return nil, err
	}
	for i := w.Hosts; i < len(hosts); i++ {
		hosts[i].AckLanded = disposal.Float64() < w.AckLanded
	}
	return w.dealChurn(disposal, hosts), nil
}

func (w *Workload) newHost(i int) Host {
	h := Host{Index: i, Slot: i, Name: fmt.Sprintf("host-%04d", i), Cell: i % w.Cells}
	if i < len(w.TraceHosts) {
		h.Name = w.TraceHosts[i]
	}
	return h
}

// dealFaults picks victims in turn from a shuffled ring: busy hosts, then idle ones, then those
// with a backlog. Faults share a host only once the ring has been gone round.
func (w *Workload) dealFaults(random *rand.Rand, hosts []Host) ([]Host, error) {
	ring := random.Perm(w.Hosts)
	class := func(i int) int {
		switch {
		case hosts[i].Backlogged:
			return 2
		case hosts[i].Rate == 0:
			return 1
		}
		return 0
	}
	slices.SortStableFunc(ring, func(a, b int) int { return class(a) - class(b) })
	order := make([]int, len(w.Faults))
	for i := range order {
		order[i] = i
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(w.Faults[a].At, w.Faults[b].At) })
	for _, i := range order {
		switch f := w.Faults[i]; {
		case f.Target != OnHost:
		case f.Do == Join:
			for range f.Count {
				h := w.newHost(len(hosts))
				h.Rate, h.Faults = w.Rate*float64(w.Cells)/float64(w.Hosts), []int{i}
				hosts = append(hosts, h)
			}
		default:
			var victims []int
			for _, suits := range []func(Host) bool{f.prefers, f.canHit} {
				ring = slices.DeleteFunc(ring, func(v int) bool {
					if len(victims) == f.Count || !suits(hosts[v]) {
						return false
					}
					victims, hosts[v].Faults = append(victims, v), append(hosts[v].Faults, i)
					return true
				})
			}
			if len(victims) < f.Count {
				return nil, fmt.Errorf("fault %d (%s): it needs %d hosts, and %d are left", i+1, f, f.Count, len(victims))
			}
			if !f.Do.Removes() {
				ring = append(ring, victims...)
			}
		}
	}
	return hosts, nil
}

func (f Fault) canHit(h Host) bool {
	return (h.Backlogged || !f.Backlogged) && (h.AckLanded || f.Do != Destroy)
}

// prefers has a reboot take hosts with lasting disks first, since only those hold their tenants while they are down.
func (f Fault) prefers(h Host) bool { return f.canHit(h) && (f.Do != Reboot || !h.AckLanded) }

// zipfShares returns n shares that add up to 1, in random order.
func zipfShares(random *rand.Rand, n int, exponent float64) []float64 {
	shares, total := make([]float64, n), 0.0
	for rank, i := range random.Perm(n) {
		shares[i] = math.Pow(float64(rank+1), -exponent)
		total += shares[i]
	}
	for i := range shares {
		shares[i] /= total
	}
	return shares
}

// Impairs reports whether the network of one of the targets is ever cut or slowed.
func (w *Workload) Impairs(targets ...Target) bool {
	return slices.ContainsFunc(w.Faults, func(f Fault) bool { return (f.Do == Cut || f.Do == Slow) && slices.Contains(targets, f.Target) })
}

// Aftermath is how long after a fault or a return its effects are kept out of steady figures.
const Aftermath = 5 * time.Second

// Covers reports whether at is during f or its aftermath.
func (f Fault) Covers(at time.Duration) bool { return f.At <= at && at <= f.At+f.For+Aftermath }

// RebootsHostsAt reports whether some host is down for a reboot at the given time.
func (w *Workload) RebootsHostsAt(at time.Duration) bool {
	return slices.ContainsFunc(w.Faults, func(f Fault) bool {
		return f.At < at && at <= f.At+f.For && f.Do == Reboot && f.Target == OnHost
	})
}

// Service is when h has live load: from when it joins until it is removed.
func (w *Workload) Service(h Host) (from, to time.Duration) {
	from, to = h.JoinsAt, cmp.Or(h.LeavesAt, w.Duration)
	for _, i := range h.Faults {
		if f := w.Faults[i]; f.Do == Join {
			from = f.At
		} else if f.Do.Removes() {
			to = f.At
		}
	}
	return from, to
}
