package checked

import (
	"errors"
	"fmt"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/block"
	"github.com/larchpoint/plimsoll/internal/format/generation"
	"github.com/larchpoint/plimsoll/internal/store/ledger"
)

// ErrNeedsOrdinary marks a sound numbered batch whose events can land only in an ordinary block. Its host sends them again in one.
var ErrNeedsOrdinary = errors.New("its events need an ordinary block")

// Resume gives the state that the first numbered block continues.
func (c Checker) Resume(landed generation.State) { c.generation.Store(&landed) }

// Pass says that a batch from ReceiveSmall is the next in its host's order, so that the one after it may use its definitions.
func (c Checker) Pass(b *Batch) {
	if b.defined != nil {
		c.generation.Store(b.defined)
		b.defined = nil
	}
}

// readNumbered checks a numbered block, and returns its events without their shapes.
func (c Checker) readNumbered(b *Batch, s *scratch) (*event.Columns, error) {
	head, err := generation.HeadOf(b.Block)
	if err != nil {
		return nil, err
	}
	after := *c.generation.Load()
	if err := after.Check(&head, &s.rows); err != nil {
		return nil, err
	}
	if event.Sum(b.SumBefore)+head.Share != event.Sum(b.Sum) {
		return nil, errChecksum
	}
	if generation.Preface(b.Block) != nil {
		b.defined = new(after)
	}
	b.Weight = block.Weight(b.Block)
	return &s.rows.Columns, nil
}

// Numbered reports whether b has a numbered block.
func (b *Batch) Numbered() bool { return generation.Is(b.Block) }

// FitsNumbered refuses a numbered batch of p that does not continue the producer's generation, or whose events the ledger would have to read.
func (b *Batch) FitsNumbered(l *ledger.Ledger, p *ledger.Producer) error {
	head, _ := generation.HeadOf(b.Block) // it has been checked
	switch {
	case !head.Continues(l.Generation(p).Mark):
		return fmt.Errorf("the batch at seq %d is of a generation that has ended: %w", b.FirstSeq, ErrNeedsOrdinary)
	case p.Runs.RunEnd(p.Seq+1) < p.Seq+event.Seq(b.Count):
		return fmt.Errorf("a run ends inside the batch at seq %d: %w", b.FirstSeq, ErrNeedsOrdinary)
	case b.Earliest < l.FloorForAll(p):
		return fmt.Errorf("the batch at seq %d is behind the frontier: %w", b.FirstSeq, ErrNeedsOrdinary)
	}
	return nil
}
