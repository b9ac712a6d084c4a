package seglog

import (
	"fmt"
	"path/filepath"
	"slices"
)

// removeFiles ignores failure, since a sweep removes what no manifest names.
func (l *Log) removeFiles(segments []*segment) {
	for _, s := range segments {
		if s.isShelf() {
			shelved, _ := l.shelved(s)
			for _, member := range shelved {
				l.removeFiles(member.withPatches())
			}
		}
		for _, suffix := range s.suffixes() {
			_ = l.fs.Remove(l.path(s, suffix))
		}
	}
}

// sweep removes what a crash left behind: files that were dropped, or started and never named by a
// manifest. It lists the whole directory.
func (l *Log) sweep() error {
	names, err := l.fs.List(l.dir)
	if err != nil {
		return err
	}
	for _, name := range l.strays(names) {
		_ = l.fs.Remove(filepath.Join(l.dir, name)) // it may have gone since it was listed
	}
	return nil
}

// strays returns those of names that no manifest, saved or yet to be saved, can refer to.
func (l *Log) strays(names []string) []string {
	l.installing.Lock()
	l.mu.Lock()
	settled, nextID, known := len(l.dropped) == 0, l.nextID, map[uint64]uint64{}
	segments := slices.Clone(l.segments)
	for _, s := range segments {
		for _, f := range s.withPatches() {
			known[f.id] = f.nameIndex()
		}
	}
	l.mu.Unlock()
	l.installing.Unlock()
	return slices.DeleteFunc(names, func(name string) bool {
		var first, id uint64
		// An id that is still to be given out may be in use by the time its file is removed.
		if _, err := fmt.Sscanf(name, nameFormat+".", &first, &id); err != nil || id >= nextID || !settled {
			return true
		}
		at := segmentAt(segments, first)
		index, isKnown := known[id]
		return isKnown && index == first || at >= 0 && segments[at].isShelf() && id < segments[at].id
	})
}
