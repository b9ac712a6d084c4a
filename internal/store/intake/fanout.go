package intake

import (
	"github.com/larchpoint/plimsoll/internal/format/entry"
	"github.com/larchpoint/plimsoll/internal/store/checked"
	"github.com/larchpoint/plimsoll/internal/store/draft"
	"github.com/larchpoint/plimsoll/internal/store/fanout"
	"github.com/larchpoint/plimsoll/internal/store/flow"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// copyTo lists the followers to which a session should copy its backlog.
func (c *Core) copyTo(s *Session, now clock.Now) []string {
	if t := c.term; t.copies != nil && t.backlog.WantsCopies(&s.account, &s.pulse, now) {
		return t.copies.InStep()
	}
	return nil
}

// awaitsCopies reports whether a backlog batch had better wait for the followers.
func (c *Core) awaitsCopies(b *checked.Batch, now clock.Now) bool {
	copies := c.term.copies
	if copies == nil || len(b.CopiedTo) == 0 {
		return false
	}
	return copies.Pauses() || now.Boot-b.QueuedAt < flow.CopyPatience && copies.Awaits(b.Digest, b.CopiedTo)
}

// copied is a landing of a draft whose block has copies.
type copied struct {
	landing int
	digest  fanout.Digest
}

// placeCopies tells the board where the encoded draft has those blocks.
func (d *filling) placeCopies(board *fanout.Board, data []byte) {
	if board == nil || len(d.copied) == 0 {
		return
	}
	offsets, err := entry.BlockOffsets(data)
	draft.Must(err)
	for _, b := range d.copied {
		board.Place(fanout.Piece{Digest: b.digest, Offset: offsets[b.landing], Size: len(d.Entry.Batches[b.landing].Block)})
	}
}
