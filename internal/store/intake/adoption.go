package intake

import (
	"fmt"

	"github.com/larchpoint/plimsoll/internal/format/wire"
)

// awaitOriginal refuses the adopter of a copy while the original may be about to connect. Its fence would stop that host.
func (a *admission) awaitOriginal() error {
	p := a.present.producer
	if !a.hello.Fence || p == nil || p.State != wire.State_STATE_LIVE || p.Closed || a.mayOwn(a.present) || a.owner(p) != nil {
		return nil
	}
	if !a.atWork(p) && !a.term.young(len(a.draft.Head.Minimum()), a.draft.Now) {
		return nil
	}
	return refusal{kind: wire.RefusalKind_REFUSAL_BUSY, error: fmt.Errorf("this is a copy of the journal of %v, whose original may be about to reconnect", p.Producer)}
}
