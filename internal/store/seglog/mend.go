package seglog

import (
	"errors"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

// Mend saves again the open segments and the manifests, if something has deleted them. Sync does
// too, so only a log that is idle needs it.
func (l *Log) Mend() error {
	l.syncing.Lock()
	lost, err := l.restoreNames()
	l.syncing.Unlock()
	if err != nil || !lost {
		return err
	}
	return l.Sync()
}

// restoreNames gives the open files their names back, and leaves a missing manifest to the next
// sync. It reports whether any file was lost. The caller holds syncing.
func (l *Log) restoreNames() (lost bool, err error) {
	l.mu.Lock()
	var open []*disk.Pinned
	for _, s := range append(slices.Clip(l.closed), l.tail()) {
		if s.file != nil && !slices.Contains(l.dropped, s) {
			open = append(open, s.file)
		}
	}
	failure := l.failure
	l.mu.Unlock()
	if failure != nil {
		return false, failure
	}
	for _, file := range append(open, l.mark) {
		gone, err := file.Restore()
		if disk.IsFull(err) {
			return true, err
		} else if err != nil {
			return true, l.fail(err)
		}
		lost = lost || gone
	}
	for _, name := range manifestNames {
		if _, err := l.fs.Identity(filepath.Join(l.dir, name)); errors.Is(err, fs.ErrNotExist) {
			l.mu.Lock()
			l.reshaped, lost = true, true
			l.mu.Unlock()
		}
	}
	return lost, nil
}
