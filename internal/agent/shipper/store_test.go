package shipper

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/block"
	"github.com/larchpoint/plimsoll/internal/format/entry"
	"github.com/larchpoint/plimsoll/internal/format/runs"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store/celltime"
	"github.com/larchpoint/plimsoll/internal/store/consensus"
	"github.com/larchpoint/plimsoll/internal/store/intake"
	"github.com/larchpoint/plimsoll/internal/store/ledger"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// testStore is the real leader, with entries that commit at once. It fails the test if an event
// lands twice or late, or is billed in two lives.
type testStore struct {
	// retain, space and reserve, if set, make it a small store.
	retain  time.Duration
	space   int64
	reserve int64

	*world
	core      *intake.Core
	id        consensus.Identity
	index     uint64
	lead      time.Duration // of its boot-time clock, which passes the leader's short waits at once
	watermark event.Time
	landed    map[string]landing // by sandbox, which the tests make unique
	billed    map[string]landing // in the earlier life
	bills     runs.Set
	log       []*wire.Logged // the entries with batches that have not expired
	began     event.Time     // when the last of the others did
	tables    entry.Tables
	numbered  [][]byte // the numbered blocks that have landed
	readings  int      // how many requests the read service has had
}

type landing struct {
	epoch event.Epoch
	seq   event.Seq
	event.Event
}

// survivor is a replica's disk.
type survivor struct {
	checkpoint []byte
	index      uint64
	landed     map[string]landing
	log        []*wire.Logged
}

func newStore(w *world) *testStore {
	s := &testStore{world: w, began: start, id: consensus.Identity{Cell: 7, Name: "c", Window: time.Second, Life: 1}}
	s.restore(survivor{landed: map[string]landing{}})
	return s
}

func (s *testStore) now() event.Time { return start.Add(s.elapsed) }
func (s *testStore) clock() clock.Now {
	return clock.Now{Wall: s.now(), Boot: time.Hour + s.elapsed + s.lead}
}

func (s *testStore) ledger() *ledger.Ledger {
	l, _ := s.core.Ledger()
	return l
}

func (s *testStore) restore(from survivor) {
	s.core = intake.New(intake.Config{Reserve: s.reserve, Retain: cmp.Or(s.retain, 24*time.Hour), Replicas: func() []string { return []string{"a"} }})
	testkit.Check(s.t, s.core.Restore(s.id, from.index, from.checkpoint))
	s.index, s.landed, s.watermark = from.index, maps.Clone(from.landed), s.ledger().Watermark()
	s.log, s.tables = slices.Clone(from.log), entry.Tables{}
	s.core.Lead(s.id.Life, clock.Now{Wall: s.now()})
	s.commit()
}

func (s *testStore) survivor() survivor {
	return survivor{s.core.Checkpoint(), s.index, maps.Clone(s.landed), slices.Clone(s.log)}
}

// recover begins a life from an old disk. The biller had closed every sealed window.
func (s *testStore) recover(from survivor) {
	s.id.Life, s.id.Published = s.id.Life+1, max(s.watermark, s.id.Published)
	s.billed, s.bills = map[string]landing{}, runs.Set{}
	for name, at := range s.landed {
		if at.Time < s.closedBefore() {
			s.billed[name] = at
			s.bills.AddAll(s.ledger().Producer(producer(at.epoch)).Runs.Names(runs.Between(at.seq-1, at.seq)))
		}
	}
	for _, m := range s.copies {
		m.hangUp()
	}
	s.restore(from)
}

func (s *testStore) closedBefore() event.Time { return s.id.Published.Window(time.Second) }

func producer(epoch event.Epoch) event.Producer { return event.Producer{Host: "h", Epoch: epoch} }

// ask runs an operator's request.
func (s *testStore) ask(request func(done func(error), now clock.Now)) (err error) {
	request(func(e error) { err = e }, s.clock())
	s.hurry(5 * time.Millisecond)
	return err
}

func (s *testStore) giveBills() {
	bills := &wire.Bills{Names: s.bills.Wire(), Before: int64(s.closedBefore())}
	testkit.Check(s.t, s.ask(func(done func(error), now clock.Now) { s.core.TakeBills(bills, event.Unset, done, now) }))
}

