package shipper

import (
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal"
	"github.com/larchpoint/plimsoll/internal/format/block"
	"github.com/larchpoint/plimsoll/internal/format/generation"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// Numbering turns a host's live blocks into numbered ones. It outlasts a connection, and is in no file. The zero value is ready.
//
// Each welcome says how many of the generation's definitions have landed, and the host goes on from there. Whenever the
// store has others, as after a restart, an adoption or a new epoch, the next block begins a generation.
type Numbering struct {
	encoder generation.Encoder
	// life is how long the store lets a generation last, and began is the boot time from which the present one counts.
	life, began time.Duration
	// sent is the last event that was numbered on this connection. A refusal also discards the batches that the leader had
	// queued, so nothing is numbered until the events up to refused have landed.
	sent, refused, landed event.Seq
	epoch                 uint32
}

// Hear takes every message from the store.
func (n *Numbering) Hear(down *wire.Down) {
	if kind := down.Refusal.GetKind(); kind == wire.RefusalKind_REFUSAL_RESYNC || kind == wire.RefusalKind_REFUSAL_BAD_BATCH {
		n.refused = max(n.refused, n.sent)
	}
	if down.Standing != nil {
		n.life, n.landed = time.Duration(down.GenerationMs)*time.Millisecond, event.Seq(down.Standing.Seq)
	}
	if w := down.Welcome; w != nil {
		if w.Epoch != n.epoch {
			n.epoch, n.refused = w.Epoch, 0
		}
		n.sent = 0
		n.encoder.Resume(generation.Mark{Bytes: w.DefinedBytes, CRC: w.DefinedCrc})
	}
}

var glimpses = sync.Pool{New: func() any { return new(block.Glimpse) }}

// Number gives a batch a numbered block, if that is allowed and saves bytes. It leaves a batch that has an event before from.
// The batch has an ordinary block, unless its events are given. An error is a fault in this program, which has
// been caught: the batch is as it was, and can be sent in an ordinary block.
func (n *Numbering) Number(b *wire.Batch, events *event.Columns, from event.Time, now time.Duration) error {
	first := event.Seq(b.FirstSeq)
	if n.life == 0 || b.Count == 0 || b.Count > generation.MaxEvents || b.Backlog || n.landed < n.refused {
		return nil
	}
	if events == nil {
		const mostStreamBytes = 256 << 10 // so that a block of very wide events takes little memory here
		decoded := glimpses.Get().(*block.Glimpse)
		defer glimpses.Put(decoded)
		if _, err := block.ViewSmall(b.Block, decoded, mostStreamBytes); err != nil {
			return nil
		}
		events = &decoded.Columns
	}
	if slices.Min(events.Times) < from || !gainsByNumbers(events) {
		return nil
	}
	expired := n.encoder.Begun() && now-n.began >= n.life
	if expired {
		n.encoder.Begin()
	}
	numbered, err := n.encoder.Append(nil, first, events)
	if errors.Is(err, generation.ErrUnfit) {
		return nil
	} else if err != nil {
		return err
	}
	if generation.Begins(numbered) {
		n.began = now
		if !expired { // a whole cell may be beginning now, and should not begin again together
			n.began -= time.Duration(b.Sum % uint64(n.life*7/8+1))
		}
	}
	b.Block, n.sent = numbered, first+event.Seq(b.Count)-1
	return nil
}

// gainsByNumbers weighs the shapes that a numbered block leaves out against what only an ordinary block compresses.
func gainsByNumbers(events *event.Columns) bool {
	const perShape, perEvent, uuidBytes = 48, 1, 16
	lost := perEvent * (events.Len() + len(events.Amounts))
	for i := range events.IDs.Ends {
		if id := events.IDs.At(i); len(id) != uuidBytes {
			lost += len(id) / 2
		}
	}
	return perShape*len(events.Shapes) > lost
}

// giveBlock gives a batch its events. It leaves in an ordinary block whatever the store may have to read: a guest's
// events, those among which a run ends, and those that go by grants while the frontier can soon pass them.
func (s *Shipper) giveBlock(b *wire.Batch, events *journal.Batch, now clock.Now) {
	b.Block = events.Block
	if s.owner && s.j.State().Enrolment.Runs.RunEnd(event.Seq(b.FirstSeq)) >= events.End.Seq {
		from := event.Unset
		if b.ByGrant {
			from = s.j.Time(now).Add(BacklogAge).Window(s.closing.window)
		}
		if err := s.numbering.Number(b, events.Unencoded(), from, now.Boot); err != nil && s.opt.OnFault != nil {
			s.opt.OnFault(err)
		}
	}
	if b.Block == nil {
		events.Encode()
		b.Block = events.Block
	}
}
