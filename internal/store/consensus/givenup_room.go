package consensus

import (
	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/store/seglog"
)

// copySize is how much a recovery would copy aside, if it kept the entries up to shared.
type copySize struct {
	shared    uint64
	bytes     int64
	known     bool
	measuring bool
}

// roomForParts is how much the parts may take. They need as much again in the log.
func (c *Core) roomForParts() int64 { return c.upkeep.Space() / 2 }

// checkRoomForParts refuses a recovery that would cut off readable events with no room to keep them.
// The events then stay in the log, until the operator has made room or forces the recovery.
func (c *Core) checkRoomForParts(shared uint64) error {
	head, cutEntries := c.toGiveUp(shared)
	if cutEntries == nil {
		return nil
	}
	mostParts := int64(head.Through-min(shared, c.restored.Index)) + int64(c.givenUp.Parts)
	if mostParts <= c.roomForParts()/seglog.MaxEntryBytes { // they fit even if each is as large as an entry can be
		return nil
	}
	size := &c.givenUp.size
	if !size.known || size.shared != shared {
		if !size.measuring {
			var bytes int64
			count := func(part []byte) bool { bytes += int64(len(part)); return true }
			note := c.app.GiveUp(c.givenUp.Note)
			c.chores.Run(&size.measuring, func() error { note(cutEntries, count); return nil }, func(error) {
				size.shared, size.bytes, size.known = shared, bytes, true
			})
		}
		return cell.Errorf(cell.Unavailable, "%s is measuring the events that follow its damage", c.cfg.Addr)
	}
	size.known = false // the log may have grown by the next try
	if size.bytes <= c.roomForParts() {
		return nil
	}
	const mebibyte = 1 << 20
	return cell.Errorf(cell.Conflict, "%s needs %d MiB free to keep the readable events that follow its damage, and has %d MiB: free some space or raise its --max-bytes, "+
		"or recover from the archive with --from. With --force it keeps what fits, and the rest is lost unless hosts still have it",
		c.cfg.Addr, 2*size.bytes/mebibyte+1, c.upkeep.Space()/mebibyte)
}
