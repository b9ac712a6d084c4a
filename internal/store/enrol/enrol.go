// Package enrol answers a host's hello. It decides which epoch the journal ships under and in which role, and enrols
// the epochs that the cell lacks.
//
// A hello lists the epochs that a journal has had, with the names of their events. The leader decides from those names
// and the head ledger, and puts each consequence in the entry that it is building. The invariants are:
//
//  1. One run owns an epoch, and only that run's sessions raise the bound or land a seal. Ownership passes only
//     to a journal that has been through that run, and has all that the run landed or promised.
//  2. Every event that a hello names has landed, or belongs to the journal's present epoch, or is owed by a closed
//     epoch. A closed epoch holds the watermark until its events land or their loss is declared.
//  3. A new epoch's number is above every number that its host has had, also in lives that a recovery has forgotten.
//
// The ledger keeps a fourth invariant: no name lands twice.
package enrol

import (
	"errors"
	"fmt"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/runs"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store/consensus"
	"github.com/larchpoint/plimsoll/internal/store/draft"
	"github.com/larchpoint/plimsoll/internal/store/ledger"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/sys/release"
)

// Sessions is what a Registrar needs from the leader's connections.
type Sessions interface {
	// Owner returns a session of the run that owns p. It returns nil if all such sessions are closed or silent.
	Owner(p *ledger.Producer, now clock.Now) Owner
	// Expected reports whether the owner of p was lately told to connect again, and so is about to.
	Expected(p *ledger.Producer, now clock.Now) bool
	// LeaderIsNew reports whether a cell with so many producers may have some that have yet to find this leader.
	LeaderIsNew(producers int, now clock.Now) bool
	// End refuses every session of p as busy, so that each connects again.
	End(p *ledger.Producer, why error)
}

// Owner is a session of the run that owns an epoch.
type Owner interface {
	// CannotLand reports whether the host says that its next events may never land.
	CannotLand() bool
	// Challenge notes that another run asks for the epoch in the entry with this index. It reports whether the
	// owner has answered the entry in which that run first asked.
	Challenge(run runs.ID, index uint64) (answered bool)
}

// Registrar answers hellos for one term of a leader. No invariant depends on its memory, so a new leader starts afresh.
type Registrar struct {
	// applied is the ledger as of the last applied entry.
	applied  *ledger.Ledger
	sessions Sessions
	// rotas has an entry for each host whose journals may have repeated each other's events in this term.
	rotas map[string]*rota
	// repeats has, for each closed epoch, the events that it owes and that have landed as retries under other names.
	repeats map[event.Producer]runs.Set
}

// NewRegistrar returns the Registrar for a new term.
func NewRegistrar(applied *ledger.Ledger, sessions Sessions) *Registrar {
	return &Registrar{applied: applied, sessions: sessions, rotas: map[string]*rota{}, repeats: map[event.Producer]runs.Set{}}
}

// Seat is what a journal has been admitted as.
type Seat struct {
	// Producer is the row in the head ledger under which the journal ships.
	Producer *ledger.Producer
	Role     wire.Role
	// Reach is the seq of the last event that the journal may land.
	Reach event.Seq
	// Agrees is true if the journal has every event that Producer has landed, under the same seqs.
	Agrees bool
	// Findings is what the cell knows about the journal's events.
	Findings *wire.Findings
	// Offer says when the epoch may be dropped. Only an owner makes one.
	Offer Offer
	Kin
}

// Refusal is an error that says how to refuse a hello.
type Refusal struct {
	Kind wire.RefusalKind
	error
	// Findings is set only if Kind is REFUSAL_RENUMBER.
	Findings *wire.Findings
}

// Decide answers a hello that has passed CheckHello, and adds to d the enrolments, namings and fences that follow from it.
// by names the sender. Every error is a Refusal. Neither answer may be sent before d has committed, since
// a deposed leader does not know the newest journals.
func (r *Registrar) Decide(d *draft.Draft, hello *wire.Hello, by string) (Seat, error) {
	a := &admission{Registrar: r, draft: d, hello: hello, landed: d.Head.Landed(hello.Host)}
	err := a.decide(by)
	if _, classified := errors.AsType[Refusal](err); err != nil && !classified {
		return Seat{}, Refusal{Kind: wire.RefusalKind_REFUSAL_DENIED, error: err}
	}
	return a.seated, err
}

// CheckHello refuses a hello that is for another protocol or cell, or is malformed. It needs no ledger.
func CheckHello(h *wire.Hello, id consensus.Identity) error {
	switch {
	case h.Version < wire.ShipVersion || release.TooOld(h.AgentVersion):
		return errors.New("the host runs a release before 0.6.0: upgrade the host; its journal keeps its events meanwhile")
	case h.Version > wire.ShipVersion:
		return fmt.Errorf("the host speaks protocol version %d, and this replica version %d: upgrade the replicas first", h.Version, wire.ShipVersion)
	case len(h.Epochs) == 0:
		return errors.New("the hello names no epoch")
	case len(h.ForkedRuns) > runs.MaxForked:
		return fmt.Errorf("the hello names over %d forked runs", runs.MaxForked)
	case h.CellId != id.Cell && (h.CellId != 0 || h.Epochs[0].Epoch != 0):
		return fmt.Errorf("the journal belongs to the cell with id %d, and this is cell %q, with id %d", h.CellId, id.Name, id.Cell)
	}
	return event.CheckHost(h.Host)
}
