// Package stamps tells from the metadata of files and directories that they have not changed, so that a caller who polls
// them can skip its real check. A directory changes when a name in it is made, deleted or replaced.
package stamps

import (
	"io/fs"
	"syscall"
	"time"
)

const (
	// Settle is how long new stamps prove nothing, since a file can change twice within one tick of a coarse file system's clock.
	Settle = 3 * time.Second
	// Longest is the longest gap between real checks, for a file system that does not keep its stamps well.
	Longest = 30 * time.Second
)

// stamp is zero for a path that cannot be seen. A tool can put the time of modification back, but not the time of change.
type stamp struct {
	device, inode     uint64
	size              int64
	modified, changed syscall.Timespec
}

// Set follows some paths. Its methods must not be called concurrently. A nil Set always asks for the real check.
type Set struct {
	stat   func(path string) (fs.FileInfo, error)
	paths  []string
	stamps []stamp
	// seenAt is when the stamps were first as they are, and checkedAt is when Unchanged last returned false.
	seenAt, checkedAt time.Time
	routine           bool
}

// Follow returns a Set that looks at the paths through stat, which behaves like os.Stat.
func Follow(stat func(path string) (fs.FileInfo, error), paths ...string) *Set {
	return &Set{stat: stat, paths: paths, stamps: make([]stamp, len(paths))}
}

// Unchanged reports whether the paths are as they were when it last returned false. Otherwise the caller makes its real check.
func (s *Set) Unchanged(now time.Time) bool {
	if s == nil {
		return false
	}
	for i, path := range s.paths {
		if found := s.stampOf(path); found != s.stamps[i] {
			s.stamps[i], s.seenAt = found, now
		}
	}
	if s.routine = s.checkedAt.Sub(s.seenAt) >= Settle; s.routine && now.Sub(s.checkedAt) < Longest {
		return true
	}
	s.checkedAt = now
	return false
}

// WasRoutine reports whether Unchanged has just returned false only because Longest had passed.
func (s *Set) WasRoutine() bool { return s.routine }

func (s *Set) stampOf(path string) stamp {
	info, err := s.stat(path)
	if err != nil { // the real check reports the error
		return stamp{}
	}
	raw := info.Sys().(*syscall.Stat_t)
	return stamp{raw.Dev, raw.Ino, raw.Size, raw.Mtim, raw.Ctim}
}
