package intake

import (
	"fmt"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/wire"
)

// Leaving repeats out costs a journal an epoch, and two clones of a daemon repeat every renew. So once a host's rivals
// have taken many, they take turns. The one that has the turn meets no new repeat, and leaves out a whole turn's
// in one epoch. Each promises bounds in its turn, so the watermark is late by the turns of the others.

const (
	turnLength = time.Minute
	// turnGrace is how long a turn is kept for the journal that is next.
	turnGrace = 15 * time.Second
	// Turns are taken while so many epochs count against a host. One is forgiven in each epochCost.
	freeEpochs = 256
	epochCost  = 2 * turnLength
)

// rota is one host's. A journal is known by an epoch that it has had.
type rota struct {
	forgiven time.Duration // when all of its epochs will have been
	holder   event.Epoch
	until    time.Duration
	waiting  []event.Epoch
}

// countEpoch takes an epoch that has been enrolled for the journal.
func (a *admission) countEpoch() {
	t, now := a.term.rivalry.rotas[a.hello.Host], a.draft.Now.Boot
	if t == nil {
		return
	}
	t.forgiven = min(max(t.forgiven, now)+epochCost, now+(freeEpochs+2)*epochCost)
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
	t, own := a.term.rivalry.rotas[host], event.Epoch(max(a.present.Epoch, a.present.Branch.GetEpoch()))
	if t == nil || own == 0 || a.hasHad(t.holder) {
		return nil
	}
	if t.forgiven-now <= freeEpochs*epochCost {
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
		return refusal{kind: wire.RefusalKind_REFUSAL_BUSY, error: wait}
	}
	t.holder, t.until, t.waiting = own, now+turnLength, t.waiting[1:]
	for _, p := range a.draft.Head.Members(host) {
		for _, s := range slices.Clone(a.term.presenceOf(p).sessions) {
			a.refuse(s, wire.RefusalKind_REFUSAL_BUSY, wait)
		}
	}
	return nil
}
