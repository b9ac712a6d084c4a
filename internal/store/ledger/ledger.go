// Package ledger is a cell's replicated state: the producer table, the watermark, the frontier, the cutoff, the open
// windows, declared losses and registered readers. It does not grow with the log.
//
// The leader builds an entry by calling Raise, Land, Name, ChangeGrants, Note, Force and Control on a copy that runs
// ahead of the log, and then Close, which writes the results into the entry. Every replica later calls Apply,
// which takes the same steps and must reach the same results.
//
// Invariants:
//
//  1. The watermark never falls, and is at or below the bound of every producer in the minimum.
//  2. A producer's bound never falls, and its events have seq 1, 2, … with no gap.
//  3. Every open window ends after the watermark.
//  4. No name lands twice, under one epoch of a host or under two. Package runs says what a name is.
//  5. The level never falls, and every entry states the level at which its batches land.
//
// A checkpoint is:
//
//	version (1) | wire.LedgerState | CRC-32C of the rest (4, big-endian)
package ledger

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/entry"
	"github.com/larchpoint/plimsoll/internal/format/runs"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store/departed"
)

const (
	// IdleLag is how far the watermark of a cell with no producers trails the cell clock, so that
	// the first host to enrol can be a little behind and still keep its events' times.
	IdleLag = time.Second
	// MaxReaders limits the registered readers.
	MaxReaders = 1024
	// maxSealed limits the manifests in one entry. After a long stall the watermark takes several.
	maxSealed = 16 << 10
)

// Ledger is the state after some entry. A step that returns an error has changed nothing,
// except for Apply. It is not safe for concurrent use.
type Ledger struct {
	level       int
	watermark   event.Time
	frontier    event.Time // Unset until it has been above the watermark
	cutoff      cutoff
	generations generations
	clock       event.Time             // the latest that an entry gave
	life        *wire.Life             // nil before the first entry
	unconfirmed bool                   // recovered, and the producer table may be missing some
	hosts       map[string][]*Producer // those in the minimum, by epoch
	departed    *departed.Table
	minimum     []*Producer
	bounds      []event.Time // of the minimum, in its order
	open        []Window     // by start
	losses      []*wire.Loss // and drops
	readers     map[string]*wire.ReaderPosition
	databases   []*wire.Database // it is replaced, and never changed
	unprefixed  bool
	droppedBy   string
	marks       []*wire.LedgerMark
	bills       Bills
	billParts   []*wire.Bills // as they came
	kept        *wire.Kept
	clocks      clocks
	// undeparted is the billed events whose runs no departed producer has. It is nil until BilledStrangers needs it.
	undeparted runs.Set
	decoded    decodedHost
}

// New returns the ledger of a cell with no entries.
func New() *Ledger {
	return &Ledger{level: cell.FirstLevel, hosts: map[string][]*Producer{}, departed: departed.New(), readers: map[string]*wire.ReaderPosition{}}
}

// Watermark is a time before which no event will ever land.
func (l *Ledger) Watermark() event.Time { return l.watermark }

// Clock is the latest cell clock that an entry gave.
func (l *Ledger) Clock() event.Time { return l.clock }

// Life is the life that the log has reached, or nil before the first entry.
func (l *Ledger) Life() *wire.Life { return l.life }

// Unconfirmed reports whether the watermark waits for an operator to confirm a recovery.
func (l *Ledger) Unconfirmed() bool { return l.unconfirmed }

// Floor is the floor of a producer that enrols now.
func (l *Ledger) Floor() event.Time {
	return max(l.watermark, l.frontier, event.Time(l.life.GetPublished()))
}

// Readers returns the registered readers by name.
func (l *Ledger) Readers() []*wire.ReaderPosition {
	return slices.SortedFunc(maps.Values(l.readers), func(a, b *wire.ReaderPosition) int { return cmp.Compare(a.Name, b.Name) })
}

// DroppedBy names the biller that has dropped the cell, which then enrols nobody. It is empty if none has.
func (l *Ledger) DroppedBy() string { return l.droppedBy }

// Kept returns the epochs of which a recovery's survivor keeps events. The caller must not change them.
func (l *Ledger) Kept() []*wire.KeptEpoch { return l.kept.GetEpochs() }

