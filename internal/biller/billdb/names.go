package billdb

import (
	"cmp"
	"context"
	"database/sql"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/bills"
	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/format/runs"
)

// mostNamedRows is how many rows of the table `names` a cell may have before they are joined.
const mostNamedRows = 32

// recordedDigests is how many windows' digests a Record has: six weeks of hours, which fit in one request to a cell.
const recordedDigests = 1024

// Named is what one cell's events are called, in the windows from From up to To.
type Named struct {
	Slot     int
	Life     uint64
	From, To event.Time
	Names    runs.Set
	Hosts    map[uint64]event.Producer // by run
	// These are set for a window that is closed for only some tenants, as in core.Window.
	PartsEvents, LacksEvents uint64
}

func namesTable(all []Named) *table {
	t := &table{name: "names"}
	for _, n := range all {
		t.add(int64(n.Slot), int64(n.From), int64(n.To), n.Names.Encode())
	}
	return t
}

// writeNames stores some names. Each takes in those of its windows' earlier parts.
func (s *Session) writeNames(ctx context.Context, tx *transaction, all []Named) error {
	if !s.byTenant {
		return s.db.insert(ctx, tx, namesTable(all))
	}
	if len(all) == 0 {
		return nil
	}
	first, end := event.MaxTime, event.Unset
	for _, n := range all {
		first, end = min(first, n.firstPart()), max(end, n.To)
	}
	parts, err := readPartNames(ctx, tx, everySlot, first, end) // in one round trip, and then kept as the table changes
	if err != nil {
		return err
	}
	for _, n := range all {
		from := n.firstPart()
		isEarlier := func(part Named) bool { return part.Slot == n.Slot && from <= part.From && part.From < n.To }
		var earlier []Named
		for _, part := range parts {
			if isEarlier(part) {
				earlier = append(earlier, part)
			}
		}
		if n.LacksEvents > 0 && (len(earlier) == 0 || earlier[0].PartsEvents < n.LacksEvents) {
			continue // release 0.2 left a part without its names
		}
		n.Names = maps.Clone(n.Names)
		for _, part := range earlier {
			n.Names.AddAll(part.Names)
		}
		const takenIn = "slot = $1 AND window_start >= $2 AND window_start < $3"
		if err := tx.deleteFrom(ctx, "part_names", takenIn, int64(n.Slot), int64(from), int64(n.To)); err != nil {
			return err
		}
		rows := namesTable([]Named{n})
		if parts = slices.DeleteFunc(parts, isEarlier); n.PartsEvents > 0 {
			at, _ := slices.BinarySearchFunc(parts, n.From, func(part Named, from event.Time) int { return cmp.Compare(part.From, from) })
			parts = slices.Insert(parts, at, n)
			rows = &table{name: "part_names"}
			rows.add(int64(n.Slot), int64(n.From), int64(n.PartsEvents), n.Names.Encode(), int64(n.Life))
		}
		if err := s.db.insert(ctx, tx, rows); err != nil {
			return err
		}
	}
	return nil
}

// firstPart returns the start of the first window whose parts' names these take in.
func (n *Named) firstPart() event.Time {
	if n.PartsEvents > 0 {
		return n.From
	}
	return event.Unset
}

const everySlot = -1

// readPartNames returns the rows of the windows that start in [from, to), in order and with no To.
func readPartNames(ctx context.Context, q querier, slot int, from, to event.Time) ([]Named, error) {
	const query = `SELECT slot, window_start, events, names FROM part_names
		WHERE $1 IN (slot, -1) AND window_start >= $2 AND window_start < $3 ORDER BY window_start`
	return all(ctx, q, query, []any{int64(slot), int64(from), int64(to)}, func(rows *sql.Rows) (n Named, err error) {
		var data []byte
		if err := rows.Scan(&n.Slot, &n.From, &n.PartsEvents, &data); err != nil {
			return n, err
		}
		n.Names, err = runs.Decode(data)
		return n, err
	})
}

func (s *Session) loadNamed(ctx context.Context, q querier) error {
	s.named = map[int]event.Time{}
	_, err := all(ctx, q, "SELECT slot, max(window_end) FROM names GROUP BY slot", nil, func(rows *sql.Rows) (end event.Time, err error) {
		var slot int
		err = rows.Scan(&slot, &end)
		s.named[slot] = end
		return end, err
	})
	return err
}

