package shipper

import (
	"bytes"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/block"
	"github.com/larchpoint/plimsoll/internal/format/wire"
)

// modelStore is the ship protocol for one host, as plainly as it can be written. It fails the
// test if an event lands twice or late, or is billed in two lives.
type modelStore struct {
	t           *testing.T
	now         func() event.Time
	epochs      []*modelEpoch
	log         []*wire.Entry
	expired     int  // entries that a search can no longer read
	recovered   bool // so every new branch is doubtful
	recoveries  uint64
	sealed      event.Time // by the earlier life
	unconfirmed bool
	taken       uint32 // an epoch that the recovered cell has given to another journal
	watermark   event.Time
	landed      map[string]landing // by sandbox, which the tests make unique
	billed      map[string]landing // what the earlier life had landed
}

type modelEpoch struct {
	id       []byte
	floor    event.Time
	branch   *wire.Branch
	gap      *wire.Gap
	standing *wire.Standing
}

type landing struct {
	epoch event.Epoch
	seq   event.Seq
	event.Event
}

func refusal(kind wire.RefusalKind) *wire.Down {
	return &wire.Down{Refusal: &wire.Refusal{Kind: kind, Message: kind.String()}}
}

func (m *modelStore) standing(epoch uint32) *wire.Standing {
	st := proto.CloneOf(m.epochs[epoch-1].standing)
	st.Index = uint64(len(m.log))
	return st
}

// recover begins a life in which epoch 1 stands as given.
func (m *modelStore) recover(survivor *wire.Standing) {
	m.recoveries, m.sealed, m.unconfirmed = m.recoveries+1, m.watermark, true
	m.log, m.epochs[0].standing, m.watermark = nil, proto.CloneOf(survivor), event.Time(survivor.Bound)
	m.billed, m.landed = m.landed, map[string]landing{}
}

func (m *modelStore) hello(h *wire.Hello) *wire.Down {
	epoch := uint32(1 + slices.IndexFunc(m.epochs, func(e *modelEpoch) bool { return bytes.Equal(e.id, h.JournalId) }))
	if h.Epoch != 0 && h.Epoch == m.taken {
		down := refusal(wire.RefusalKind_REFUSAL_RENUMBER)
		down.Refusal.Life, down.Refusal.SealedBefore, down.Refusal.Watermark = 1+m.recoveries, int64(m.sealed), int64(m.watermark)
		return down
	}
	if epoch == 0 {
		later := m.epochs[min(int(h.SearchedEpoch), len(m.epochs)):]
		if h.Branch != nil && slices.ContainsFunc(later, func(e *modelEpoch) bool { return e.branch != nil }) ||
			h.BranchAhead && m.epochs[h.Branch.Epoch-1].standing.Seq > h.Branch.Seq {
			return refusal(wire.RefusalKind_REFUSAL_RESYNC)
		}
		floor, branch := max(m.watermark, 1), proto.CloneOf(h.Branch)
		if h.Epoch == 0 && !h.KeepTimes {
			floor = max(floor, m.sealed)
		}
		if branch != nil {
			branch.Doubtful = m.recovered
		}
		m.epochs = append(m.epochs, &modelEpoch{h.JournalId, floor, branch, h.Gap, &wire.Standing{Bound: int64(floor), State: wire.State_STATE_LIVE}})
		epoch = uint32(len(m.epochs))
	}
	if h.Fence {
		m.set(epoch, wire.State_STATE_FENCED)
	}
	w := &wire.Welcome{CellId: 7, Life: 1 + m.recoveries, Epoch: epoch, EnrolFloor: int64(m.epochs[epoch-1].floor)}
	w.Unconfirmed, w.SealedBefore = m.unconfirmed, int64(m.sealed)
	for i, e := range m.epochs {
		w.Epochs = append(w.Epochs, &wire.HostEpoch{Epoch: uint32(i + 1), Standing: m.standing(uint32(i + 1)), Branch: e.branch, Gap: e.gap, EnrolFloor: int64(e.floor)})
	}
	return &wire.Down{Welcome: w, Standing: m.standing(epoch), CellClock: int64(m.now())}
}

func (m *modelStore) set(epoch uint32, state wire.State) {
	if st := m.epochs[epoch-1].standing; !hasLeft(st) {
		st.State = state
	}
	low := event.MaxTime
	for _, e := range m.epochs {
		if !hasLeft(e.standing) {
			low = min(low, event.Time(e.standing.Bound))
		}
	}
	if low == event.MaxTime {
		low = m.now()
	}
	m.watermark = max(m.watermark, low)
}

// batch lands b, and returns the answer.
func (m *modelStore) batch(epoch uint32, b *wire.Batch) *wire.Down {
	st := m.epochs[epoch-1].standing
	if b != nil {
		var c event.Columns
		if b.Count > 0 {
			if err := block.Decode(b.Block, &c); err != nil {
				m.t.Fatal(err)
			}
		}
		if c.Len() != int(b.Count) || event.Sum(b.SumBefore).After(event.Seq(b.FirstSeq), c.Fingerprints(nil)) != event.Sum(b.Sum) {
			m.t.Fatalf("the batch at %d does not match its count or checksum", b.FirstSeq)
		}
		if hasLeft(st) || b.FirstSeq != st.Seq+1 || b.SumBefore != st.Sum || b.Count > 0 && slices.Min(c.Times) < event.Time(st.Bound) {
			return refusal(wire.RefusalKind_REFUSAL_RESYNC)
		}
		for i, e := range c.All() {
			if first, twice := m.landed[e.Sandbox]; twice || e.Time < m.watermark {
				m.t.Fatalf("%s lands in epoch %d at %v, with the watermark at %v; before: %+v", e.Sandbox, epoch, e.Time, m.watermark, first)
			}
			if first, had := m.billed[e.Sandbox]; had && first.Time < m.sealed && e.Time >= m.sealed {
				m.t.Fatalf("%s lands at %v, and was billed as %+v", e.Sandbox, e.Time, first)
			}
			kept := e.Clone()
			m.landed[kept.Sandbox] = landing{event.Epoch(epoch), event.Seq(b.FirstSeq) + event.Seq(i), kept}
		}
		st.Seq, st.Sum, st.Bound = st.Seq+uint64(b.Count), b.Sum, max(st.Bound, b.Bound)
		if b.Count > 0 {
			m.log = append(m.log, &wire.Entry{Batches: []*wire.Landing{{Host: "h", Epoch: epoch, FirstSeq: b.FirstSeq, Count: b.Count, Sum: b.Sum, Block: b.Block}}})
		}
		m.set(epoch, map[bool]wire.State{false: st.State, true: wire.State_STATE_RETIRED}[b.Seal])
	}
	return &wire.Down{Standing: m.standing(epoch), CellClock: int64(m.now()), Credit: 1 << 40}
}

func (m *modelStore) read(r *wire.ReadRequest) *wire.ReadFrame {
	from, err := cell.ParseCursor(r.Cursor)
	if err != nil {
		m.t.Fatal(err)
	}
	if !from.IsZero() && from.Index <= uint64(m.expired) {
		return &wire.ReadFrame{ErrorCode: string(cell.CursorExpired)}
	}
	frame := &wire.ReadFrame{Done: true, NextIndex: uint64(len(m.log) + 1)}
	for index := max(from.Index, uint64(m.expired+1)); index <= uint64(len(m.log)); index++ {
		data, _ := proto.Marshal(m.log[index-1])
		frame.Entries = append(frame.Entries, &wire.Logged{Index: index, Entry: data})
	}
	return frame
}
