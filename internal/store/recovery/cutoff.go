package recovery

import (
	"iter"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/block"
	"github.com/larchpoint/plimsoll/internal/format/entry"
	"github.com/larchpoint/plimsoll/internal/format/runs"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store/consensus"
	"github.com/larchpoint/plimsoll/internal/store/draft"
	"github.com/larchpoint/plimsoll/internal/store/ledger"
)

// cutOff is what is known about the entries that a recovery cuts off.
//
// The applied state is exact, whatever is damaged before it. But a hole, which is a stretch of unreadable entries after the applied state,
// may hide a naming of any epoch, and an event that lands under a wrong name could land a second time. So a hole ends what is known about
// the names of every epoch so far, until a recap or a departure gives an epoch's names again. An epoch's names are also known
// again from its next landing, in two cases: the entry after the hole shows that the hole had no naming at all, or the landing
// shows, by having no recap, that the hole did not name this epoch.
type cutOff struct {
	// note is the result so far, and epochs indexes its epochs.
	note   wire.GivenUp
	epochs map[event.Producer]*wire.GivenUpEpoch
	// named has the epochs whose names and last seq are known.
	named map[event.Producer]bool
	// paused has the epochs whose names are known, but whose last seq a hole has hidden.
	paused map[event.Producer]bool
	// suspect has the epochs that the last hole may have named, for as long as their next landings can show that it did not.
	suspect map[event.Producer]bool
	// seen has the epochs that any entry after the applied state mentions.
	seen map[event.Producer]bool
	// unread counts the entries since the last that could be read, and holeTerm is the term of the last hole's first entry.
	unread   uint32
	holeTerm uint64

	// tables has the definitions of the entries so far. Parts have only ordinary blocks, since a new life has none of those.
	tables entry.Tables
	// saved has the seqs of each epoch that are in saved parts.
	saved map[event.Producer][]runs.Range
	// save stores a part. It is nil once it has failed.
	save func([]byte) bool
	// part is the part that is being filled, and bytes and weight are its size.
	part          wire.Entry
	bytes, weight int
}

// GiveUp does the work of consensus.App.GiveUp, from the applied state and the note of an earlier recovery, which may be empty.
// The note that it makes is a wire.GivenUp. Each part is a wire.Entry with only batches, their clues and their level.
func GiveUp(applied *ledger.Snapshot, earlier []byte) func(iter.Seq[consensus.CutEntry], func([]byte) bool) []byte {
	return func(entries iter.Seq[consensus.CutEntry], save func([]byte) bool) []byte {
		cut := &cutOff{
			epochs: map[event.Producer]*wire.GivenUpEpoch{}, named: map[event.Producer]bool{}, seen: map[event.Producer]bool{},
			paused: map[event.Producer]bool{}, saved: map[event.Producer][]runs.Range{}, save: save,
		}
		cut.note.Level = max(wire.LevelField(applied.Level()), noteOf(earlier).Level)
		for p := range applied.Producers(event.Producer{}, true) {
			cut.add(&wire.GivenUpEpoch{Enrolled: p.Enrolled, Seq: uint64(p.Seq), State: p.State, Naming: draft.NamingOf(p, p.Runs)})
		}
		var inherited map[event.Producer]bool
		for e := range entries {
			if !e.Part {
				cut.take(e)
				continue
			}
			if inherited == nil {
				inherited = cut.inherit(givenUpIn(earlier))
			}
			var part wire.Entry
			draft.Must(proto.Unmarshal(e.Data, &part))
			cut.keepAll(part.Batches, &part, inherited)
		}
		cut.savePart() // even an empty one, as epochs may have left with no more events
		for id, e := range cut.epochs {
			e.Saved = runs.Union(cut.saved[id]).Through(event.Seq(e.Seq)).Wire()
			e.Partial = !cut.named[id] && !e.State.Left()
		}
		for _, e := range givenUpIn(earlier) {
			cut.add(&wire.GivenUpEpoch{Enrolled: e.Enrolled, Seq: e.Seq, State: e.State})
		}
		for _, id := range slices.SortedFunc(maps.Keys(cut.seen), event.Producer.Compare) {
			// If the epoch is still unknown, the damage hid its enrolment. A notice with no kind says so.
			cut.add(&wire.GivenUpEpoch{Enrolled: &wire.Notice{Host: id.Host, Epoch: uint32(id.Epoch)}})
		}
		return marshal(&cut.note)
	}
}

func (cut *cutOff) add(e *wire.GivenUpEpoch) {
	if id := draft.ProducerOf(e.Enrolled); cut.epochs[id] == nil {
		cut.note.Epochs, cut.epochs[id], cut.named[id] = append(cut.note.Epochs, e), e, e.Naming != nil
	}
}

type landingAt struct {
	event.Producer
	first event.Seq
}