// NamedAtLoad returns the end of the last window that had a cell's names when the Session began. It
// may overlap with the other methods.
func (s *Session) NamedAtLoad(slot int) event.Time { return s.named[slot] }

// readNames joins a cell's rows from a time on. From is where the last unbroken stretch of them begins.
func readNames(ctx context.Context, q querier, slot int, from event.Time) (Named, error) {
	joined := Named{Slot: slot, Names: runs.Set{}}
	const query = "SELECT window_start, window_end, names FROM names WHERE slot = $1 AND window_start >= $2 ORDER BY window_start"
	for row, err := range each(ctx, q, query, []any{int64(slot), int64(from)}, scanNamed) {
		if err != nil {
			return joined, err
		}
		if row.From != joined.To {
			joined.From = row.From
		}
		joined.To = row.To
		joined.Names.AddAll(row.Names)
	}
	return joined, nil
}

func scanNamed(rows *sql.Rows) (n Named, err error) {
	var data []byte
	if err := rows.Scan(&n.From, &n.To, &data); err != nil {
		return n, err
	}
	n.Names, err = runs.Decode(data)
	return n, err
}

// joinNames makes one row of a cell's latest rows, if the cell has many. A run's ranges join up, so that row grows only with the runs.
func (db *DB) joinNames(ctx context.Context, tx *transaction) error {
	slots, err := all(ctx, tx, "SELECT slot FROM names GROUP BY slot HAVING count(*) > $1", []any{int64(mostNamedRows)}, scanOne[int])
	if err != nil || len(slots) == 0 {
		return err
	}
	slot := slots[0] // one at a time, as a window may be waiting
	from, err := firstToJoin(ctx, tx, slot)
	if err != nil {
		return err
	}
	joined, err := readNames(ctx, tx, slot, from)
	if err != nil {
		return err
	}
	if err := tx.deleteFrom(ctx, "names", "slot = $1 AND window_start >= $2", int64(slot), int64(from)); err != nil {
		return err
	}
	return db.insert(ctx, tx, namesTable([]Named{joined}))
}

// firstToJoin returns the start of the first row to join. It leaves out a row that is larger than all the later ones together,
// and every row before that. So a host that left long ago is seldom read and written again.
func firstToJoin(ctx context.Context, q querier, slot int) (from event.Time, err error) {
	type sized struct {
		start event.Time
		bytes int
	}
	const query = "SELECT window_start, length(names) FROM names WHERE slot = $1 ORDER BY window_start DESC"
	latestFirst, err := all(ctx, q, query, []any{int64(slot)}, func(rows *sql.Rows) (row sized, err error) {
		err = rows.Scan(&row.start, &row.bytes)
		return row, err
	})
	laterBytes := 0
	for i, row := range latestFirst {
		if i >= mostNamedRows/2 && row.bytes > laterBytes {
			break
		}
		from, laterBytes = row.start, laterBytes+row.bytes
	}
	return from, err
}

// Record is what a biller has billed of one cell's events.
type Record struct {
	From   event.Time       // it is complete from this window on
	Whole  bool             // no event of an earlier window was billed either
	Closed billing.Progress // how far each tenant's windows are closed
	Names  runs.Set         // in the windows that are closed for every tenant
	// Partly is the events of later windows, by the end of each. They were billed if their tenant is closed so far.
	Partly map[event.Time]runs.Set
	// Earlier is those of the windows that were closed for only some tenants when a life ended.
	Earlier []Earlier
	Runs    []cell.BilledRun
	// Digests is those of the last windows that are closed for every tenant, by their starts.
	Digests map[event.Time]event.Digest
	// IncompleteFrom is the last window's CompleteThrough, if that is before its end.
	IncompleteFrom event.Time
	// LateThrough is as in cell.Bills.
	LateThrough event.Time
	// Level is the highest that the cell had shown when a window was closed.
	Level int
}

