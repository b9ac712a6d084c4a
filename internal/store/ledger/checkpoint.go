package ledger

import (
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/crc"
	"github.com/larchpoint/plimsoll/internal/format/wire"
)

// Version 1 has no runs, and reads as one run for each epoch. Version 2 has no conditional fence, drop
// or checksums of runs, which a release that reads no later one would lose.
// Version 4 is version 3 for a cell above level 1, which a release that knows no levels must not open.
const firstLevelVersion, checkpointVersion = 3, 4

// Checkpoint encodes the ledger. Equal ledgers give equal bytes.
func (l *Ledger) Checkpoint() []byte { return l.Snapshot().Checkpoint() }

// Checkpoint encodes the snapshot.
func (s *Snapshot) Checkpoint() []byte {
	for p := range s.Producers(event.Producer{}, true) {
		s.rest.Producers = append(s.rest.Producers, &wire.LedgerProducer{
			Enrolled: p.Enrolled, Standing: p.Standing(0), Naming: p.wire(), Grants: p.Grants.Wire(), RunEnds: p.runEnds,
			Inherited: int64(p.inherited),
		})
	}
	version := byte(checkpointVersion)
	if wire.LevelOf(s.rest.Level) == cell.FirstLevel {
		version = firstLevelVersion
	}
	data, err := proto.MarshalOptions{}.MarshalAppend([]byte{version}, s.rest)
	s.rest.Producers = nil
	if err != nil {
		panic("ledger: encoding a checkpoint: " + err.Error())
	}
	return crc.Seal(data)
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
	clone.departed = s.departed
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
		Kept: l.kept, Clocks: l.clocks, Level: wire.LevelField(l.level),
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
	l.losses, l.marks = slices.Clone(s.Losses), slices.Clone(s.Marks)
	for _, p := range s.Producers {
		names, err := namingOf(p.Naming, p.Enrolled.GetJournalId())
		if err != nil {
			return nil, fmt.Errorf("the ledger's checkpoint: %w", err)
		}
		err = l.insert(&Producer{
			Producer: event.Producer{Host: p.Enrolled.GetHost(), Epoch: event.Epoch(p.Enrolled.GetEpoch())},
			Enrolled: p.Enrolled, State: p.Standing.GetState(), IfIdle: p.Standing.GetIfIdle(), Adopted: p.Standing.GetAdopted(), naming: names, Grants: grantsOf(p.Grants),
			Seq: event.Seq(p.Standing.GetSeq()), Sum: event.Sum(p.Standing.GetSum()), Bound: event.Time(p.Standing.GetBound()), runEnds: p.RunEnds,
			inherited: event.Time(p.Inherited),
		})
		if err != nil {
			return nil, fmt.Errorf("the ledger's checkpoint: %w", err)
		}
	}
	for _, p := range l.minimum {
		l.findLimit(p)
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
