// Package traffic generates sandbox lifecycle events and the times at which they are due.
//
// A host has a number of slots, and each event goes to a random one. An empty slot is
// claimed, or one time in three adopted. A sandbox renews, sometimes hibernates and wakes, and is
// reaped at its first event after its log-normal lifetime. Its name is a UUID, and its tenant,
// sizes, lease, labels and dimensions never change. A usage event is a meter of a running sandbox.
package traffic

import (
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"iter"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/testing/sim/workload"
)

const (
	hibernateOneIn = 38 // gives about 2.5% hibernates and as many wakes
	lifetimeSigma  = 1.0
	uuidsPerChunk  = 64
)

// Model is what the hosts of one workload share. It is safe for concurrent use.
type Model struct {
	w          *workload.Workload
	cumulative []float64 // of the tenants' weights
	sizes      [][]event.Value
	labels     [][]event.Label // the choices for each label, by name
	terms      terms
}

// NewModel uses the workload's seed, tenants, sandboxes, lifetime, ids, labels, dimensions, sizes and usage.
func NewModel(w *workload.Workload) *Model {
	m := &Model{w: w, terms: newTerms(w), cumulative: make([]float64, 0, w.Tenants)}
	total := 0.0
	for rank := 1; rank <= w.Tenants; rank++ {
		total += math.Pow(float64(rank), -w.TenantZipf)
		m.cumulative = append(m.cumulative, total)
	}
	leases := []int64{30_000, 60_000, 300_000}
	if w.Lease > 0 {
		leases = []int64{w.Lease.Milliseconds()}
	}
	for _, lease := range leases {
		for _, vcpu := range []int64{500, 1000, 2000, 4000, 8000} {
			for _, memory := range []int64{512, 1024, 2048, 4096, 16384} {
				m.sizes = append(m.sizes, []event.Value{
					{Name: event.LeaseMS, Amount: lease}, {Name: event.MemoryMiB, Amount: memory}, {Name: event.VCPUMilli, Amount: vcpu},
				})
			}
		}
	}
	kinds := []struct {
		name    string
		choices int
	}{{"template", 24}, {"region", 6}, {"project", 1000}, {"plan", 3}}
	for i := range w.Labels {
		kind := kinds[i%len(kinds)]
		if i >= len(kinds) {
			kind.name = fmt.Sprint(kind.name, "_", i/len(kinds))
		}
		choices := make([]event.Label, kind.choices)
		for j := range choices {
			choices[j] = event.Label{Name: kind.name, Text: fmt.Sprint(kind.name, "-", j)}
		}
		m.labels = append(m.labels, choices)
	}
	slices.SortFunc(m.labels, func(a, b []event.Label) int { return strings.Compare(a[0].Name, b[0].Name) })
	return m
}

type sandbox struct {
	name, tenant string // name is empty in an empty slot
	sizes        []event.Value
	labels       []event.Label
	moreSizes    []event.Value
	dimensions   []event.Label
	ends         event.Time
	asleep       bool
}

// Host generates one host's events.
type Host struct {
	*Model
	random *rand.Rand
	slots  []sandbox
	uuids  strings.Builder
	meters []event.Value // unused, from one allocation
	only   []string      // if set, the tenants that new sandboxes are drawn from
}

// Host returns a generator. Two with the same arguments give the same events, and two with
// different ones share no sandbox or id.
func (m *Model) Host(index, life int) *Host {
	return &Host{Model: m, random: stream(m.w.Seed, index, 2*life+1), slots: make([]sandbox, m.w.SandboxesPerHost)}
}

// stream returns the random numbers for one purpose on one host.
func stream(seed uint64, host, purpose int) *rand.Rand {
	var key [32]byte
	binary.LittleEndian.PutUint64(key[:], seed)
	binary.LittleEndian.PutUint64(key[8:], uint64(host))
	binary.LittleEndian.PutUint64(key[16:], uint64(purpose))
	mixer := rand.NewChaCha8(key)
	return rand.New(rand.NewPCG(mixer.Uint64(), mixer.Uint64()))
}

// Next makes e the host's event at time now. It leaves e.Time unset. The event's slices are
// shared, and must not be changed.
func (h *Host) Next(now event.Time, e *event.Event) {
	if isUsage := h.w.Usage > 0 && h.random.Float64() < h.w.Usage && h.nextUsage(e); !isUsage {
		h.Step(h.random.IntN(len(h.slots)), now, e)
	}
	if h.w.IDs == "uuid" {
		e.ID = h.UUID()
	}
}

// Step makes e the next step in the life of a slot's sandbox. It gives e no id.
func (h *Host) Step(slot int, now event.Time, e *event.Event) {
	s := &h.slots[slot]
	kind := event.Renew
	switch {
	case s.name == "":
		if kind = event.Claim; h.random.IntN(3) == 0 {
			kind = event.Adopt
		}
		*s = h.newSandbox(now)
	case now >= s.ends:
		kind = event.Reap
	case s.asleep:
		kind, s.asleep = event.Wake, false
	case h.random.IntN(hibernateOneIn) == 0:
		kind, s.asleep = event.Hibernate, true
	}
	*e = event.Event{Type: kind, Tenant: s.tenant, Sandbox: s.name, Values: s.sizes, Labels: s.labels}
	if kind != event.Hibernate && kind != event.Reap {
		e.Sizes, e.Dimensions = s.moreSizes, s.dimensions
	}
	if kind == event.Reap {
		*s = sandbox{}
	}
}