// BilledNames returns the record of a cell. If it knows how far that is closed, it says so even with an error.
func (db *DB) BilledNames(ctx context.Context, cellID uint64) (Record, error) {
	pin, err := db.Pinned(ctx)
	if err != nil {
		return Record{}, err
	}
	slot := slices.IndexFunc(pin.Cells, func(c Cell) bool { return c.ID == cellID })
	if slot < 0 {
		return Record{}, fmt.Errorf("the database does not bill the cell with id %d", cellID)
	}
	closed, err := db.Closed(ctx)
	if err != nil {
		return Record{}, err
	}
	if closed.Tenants.Through == event.Unset {
		return Record{}, errors.New("the biller has closed no window")
	}
	level, err := readLevel(ctx, db.sql, slot)
	if err != nil {
		return Record{Closed: closed.Tenants}, err
	}
	if db.released {
		return Record{Closed: closed.Tenants, Level: level}, errors.New("the database is from before billers kept the names of their events")
	}
	if err := checkCounts(ctx, db.sql, db.format(), db.counted()); err != nil {
		return Record{Closed: closed.Tenants, Level: level}, err
	}
	named, err := readNames(ctx, db.sql, slot, event.Unset)
	if err != nil {
		return Record{Closed: closed.Tenants, Level: level}, err
	}
	record := Record{From: named.From, Closed: closed.Tenants, Names: named.Names, Level: level}
	if named.To < closed.Whole {
		record.From = closed.Whole
	}
	if err := record.addParts(ctx, db.sql, slot, pin.Window()); err != nil {
		return record, err
	}
	if record.Earlier, err = readEarlier(ctx, db.sql, slot); err != nil {
		return record, err
	}
	if record.Runs, err = readRuns(ctx, db.sql, slot); err != nil {
		return record, err
	}
	if record.Digests, err = db.digests(ctx, slot, closed.Whole.Add(-recordedDigests*pin.Window())); err != nil {
		return record, err
	}
	for last, err := range db.Windows(ctx, closed.Whole.Add(-pin.Window()), closed.Whole) {
		if err != nil {
			return record, err
		}
		if last.CompleteThrough < last.End {
			record.IncompleteFrom = last.CompleteThrough
		}
	}
	if record.LateThrough, err = db.lateThrough(ctx, pin, slot, &record); err != nil {
		return record, err
	}
	if record.Whole, err = db.hadNoEventBefore(ctx, pin, slot, record.From); err != nil {
		return record, err
	}
	again, err := db.Closed(ctx)
	if err == nil && (again.Whole != closed.Whole || !again.Tenants.Equal(closed.Tenants)) {
		err = errors.New("a biller is still closing windows: stop it first")
	}
	return record, err
}

// hadNoEventBefore reports whether a cell had no event before a window: it was added to the database from there on, or the database
// began there and left nothing out. One that has replaced another cannot tell, as a recovery may have lost what that one billed.
func (db *DB) hadNoEventBefore(ctx context.Context, pin Pin, slot int, start event.Time) (bool, error) {
	if slices.ContainsFunc(pin.Setbacks, func(s bills.Setback) bool { return s.From == event.Unset }) {
		return false, nil
	}
	if start <= pin.Cells[slot].From {
		return true, nil
	}
	var first event.Time
	const query = "SELECT coalesce((SELECT min(window_start) FROM windows), closed_through) FROM biller"
	if err := db.sql.QueryRowContext(ctx, query).Scan(&first); err != nil || first < start {
		return false, err
	}
	leftOut, err := db.LeftOutBefore(ctx)
	return leftOut == event.Unset, err
}

// digests returns what a cell's windows were billed with, from one on.
func (db *DB) digests(ctx context.Context, slot int, from event.Time) (map[event.Time]event.Digest, error) {
	digests := map[event.Time]event.Digest{}
	windows, err := db.Billed(ctx, from, event.Unset)
	for _, w := range windows {
		if tallies := w.ByOwnTimes(); slot < len(tallies) {
			digests[w.Start] = tallies[slot].Digest
		}
	}
	return digests, err
}

// addParts reads Partly, and moves From past any window whose latest part has no names.
func (r *Record) addParts(ctx context.Context, q querier, slot int, window time.Duration) error {
	parts, err := readPartNames(ctx, q, slot, event.Unset, r.Closed.Through)
	if err != nil {
		return err
	}
	r.Partly = map[event.Time]runs.Set{}
	named := map[event.Time]uint64{}
	for _, part := range parts {
		r.Partly[part.From.Add(window)], named[part.From] = part.Names, part.PartsEvents
	}
	billed, err := readParts(ctx, q)
	for start, events := range billed {
		if named[start] < events {
			r.From = max(r.From, start.Add(window))
		}
	}
	return err
}
