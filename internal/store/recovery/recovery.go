// Package recovery is what the leader of a recovered cell puts in its log: the first entry of the new life, the events
// that the survivor saved from behind its damage, and the operator's corrections and bills. Package consensus
// decides where the survivor's log ends, and stores what GiveUp saves.
//
// A recovery may truncate the log at a damaged entry. GiveUp then reads the entries after the damage, and saves their
// events in parts, with a note about their epochs. The new life's leader proposes those events again, keeping each
// event's name, time and clues. This is called salvage. The leader makes one pass over the parts before it hears any
// host or operator, and further passes as they are needed. The invariants are:
//
//  1. No event lands before an earlier event of its host that a journal may yet send. So salvage stops at a host's first
//     event that the damage destroyed, and every event that lands before a loss has the epoch and seq that it had.
//  2. An event is kept until it has landed. If its epoch is declared lost first, the event lands under a new epoch. The
//     ledger lists the kept events, so that whichever replica leads at the time waits for them.
//  3. A kept event does not land if a retry of it may have landed since the recovery.
//  4. Each step is decided from the ledger, so a new leader can begin the passes again.
//  5. A correction can only raise the published watermark, and only until the recovery is confirmed.
package recovery

import (
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store/checked"
	"github.com/larchpoint/plimsoll/internal/store/draft"
	"github.com/larchpoint/plimsoll/internal/store/enrol"
	"github.com/larchpoint/plimsoll/internal/store/ledger"
)

// Leader is what a Salvager needs from the rest of the leader.
type Leader interface {
	// Attended reports whether a producer has a session. A connected journal sends its own events.
	Attended(p *ledger.Producer) bool
	// Salvaged is told of each kept batch that lands, so that no journal of the same host lands a retry of its events.
	Salvaged(p *ledger.Producer, b *checked.Batch)
	// RetireSettled retires the closed epochs of a host that owe no more events.
	RetireSettled(d *draft.Draft, host string)
}

// Salvager lands the kept events again, for one term of a leader.
type Salvager struct {
	// MostKeys limits the keys that one search of the log holds in memory.
	MostKeys int
	leader   Leader
	// salvage is nil until a step has been offered the parts.
	salvage *salvage
}

// NewSalvager returns the Salvager for a new term.
func NewSalvager(leader Leader) *Salvager {
	const mostKeys = 1 << 20 // which take about 40 MiB
	return &Salvager{MostKeys: mostKeys, leader: leader}
}

// BeginLife makes d the first entry of a life, which may be the cell's first life. The entry must take nothing else, since it
// decides the floor of whichever producer enrols next. note is the result of the last GiveUp, or is empty. salvaging says
// whether a first pass over the parts will follow.
func (r *Salvager) BeginLife(d *draft.Draft, note []byte, salvaging bool) {
	d.Raise(d.Cell.FoundedAt)
	if !salvaging { // otherwise the events that were cut off first land again at their own levels
		d.Raise(wire.LevelOf(noteOf(note).Level))
	}
	r.enrolGivenUp(d, note)
	life := &wire.Life{Id: d.Cell.Life, Published: int64(d.Cell.Published)}
	if d.Cell.Recovered() { // the ledger must know of the recovery, even if the survivor's log has no earlier life
		life.Published = max(life.Published, 1)
	}
	draft.Must(d.Control(&wire.Control{Change: &wire.Control_BeginLife{BeginLife: life}}))
}

// Lose declares p lost. If a recovery has kept events of p, Lose also enrols an epoch under which those will land.
func (r *Salvager) Lose(d *draft.Draft, p *ledger.Producer, by, reason string) {
	d.Lose(p, by, reason)
	r.branchOff(d, p)
}

// ReadsLandings reports whether NoteLanding may read the events of a batch.
func (r *Salvager) ReadsLandings() bool { return r.salvage != nil }

// NoteLanding must be told of each batch that a journal lands under p, as the batch may have retries of kept events.
func (r *Salvager) NoteLanding(p *ledger.Producer, b *checked.Batch) {
	if r.salvage != nil {
		r.salvage.noteNewcomers(p, b)
	}
}

// enrolGivenUp enrols again the producers that only the entries after a survivor's damage had. Each such producer then
// holds the watermark until its events have landed again, or until it is declared lost.
func (r *Salvager) enrolGivenUp(d *draft.Draft, note []byte) {
	var hidden []event.Producer
	for _, e := range givenUpIn(note) {
		n := e.Enrolled
		if n.Kind != wire.NoticeKind_NOTICE_ENROLLED {
			hidden = append(hidden, draft.ProducerOf(n))
			continue
		}
		if d.Head.Producer(draft.ProducerOf(n)) != nil || e.State == wire.State_STATE_RETIRED && e.Seq == 0 {
			continue
		}
		n.Floor = max(n.Floor, int64(d.Head.Watermark()))
		p, err := d.Enrol(n)
		draft.Must(err)
		if len(n.JournalId) == 0 && !p.IsDebt() { // it was enrolled only to be declared lost
			r.Lose(d, p, "cell recover", "it was declared lost in entries that a recovery gave up")
		}
	}
	for _, id := range hidden { // last, as they take new numbers
		enrol.StandIn(d, id)
	}
}
