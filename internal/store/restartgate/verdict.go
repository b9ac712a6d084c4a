// Package restartgate decides when a replica whose disk may be old can take part in Raft again.
// Package consensus gathers the Evidence and carries out the Verdict.
package restartgate

import (
	"time"

	"github.com/larchpoint/plimsoll/internal/store/datadir"
)

// gatePatience is how long a replica that has enough reports waits for the rest, since passing
// without them costs an election.
const gatePatience = time.Second

// Evidence is all that the restart gate decides by.
type Evidence struct {
	Self   uint64
	Roster datadir.Membership
	Known  datadir.Fence // the highest term and the latest entry that the disk or the witness tells of
	// Reports has the other voters that have spoken since this replica started, by id.
	Reports   map[uint64]Report
	Newcomers int    // learners and invited replicas that a lone voter has not heard from
	WantTerm  uint64 // if set, only reports from peers that have saved this term count
	Waited    time.Duration
	Vouched   bool
}

// Report is a voter's latest word.
type Report struct {
	Term, SavedTerm uint64
	Last            datadir.Position
	Up              bool // it spoke a moment ago, and can write
	Miscounts       bool // it leads, and counts on entries that this disk lacks
}

// Kind is one of the three things that the gate can decide.
type Kind int

// The kinds of Verdict.
const (
	KeepWaiting Kind = iota
	AskForTerm       // the peers must leave their terms, and then report again
	Pass
)

// Verdict is what the replica must do next.
type Verdict struct {
	Kind  Kind
	Term  uint64        // to ask for
	Fence datadir.Fence // to pass with
}

// Decide is the restart gate's rule. A disk that may be old can have forgotten votes and
// acknowledgements. It may take part once it has reports from enough peers that every majority it
// was part of includes one of them, and then only behind a fence that is as high as their reports.
func Decide(e Evidence) Verdict {
	f, miscounted := e.Known, false
	f.Term = max(f.Term, e.WantTerm)
	var missing []uint64
	answering := false // one of the missing is up, and will soon have saved the term
	for _, id := range e.Roster.OtherVoters(e.Self) {
		r, spoke := e.Reports[id]
		if !spoke || r.SavedTerm < e.WantTerm {
			missing = append(missing, id)
			answering = answering || r.Up
			continue
		}
		f.Term = max(f.Term, r.Term)
		f.Reported = datadir.Later(f.Reported, r.Last)
		miscounted = miscounted || r.Miscounts
	}
	patient := e.Waited < gatePatience
	switch {
	case e.Vouched && answering:
		return Verdict{Kind: KeepWaiting}
	case e.Vouched:
	case !e.Roster.Covered(e.Self, missing), e.Newcomers > 0:
		return Verdict{Kind: KeepWaiting}
	case e.Roster.Only(e.Self) && patient:
		// Replicas that were added since the disk was current would greet it by then.
		return Verdict{Kind: KeepWaiting}
	}
	// A leader that counts entries which this disk lacks, or a leader or candidate among the
	// missing, could still complete a majority with something that this replica has forgotten.
	// Once the reporters have moved to a new term, none can.
	switch {
	case e.WantTerm > 0, !miscounted && len(missing) == 0:
		return Verdict{Kind: Pass, Fence: f}
	case patient && !miscounted:
		return Verdict{Kind: KeepWaiting}
	}
	return Verdict{Kind: AskForTerm, Term: f.Term + 1}
}
