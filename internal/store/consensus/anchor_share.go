package consensus

import (
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/internal/store/datadir"
	"github.com/larchpoint/plimsoll/internal/store/record"
)

// A replica that has copied the log has no state from before its peer's checkpoint, so it asks for an anchor too.

const wantAnchorEvery = 2 * time.Second

// servingAnchors is the indexes at which an anchor would serve.
func (c *Core) servingAnchors() (want span, lacks bool) {
	want = span{c.dir.Base().Index, max(c.firstUnread(), 1) - 1}
	serves := func(at datadir.Position) bool { return at.Index <= want.To && c.dir.Joins(at) }
	return want, want.From <= want.To && !slices.ContainsFunc(append(c.anchors[:], datadir.Position{}), serves)
}

func (c *Core) askForAnchor() {
	up := slices.DeleteFunc(slices.Clone(c.roster.Members), func(m datadir.Member) bool { return c.heard(m) == nil })
	if want, lacks := c.servingAnchors(); lacks && len(up) > 0 && !c.short(c.space) {
		c.anchorsAsked++
		c.send(up[c.anchorsAsked%len(up)].Addr, &Message{kind: record.WantAnchor, span: want})
	}
}

func (c *Core) sendAnchor(addr string, want span) {
	slot := slices.IndexFunc(c.anchors[:], func(at datadir.Position) bool { return at.Index > 0 && want.From <= at.Index && at.Index <= want.To })
	if slot < 0 || c.raft == nil || c.sharing {
		return
	}
	var cp *datadir.Checkpoint
	c.chore(&c.sharing, func() (err error) {
		cp, err = c.dir.ReadAnchor(slot)
		return err
	}, func(err error) {
		if err == nil && c.raft != nil {
			c.sendInParts(addr, record.Anchor, cp)
		}
	})
}

func (c *Core) receiveAnchor(part *datadir.Checkpoint) {
	cp, whole := joinParts(&c.arrivingAnchor, part)
	if whole && c.raft != nil && !c.anchoring && !c.dropping {
		c.keepAnchor(cp)
	}
}

// keepAnchor saves one that is no checkpoint of this replica's, if it would serve where none does.
func (c *Core) keepAnchor(cp *datadir.Checkpoint) {
	if want, lacks := c.servingAnchors(); !lacks || cp.At.Index == 0 || cp.At.Index > want.To || !c.dir.Joins(cp.At) {
		return
	}
	// It keeps the older of its own, which will be the first to serve.
	slot := 0
	if c.dir.Joins(c.anchors[0]) && (!c.dir.Joins(c.anchors[1]) || c.anchors[0].Index < c.anchors[1].Index) {
		slot = 1
	}
	var at datadir.Position
	c.chore(&c.anchoring, func() error {
		at = c.dir.SaveAnchor(slot, cp)
		return nil
	}, func(error) { c.anchors[slot] = at })
}
