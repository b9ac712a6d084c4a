package archive

import (
	"context"
	"slices"

	"github.com/larchpoint/plimsoll/internal/format/backup"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

// fewStretches are given up together, since halving them again would gain little.
const fewStretches = 4

// makeRoom deletes some of the log that is older than Retain at a checkpoint which is not saved yet. The newest
// saved checkpoint keeps what it cannot be restored without.
func (t *checkpointTask) makeRoom(ctx context.Context, unsaved *backup.Checkpoint) error {
	saved, err := t.archive.Backup(ctx, func(error) {})
	if err != nil || saved.Life != unsaved.Life && unsaved.Unconfirmed {
		return err
	}
	spare := slices.DeleteFunc(saved.stretches, func(n stretchName) bool { return n.last >= saved.Essential() && n.first <= saved.Index })
	before := func(entry uint64) []stretchName {
		return slices.DeleteFunc(slices.Clone(spare), func(n stretchName) bool { return n.last >= entry })
	}
	next, end := saved.contents, unsaved.Retained
	if len(before(end)) == 0 && unsaved.Needed < unsaved.Recent {
		// The rest is kept for readers that are behind, the archiver among them. The cell still has it too.
		if end = unsaved.Recent; len(before(end)) > fewStretches {
			held := before(end)
			end = held[len(held)/2].last + 1
		}
		next.GivenUp = max(next.GivenUp, end)
		t.Log.Warn("the archive is full, so it gives up log that is older than --retain; a reader that is that far behind could not go on in a restored cell", "before_entry", end)
	}
	next.LogFrom = max(next.LogFrom, end)
	t.catalog = nil
	return t.deleteLog(ctx, before(end), next)
}

// deleteLog writes the contents that excuse the stretches as soon as there is room for that.
func (t *checkpointTask) deleteLog(ctx context.Context, stretches []stretchName, next contents) error {
	unwritten := t.archive.putJSON(ctx, t.archive.contentsKey(), next)
	for _, name := range stretches {
		if unwritten != nil && !disk.IsFull(unwritten) {
			break
		}
		if err := t.Bucket.Delete(ctx, t.archive.logDir()+name.String()); err != nil {
			return err
		}
		if unwritten != nil {
			unwritten = t.archive.putJSON(ctx, t.archive.contentsKey(), next)
		}
	}
	return unwritten
}
