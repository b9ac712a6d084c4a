package seglog

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"regexp"
	"slices"

	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

const markBytes = 32

// Open opens the log in dir, or creates one whose first entry will be 1. The directory is the
// log's alone, and the caller keeps other processes out. A torn tail is cut. Durable entries that
// are damaged stay in the log, where Read and Scrub report them. All that Open keeps is durable.
// If a read fails where it could hide a part of the log, Open fails and has cut nothing.
func Open(files disk.FS, dir string, options Options) (*Log, error) {
	l := &Log{fs: files, dir: dir, segmentBytes: cmp.Or(options.SegmentBytes, DefaultSegmentBytes)}
	l.shelfSegments, l.openPacked = cmp.Or(options.ShelfSegments, defaultShelfSegments), options.Unpack
	l.backlog, l.backlogBytes = options.Backlog, options.BacklogSegmentBytes
	l.unpacker.most, l.unpacker.ended.L = maxUnpacked, &l.unpacker.mu
	l.volumes.most, l.volumes.ended.L, l.volumes.spareBusy = maxOpenVolumes, &l.volumes.mu, true
	l.openTable, l.volumes.timers = options.OpenTable, options.Timers
	if err := l.open(); err != nil {
		if len(l.segments) > 0 {
			_ = l.release()
		}
		return nil, fmt.Errorf("opening the log in %s: %w", dir, err)
	}
	return l, nil
}

// Destroy removes the files of a log that is not open. It can be repeated after a crash.
func Destroy(files disk.FS, dir string) error {
	names, err := files.List(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, name := range slices.DeleteFunc(names, isForeign) {
		err = errors.Join(err, files.Remove(filepath.Join(dir, name)))
	}
	return errors.Join(err, files.SyncDir(dir))
}

var ownNames = regexp.MustCompile(`^(mark|manifest\.[ab]|[0-9a-f]{16}-[0-9a-f]{8,}\.[a-z-]+)(\.tmp)?$`)

func isForeign(name string) bool { return !ownNames.MatchString(name) }

// listOwn returns the lasting files of a log, and fails if dir has any that is someone else's.
func listOwn(files disk.FS, dir string) ([]string, error) {
	names, err := files.List(dir)
	// A volume that is mounted there has lost+found.
	names = slices.DeleteFunc(names, func(name string) bool { return name == "lost+found" || filepath.Ext(name) == ".tmp" })
	if i := slices.IndexFunc(names, isForeign); i >= 0 {
		return nil, fmt.Errorf("%s is no part of a log: give the replica an empty directory", filepath.Join(dir, names[i]))
	}
	return names, err
}

// HasEntries reports whether dir, which need not exist, has a file with entries. It changes nothing.
func HasEntries(files disk.FS, dir string) (bool, error) {
	names, err := listOwn(files, dir)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	for _, name := range names {
		if name == markName || slices.Contains(manifestNames, name) {
			continue
		}
		file, err := files.Open(filepath.Join(dir, name))
		if err != nil {
			return false, err
		}
		size, err := file.Size()
		if err = errors.Join(err, file.Close()); err != nil || size > 0 {
			return true, err
		}
	}
	return false, err
}

func (l *Log) open() error {
	if err := l.fs.MkdirAll(l.dir); err != nil {
		return err
	}
	err := l.loadManifest()
	if errors.Is(err, ErrUnusable) {
		err = l.create()
	}
	if err != nil {
		return err
	}
	if l.mark, err = l.openOrCreate(filepath.Join(l.dir, markName)); err != nil {
		return err
	}
	if err := l.recoverTail(); err != nil {
		return err
	}
	for _, s := range l.segments {
		l.bytes += s.totalBytes()
	}
	// A killed process can leave names that are not durable yet.
	l.newNames = true
	if err = l.Sync(); err == nil || outOfSpace(err) {
		_ = l.freeSkipped() // a crash may have cut a Trim short; the next one tries again
	}
	if outOfSpace(err) {
		return nil // it must open, or nothing could be dropped to make room
	} else if err != nil || slices.ContainsFunc(l.segments, (*segment).isShelf) {
		return err // a long log leaves the sweep to Scrub
	}
	return l.sweep()
}

// create starts a new log, if the directory has never had one.
func (l *Log) create() error {
	names, err := listOwn(l.fs, l.dir)
	if err != nil {
		return err
	}
	if len(names) > 0 {
		return ErrUnusable
	}
	l.runs = []termRun{{0, 0}}
	l.startSegment(0, 1)
	l.reshaped = false
	return l.saveManifest(l.encode()) // first, so that any other file proves that there was one
}

func outOfSpace(err error) bool { return disk.IsFull(err) && !errors.Is(err, ErrFailed) }

func (l *Log) openOrCreate(path string) (*disk.Pinned, error) {
	f, err := l.fs.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		f, err = l.fs.Create(path)
	}
	if err != nil {
		return nil, err
	}
	return disk.Pin(l.fs, path, f), nil
}

