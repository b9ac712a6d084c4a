package report

import (
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/testing/sim/workload"
)

// silence is the time from a dropped host's last bound to its drop, from the start of live load.
type silence struct{ from, to time.Duration }

// holds reports whether the window with that end had to wait for the drop.
func (s silence) holds(end time.Duration) bool { return s.from < end && end <= s.to }

// dropsOf leaves out the drop that follows when the simulator stops a host at the end of the run.
func (c *Cell) dropsOf(host string) []cell.Drop {
	drops := slices.Clone(c.Hosts[host].Drops)
	return slices.DeleteFunc(drops, func(d cell.Drop) bool { return c.Final != event.Unset && d.From >= c.Final })
}

// measureDrops counts the hosts that came and went. It returns the silences that a death or a fault explains.
func (r *Report) measureDrops(w *workload.Workload, hosts []workload.Host, all *Record) (deaths []silence) {
	for _, c := range all.Cells {
		for _, h := range hosts {
			landed, seen := c.Hosts[h.Name]
			if seen && h.Index >= w.Hosts {
				r.Joined++
			}
			if landed.Retired {
				r.Retired++
			}
			deaths = append(deaths, r.measureDropsOf(w, h, all.Origin, c.dropsOf(h.Name))...)
		}
	}
	return deaths
}

func (r *Report) measureDropsOf(w *workload.Workload, h workload.Host, origin event.Time, drops []cell.Drop) (explained []silence) {
	for _, d := range drops {
		s := silence{d.From.Sub(origin), d.To.Sub(origin)}
		if w.Silenced(h, s.from, s.to) {
			explained = append(explained, s)
		}
		if at, dies := w.DiesAt(h); dies {
			r.DroppedMS = max(r.DroppedMS, milliseconds(s.to-at))
		}
	}
	if len(drops) > 0 {
		r.Dropped++
	}
	if len(drops) > len(explained) {
		r.DroppedHealthy++
	}
	return explained
}
