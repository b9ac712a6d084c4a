package enrol

import (
	"fmt"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/wire"
)

// To skip a duplicate, a journal must open a new epoch, and two clones of a host duplicate every renew. So after FreeEpochs such
// epochs, a host's journals ship in turn. The journal whose turn it is meets no new duplicates, and skips a whole turn's
// duplicates with one epoch. Each journal raises its bound only in its turn, so the watermark is late by the other journals' turns.

const (
	turnLength = time.Minute
	// turnGrace is how long a turn is kept for the journal that is next.
	turnGrace = 15 * time.Second
	// FreeEpochs is how many epochs may count against a host before its journals take turns. One epoch is forgiven in each epochCost.
	FreeEpochs = 256
	epochCost  = 2 * turnLength
)

// rota is the turns of one host's journals. A journal is identified by any epoch that it has had.
type rota struct {
	forgiven time.Duration // the boot time at which no epoch will count against the host any more
	holder   event.Epoch   // the journal whose turn it is, or zero
	until    time.Duration // the boot time at which the holder's turn ends
	waiting  []event.Epoch // the other journals, in the order of their turns
}

// NoteRepeat says that two journals of a host may have sent the same event. From then on, new epochs count against the host.
func (r *Registrar) NoteRepeat(host string) {
	if r.rotas[host] == nil {
		r.rotas[host] = new(rota)
	}
}

// countEpoch counts against the host the epoch that has just been enrolled for the journal.
func (a *admission) countEpoch() {
	t, now := a.rotas[a.hello.Host], a.draft.Now.Boot
	if t == nil {
		return
	}
	t.forgiven = min(max(t.forgiven, now)+epochCost, now+(FreeEpochs+2)*epochCost)
	if a.hasHad(t.holder) {
		t.holder = a.present.producer.Epoch
	}
}

func (a *admission) hasHad(epoch event.Epoch) bool {
	is := func(c *claim) bool { return epoch != 0 && event.Epoch(c.Epoch) == epoch }
	return is(a.present) || slices.ContainsFunc(a.earlier, is) || a.present.producer != nil && a.present.producer.Epoch == epoch
}

// takeTurn refuses a journal whose turn has yet to come.
func (a *admission) takeTurn() error {
	host, now := a.hello.Host, a.draft.Now.Boot
	t, own := a.rotas[host], event.Epoch(max(a.present.Epoch, a.present.Branch.GetEpoch()))
	if t == nil || own == 0 || a.hasHad(t.holder) {
		return nil
	}
	if t.forgiven-now <= FreeEpochs*epochCost {
		t.holder, t.waiting = 0, nil
		return nil
	}
	if p := a.draft.Head.Producer(event.Producer{Host: host, Epoch: t.holder}); p == nil || p.Left() && now < t.until {
		t.until = now
	}
	if !slices.ContainsFunc(t.waiting, a.hasHad) {
		t.waiting = append(t.waiting, own)
	}
	for ; !a.hasHad(t.waiting[0]) && now >= t.until+turnGrace; t.until += turnGrace {
		t.waiting = t.waiting[1:]
	}
	wait := fmt.Errorf("the journals of %s repeat each other's events, and take turns to ship: give each machine a host name of its own", host)
	if now < t.until || !a.hasHad(t.waiting[0]) {
		return Refusal{Kind: wire.RefusalKind_REFUSAL_BUSY, error: wait}
	}
	t.holder, t.until, t.waiting = own, now+turnLength, t.waiting[1:]
	for _, p := range a.draft.Head.Members(host) {
		a.sessions.End(p, wait)
	}
	return nil
}
