package intake

import (
	"iter"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/block"
	"github.com/larchpoint/plimsoll/internal/format/entry"
	"github.com/larchpoint/plimsoll/internal/format/runs"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store/consensus"
	"github.com/larchpoint/plimsoll/internal/store/draft"
	"github.com/larchpoint/plimsoll/internal/store/enrol"
)

// cutOff is what is known of the entries that a recovery cuts off. The applied state is exact, whatever is
// damaged before it. Later damage may hide a naming of any epoch, and an event that lands under a wrong name
// can land again. So such damage ends what is known of every epoch so far, until a recap or departure says that again.
// But an epoch is known again from its next landing if the next entry shows that the damage hid no naming, or that
// landing shows that it hid none of this epoch.
type cutOff struct {
	note   wire.GivenUp
	epochs map[event.Producer]*wire.GivenUpEpoch
	named  map[event.Producer]bool // its names are still known
	seen   map[event.Producer]bool // an entry after the applied state speaks of it

	unread uint32                  // the entries since the last that could be read
	paused map[event.Producer]bool // its names would be known, but not its seq
	// The same for those that the last hole may have named, while their next landings can show that it did not.
	suspect  map[event.Producer]bool
	holeTerm uint64 // of its first entry

	saved         map[event.Producer][]runs.Range
	save          func([]byte) bool // nil once it has failed
	part          wire.Entry
	bytes, weight int
}

// GiveUp implements consensus.App. The note is a wire.GivenUp, and a part is a wire.Entry with only batches, their clues and their level.
func (c *Core) GiveUp(earlier []byte) func(iter.Seq[consensus.CutEntry], func([]byte) bool) []byte {
	applied := c.applied.Snapshot()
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
			e.Partial = !cut.named[id] && e.State != wire.State_STATE_RETIRED && e.State != wire.State_STATE_LOST
		}
		for _, e := range givenUpIn(earlier) {
			cut.add(&wire.GivenUpEpoch{Enrolled: e.Enrolled, Seq: e.Seq, State: e.State})
		}
		for _, id := range slices.SortedFunc(maps.Keys(cut.seen), event.Producer.Compare) {
			// If it is still unknown, the damage hid its enrolment. A notice of no kind says so.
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
	cut.note.Level = max(cut.note.Level, e.Level)
	if e.AfterNaming < cut.unread {
		cut.suspect, cut.paused = cut.paused, map[event.Producer]bool{}
	}
	if cut.unread > draft.RecapReach || e.Term != cut.holeTerm {
		cut.suspect = nil
	}
	for _, r := range e.Recaps {
		delete(cut.suspect, draft.ProducerOf(r.Enrolled))
	}
	for _, n := range e.Notices {
		if n.Departure != nil { // it stands for the recap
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
			batches = append(batches, b.Wire())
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

// learn takes an epoch's names from a departure or recap, which may be nil, if that reaches back to what is known.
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

// inherit takes over the epochs of which an earlier note knows more, as its parts had yet to land. It passes
// over a host that has since landed other events, which may be retries of those.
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
		case known.Seq > e.Seq || known.State == wire.State_STATE_RETIRED || known.State == wire.State_STATE_LOST || known.Naming.Closed,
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

// tableOf is for a naming that a ledger has taken.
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

// enrolGivenUp enrols again the producers that only the entries after a survivor's damage had. Each then
// holds the watermark until its events have landed again, or it is declared lost.
func (c *Core) enrolGivenUp(d *draft.Draft, note []byte) {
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
			c.lose(d, p, "cell recover", "it was declared lost in entries that a recovery gave up")
		}
	}
	for _, id := range hidden { // last, as they take new numbers
		enrol.StandIn(d, id)
	}
}
