package enrol

import (
	"fmt"

	"github.com/larchpoint/plimsoll/internal/format/wire"
)

// awaitOriginal refuses the adopter of a copy of a journal while the original may be about to connect. The adopter's fence would stop the original's host.
func (a *admission) awaitOriginal() error {
	p := a.present.producer
	if !a.hello.Fence || p == nil || p.State != wire.State_STATE_LIVE || p.Closed || a.mayOwn(a.present) || a.owner(p) != nil {
		return nil
	}
	if !a.atWork(p) && !a.sessions.LeaderIsNew(len(a.draft.Head.Minimum()), a.draft.Now) {
		return nil
	}
	return Refusal{Kind: wire.RefusalKind_REFUSAL_BUSY, error: fmt.Errorf("this is a copy of the journal of %v, whose original may be about to reconnect", p.Producer)}
}
