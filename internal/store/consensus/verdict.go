package consensus

import (
	"time"

	"github.com/larchpoint/plimsoll/internal/store/datadir"
)

// gatePatience is how long a replica that has enough reports waits for the rest, since passing
// without them costs an election.
const gatePatience = time.Second

// evidence is all that the restart gate decides by.
type evidence struct {
	self   uint64
	roster datadir.Membership
	known  datadir.Fence // the highest term and the latest entry that the disk or the witness tells of
	// reports has the other voters that have spoken since this replica started, by id.
	reports   map[uint64]report
	newcomers int    // learners and invited replicas that a lone voter has not heard from
	wantTerm  uint64 // if set, only reports from peers that have saved this term count
	waited    time.Duration
	vouched   bool
}

// report is a voter's latest word.
type report struct {
	term, savedTerm uint64
	last            datadir.Position
	up              bool // it spoke a moment ago, and can write
	miscounts       bool // it leads, and counts on entries that this disk lacks
}

type verdictKind int

const (
	keepWaiting verdictKind = iota
	askForTerm              // the peers must leave their terms, and then report again
	pass
)

type verdict struct {
	kind  verdictKind
	term  uint64        // to ask for
	fence datadir.Fence // to pass with
}

// decide is the restart gate's rule. A disk that may be old can have forgotten votes and
// acknowledgements. It may take part once it has reports from enough peers that every majority it
// was part of includes one of them, and then only behind a fence that is as high as their reports.
func decide(e evidence) verdict {
	f, miscounted := e.known, false
	f.Term = max(f.Term, e.wantTerm)
	var missing []uint64
	answering := false // one of the missing is up, and will soon have saved the term
	for _, id := range e.roster.OtherVoters(e.self) {
		r, spoke := e.reports[id]
		if !spoke || r.savedTerm < e.wantTerm {
			missing = append(missing, id)
			answering = answering || r.up
			continue
		}
		f.Term = max(f.Term, r.term)
		f.Reported = datadir.Later(f.Reported, r.last)
		miscounted = miscounted || r.miscounts
	}
	patient := e.waited < gatePatience
	switch {
	case e.vouched && answering:
		return verdict{kind: keepWaiting}
	case e.vouched:
	case !e.roster.Covered(e.self, missing), e.newcomers > 0:
		return verdict{kind: keepWaiting}
	case e.roster.Only(e.self) && patient:
		// Replicas that were added since the disk was current would greet it by then.
		return verdict{kind: keepWaiting}
	}
	// A leader that counts entries which this disk lacks, or a leader or candidate among the
	// missing, could still complete a majority with something that this replica has forgotten.
	// Once the reporters have moved to a new term, none can.
	switch {
	case e.wantTerm > 0, !miscounted && len(missing) == 0:
		return verdict{kind: pass, fence: f}
	case patient && !miscounted:
		return verdict{kind: keepWaiting}
	}
	return verdict{kind: askForTerm, term: f.Term + 1}
}