// take reads the next entry that is cut off, which may be unreadable.
func (cut *cutOff) take(from consensus.CutEntry) {
	e := new(entry.Entry)
	if from.Data == nil || e.Parse(from.Data) != nil {
		if !from.Applied {
			if cut.unread++; cut.unread == 1 {
				cut.suspect, cut.holeTerm = nil, from.Term
			}
			maps.DeleteFunc(cut.named, func(_ event.Producer, named bool) bool { return !named })
			maps.Copy(cut.paused, cut.named)
			clear(cut.named)
		}
		return
	}
	if e.Term != from.Term {
		return
	}
	if cut.tables.Follow(from.Index, e); from.Earlier {
		return
	}
	cut.note.Level = max(cut.note.Level, e.Level)
	if e.AfterNaming < cut.unread {
		cut.suspect, cut.paused = cut.paused, map[event.Producer]bool{}
	}
	if cut.unread > ledger.RecapReach || e.Term != cut.holeTerm && e.LevelAfter() < cell.FourthLevel { // whose leaders all keep the rule between terms
		cut.suspect = nil
	}
	for _, r := range e.Recaps {
		delete(cut.suspect, draft.ProducerOf(r.Enrolled))
	}
	for _, n := range e.Notices {
		if n.Departure != nil { // a departure stands for a recap
			delete(cut.suspect, draft.ProducerOf(n))
		}
	}
	cut.unread = 0
	var batches []*wire.Landing
	for _, b := range e.Landings {
		if id := (event.Producer{Host: string(b.Host), Epoch: b.Epoch}); b.Count > 0 {
			if known := cut.epochs[id]; cut.named[id] || cut.paused[id] || cut.suspect[id] && e.Recapped {
				cut.named[id], known.Seq = true, max(known.Seq, uint64(b.FirstSeq)+uint64(b.Count)-1)
			}
			var err error
			b.Repeated = nil
			if b.Block, err = b.Plain(); err == nil { // otherwise the damage has every copy of its definitions, and only its journal can land it
				batches = append(batches, b.Wire())
			}
		}
	}
	cut.keepAll(batches, &e.Entry, nil)
	if !from.Applied {
		cut.follow(e)
	}
}

// follow takes what an entry says of its epochs, besides their events.
func (cut *cutOff) follow(e *entry.Entry) {
	for _, b := range e.Landings {
		cut.seen[event.Producer{Host: string(b.Host), Epoch: b.Epoch}] = true
	}
	for _, n := range e.Namings {
		id := event.Producer{Host: n.Host, Epoch: event.Epoch(n.Epoch)}
		delete(cut.paused, id)
		delete(cut.suspect, id)
		if cut.seen[id] = true; cut.named[id] {
			known := cut.epochs[id]
			known.Naming = &wire.Naming{
				Runs: tableOf(known.Naming).Splice(tableOf(n)).Wire(), Closed: n.Closed, Owes: n.Owes, MaxSkewMs: max(known.Naming.MaxSkewMs, n.MaxSkewMs),
			}
		}
	}
	for _, n := range e.Notices {
		id := draft.ProducerOf(n)
		switch cut.seen[id] = true; {
		case n.Kind == wire.NoticeKind_NOTICE_ENROLLED && n.Naming == nil:
			cut.add(&wire.GivenUpEpoch{Enrolled: n, Naming: &wire.Naming{Runs: runs.Unnamed(n.JournalId).Wire()}})
		case n.Kind == wire.NoticeKind_NOTICE_ENROLLED:
			cut.add(&wire.GivenUpEpoch{Enrolled: n, Naming: n.Naming})
		case n.Kind == wire.NoticeKind_NOTICE_RETIRED:
			cut.leave(id, n.Departure, wire.State_STATE_RETIRED)
		case n.Kind == wire.NoticeKind_NOTICE_LOST:
			cut.leave(id, n.Departure, wire.State_STATE_LOST)
		case n.Kind == wire.NoticeKind_NOTICE_DROPPED:
			cut.leave(id, n.Departure, wire.State_STATE_DROPPED)
		}
	}
	for _, r := range e.Recaps {
		cut.learn(draft.ProducerOf(r.Enrolled), r)
	}
}

func (cut *cutOff) leave(id event.Producer, last *wire.Departure, state wire.State) {
	if cut.learn(id, last); cut.named[id] {
		cut.epochs[id].State = state
	}
}

// learn takes an epoch's names from a departure or a recap, if its runs reach back to the last seq that is known. last may be nil.
func (cut *cutOff) learn(id event.Producer, last *wire.Departure) {
	known := cut.epochs[id]
	if last != nil && !cut.named[id] {
		switch tail := tableOf(last.Naming); {
		case known == nil && tail[0].After == 0:
			known = &wire.GivenUpEpoch{Enrolled: last.Enrolled, Seq: last.Seq, Naming: last.Naming}
			known.Enrolled.Naming = &wire.Naming{Runs: last.Naming.Runs, MaxSkewMs: last.Naming.MaxSkewMs}
			cut.add(known)
		case known != nil && uint64(tail[0].After) <= known.Seq:
			last.Naming.Runs = tableOf(known.Naming).Splice(tail).Wire()
			known.Seq, known.Naming, cut.named[id] = last.Seq, last.Naming, true
		}
	}
}

