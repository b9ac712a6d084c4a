// Package givenup keeps the committed entries that a recovery cuts off, until the new life has proposed them again.
//
// A recovery that ends the log before damage cuts off entries that can still be read, and whose hosts may be gone. So the App first
// reads those entries, and saves a note and some parts. The note says what the new life must wait for. The parts hold what the App
// will propose again. This package stores both without looking inside; package recovery knows what they mean.
//
// The App makes a first pass over the parts before it proposes anything else, and the cell takes in no other replica meanwhile.
// The App may then keep the parts, for events that cannot land yet. The other replicas then leave the lead to this one.
//
// Every method runs on the replica's loop unless it says otherwise. The invariants are:
//
//  1. Every part is synced before the note that counts it, and the note is synced before the log is cut.
//  2. The parts that a life owes to its log are removed only once the entry that ends the App's last pass has been applied.
//  3. A recovery that is interrupted, or is followed by another, loses no part that can be read.
//  4. The note stays for good, since the App can tell what it already has.
package givenup

import (
	"iter"
	"time"

	"github.com/larchpoint/plimsoll/internal/store/chore"
	"github.com/larchpoint/plimsoll/internal/store/datadir"
	"github.com/larchpoint/plimsoll/internal/store/upkeep"
)

// retryEvery is the time between tries to remove the parts.
const retryEvery = 200 * time.Millisecond

// App is what a Store needs from the replicated state machine.
type App interface {
	// GiveUp captures the applied state before a recovery cuts off committed entries. The function that it returns is called once, off
	// the loop, with those entries and any others that have yet to be applied. That function saves parts for the new life to propose
	// again: at least one, and no more once save has failed. It returns a note of what the new life must not forget.
	GiveUp(earlierNote []byte) func(entries iter.Seq[CutEntry], save func(part []byte) bool) (note []byte)
	// DefinedFrom returns the first entry that the App must read in order to understand those from index on.
	DefinedFrom(index uint64) uint64
}

// CutEntry is a committed entry of the life that a recovery ends. An entry that cannot be read has a term and no data.
type CutEntry struct {
	Index, Term uint64
	Data        []byte
	// Earlier is true if the entry is given only so that later ones can be understood.
	Earlier bool
	// Applied is true if the App's state includes the entry.
	Applied bool
	// Part is true if Data is not an entry, but a part that was saved with the earlier note. Parts come after all entries.
	Part bool
}

// Config sets up a Store.
type Config struct {
	Dir    *datadir.Dir
	App    App
	Chores chore.Runner
	// View returns the replica's present state.
	View func() upkeep.View
	// ReadFailed is told the result of each read of the log, so that damage is repaired.
	ReadFailed func(error)
}

// Store has one replica's note and parts.
type Store struct {
	cfg Config
	// stored is what the directory has.
	stored datadir.GivenUp

	// next is the index of the part that the leader's App gets next, and part is that part once it has been read.
	next int
	part []byte
	// failingSince is the boot time since which the next part could not be read, or zero.
	failingSince time.Duration
	// retry is when a part may next be read or removed.
	retry chore.Timer
	// doneAt is the entry that ends the App's last pass, or zero if the App has ended no pass in this term.
	doneAt uint64
	// wanted is true if the App keeps the parts after that pass.
	wanted bool
	// reading is true while a chore reads a part. removing is true while a chore removes the parts or saves that they are kept.
	reading, removing bool

	since stretch
	size  copySize
}

// New returns a Store that has nothing until Load.
func New(cfg Config) *Store { return &Store{cfg: cfg} }

// Load forgets all progress, and reads the directory. No chore may be running.
func (s *Store) Load() error {
	stored, err := s.cfg.Dir.LoadGivenUp()
	*s = Store{cfg: s.cfg, stored: stored}
	return err
}

// Note returns the App's last note, or nil.
func (s *Store) Note() []byte { return s.stored.Note }

// HasParts reports whether any part is on the disk.
func (s *Store) HasParts() bool { return s.stored.HasParts }

// Salvaging reports whether this life has yet to end its first pass over the parts.
func (s *Store) Salvaging() bool {
	g := &s.stored
	if !g.Owed || g.Passed {
		return false
	}
	v := s.cfg.View()
	ch := v.State.Charter
	return len(ch.Earlier) > 0 && ch.Earlier[len(ch.Earlier)-1].ID == g.Life && ch.Founders.Index <= g.Through && v.Alone
}

// Keeping reports whether the App has kept the parts after its first pass.
func (s *Store) Keeping() bool { return s.stored.Passed && s.owedByThisLife() }

func (s *Store) owedByThisLife() bool {
	return s.stored.Owed && s.cfg.View().State.Charter.ComesFrom(s.stored.Life)
}

// Tick saves that the first pass has ended, and removes the parts once they are in the log or the replica has gone on without them.
// leading says whether the App leads.
func (s *Store) Tick(leading bool) {
	if !s.stored.HasParts || s.removing {
		return
	}
	v, chores := s.cfg.View(), s.cfg.Chores
	ended := leading && s.doneAt > 0 && v.Applied.Index >= s.doneAt
	inUse := s.Salvaging() && !ended || s.Keeping() && (!ended || s.wanted)
	if !v.Settled || inUse || !s.retry.Due(chores.Now(), retryEvery) {
		return
	}
	head, note := s.stored.GivenUpHead, s.stored.Note
	if s.Salvaging() && s.wanted {
		head.Passed = true
		chores.Run(&s.removing, func() error { return s.cfg.Dir.SaveGivenUp(head, note) }, func(err error) {
			chores.Warn("cannot save that the recovery has landed what it could", err)
			if err == nil && s.stored.Life == head.Life {
				s.stored.Passed = true
			}
		})
		return
	}
	chores.Run(&s.removing, func() error { return s.cfg.Dir.RemoveParts(head) }, func(err error) {
		chores.Warn("cannot remove the entries that a recovery kept", err)
		if err == nil {
			s.stored.HasParts, s.stored.Owed = false, false
		}
	})
}
