package consensus

import (
	"fmt"

	"github.com/larchpoint/plimsoll/internal/format/backup"
	"github.com/larchpoint/plimsoll/internal/store/seglog"
)

const (
	// A restore leaves this part of the disk free, up to mostSpare. That is more than a store's reserve.
	spareParts, mostSpare = 3, 2 << 30
	// To keep what the cell itself still had, it makes do with this part.
	leastSpareParts = 16
	// It looks at the free space after about so many bytes.
	restoreStep = 256 << 10
)

// restorer writes a backup's log, which may be far longer than the cell's own was.
type restorer struct {
	*files
	of      *backup.Checkpoint
	pack    func(*seglog.Log) (bool, error)
	dropped bool
}

func (r *restorer) appendStretch(s *backup.Stretch) error {
	if before := (position{s.TermBefore, s.First - 1}); before.Index != r.log.LastIndex() {
		if err := r.log.Reset(before.Index, before.Term); err != nil {
			return err
		}
	} else if before != r.last() {
		return fmt.Errorf("the entries from %d on are of another log than those before them", s.First)
	}
	var entries []seglog.Entry
	var bytes int64
	for i, e := range s.Entries {
		entries, bytes = append(entries, seglog.Entry{Index: s.First + uint64(i), Term: e.Term, Data: e.Data}), bytes+int64(len(e.Data))
		if bytes < restoreStep && i+1 < len(s.Entries) {
			continue
		}
		if err := r.append(entries, bytes); err != nil {
			return err
		}
		entries, bytes = nil, 0
	}
	return r.log.Sync()
}

func (r *restorer) append(entries []seglog.Entry, bytes int64) error {
	free, err := r.fs.Free(r.dir)
	if err != nil {
		return err
	}
	budget := free + r.log.Bytes()
	spare := min(budget/spareParts, mostSpare)
	if free < bytes+spare {
		if err := r.makeRoom(bytes+spare, min(r.of.Oldest, r.of.Needed)); err != nil {
			return err
		}
		if err := r.makeRoom(bytes+min(budget/leastSpareParts, spare), r.of.Needed); err != nil {
			return err
		}
	}
	// The replica's --max-bytes and --retain are not known here. So each segment is also small beside the
	// rest of the log, and retention frees about the same as it would have with segments of its own.
	toCome := r.of.Index - min(r.of.Index, entries[0].Index)
	r.log.Fit(int64(min(float64(budget), float64(toCome)*float64(bytes)/float64(len(entries)))))
	return r.log.Append(entries)
}

// makeRoom tries to have so many bytes free, and keeps the entries from keep on.
func (r *restorer) makeRoom(bytes int64, keep uint64) error {
	for {
		if free, err := r.fs.Free(r.dir); err != nil || free >= bytes {
			return err
		}
		if err := r.log.Sync(); err != nil {
			return err
		}
		if more, err := r.pack(r.log); more && err == nil {
			continue
		} else if err != nil && !diskFull(err) {
			return err
		}
		oldest := r.log.Segments()[0]
		if err := r.log.DropBefore(min(oldest.Last+1, keep)); err != nil || r.log.FirstIndex() == oldest.First {
			return err
		}
		r.dropped = true
	}
}