// keepAll keeps the batches that an entry has of some epochs, or of all if only is nil.
func (cut *cutOff) keepAll(batches []*wire.Landing, from *wire.Entry, only map[event.Producer]bool) {
	if len(batches) == 0 {
		return
	}
	if (cut.part.AllKeyed != from.AllKeyed || cut.part.Level != from.Level) && len(cut.part.Batches) > 0 {
		cut.savePart()
	}
	cut.part.AllKeyed, cut.part.Level = from.AllKeyed, from.Level
	clues := map[landingAt]*wire.LandingClues{}
	for _, c := range from.Clues {
		clues[landingAt{event.Producer{Host: c.Host, Epoch: event.Epoch(c.Epoch)}, event.Seq(c.FirstSeq)}] = c
	}
	for _, b := range batches {
		if id := (event.Producer{Host: b.Host, Epoch: event.Epoch(b.Epoch)}); only == nil || only[id] {
			cut.keep(b, clues[landingAt{id, event.Seq(b.FirstSeq)}])
		}
	}
}

// inherit takes over the epochs about which an earlier recovery's note knows more, because that recovery's parts had yet to land. It
// passes over a host that has since landed other events, as those may be retries of the events in the parts.
func (cut *cutOff) inherit(earlier []*wire.GivenUpEpoch) map[event.Producer]bool {
	old, movedOn, taken := runs.Set{}, map[string]bool{}, map[event.Producer]bool{}
	for _, e := range earlier {
		old.AddAll(namesOf(e))
	}
	for id, e := range cut.epochs {
		movedOn[id.Host] = movedOn[id.Host] || len(namesOf(e).Without(old)) > 0
	}
	for _, e := range earlier {
		id := draft.ProducerOf(e.Enrolled)
		if e.Naming == nil || movedOn[id.Host] {
			continue
		}
		switch known := cut.epochs[id]; {
		case known == nil:
			cut.add(e)
		case known.Seq > e.Seq || known.State.Left() || known.Naming.Closed,
			uint64(tableOf(known.Naming).Shared(tableOf(e.Naming))) < known.Seq:
			continue
		default:
			known.Seq, known.State, known.Naming = e.Seq, e.State, e.Naming
		}
		taken[id], cut.named[id] = true, !e.Partial
	}
	return taken
}

func namesOf(e *wire.GivenUpEpoch) runs.Set {
	if e.Naming == nil {
		return nil
	}
	return tableOf(e.Naming).Names(runs.Between(0, event.Seq(e.Seq)))
}

func (cut *cutOff) keep(b *wire.Landing, clues *wire.LandingClues) {
	if clues != nil {
		cut.part.Clues, cut.bytes = append(cut.part.Clues, clues), cut.bytes+proto.Size(clues)
	}
	cut.part.Batches = append(cut.part.Batches, b)
	cut.bytes, cut.weight = cut.bytes+proto.Size(b), cut.weight+block.Weight(b.Block)
	if cut.bytes >= draft.LiveBytes || cut.weight >= draft.MostWeight {
		cut.savePart()
	}
}

func (cut *cutOff) savePart() {
	if cut.save != nil && cut.save(marshal(&cut.part)) {
		for _, b := range cut.part.Batches {
			id, after := event.Producer{Host: b.Host, Epoch: event.Epoch(b.Epoch)}, event.Seq(b.FirstSeq-1)
			if saved := cut.saved[id]; len(saved) > 0 && saved[len(saved)-1].Through == after {
				saved[len(saved)-1].Through += event.Seq(b.Count)
			} else {
				cut.saved[id] = append(saved, runs.Range{After: after, Through: after + event.Seq(b.Count)})
			}
		}
	} else {
		cut.save = nil
	}
	cut.part.Batches, cut.part.Clues, cut.bytes, cut.weight = nil, nil, 0, 0
}

func marshal(m proto.Message) []byte {
	data, err := proto.Marshal(m)
	draft.Must(err)
	return data
}

// tableOf returns the runs of a naming that a ledger has accepted.
func tableOf(n *wire.Naming) runs.Table {
	table, err := runs.TableOf(n.Runs)
	draft.Must(err)
	return table
}

func noteOf(note []byte) *wire.GivenUp {
	all := new(wire.GivenUp)
	draft.Must(proto.Unmarshal(note, all))
	return all
}

func givenUpIn(note []byte) []*wire.GivenUpEpoch { return noteOf(note).Epochs }
