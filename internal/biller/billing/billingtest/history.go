package billingtest

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
)

// Start is when generated histories begin. It is a boundary of every window length.
const Start = event.Time(1_799_020_800_000_000)

// History is the journals of a few cells over some windows.
type History struct {
	Cells    int
	Window   time.Duration
	End      event.Time
	Journals []Journal
}

// Generate makes a small history that is dense in what is hard to bill: adoptions under skew, two
// owners at once, missing reaps, lapsed leases, reused names, events out of order, moved events,
// epochs that overlap, and huge amounts. The seed also picks which of those it has; one seed in
// three has all that it takes to change a size behind a closed window.
func Generate(seed uint64) History {
	r := rand.New(rand.NewPCG(seed, 1))
	h := History{Cells: 1 + r.IntN(2), Window: pick(r, time.Second, 2*time.Second, 5*time.Second)}
	h.End = Start.Add(h.Window * time.Duration(4+r.IntN(12)))
	g := generator{
		Rand: r, hosts: 1 + r.IntN(3), epochs: pick(r, 1, 1, 2, 3), renews: pick(r, 0.5, 0.8, 0.95),
		moves: pick(r, 0, 0.02, 0.2), disorder: pick(r, 0, 0.05, 0.3), changes: pick(r, 0, 0.05, 0.5),
		omissions: pick(r, 0, 0.1, 0.9), grain: pick[event.Time](r, 1, 100_000, 250_000), strays: 0.05,
	}
	g.lives = pick(r, 0, 0.3, 1)
	if g.sizings = pick(r, 2, 4); seed%3 == 2 {
		g.hosts, g.epochs, g.moves, g.changes, g.strays = 2, 2, 0.3, pick(r, 0.05, 0.2), 0.3
	}
	for cell := range h.Cells {
		journals := make([]Journal, g.hosts*g.epochs)
		for i := range journals {
			journals[i] = Journal{Cell: cell, Producer: event.Producer{Host: fmt.Sprint("h", i/g.epochs), Epoch: event.Epoch(1 + i%g.epochs)}}
		}
		g.fill(journals, h.End)
		h.Journals = append(h.Journals, journals...)
	}
	return h
}

func pick[T any](r *rand.Rand, choices ...T) T { return choices[r.IntN(len(choices))] }

type generator struct {
	*rand.Rand
	hosts, epochs, sizings                                     int
	renews, moves, disorder, changes, omissions, strays, lives float64 // chances
	grain                                                      event.Time
}

func (g *generator) chance(p float64) bool { return g.Float64() < p }

func (g *generator) upTo(d time.Duration) event.Time {
	return event.Time(g.Int64N(d.Microseconds())) / g.grain * g.grain
}

func (g *generator) fill(journals []Journal, end event.Time) {
	type sandbox struct {
		owner       int
		values      []event.Value
		reaped      bool
		absentUntil event.Time
	}
	sandboxes, skews := make([]sandbox, 1+g.IntN(6)), make([]event.Time, g.hosts)
	for i := range skews {
		skews[i] = g.upTo(time.Second)
	}
	for now := Start; now < end; now += g.upTo(300 * time.Millisecond) {
		i := g.IntN(len(sandboxes))
		sb := &sandboxes[i]
		if now < sb.absentUntil {
			continue
		}
		e := event.Event{Type: event.Renew, Tenant: []string{"acme", "b\x00\\0é"}[i%2], Sandbox: fmt.Sprint("sb", i/2)}
		if !g.chance(g.renews) {
			if e.Type = event.Type(1 + g.IntN(6)); g.chance(0.6) {
				sb.owner = g.IntN(len(journals))
			}
		}
		// Some lives follow each other cleanly, so that a name's past matters only long afterwards.
		reborn := sb.reaped && g.chance(g.lives)
		if reborn {
			e.Type = event.Claim
		} else if e.Type == event.Hibernate && g.chance(g.lives/2) {
			e.Type = event.Reap
		}
		if sb.reaped = e.Type == event.Reap; sb.reaped && g.chance(g.lives) {
			sb.absentUntil = now + g.upTo(8*time.Second)
		}
		if sb.values == nil || g.chance(g.changes) {
			sb.values = g.sizes()
		}
		e.Values = slices.DeleteFunc(slices.Clone(sb.values), func(event.Value) bool { return !reborn && g.chance(g.omissions) })
		if g.chance(0.1) {
			e.Values = append(e.Values, event.Value{Name: pick(g.Rand, "x", "y"), Amount: pick[int64](g.Rand, 7, -3, math.MaxInt64, math.MinInt64)})
		}
		owner := sb.owner
		if g.chance(g.strays) { // an old owner that does not know it yet
			owner = g.IntN(len(journals))
		}
		if e.Time = now + skews[owner/g.epochs]; g.chance(g.disorder) {
			e.Time = max(Start, e.Time-g.upTo(3*time.Second))
		}
		if g.chance(g.moves) {
			e.ReportedTime, e.ClockFault = e.Time+2e6-g.upTo(12*time.Second), g.chance(0.2)
		}
		journals[owner].Events = append(journals[owner].Events, e)
	}
}

