package journal

import (
	"fmt"
	"slices"

	"github.com/larchpoint/plimsoll/internal/agent/journal/badsector"
	"github.com/larchpoint/plimsoll/internal/agent/journal/lineage"
	"github.com/larchpoint/plimsoll/internal/agent/journal/wal"
)

// refuseStrays fails if the directory has events of an epoch that the state cannot account for, as
// when a state file has been restored from another time. Opening would delete those of a later
// epoch as unfinished work, and trimming those of an earlier one as landed. It writes nothing.
func (j *Journal) refuseStrays(state lineage.State) error {
	names, err := j.opt.FS.List(j.opt.Dir)
	if err != nil {
		return err
	}
	found := &Journal{opt: j.opt, state: state, fs: j.opt.FS, log: wal.New(wal.Options{FS: j.opt.FS, Dir: j.opt.Dir, Salt: state.Salt})}
	for _, name := range names {
		s, ok := wal.ParseSegmentName(name)
		if !ok || s.Epoch() == state.Epoch || slices.ContainsFunc(state.Past, func(p lineage.Past) bool { return p.Epoch == s.Epoch() }) {
			continue
		}
		if spare, err := found.isSpare(s); err != nil {
			return err
		} else if !spare {
			return fmt.Errorf("%s has events of epoch %d that may not have landed, and its state file, of epoch %d, knows nothing of them: "+
				"restore the state and state.copy that belong with them, or move the directory away and declare that epoch lost; nothing has been changed",
				j.opt.Dir, s.Epoch(), state.Epoch)
		}
	}
	return nil
}

// isSpare reports whether a segment of an unknown epoch is empty, or holds only what an unfinished
// Begin had copied from the present one.
func (j *Journal) isSpare(s *wal.Segment) (bool, error) {
	data, _, err := badsector.ReadFile(j.fs, j.log.Path(s))
	if err != nil || len(data) == 0 {
		return true, err
	}
	if s.Epoch() < j.state.Epoch || j.state.Next == nil {
		return false, nil
	}
	if j.log.Segments() == nil {
		if _, err := j.load(); err != nil {
			return false, err
		}
	}
	last, err := j.log.LastOnDisk(s)
	last = max(last, s.Start().Seq+1)
	carried := j.state.Next.Count(j.Saved().Seq)
	return last <= carried && j.mark.Epoch < s.Epoch(), err
}
