package report

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/testing/sim/workload"
)

const maxTimedWindows = 60

// TimedEnds returns the ends of the live windows whose phases are timed: all of them, or some spread evenly.
func TimedEnds(w *workload.Workload, origin event.Time) (ends []time.Duration) {
	step := w.Window * time.Duration(1+(int64(w.Duration/w.Window)-1)/maxTimedWindows)
	for end := origin.Window(w.Window).Add(w.Window).Sub(origin); end <= w.Duration; end += step {
		ends = append(ends, end)
	}
	return ends
}

// Crossing is how a host took its bound over a window's end. Each time counts from that end, and is zero if it was not seen.
type Crossing struct {
	Held   time.Duration `json:"h,omitzero"` // its daemon saved the window's last event that had a hold
	Sent   time.Duration `json:"s,omitzero"`
	Landed time.Duration `json:"l,omitzero"` // it heard that the bound was committed
}

// Phases shows where the time of one close went. Each time counts from the window's true end.
type Phases struct {
	EndS   float64 `json:"end_s"`
	Steady bool    `json:"steady"`
	// Of the healthy hosts: when their holds were over, their bounds sent, and heard to be committed.
	Held   Spread `json:"held_ms"`
	Sent   Spread `json:"sent_ms"`
	Landed Spread `json:"landed_ms"`
	// Of the cells: when the checker read a watermark past the end.
	Sealed Spread `json:"sealed_ms"`
	// When the biller had read that of every cell, and had committed the bill.
	ReadMS   float64  `json:"read_ms"`
	ClosedMS float64  `json:"closed_ms"`
	Last     LastHost `json:"last_to_send"`
}

// Spread is when half had finished a phase, when nine tenths had, and when the last had.
type Spread struct {
	Half float64 `json:"half"`
	Most float64 `json:"nine_tenths"`
	Last float64 `json:"last"`
}

// LastHost has what may explain why a host was the last.
type LastHost struct {
	Host    string  `json:"host"`
	Machine int     `json:"machine"`
	Load    float64 `json:"load"` // as a multiple of the mean
	SkewMS  float64 `json:"skew_ms"`
	HeldMS  float64 `json:"held_ms"`
}

func spread(ms []float64) Spread {
	if len(ms) == 0 {
		return Spread{}
	}
	slices.Sort(ms)
	return Spread{ms[len(ms)/2], ms[len(ms)*9/10], ms[len(ms)-1]}
}

// Rise says that a reader's watermark passed the window that ends at End, at At.
type Rise = Close

// Rises notes when a watermark passes each of the ends.
func Rises(rises []Rise, ends []time.Duration, watermark, at time.Duration) []Rise {
	for len(rises) < len(ends) && ends[len(rises)] <= watermark {
		rises = append(rises, Rise{ends[len(rises)], at})
	}
	return rises
}

// after returns how many milliseconds after end the latest of its rises came.
func after(rises []Rise, end time.Duration) (ms float64) {
	for _, r := range rises {
		if r.End == end {
			ms = max(ms, milliseconds(r.At-end))
		}
	}
	return ms
}

func (r *Report) measurePhases(w *workload.Workload, hosts []workload.Host, records []*Record, all *Record, closes []Close) {
	byName := map[string]workload.Host{}
	for _, h := range hosts {
		byName[h.Name] = h
	}
	for i, end := range TimedEnds(w, all.Origin) {
		p := Phases{EndS: end.Seconds(), Steady: r.steady[end], ClosedMS: after(closes, end)}
		var held, sent, landed, sealed []float64
		var latest time.Duration
		for _, m := range records {
			for name, crossings := range m.Crossings {
				h := byName[name]
				if i >= len(crossings) || crossings[i].Landed == 0 || !w.Healthy(h) || h.JoinsAt > end-time.Second {
					continue
				}
				c := crossings[i]
				held, sent, landed = append(held, milliseconds(c.Held)), append(sent, milliseconds(c.Sent)), append(landed, milliseconds(c.Landed))
				if c.Sent > latest {
					load := h.Rate * float64(w.Hosts) / max(w.Rate*float64(w.Cells), 1)
					latest, p.Last = c.Sent, LastHost{name, m.Machine, load, milliseconds(h.Skew), milliseconds(c.Held)}
				}
			}
		}
		for _, c := range all.Cells {
			sealed = append(sealed, after(c.Sealed, end))
		}
		for _, b := range all.Billers {
			p.ReadMS = max(p.ReadMS, after(b.Read, end))
		}
		p.Held, p.Sent, p.Landed, p.Sealed = spread(held), spread(sent), spread(landed), spread(sealed)
		r.Phases = append(r.Phases, p)
	}
	r.measureMachines(records)
}

// typicalPhases returns the steady window whose close was the median, and the slowest one.
func (r *Report) typicalPhases() map[string]Phases {
	steady := slices.DeleteFunc(slices.Clone(r.Phases), func(p Phases) bool { return !p.Steady })
	if len(steady) == 0 {
		return nil
	}
	slices.SortFunc(steady, func(a, b Phases) int { return cmp.Compare(a.ClosedMS, b.ClosedMS) })
	return map[string]Phases{"median close": steady[len(steady)/2], "slowest close": steady[len(steady)-1]}
}

func (r *Report) printPhases(line func(label, format string, args ...any)) {
	typical := r.typicalPhases()
	for _, label := range slices.Sorted(maps.Keys(typical)) {
		p := typical[label]
		line(label, "half, 90%% and all of the hosts sent their bounds after %.0f, %.0f and %.0f ms; sealed %.0f, read %.0f, billed %.0f",
			p.Sent.Half, p.Sent.Most, p.Sent.Last, p.Sealed.Last, p.ReadMS, p.ClosedMS)
	}
}
