package enrol

import (
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store/ledger"
)

// A journal can withdraw its request for an epoch after the cell has enrolled that epoch. No journal would ever speak for
// such an epoch. So each hello names the withdrawn requests, for as long as it lists the epoch from which they were made.

// findWithdrawn returns the epochs that the journal has asked for and will never begin, by the claim that
// they were to follow. It leaves out any that a copy has taken over, or has saved or promised more under.
func (a *admission) findWithdrawn() (map[*claim][]*ledger.Producer, error) {
	found := map[*claim][]*ledger.Producer{}
	for _, c := range append(slices.Clone(a.earlier), a.present) {
		for _, w := range c.Withdrawn {
			for _, p := range a.draft.Head.Members(a.hello.Host) {
				asked := len(w.JournalId) > 0 && slices.Equal(p.Enrolled.JournalId, w.JournalId) && slices.Contains(w.Runs, uint64(p.Runs.Tip()))
				if !asked || p.Seq > event.Seq(w.Carried) || p.Bound > event.Time(p.Enrolled.Floor) {
					continue
				}
				if err := a.checkEnrolled(p); err != nil {
					return nil, err
				}
				found[c] = append(found[c], p)
			}
		}
	}
	return found, nil
}

// closeWithdrawn closes the withdrawn epochs that are no longer needed to keep their host in the minimum. An epoch closes when its
// journal asks for the next. So until a further epoch has been enrolled, only the withdrawn epoch holds the watermark for the journal's events.
func (a *admission) closeWithdrawn(withdrawn map[*claim][]*ledger.Producer) {
	claims := slices.Clone(a.earlier)
	if c := a.present; len(withdrawn[c]) > 0 && (a.mayOwn(c) || a.hello.Sealed && len(c.saved().Without(c.table.Find(a.landed))) == 0) {
		claims = append(claims, c)
	}
	for _, c := range claims {
		for _, p := range withdrawn[c] {
			if !p.Closed && !p.Left() && !p.Is(a.present.producer) {
				a.rename(&claim{table: p.Runs, producer: p}, &wire.Naming{Closed: true})
			}
		}
	}
}