// grow adds the slots of a rush.
func (h *Host) grow(due time.Duration) {
	for slots := h.w.SlotsAt(due); len(h.slots) < slots; {
		h.slots = append(h.slots, sandbox{})
	}
}

// Forget empties the slot of a sandbox that was refused.
func (h *Host) Forget(name string) {
	if i := slices.IndexFunc(h.slots, func(s sandbox) bool { return s.name == name }); i >= 0 {
		h.slots[i] = sandbox{}
	}
}

func (h *Host) drawTenant() string {
	if h.only != nil {
		return h.only[h.random.IntN(len(h.only))]
	}
	rank, _ := slices.BinarySearch(h.cumulative, h.random.Float64()*h.cumulative[len(h.cumulative)-1])
	return tenantName(rank)
}

func tenantName(rank int) string { return fmt.Sprintf("tenant-%04d", rank+1) }

// Confine draws a tenant for each slot, and returns them. Until Free, new sandboxes are only theirs.
func (h *Host) Confine() []string {
	only := make([]string, len(h.slots))
	for i := range only {
		only[i] = h.drawTenant()
	}
	h.only = only
	return slices.Compact(slices.Sorted(slices.Values(only)))
}

// Free ends Confine.
func (h *Host) Free() { h.only = nil }

func (h *Host) newSandbox(now event.Time) sandbox {
	tenant := h.drawTenant()
	life := float64(h.w.Lifetime.Microseconds()) * math.Exp(lifetimeSigma*h.random.NormFloat64())
	s := sandbox{
		name: strings.Clone(h.UUID()), tenant: tenant, ends: now + event.Time(life),
		sizes: h.sizes[h.random.IntN(len(h.sizes))],
	}
	s.labels = slices.Grow(s.labels, len(h.labels))
	for _, choices := range h.labels {
		s.labels = append(s.labels, choices[h.random.IntN(len(choices))])
	}
	s.moreSizes = h.terms.drawSizes(h.random)
	s.dimensions = h.terms.drawDimensions(h.random)
	return s
}

// UUID returns a version 4 UUID. Many share one allocation.
func (h *Host) UUID() string {
	var raw [16]byte
	binary.BigEndian.PutUint64(raw[:], h.random.Uint64()&^0xF000|0x4000)
	binary.BigEndian.PutUint64(raw[8:], h.random.Uint64()>>2|1<<63)
	text := [36]byte{8: '-', 13: '-', 18: '-', 23: '-'}
	hex.Encode(text[:], raw[:4])
	hex.Encode(text[9:], raw[4:6])
	hex.Encode(text[14:], raw[6:8])
	hex.Encode(text[19:], raw[8:10])
	hex.Encode(text[24:], raw[10:])
	if h.uuids.Cap()-h.uuids.Len() < len(text) {
		h.uuids.Reset()
		h.uuids.Grow(uuidsPerChunk * len(text))
	}
	h.uuids.Write(text[:])
	return h.uuids.String()[h.uuids.Len()-len(text):]
}

// Arrivals is a Poisson process whose rate bursts may multiply.
type Arrivals struct {
	random *rand.Rand
	rate   float64 // events a nanosecond
	bursts []workload.Burst
	at     float64
	end    time.Duration
}

// Live returns when h's live events are due, from the start of live load.
func Live(w *workload.Workload, h workload.Host) *Arrivals {
	return &Arrivals{random: stream(w.Seed, h.Index, 0), rate: h.Rate / 1e9, bursts: w.Bursts, end: w.Duration}
}

// Past returns when the events of h's backlog happened, from the start of the backlog.
func Past(w *workload.Workload, h workload.Host) *Arrivals {
	return &Arrivals{random: stream(w.Seed, h.Index, 2), rate: h.BacklogRate / 1e9, end: w.Backlog.Span}
}

// Next returns the next arrival, or false if there are no more.
func (a *Arrivals) Next() (time.Duration, bool) {
	for work := a.random.ExpFloat64(); a.at < float64(a.end); {
		// The rate is constant until the next edge of a burst.
		rate, until := a.rate, float64(a.end)
		for _, b := range a.bursts {
			if from, to := float64(b.At), float64(b.At+b.For); a.at < from {
				until = min(until, from)
			} else if a.at < to {
				rate, until = rate*b.Times, min(until, to)
			}
		}
		room := (until - a.at) * rate
		if work < room {
			a.at += work / rate
			return time.Duration(a.at), true
		}
		work, a.at = work-room, until
	}
	return 0, false
}

// Backlog yields the events of a host's backlog, which starts at from, with their times. Each batch
// has at most size events and is valid until the next. The host's first life is number 0.
func (h *Host) Backlog(host workload.Host, from event.Time, size int) iter.Seq[[]event.Event] {
	return func(yield func([]event.Event) bool) {
		arrivals, batch := Past(h.w, host), make([]event.Event, size)
		for more := true; more; {
			n := 0
			for ; n < size; n++ {
				var at time.Duration
				if at, more = arrivals.Next(); !more {
					break
				}
				h.Next(from.Add(at), &batch[n])
				batch[n].Time = from.Add(at)
			}
			if n > 0 && !yield(batch[:n]) {
				return
			}
		}
	}
}