// giveWord answers the first copy, which must have asked.
func (s *testStore) giveWord(epoch event.Epoch, through event.Seq) {
	word := cell.Word{Producer: producer(epoch), Through: through}
	_, asked, _ := strings.Cut(s.copies[0].s.Status().Problem, "--billed ")
	testkit.Must(fmt.Sscanf(asked, word.String()+"/%d/SEQ", &word.Ticket))
	testkit.Check(s.t, s.ask(func(done func(error), now clock.Now) { s.core.TakeWord(word, done, now) }))
}

func (s *testStore) confirm() { testkit.Check(s.t, s.ask(s.core.ConfirmRecovery)) }

func (s *testStore) fence(epoch event.Epoch) {
	testkit.Check(s.t, s.ask(func(done func(error), now clock.Now) { s.core.Fence(producer(epoch), "operator", done, now) }))
}

// lose declares an epoch lost, at a moment when none of its copies is connected.
func (s *testStore) lose(epoch event.Epoch) {
	for _, m := range s.copies {
		if m.epoch == epoch {
			m.hangUp()
		}
	}
	_ = s.ask(func(done func(error), now clock.Now) {
		s.core.DeclareLost(producer(epoch), "operator", "gone", done, now)
	}) // it may have left
}

func (s *testStore) holders() []cell.Holder { return testkit.Must(s.core.Watermark(s.clock())).HeldBy }

func (s *testStore) states() string {
	var all []string
	for _, p := range s.ledger().Epochs("h") {
		all = append(all, fmt.Sprintf("%s %d", stateName(p.Standing(0)), p.Seq))
	}
	return strings.Join(all, ", ")
}

// hurry commits what waits, as if some time had passed.
func (s *testStore) hurry(d time.Duration) {
	s.commit()
	s.lead += d
	s.commit()
}

func (s *testStore) commit() {
	for {
		pipeline := consensus.Pipeline{NextIndex: s.index + 1, CellClock: s.now(), Clocks: new(celltime.Keeper), Space: cmp.Or(s.space, math.MaxInt64)}
		data, _ := s.core.Propose(pipeline, s.clock())
		data = slices.Clone(data)
		if data == nil {
			return
		}
		e := new(wire.Entry)
		testkit.Check(s.t, proto.Unmarshal(data, e))
		s.index++
		s.expand(e, data)
		s.check(e)
		s.transcript.entry(e)
		if len(e.Batches) > 0 {
			s.log = append(s.log, &wire.Logged{Index: s.index, Entry: testkit.Must(proto.Marshal(e))})
		}
		s.core.Apply(s.index, s.id.Life, data, s.clock())
		s.watermark = event.Time(e.Watermark)
	}
}

// expand gives an entry ordinary blocks, as a replica does for a host that reads the log.
func (s *testStore) expand(e *wire.Entry, data []byte) {
	var parsed entry.Entry
	testkit.Check(s.t, parsed.Parse(data))
	s.tables.Follow(s.index, &parsed)
	for i, l := range parsed.Landings {
		e.Batches[i].Block = testkit.Must(l.Plain())
		if l.Table != nil {
			s.numbered = append(s.numbered, l.Block)
		}
	}
}

func (s *testStore) expire() { s.log, s.began = nil, s.now() }

// read answers a request of the read service with one frame.
func (s *testStore) read(request *wire.ReadRequest) *wire.ReadFrame {
	s.readings++
	from := testkit.Must(cell.ParseCursor(request.Cursor)).Index
	entries := slices.DeleteFunc(slices.Clone(s.log), func(l *wire.Logged) bool { return l.Index < from })
	return &wire.ReadFrame{Life: s.id.Life, Entries: entries, Done: true, LogBegan: int64(s.began)}
}

func (s *testStore) check(e *wire.Entry) {
	var c event.Columns
	for _, b := range e.Batches {
		if b.Count == 0 {
			continue
		}
		testkit.Check(s.t, block.Decode(b.Block, &c))
		for i, e := range c.All() {
			if first, twice := s.landed[e.Sandbox]; twice && (!s.wholeLives || first.Type == e.Type) || e.Time < s.watermark {
				s.t.Fatalf("%s lands in epoch %d at %v, with the watermark at %v; before: %+v", e.Sandbox, b.Epoch, e.Time, s.watermark, first)
			}
			if first, billed := s.billed[e.Sandbox]; billed && e.Time >= s.closedBefore() {
				s.t.Fatalf("%s lands at %v, and was billed as %+v", e.Sandbox, e.Time, first)
			}
			kept := e.Clone()
			s.landed[kept.Sandbox] = landing{event.Epoch(b.Epoch), event.Seq(b.FirstSeq) + event.Seq(i), kept}
		}
	}
}
