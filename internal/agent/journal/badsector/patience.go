package badsector

import (
	"fmt"
	"path/filepath"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

// Wait is for how long reads must be refused before the data counts as damaged.
const Wait = time.Minute

// refusedName is the name of an empty file that says since when a task has been refused: a boot, and a reading of its
// boot-time clock.
const refusedName = "unreadable-%016x-%d"

// Patiently runs a task that reads a journal, and once more if a read is refused. If that is refused too, it leaves a
// note and fails. Once the notes are Wait old, it runs the task on an FS, where refused pages read as damage.
func Patiently(files disk.FS, notes Notes, task func(disk.FS) error) error {
	err := task(files)
	if IsRefusal(err) {
		err = task(files)
	}
	if IsRefusal(err) {
		if waited := notes.note(); waited < Wait {
			return fmt.Errorf("%w; try again: in %v, what still cannot be read counts as damaged", err, (Wait - waited).Round(time.Second))
		}
		err = task(FS{files})
	}
	if err == nil {
		notes.clear()
	}
	return err
}

// Notes is a directory in which Patiently keeps, from one process to the next, since when reads have been refused.
type Notes struct {
	fs   disk.FS
	dir  string
	boot uint64
	now  time.Duration
}

// NewNotes returns the notes in dir, as a process of the given boot sees them now.
func NewNotes(files disk.FS, dir, bootID string, now clock.Now) Notes {
	return Notes{files, dir, xxh3.HashString(bootID), now.Boot}
}

// each visits the notes. A directory that cannot be listed has none.
func (n Notes) each(visit func(path string, boot uint64, since time.Duration)) {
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
func (n Notes) note() (waited time.Duration) {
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

func (n Notes) clear() {
	n.each(func(path string, _ uint64, _ time.Duration) { _ = n.fs.Remove(path) }) // the next start tries again
}

// Patience times the refusals that one kind of read meets in a running process, on the boot-time clock. The zero value
// is ready.
type Patience struct{ since, last time.Duration }

// Spent takes a refusal, and reports whether refusals have kept coming for Wait.
func (p *Patience) Spent(now time.Duration) bool {
	if p.last == 0 || p.Lapsed(now) {
		p.since = now
	}
	p.last = max(now, 1)
	return now-p.since >= Wait
}

// Lapsed reports whether no refusal has come for Wait, so that the next refusal begins a new wait.
func (p *Patience) Lapsed(now time.Duration) bool { return now-p.last > Wait }
