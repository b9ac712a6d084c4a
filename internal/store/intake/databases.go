package intake

import (
	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store/draft"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// maxListed limits a database's lists of cells and of changes to --close-at.
const maxListed = 1024

// Witness says what the cell knows of billing databases, and then adds what the request says of one.
// The order of requests does not matter, so a late or repeated one does no harm.
func (c *Core) Witness(request cell.WitnessRequest, done func(cell.Testimony, error), now clock.Now) {
	var t cell.Testimony
	c.change(func(d *draft.Draft) error {
		t = d.Head.Recoveries()
		t.Level, t.Databases, t.Readers, t.Unprefixed = d.Head.Level(), []cell.Database{}, c.Readers(), d.Head.Unprefixed()
		for _, kept := range d.Head.Databases() {
			t.Databases = append(t.Databases, databaseOf(kept, d.CellClock))
		}
		if request.Window != event.Unset {
			if digest, known := d.Head.BilledDigests()[request.Window]; known {
				t.BilledDigest = &digest
			}
			t.BilledLanded = d.Head.BilledLanded()
		}
		defer c.term.hideSettledCloses(t.Databases, request.Database)
		if request.Database == nil || t.Level < cell.WitnessLevel {
			return nil
		}
		merged := t.Merged(*request.Database.AtLevel(t.Level))
		if max(len(merged.Cells), len(merged.CloseAt)) > maxListed {
			return cell.Errorf(cell.Invalid, "a database may list %d cells, and as many changes of --close-at", maxListed)
		}
		return d.Control(&wire.Control{Change: &wire.Control_Database{Database: wireOf(merged, d.CellClock)}})
	}, func(err error) { done(t, err) }, now)
}

// hideSettledCloses leaves Closing only to the databases that this leader has not heard, and then notes one that it has.
func (t *leaderTerm) hideSettledCloses(known []cell.Database, heard *cell.Database) {
	for i := range known {
		if t.heardOwners[known[i].Owner] {
			known[i].Closing = event.Unset
		}
	}
	if heard != nil {
		t.heardOwners[heard.Owner] = true
	}
}

func databaseOf(w *wire.Database, now event.Time) cell.Database {
	d := cell.Database{
		Owner: w.Owner, ID: w.Id, IDPrefix: w.IdPrefix, ClosedThrough: event.Time(w.ClosedThrough), Frontier: event.Time(w.Frontier),
		HeardAt: event.Time(w.HeardAt), Running: event.Time(w.HeardAt).Add(runningFor) > now, Closing: event.Time(w.Closing),
	}
	for _, c := range w.Cells {
		d.Cells = append(d.Cells, cell.BilledCell{ID: c.Id, Name: c.Name, Until: event.Time(c.Until)})
	}
	for _, c := range w.CloseAt {
		d.CloseAt = append(d.CloseAt, cell.CloseAtChange{From: event.Time(c.From), Cutoff: c.Cutoff, Round: c.Round})
	}
	return d
}

func wireOf(d cell.Database, now event.Time) *wire.Database {
	w := &wire.Database{
		Owner: d.Owner, Id: d.ID, IdPrefix: d.IDPrefix, ClosedThrough: int64(d.ClosedThrough), Frontier: int64(d.Frontier), HeardAt: int64(now),
		Closing: int64(d.Closing),
	}
	for _, c := range d.Cells {
		w.Cells = append(w.Cells, &wire.BilledCell{Id: c.ID, Name: draft.Clip(c.Name), Until: int64(c.Until)})
	}
	for _, c := range d.CloseAt {
		w.CloseAt = append(w.CloseAt, &wire.CloseAtChange{From: int64(c.From), Cutoff: c.Cutoff, Round: c.Round})
	}
	return w
}
