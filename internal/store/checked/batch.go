// Package checked does the work that a leader must do for each event of a batch, and holds the result.
//
// Checking needs no shared state, so it runs off the replica's loop. The loop then decides from a Batch's few
// fields, and never decodes the events of a host that has only one journal. The invariants are:
//
//  1. A checked batch's block decodes to exactly Count events, whose running checksum goes from SumBefore to Sum.
//     A numbered block only states that checksum. Its host has verified it, and so does each reader that takes whole events.
//  2. The parts of a split batch follow one another and have the batch's events in order. No part's bound is above an event of a later part.
package checked

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/block"
	"github.com/larchpoint/plimsoll/internal/format/generation"
	"github.com/larchpoint/plimsoll/internal/format/varint"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store/fanout"
	"github.com/larchpoint/plimsoll/internal/store/ledger"
)

// Batch is a wire.Batch with what a Checker has found in its block.
type Batch struct {
	*wire.Batch
	// Earliest is the time of the earliest event, or event.MaxTime if there are no events.
	Earliest event.Time
	// Windows is what the events add to each window, in order of time.
	Windows []ledger.Window
	// Partial is true for each part of a split batch but the last. The host is acknowledged only after the last part.
	Partial bool
	// Digest identifies the block. It is set only if the host has sent copies of the block to followers.
	Digest fanout.Digest
	// Weight is the block.Weight of the block.
	Weight int
	// QueuedAt is the boot time at which the leader queued the batch.
	QueuedAt time.Duration

	// tenants is the result of earliestByTenant. It is set only if ByGrant is.
	tenants []byte
	// defined is the state after a numbered block that has definitions, until Checker.Pass.
	defined *generation.State
}

// Size is about the memory that b takes, and is at least what b adds to an entry.
func (b *Batch) Size() int {
	const fixed, perWindow = 64 + event.MaxHostBytes, 48
	size := fixed + len(b.Block) + perWindow*len(b.Windows)
	if b.Clues != nil {
		size += fixed + proto.Size(b.Clues)
	}
	return size
}

// Bare reports whether b is only a bound.
func (b *Batch) Bare() bool { return b.Count == 0 && !b.Seal }

// Continues reports whether b comes right after the event with this seq and running checksum.
func (b *Batch) Continues(seq event.Seq, sum event.Sum) bool {
	return event.Seq(b.FirstSeq) == seq+1 && event.Sum(b.SumBefore) == sum
}

// Follows reports whether b comes right after another batch.
func (b *Batch) Follows(before *Batch) bool {
	return b.Continues(event.Seq(before.FirstSeq+uint64(before.Count)-1), event.Sum(before.Sum))
}

// span is how far apart the first and last windows of b start.
func (b *Batch) span() time.Duration {
	if len(b.Windows) == 0 {
		return 0
	}
	return b.Windows[len(b.Windows)-1].Start.Sub(b.Windows[0].Start)
}

// Narrow leaves b with only count events, which follow its first skip events. It computes the checksum again from b.SumBefore.
// Check must follow.
func (b *Batch) Narrow(skip, count int) error {
	var all event.Columns
	if err := block.Decode(b.Block, &all); err != nil {
		return err
	}
	var some event.Builder
	for i, e := range all.All() {
		if skip <= i && i < skip+count {
			some.Add(e)
		}
	}
	if skip+count < all.Len() { // its bound held only after the last
		b.Bound = int64(event.Unset)
	}
	if count < all.Len() {
		b.Count, b.Block = uint32(count), block.Append(nil, &some.Columns)
	}
	b.Sum = uint64(event.Sum(b.SumBefore).After(event.Seq(b.FirstSeq), some.Fingerprints(nil)))
	return nil
}

// earliestByTenant encodes the tenant of each of the block's shapes, and the time of that shape's earliest event.
// Few batches are behind the frontier, so the result is seldom read, and a map would mostly be garbage.
func (s *scratch) earliestByTenant() []byte {
	c := &s.view.Columns
	s.earliest, s.tenants = s.earliest[:0], s.tenants[:0]
	for range c.Shapes {
		s.earliest = append(s.earliest, event.MaxTime)
	}
	for i, ref := range c.Refs {
		s.earliest[ref] = min(s.earliest[ref], c.Times[i])
	}
	for i, t := range s.earliest {
		s.tenants = binary.AppendUvarint(varint.AppendSized(s.tenants, c.Shapes[i].Tenant), uint64(t))
	}
	return slices.Clone(s.tenants)
}

// Granted refuses a batch of p if an event is behind the frontier and p has no grant for the event's tenant. That tenant's window may be final.
func (b *Batch) Granted(l *ledger.Ledger, p *ledger.Producer) error {
	if b.Earliest >= l.FloorForAll(p) {
		return nil
	}
	covered := b.tenants != nil
	for r := varint.NewReader(b.tenants); covered && r.Len() > 0; {
		tenant := r.Take(int(r.Uint()))
		covered = event.Time(r.Uint()) >= l.FloorFor(p, string(tenant))
	}
	if !covered {
		return fmt.Errorf("the batch at seq %d has an event behind the frontier for which %v has no grant", b.FirstSeq, p.Producer)
	}
	return nil
}
