package report

import (
	"slices"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/testing/sim/check"
	"github.com/larchpoint/plimsoll/internal/testing/sim/workload"
)

// verify makes the checks that need more than one machine's record.
func verify(v *check.Violations, w *workload.Workload, hosts []workload.Host, all *Record) {
	if len(all.Cells) != w.Cells || len(all.Billers) != w.Billers || len(all.Trails) != len(hosts) {
		v.Addf(check.Run, "the records do not cover every cell, every host and every biller")
		return
	}
	for i, f := range w.Faults {
		if !slices.Contains(all.FaultsDone, i) {
			v.Addf(check.Run, "fault %d (%s) was not carried out", i+1, f)
		}
	}
	for _, h := range hosts {
		landed := all.Cells[h.Cell].Hosts[h.Name]
		verifyEvents(v, w, h, all.Trails[h.Name], landed)
		verifyLeaving(v, w, h, landed, all.Cells[h.Cell].dropsOf(h.Name))
	}
	for _, b := range all.Billers {
		var due []check.Window
		for _, i := range w.CellsOf(b.Biller) {
			if c := all.Cells[i]; w.AtCutoff() {
				due = append(due, c.Dues.Events()...)
			} else {
				due = append(due, c.Windows...)
			}
		}
		check.CompareBills(v, due, b.Billed, b.BilledUntil)
	}
}

// verifyEvents compares what a host saved with what landed for it.
func verifyEvents(v *check.Violations, w *workload.Workload, h workload.Host, saved check.Trail, landed check.Landed) {
	seen := landed.Trail
	if w.Exposed(h) { // its audit has matched the events themselves
		saved.Set, saved.Order = landed.Set, landed.Order
	} else if h.AckLanded {
		seen = landed.Placed
	}
	check.CompareTrails(v, h.Name, saved, seen)
	// Just after a crash the floor is ahead of the clock. The bills show whether that cost anything.
	upset := w.UpsetsClockOf(h) || w.Suffers(h, workload.Kill, workload.Reboot, workload.Wipe, workload.Rollback)
	// So may an event that has no grant be, on a host that is away when the frontier passes it.
	upset = upset || w.HasGrants(h) && (len(h.Faults) > 0 || h.Backlogged)
	// What a dropped host had not confirmed lands moved.
	upset = upset || len(landed.Drops) > 0
	if landed.Moved > 0 && !w.Scripted() && !w.Tracked() && !upset {
		v.Addf(check.Moved, "%d events of %s were moved, though its disk and clock were healthy", landed.Moved, h.Name)
	}
}

// verifyLeaving checks that a host left its cell as its faults and churn call for, and in no other way.
func verifyLeaving(v *check.Violations, w *workload.Workload, h workload.Host, landed check.Landed, drops []cell.Drop) {
	if !h.AckLanded && len(landed.Drops) > 0 {
		v.Addf("P6", "%s was dropped, though it confirms events that have not landed", h.Name)
	}
	if (h.Dies || w.Suffers(h, workload.Destroy)) && len(drops) == 0 {
		v.Addf("P11", "%s was destroyed, and the watermark passed it with no notice of a drop", h.Name)
	}
	droppedFirst := len(drops) > 0 && w.Suffers(h, workload.Adopt, workload.Lose) // before the rescuer came
	retires := w.Suffers(h, workload.Retire, workload.Adopt) || h.LeavesAt > 0 && !h.Dies
	if landed.Retired != retires && (landed.Retired || !droppedFirst) {
		v.Addf("P6", "%s: retired=%t, which is not what its faults call for", h.Name, landed.Retired)
	}
	leavesAnEpoch := !h.AckLanded && w.Suffers(h, workload.Wipe, workload.Rollback)
	if landed.Lost != w.Suffers(h, workload.Lose) && !leavesAnEpoch && (landed.Lost || !droppedFirst) {
		v.Addf("P6", "%s: lost=%t, which is not what its faults call for", h.Name, landed.Lost)
	}
}

// verifyListings checks that each window's bill lists the drops of its biller's cells.
func verifyListings(v *check.Violations, w *workload.Workload, all *Record) {
	for _, b := range all.Billers {
		var noticed []cell.Drop
		enrolledBy := map[event.Producer]event.Time{}
		for _, c := range all.Cells {
			if c.Cell%w.Billers != b.Biller {
				continue
			}
			for _, landed := range c.Hosts {
				noticed = append(noticed, landed.Drops...)
			}
			if c.Dues != nil {
				for _, e := range c.Dues.Dropped {
					enrolledBy[e.Producer] = e.Cutoff
				}
			}
		}
		for i, listing := range b.Listings {
			if b.Dues == nil {
				check.CompareDrops(v, "bill", listing, noticed)
			} else {
				check.CompareDropsAtCutoff(v, listing, b.Dues.Markers[i], noticed, enrolledBy)
			}
		}
	}
}