// loadManifest takes the newer intact copy. Either will do, as nothing is acted on until both are saved.
func (l *Log) loadManifest() error {
	var copies []*manifest
	var unread error
	for _, name := range manifestNames {
		b, err := disk.ReadFile(l.fs, filepath.Join(l.dir, name))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			unread = err
			continue
		}
		if m, err := decodeManifest(b); err == nil {
			copies = append(copies, m)
		} else if errors.Is(err, ErrVersion) {
			return err
		}
	}
	if len(copies) == 0 {
		return cmp.Or(unread, ErrUnusable)
	}
	l.manifest = *slices.MaxFunc(copies, func(a, b *manifest) int { return cmp.Compare(a.generation, b.generation) })
	l.reshaped = len(copies) == 1 || copies[0].generation != copies[1].generation
	return nil
}

// markedIndex returns the last index that the mark file shows to be durable in s, or 0.
func (l *Log) markedIndex(s *segment) (uint64, error) {
	var slot [markBytes]byte
	if _, err := l.mark.ReadAt(slot[:], 0); errors.Is(err, io.EOF) || slot[0] >= markBytes {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	if n, err := decodeFrame(markKind, slot[1:1+slot[0]]); err == nil && len(n) == 2 && n[0] == s.id {
		return n[1], nil
	}
	return 0, nil
}

// stretch is a run of intact records.
type stretch struct {
	first, last uint64
	end         int64
}

// recoverTail finds the end of the log: the last index known to have been durable, and any
// intact entries that follow it without a gap. An entry of a term that the manifest does not
// know was never synced.
func (l *Log) recoverTail() error {
	s := l.tail()
	marked, err := l.markedIndex(s)
	if err != nil {
		return err
	}
	durable := max(l.last, marked)
	intact := []stretch{{s.first, s.first - 1, 0}}
	var unproven points // of the records that were not known to be durable when they were met
	p, unread, err := l.scan(s, func(c *scanner, h header) {
		if durable = max(durable, h.synced); h.index > durable {
			unproven = append(unproven, point{h.index, c.offset})
		}
		if _, ok := c.data(h); !ok || h.term != l.term(h.index) {
			return
		}
		if intact[len(intact)-1].last+1 != h.index {
			intact = append(intact, stretch{first: h.index})
		}
		run := &intact[len(intact)-1]
		run.last, run.end = h.index, c.offset+h.recordBytes()
	})
	if err != nil {
		return err
	}
	l.last = durable
	for _, run := range intact {
		if run.first <= durable+1 {
			l.last, s.bytes = max(l.last, run.last), max(s.bytes, run.end)
		}
	}
	if unread.upTo > l.last { // the mark is not synced, so what was missed may have been acknowledged
		return unread.cause
	}
	s.points = p[:max(p.at(l.last), 0)+1]
	if s.file, err = l.openOrCreate(l.path(s, segmentSuffix)); err != nil {
		return err
	}
	if i := slices.IndexFunc(unproven, func(p point) bool { return p.index > durable }); i >= 0 {
		if err := disk.Rewrite(s.file, unproven[i].offset, s.bytes); err != nil {
			return err
		}
	}
	if intact[0].last < l.last {
		l.roll() // damage can hide where the next record belongs
		return nil
	}
	// The cut must be durable before new records are written, or old ones could follow them.
	if err := s.file.Truncate(s.bytes); err != nil {
		return err
	}
	return s.file.Sync()
}
