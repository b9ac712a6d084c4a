package vigil

import (
	"time"

	"github.com/larchpoint/plimsoll/internal/biller/billdb"
)

// quiet measures for how long each biller could have renewed its entry, and has not. An entry's age does not say
// that: after an outage of the database every entry is old, and that is no reason to take over.
//
// So the time between two looks counts only up to the length of the gap before it. One long gap then counts as
// a usual one, while the gaps of a database that stays slow add up. Only a renewal or a write starts the count again.
type quiet struct {
	lookedAt time.Time
	lastGap  time.Duration
	work     int64                // as billdb.DB.Activity last gave it
	entries  map[string]unchanged // by name
}

type unchanged struct {
	renewedAt time.Time
	counted   time.Duration
}

// note takes in one look at the roster. The first look has only the entries' ages to go by.
func (q *quiet) note(now time.Time, present []billdb.Presence) {
	first, gap := q.lookedAt.IsZero(), Interval
	if !first {
		gap = now.Sub(q.lookedAt)
	}
	entries := make(map[string]unchanged, len(present))
	for _, p := range present {
		entry := unchanged{renewedAt: p.RenewedAt}
		if first {
			entry.counted = p.Age.Abs()
		} else if was := q.entries[p.Name]; was.renewedAt.Equal(p.RenewedAt) {
			entry.counted = was.counted + min(gap, q.lastGap, Silence/2)
		}
		entries[p.Name] = entry
	}
	q.lookedAt, q.lastGap, q.entries = now, gap, entries
}

// noteWork follows note. A leader whose own writes hold up its renewals is not silent.
func (q *quiet) noteWork(leader string, work int64) {
	if entry, listed := q.entries[leader]; listed && q.work != 0 && work != q.work {
		entry.counted = 0
		q.entries[leader] = entry
	}
	q.work = work
}

// isSilent judges an entry of the last look. Its count began up to an Interval after its renewal.
func (q *quiet) isSilent(p billdb.Presence) bool {
	return p.Age.Abs() > Silence && q.entries[p.Name].counted >= Silence-Interval
}