// Control makes a change that readers do not see.
func (l *Ledger) Control(c *wire.Control) error {
	switch change := c.Change.(type) {
	case *wire.Control_SetReader:
		if l.readers[change.SetReader.Name] == nil && len(l.readers) >= MaxReaders {
			return fmt.Errorf("the cell has %d registered readers, which is the limit", MaxReaders)
		}
		l.readers[change.SetReader.Name] = change.SetReader
	case *wire.Control_DeleteReader:
		delete(l.readers, change.DeleteReader)
	case *wire.Control_Database:
		return l.keepDatabase(change.Database)
	case *wire.Control_DroppedBy:
		l.droppedBy = change.DroppedBy
	case *wire.Control_BeginLife:
		before, lostCuts, another := l.life.GetPublishedBefore(), l.life.GetLostCuts(), change.BeginLife.Id != l.life.GetId()
		if another {
			before, lostCuts = l.life.GetPublished(), l.lostCuts()
			l.EndGenerations(event.MaxTime + 1) // its entry has no batch, unlike one that states the life again
		}
		l.setUnconfirmed(l.life != nil || change.BeginLife.Published != 0)
		l.life = &wire.Life{Id: change.BeginLife.Id, Published: max(change.BeginLife.Published, l.life.GetPublished()), PublishedBefore: before, LostCuts: lostCuts}
		if !change.BeginLife.KeepsBills {
			l.forgetBills(another)
		}
		l.forgetGrants()
	case *wire.Control_Bills:
		l.takeBills(change.Bills)
	case *wire.Control_Kept:
		l.kept = change.Kept
	case *wire.Control_Clocks:
		l.clocks = l.clocks.with(change.Clocks)
	case *wire.Control_ConfirmRecovery:
		l.setUnconfirmed(false)
	default:
		return errors.New("unknown control")
	}
	return nil
}

// Close ends entry e, whose other steps have been taken. It counts e.Added, takes e.Frontier and e.Cutoff, advances the
// watermark, and sets e's level, watermarks, cutoffs, cuts, lookback, sealed windows and losses.
func (l *Ledger) Close(index uint64, e *wire.Entry, window time.Duration) error {
	if err := l.checkCutoff(e, window); err != nil {
		return err
	}
	if err := l.count(index, e.Added, window); err != nil {
		return err
	}
	if err := l.raiseFrontier(event.Time(e.Frontier), event.Time(e.CellClock), window); err != nil {
		return err
	}
	before := l.watermark
	l.clock = max(l.clock, event.Time(e.CellClock))
	l.mark(index, window)
	e.Lookback = l.generations.close(index, l.clock)
	switch {
	case l.unconfirmed:
	case len(l.minimum) > 0:
		l.watermark = l.LowestBound()
	default:
		l.watermark = max(before, l.clock.Add(-IdleLag))
	}
	if len(l.open) > maxSealed {
		l.watermark = min(l.watermark, l.open[maxSealed].Start)
	}
	e.Level, e.WatermarkBefore, e.Watermark = wire.LevelField(l.level), int64(before), int64(l.watermark)
	l.cut(e, window)
	e.Sealed, e.Losses = l.seal(before.Window(window), l.watermark.Window(window))
	if end := before.Window(window).Add(window); end <= min(l.watermark, event.Time(l.life.GetPublished())) {
		e.SealedBefore = l.life.Published
	}
	return nil
}

// Apply takes the steps of a committed entry that is not void, and checks the leader's results.
// It keeps parts of e, but no block. After an error the ledger must not be used.
func (l *Ledger) Apply(index uint64, e *entry.Entry, window time.Duration) error {
	if err := l.takeLevel(&e.Entry); err != nil {
		return err
	}
	l.generations.endWhile(func(b beginning) bool { return b.index < e.DefinedFrom(index) })
	uncounted := uint64(e.Events)
	for i := range e.Landings {
		if err := l.Land(&e.Landings[i]); err != nil {
			return err
		}
	}
	for _, w := range e.Added {
		uncounted -= w.Events
	}
	if uncounted != 0 {
		return errors.New("its windows do not add up to its batches")
	}
	for _, n := range e.Namings {
		if err := l.Name(n); err != nil {
			return err
		}
	}
	for _, c := range e.Grants {
		if err := l.ChangeGrants(c, window); err != nil {
			return err
		}
	}
	for _, n := range e.Notices {
		if err := l.Note(n); err != nil {
			return err
		}
	}
	for _, n := range e.Forced {
		l.Force(n)
	}
	for _, c := range e.Controls {
		if err := l.Control(c); err != nil {
			return err
		}
	}
	own := wire.Entry{CellClock: e.CellClock, Added: e.Added, Frontier: e.Frontier, Cutoff: e.Cutoff}
	if err := l.Close(index, &own, window); err != nil {
		return err
	}
	l.markLookback(index, e)
	if own.WatermarkBefore != e.WatermarkBefore || own.Watermark != e.Watermark {
		return fmt.Errorf("it moves the watermark from %d to %d, and the ledger from %d to %d",
			e.WatermarkBefore, e.Watermark, own.WatermarkBefore, own.Watermark)
	}
	if !equal(own.Sealed, e.Sealed) || !equal(own.Losses, e.Losses) || own.SealedBefore != e.SealedBefore {
		return errors.New("its manifests differ from the ledger's")
	}
	if own.Cuts != nil { // Passed and Late go by the bounds, which an Unwinding can only estimate
		own.Cuts.Passed = e.Cuts.GetPassed()
	}
	if own.CutoffBefore != e.CutoffBefore || own.Cutoff != e.Cutoff || !proto.Equal(own.Cuts, e.Cuts) {
		return errors.New("its cutoff or cuts differ from the ledger's")
	}
	return nil
}

func equal[M proto.Message](a, b []M) bool {
	return slices.EqualFunc(a, b, func(x, y M) bool { return proto.Equal(x, y) })
}
