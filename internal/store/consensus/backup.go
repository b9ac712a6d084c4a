package consensus

import (
	"iter"

	"github.com/larchpoint/plimsoll/internal/format/backup"
	"github.com/larchpoint/plimsoll/internal/store/datadir"
	"github.com/larchpoint/plimsoll/internal/store/record"
)

// Backup captures the applied state of a replica that serves. The function that it returns adds
// that state to b, and may run off the loop.
func (c *Core) Backup() func(b *backup.Checkpoint) {
	encode, ch, replicas := c.takeCheckpoint(), c.state.Charter, c.members.Addrs()
	unconfirmed := c.unconfirmed()
	return func(b *backup.Checkpoint) {
		cp := encode()
		b.Cell, b.Name, b.Window, b.Life, b.Published = ch.Cell, ch.Name, ch.Window, ch.Life, ch.Published
		b.Began, b.Unconfirmed = ch.Began, unconfirmed
		b.Earlier = map[uint64]uint64{}
		for _, life := range ch.Earlier {
			b.Earlier[life.ID] = life.LastIndex
		}
		b.Index, b.Replicas = cp.At.Index, replicas
		b.Charter, b.State = record.JSON(ch), cp.Encode()
	}
}

// Restore makes cfg.Dir the directory of a survivor, from which Recover can start a new life. See datadir.Restore.
func Restore(cfg Config, b *backup.Checkpoint, stretches iter.Seq2[*backup.Stretch, error]) error {
	return datadir.Restore(cfg.dirOptions(), newID(cfg.Rand), b, stretches)
}
