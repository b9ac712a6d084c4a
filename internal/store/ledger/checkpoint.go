package ledger

import (
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/crc"
	"github.com/larchpoint/plimsoll/internal/format/entry"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store/departed"
)

// Version 1 has no runs, and reads as one run for each epoch. Version 2 has no conditional fence, drop
// or checksums of runs, which a release that reads no later one would lose.
// Version 4 is for a cell above level 1, which a release that knows no levels must not open. It keeps the departed producers apart.
const firstLevelVersion, checkpointVersion = 3, 4

// departedField is the number of wire.LedgerState.Departed.
const departedField = 41

// Checkpoint encodes the ledger. Equal ledgers give equal bytes.
func (l *Ledger) Checkpoint() []byte { return l.Snapshot().Checkpoint() }

// Checkpoint encodes the snapshot.
func (s *Snapshot) Checkpoint() []byte {
	if s.Level() == cell.FirstLevel {
		return crc.Seal(s.encode(firstLevelVersion, true))
	}
	// The rows are appended as a field by hand, so that they are copied only once.
	data := protowire.AppendTag(s.encode(checkpointVersion, false), departedField, protowire.BytesType)
	data = protowire.AppendVarint(data, uint64(s.departed.Size()))
	data = slices.Grow(data, s.departed.Size()+crc.Size)
	return crc.Seal(s.departed.AppendTo(data))
}

// encode writes one producer at a time, so that the departed are never all decoded. Messages that follow each other read as one.
func (s *Snapshot) encode(version byte, withDeparted bool) []byte {
	data := appendMessage([]byte{version}, s.rest)
	one := &wire.LedgerState{Producers: make([]*wire.LedgerProducer, 1)}
	var room grantMessages
	for p := range s.Producers(event.Producer{}, withDeparted) {
		one.Producers[0] = p.storedIn(&room)
		data = appendMessage(data, one)
	}
	return data
}

// Restore decodes a checkpoint.
func Restore(data []byte) (*Ledger, error) {
	body, intact := crc.Open(data)
	switch {
	case !intact || len(body) == 0:
		return nil, errors.New("the ledger's checkpoint fails its checksum")
	case data[0] < 1 || data[0] > checkpointVersion:
		return nil, fmt.Errorf("the ledger's checkpoint has format version %d, and this release reads up to version %d", data[0], checkpointVersion)
	}
	var state wire.LedgerState
	if err := proto.Unmarshal(body[1:], &state); err != nil {
		return nil, fmt.Errorf("the ledger's checkpoint: %w", err)
	}
	if state.Level > cell.HighestLevel {
		return nil, fmt.Errorf("the ledger's checkpoint is of level %d, and this release reads up to level %d", state.Level, cell.HighestLevel)
	}
	return fromState(&state)
}

// Clone returns a ledger that changes independently of l.
func (l *Ledger) Clone() *Ledger {
	s := l.Snapshot()
	clone, err := fromState(s.rest)
	if err != nil {
		panic("ledger: " + err.Error())
	}
	clone.departed, clone.generations = s.departed, l.generations
	clone.generations.beginnings = slices.Clone(l.generations.beginnings)
	clone.generations.spacing.sizes = slices.Clone(l.generations.spacing.sizes)
	for _, p := range s.members {
		if err := clone.insert(p); err != nil {
			panic("ledger: " + err.Error())
		}
	}
	return clone
}

// state leaves out the producers. It shares the messages that the ledger holds, none of which is ever changed.
func (l *Ledger) state() *wire.LedgerState {
	s := &wire.LedgerState{
		Watermark: int64(l.watermark), CellClock: int64(l.clock), Life: l.life, Unconfirmed: l.unconfirmed, DroppedBy: l.droppedBy,
		Losses: slices.Clone(l.losses), Readers: l.Readers(), Marks: slices.Clone(l.marks), Bills: l.billParts, Frontier: int64(l.frontier),
		Kept: l.kept, Clocks: l.clocks, Level: wire.LevelField(l.level), Databases: l.databases, Unprefixed: l.unprefixed,
		Cutoff: int64(l.cutoff.at), Late: l.cutoff.lateWire(),
	}
	for _, w := range l.open {
		s.Open = append(s.Open, w.Wire())
	}
	return s
}

func fromState(s *wire.LedgerState) (*Ledger, error) {
	l := New()
	l.level = wire.LevelOf(s.Level)
	l.watermark, l.clock, l.life, l.unconfirmed = event.Time(s.Watermark), event.Time(s.CellClock), s.Life, s.Unconfirmed
	l.frontier, l.droppedBy, l.kept, l.clocks = event.Time(s.Frontier), s.DroppedBy, s.Kept, s.Clocks
	l.databases, l.unprefixed = s.Databases, s.Unprefixed
	l.cutoff = cutoff{at: event.Time(s.Cutoff), late: entry.Tally(s.Late)}
	l.losses, l.marks = slices.Clone(s.Losses), slices.Clone(s.Marks)
	if err := l.restoreProducers(s); err != nil {
		return nil, fmt.Errorf("the ledger's checkpoint: %w", err)
	}
	for _, b := range s.Bills {
		l.takeBills(b)
	}
	for _, w := range s.Open {
		l.open = Merge(l.open, windowOf(w, w.FirstIndex))
	}
	for _, r := range s.Readers {
		l.readers[r.Name] = r
	}
	return l, nil
}

func (l *Ledger) restoreProducers(s *wire.LedgerState) (err error) {
	if l.level == cell.FirstLevel && len(s.Departed) > 0 {
		return errors.New("it is of level 1, and has departed producers in the form of level 2")
	}
	var members []*Producer
	var left []departed.Row // versions 1 to 3 list these among the members
	for _, stored := range s.Producers {
		p, err := producerOf(stored)
		switch {
		case err != nil:
			return err
		case p.Epoch == 0:
			return fmt.Errorf("a producer of host %q has no epoch", p.Host)
		case p.Left():
			left = append(left, intoRow(stored))
		default:
			members = append(members, p)
		}
	}
	if l.departed, err = departed.Load(departed.AppendRows(s.Departed, left)); err != nil {
		return err
	}
	for _, p := range members {
		if err := l.insert(p); err != nil {
			return err
		}
	}
	for _, p := range l.minimum {
		for r := range l.departed.Of(p.Host) { // findLimit needs these rows
			if _, err := decodeRow(r); err != nil {
				return err
			}
		}
		l.findLimit(p)
	}
	return nil
}
