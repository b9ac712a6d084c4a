package cellclient

import (
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/cell"
)

// expiryPatience is how long a replica that cannot answer may be the one that still has the events.
// It is longer than an election.
const expiryPatience = 3 * time.Second

// Expiry decides when cell.CursorExpired is the cell's answer. Replicas end their segments, and so
// their retention, at different entries, so one may serve what another has deleted.
type Expiry struct {
	Err error // the first such refusal

	since   time.Time
	expired map[string]bool // has every address that was tried since
}

// Settled takes the failure of one of addrs, and reports whether Err is final: all have given it,
// or the others have been tried for long enough.
func (e *Expiry) Settled(addrs []string, addr string, failure error) bool {
	expired := cell.CodeOf(failure) == cell.CursorExpired
	if e.Err == nil {
		if !expired {
			return false
		}
		e.Err, e.since, e.expired = failure, time.Now(), map[string]bool{}
	}
	e.expired[addr] = e.expired[addr] || expired
	waited := time.Since(e.since) > expiryPatience
	return !slices.ContainsFunc(addrs, func(other string) bool {
		expired, tried := e.expired[other]
		return !tried || !expired && !waited
	})
}
