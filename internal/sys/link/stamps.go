package link

import (
	"os"
	"path/filepath"
	"time"
)

var followedFiles = [...]string{CAFile, CertFile, KeyFile, RevokedFile}

const (
	// A file can change twice within one tick of a coarse file system's clock, so new stamps prove nothing for stampsSettle.
	stampsSettle = 3 * time.Second
	// A tool can also put a file's old time back, so the files are read at least once in stampsLast.
	stampsLast = 30 * time.Second
)

// stamps lets a keyring skip reading its files, which would be a sixth of an idle agent's work.
type stamps struct {
	files [len(followedFiles)]os.FileInfo // nil for a file that cannot be seen
	// seenAt is when the stamps were first as they are, and readAt is when unchanged last returned false.
	seenAt, readAt time.Time
}

// unchanged reports whether the files are as they were when it last returned false. The caller reads them otherwise.
func (s *stamps) unchanged(dir string, now time.Time) bool {
	for i, name := range followedFiles {
		info, _ := os.Stat(filepath.Join(dir, name)) // reading the file reports the error
		if !sameStamp(info, s.files[i]) {
			s.files[i], s.seenAt = info, now
		}
	}
	if s.readAt.Sub(s.seenAt) >= stampsSettle && now.Sub(s.readAt) < stampsLast {
		return true
	}
	s.readAt = now
	return false
}

func sameStamp(a, b os.FileInfo) bool {
	if a == nil || b == nil {
		return a == b
	}
	return os.SameFile(a, b) && a.Size() == b.Size() && a.Mode() == b.Mode() && a.ModTime().Equal(b.ModTime())
}
