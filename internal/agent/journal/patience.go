package journal

import (
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

// A read that the device refuses is not yet damage. Whatever would overwrite or delete the data on that
// belief fails instead, until reads have been refused for readPatience.
const readPatience = time.Minute

// refusedName is an empty file that says since when starts have failed: a boot, and its boot-time clock.
const refusedName = "unreadable-%016x-%d"

// patiently runs a task that reads a journal, until it fails for another cause than a refused read. It
// gives the task a file system on which a refusal is damage, if the calls of the last readPatience have
// all met one. They leave a note of that in a directory.
func patiently(files disk.FS, notes refusalNotes, task func(disk.FS) error) error {
	err := task(files)
	if isRefusal(err) {
		err = task(files)
	}
	if isRefusal(err) {
		if waited := notes.note(); waited < readPatience {
			return fmt.Errorf("%w; try again: in %v, what still cannot be read counts as damaged", err, (readPatience - waited).Round(time.Second))
		}
		err = task(salvaging{files})
	}
	if err == nil {
		notes.clear()
	}
	return err
}

type refusalNotes struct {
	fs   disk.FS
	dir  string
	boot uint64
	now  time.Duration
}

func newRefusalNotes(files disk.FS, dir, bootID string, now clock.Now) refusalNotes {
	return refusalNotes{files, dir, xxh3.HashString(bootID), now.Boot}
}

// each visits the notes. A directory that cannot be listed has none.
func (n refusalNotes) each(visit func(path string, boot uint64, since time.Duration)) {
	names, _ := n.fs.List(n.dir)
	for _, name := range names {
		var boot uint64
		var since int64
		if _, err := fmt.Sscanf(name, refusedName, &boot, &since); err == nil {
			visit(filepath.Join(n.dir, name), boot, time.Duration(since))
		}
	}
}

// note returns for how long reads have been refused in this boot.
func (n refusalNotes) note() (waited time.Duration) {
	noted := false
	n.each(func(_ string, boot uint64, since time.Duration) {
		if boot == n.boot {
			waited, noted = max(waited, n.now-since), true
		}
	})
	if !noted && n.fs.MkdirAll(n.dir) == nil { // if this fails, the next start does
		_ = disk.Touch(n.fs, filepath.Join(n.dir, fmt.Sprintf(refusedName, n.boot, int64(n.now))))
	}
	return waited
}

func (n refusalNotes) clear() {
	n.each(func(path string, _ uint64, _ time.Duration) { _ = n.fs.Remove(path) }) // the next start tries again
}

// patience is the same for one purpose of an open journal, on the boot-time clock.
type patience struct{ since, last time.Duration }

// spent takes a refusal, and reports whether they have kept coming for readPatience.
func (p *patience) spent(now time.Duration) bool {
	if p.last == 0 || now-p.last > readPatience {
		p.since = now
	}
	p.last = max(now, 1)
	return now-p.since >= readPatience
}

// checkTail fails if the journal would end with a record that the device refuses and nothing vouches for. Such a
// gap takes more seqs than it had events, and those stay owed even if the record can be read again.
func (j *Journal) checkTail(s *segment, records []record, end Position) error {
	if _, spent := j.fs.(salvaging); spent || slices.ContainsFunc(records, func(r record) bool { return r.end() == end }) {
		return nil
	}
	return s.refusal
}

// checkDevice fails if the device refuses every page of a segment that has several. That is no bad sector,
// and a start would work out the running sandboxes and the journal's end without all of its events.
func (j *Journal) checkDevice(s *segment) error {
	if _, spent := j.fs.(salvaging); spent || s.bytes <= pageBytes || s.refusal == nil {
		return nil
	}
	data, read, err := salvageWhole(j.fs, j.path(s))
	if err == nil && read.lost == len(data) {
		return read.cause
	}
	return err
}
