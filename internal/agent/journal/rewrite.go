package journal

import (
	"github.com/larchpoint/plimsoll/internal/agent/journal/history"
	"github.com/larchpoint/plimsoll/internal/agent/journal/wal"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

// replaceSegment gives a closed segment the packer's content, in which events have other times. That is
// durable unless the disk is full. Only landing makes room then, so the content is kept in memory and
// ships from there, and no later segment can follow it until it has. A restart rewrites it again.
func (j *Journal) replaceSegment(s *wal.Segment, p *wal.Packer) error {
	rewrite, err := j.log.NewRewrite(s, p)
	if err != nil {
		return err
	}
	j.carrying = nil // what it has copied may have other times now
	err = j.writeSegment(rewrite)
	if disk.IsFull(err) && j.uncorrected == nil && rewrite.KeepInMemory() {
		return nil
	}
	return err
}

func (j *Journal) writeSegment(rewrite *wal.Rewrite) error {
	// A start would take a retry's result from the new times. Landing matters more, if the ids cannot be synced.
	if s := rewrite.Segment(); j.failed == nil {
		_ = j.secureIDs(history.PlaceAt(s, s.End().Seq))
	}
	if err := j.withRoom(rewrite.Stage); err != nil {
		return err
	}
	if !rewrite.Needed() { // the segment had landed, and has made way
		return rewrite.Discard()
	}
	if err := rewrite.Install(); err != nil {
		return err
	}
	if j.uncorrected = j.fs.SyncDir(j.dir); j.uncorrected != nil {
		j.stop(j.uncorrected)
	}
	return j.uncorrected
}

// writeUnwritten puts on the disk the rewrites that are only in memory, if there is room by now.
func (j *Journal) writeUnwritten() error {
	for rewrite := j.log.Unwritten(); rewrite != nil; rewrite = j.log.Unwritten() {
		if err := j.writeSegment(rewrite); err != nil && rewrite.Needed() {
			return err
		}
	}
	return nil
}

// CloseSegment lets compaction reach the newest events. No commit job may be under way.
func (j *Journal) CloseSegment() error {
	if j.state.Epoch == 0 || j.history.Landed(j.log.Active()) {
		return nil
	}
	return j.rotate()
}