func (g *generator) sizes() []event.Value {
	return []event.Value{
		{Name: event.LeaseMS, Amount: pick[int64](g.Rand, -1, 250, 1000, 1500, 3000, 3000, 20_000, math.MaxInt64)},
		{Name: event.MemoryMiB, Amount: pick(g.Rand, []int64{512, 4096, 0, math.MaxInt64}[:g.sizings]...)},
		{Name: event.VCPUMilli, Amount: pick(g.Rand, []int64{1000, 2000, -5, math.MinInt64}[:g.sizings]...)},
	}
}

// Entry is a batch in a cell's commit order, and the watermark after it.
type Entry struct {
	billing.Batch
	Watermark event.Time
}

// Log cuts a cell's journals into batches and lands them in a random order, in which some producers
// may lag far behind. The last watermark is h.End.
func (h History) Log(cell int, r *rand.Rand) (log []Entry) {
	var journals []unlanded
	for _, j := range h.Journals {
		if j.Cell == cell && len(j.Events) > 0 {
			journals = append(journals, allOf(j))
		}
	}
	landed, most, laggard := map[event.Producer]int{}, pick(r, 1, 4, 40), r.IntN(2) == 0
	for len(journals) > 0 {
		i := r.IntN(len(journals))
		if laggard && i == 0 {
			i = len(journals) - 1
		}
		j, builder := &journals[i], &event.Builder{}
		n := 1 + r.IntN(min(most, len(j.Events)))
		first := event.Seq(landed[j.Producer] + 1)
		for j.levelAt(first+event.Seq(n-1)) != j.levelAt(first) {
			n--
		}
		for k := range n {
			builder.Add(&j.Events[k])
		}
		entry := Entry{billing.Batch{Cell: cell, Producer: j.Producer, FirstSeq: first, Columns: &builder.Columns, Level: j.levelAt(first)}, h.End}
		landed[j.Producer] += n
		if j.Events = j.Events[n:]; len(j.Events) == 0 {
			journals = slices.Delete(journals, i, i+1)
		}
		for _, j := range journals {
			entry.Watermark = min(entry.Watermark, j.earliest[len(j.Events)])
		}
		log = append(log, entry)
	}
	return log
}

// unlanded is the rest of a journal.
type unlanded struct {
	Journal
	earliest []event.Time // at n, the earliest time of the journal's last n events
}

func allOf(j Journal) unlanded {
	earliest := []event.Time{event.MaxTime}
	for _, e := range slices.Backward(j.Events) {
		earliest = append(earliest, min(earliest[len(earliest)-1], e.Time))
	}
	return unlanded{j, earliest}
}

// GenerateBusy lays many of Generate's histories over each other, with the same producers and other
// sandboxes, and may slow them down to windows of minutes or hours. It reaches what depends on how
// many sandboxes a producer or a shard has, and on long silences and long steps back in time.
func GenerateBusy(seed uint64) History {
	r := rand.New(rand.NewPCG(seed, 3))
	slow := pick[event.Time](r, 1, 60, 3600)
	h := History{Cells: 2, Window: pick(r, time.Second, 2*time.Second) * time.Duration(slow), End: Start + 30e6*slow}
	for n := range 4 + r.IntN(16) {
		part, delay := Generate(r.Uint64()), event.Time(r.IntN(25))*1e6
		stretch := func(t event.Time) event.Time { return Start + (t-Start+delay)*slow }
		for _, j := range part.Journals {
			var events []event.Event
			for _, e := range j.Events {
				if e.Time, e.Sandbox = stretch(e.Time), fmt.Sprint(n, e.Sandbox); e.ReportedTime != event.Unset {
					e.ReportedTime = stretch(e.ReportedTime)
				}
				for i, v := range e.Values {
					if v.Name == event.LeaseMS && v.Amount < math.MaxInt64 {
						e.Values[i].Amount *= int64(slow)
					}
				}
				if e.Time < min(h.End, stretch(Start+10e6)) {
					events = append(events, e)
				}
			}
			i := slices.IndexFunc(h.Journals, func(k Journal) bool { return k.Cell == j.Cell && k.Producer == j.Producer })
			if i < 0 {
				i, h.Journals = len(h.Journals), append(h.Journals, Journal{Cell: j.Cell, Producer: j.Producer})
			}
			h.Journals[i].Events = interleave(h.Journals[i].Events, events)
		}
	}
	ends := []event.Event{{Type: event.Reap, Tenant: "acme", Sandbox: "first", Time: Start}, {Type: event.Reap, Tenant: "acme", Sandbox: "last", Time: h.End - 1}}
	for cell := range h.Cells {
		h.Journals = append(h.Journals, Journal{Cell: cell, Producer: event.Producer{Host: "ends", Epoch: 1}, Events: ends})
	}
	return h
}

// interleave joins two journals by time, and keeps the order of each.
func interleave(a, b []event.Event) (both []event.Event) {
	for len(a) > 0 && len(b) > 0 {
		if b[0].Time < a[0].Time {
			a, b = b, a
		}
		both, a = append(both, a[0]), a[1:]
	}
	return slices.Concat(both, a, b)
}
