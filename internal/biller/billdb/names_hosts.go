package billdb

import (
	"context"
	"database/sql"
	"maps"
	"slices"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
)

// mostNotedRuns limits what a Session remembers having written. It then writes those in use once more.
const mostNotedRuns = 1 << 18

type slotRun struct {
	slot int
	run  uint64
}

// newRuns returns the runs of some names that the Session has not yet committed, and their rows.
func (s *Session) newRuns(all []Named) (map[slotRun]bool, *table) {
	fresh, rows := map[slotRun]bool{}, &table{name: "run_hosts", onConflict: " ON CONFLICT DO NOTHING"}
	for _, n := range all {
		for _, run := range slices.Sorted(maps.Keys(n.Hosts)) {
			if key := (slotRun{n.Slot, run}); !s.notedRuns[key] && !fresh[key] {
				fresh[key] = true
				rows.add(int64(n.Slot), int64(run), n.Hosts[run].Host, int64(n.Hosts[run].Epoch), int64(n.To))
			}
		}
	}
	return fresh, rows
}

func (s *Session) noteRuns(committed map[slotRun]bool) {
	if s.notedRuns == nil || len(s.notedRuns) > mostNotedRuns {
		s.notedRuns = map[slotRun]bool{}
	}
	maps.Copy(s.notedRuns, committed)
}

func readRuns(ctx context.Context, q querier, slot int) ([]cell.BilledRun, error) {
	if version, err := readVersion(ctx, q); err != nil || version < followVersion {
		return nil, err
	}
	const query = "SELECT run, host, epoch, since FROM run_hosts WHERE slot = $1 ORDER BY run"
	return all(ctx, q, query, []any{int64(slot)}, func(rows *sql.Rows) (r cell.BilledRun, err error) {
		var run, since int64
		err = rows.Scan(&run, &r.Host, &r.Epoch, &since)
		r.Run, r.Since = uint64(run), event.Time(since)
		return r, err
	})
}
