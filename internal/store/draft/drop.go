package draft

import (
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store/ledger"
)

// droppedBy stands in the fence of a drop for who asked.
const droppedBy = "--fence-after"

// Drop fences p and takes it out of the minimum. The head ledger's FenceAfter for p must be above zero.
func (d *Draft) Drop(p *ledger.Producer) {
	d.fence(p, &wire.Notice{By: droppedBy})
	d.note(p, &wire.Notice{Kind: wire.NoticeKind_NOTICE_DROPPED, Loss: &wire.Loss{
		Host: p.Host, Epoch: uint32(p.Epoch), LandedSeq: uint64(p.Seq), From: int64(p.Bound), To: int64(max(p.Bound, d.CellClock)), Dropped: true,
	}})
}
