package seglog

import (
	"fmt"
	"slices"

	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

const markName = "mark"

// syncJob is what had changed when a Sync began.
type syncJob struct {
	tail            *segment
	last            uint64
	files           []disk.File
	newNames        bool
	manifest        []byte // nil if it has not changed
	closed, dropped []*segment
}

// Sync makes durable all that was appended before the call. Appends and reads go on meanwhile.
// A failure is final and wraps ErrFailed, because the kernel may have dropped the data. The one
// exception is no space for a new manifest or a lost file, after which Sync can be repeated.
func (l *Log) Sync() error {
	l.syncing.Lock()
	defer l.syncing.Unlock()
	if _, err := l.restoreNames(); err != nil {
		return err
	}
	job, err := l.beginSync()
	if err != nil {
		return err
	}
	for _, f := range job.files {
		if err := f.Sync(); err != nil {
			return l.fail(err)
		}
	}
	if job.newNames {
		if err := l.fs.SyncDir(l.dir); err != nil {
			return l.fail(err)
		}
	}
	if err := l.saveManifest(job.manifest); disk.IsFull(err) {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.reshaped = true
		return err
	} else if err != nil {
		return l.fail(err)
	}
	l.endSync(job)
	return nil
}

func (l *Log) beginSync() (syncJob, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	job := syncJob{
		tail: l.tail(), last: l.last, newNames: l.newNames,
		closed: slices.Clone(l.closed), dropped: slices.Clone(l.dropped),
	}
	for _, s := range l.closed {
		if s.file != nil {
			job.files = append(job.files, s.file)
		}
	}
	if job.tail.file != nil && job.tail.synced < job.last {
		job.files = append(job.files, job.tail.file)
	}
	if l.reshaped {
		l.generation++
		job.manifest = l.encode()
	}
	l.reshaped, l.newNames = false, false
	return job, l.failure
}

func (l *Log) saveManifest(frame []byte) error {
	if frame == nil {
		return nil
	}
	return disk.ReplaceCopies(l.fs, l.dir, manifestNames, frame)
}

// endSync records that the job is durable, and tidies up after it.
func (l *Log) endSync(job syncJob) {
	// The mark only adds evidence, so failing to write it is no reason to stop.
	var slot [markBytes]byte
	slot[0] = byte(copy(slot[1:], encodeFrame(markKind, job.tail.id, job.last)))
	_, _ = l.mark.WriteAt(slot[:], 0)

	for _, s := range job.closed {
		l.mu.Lock()
		file, index := s.file, encodeIndex(s, s.points)
		s.file = nil
		l.cache(s)
		l.mu.Unlock()
		if file != nil {
			_ = file.Close() // it is synced
		}
		l.saveIndex(s, index)
		l.pages.touch(l.path(s, segmentSuffix))
	}
	l.removeFiles(job.dropped)

	l.mu.Lock()
	defer l.mu.Unlock()
	job.tail.synced = job.last
	l.closed = slices.Delete(l.closed, 0, len(job.closed))
	l.dropped = slices.Delete(l.dropped, 0, len(job.dropped))
}

func (l *Log) fail(cause error) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.failure == nil {
		l.failure = fmt.Errorf("%w: %w", ErrFailed, cause)
	}
	return l.failure
}
