package retryid

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

// Source is the journal that the ids belong to.
type Source struct {
	Saved Position
	// Replay calls visit, in order, with the ids that it can read after one position and up to another.
	// An id is carried if its event may have been copied from an earlier epoch.
	Replay func(after, through Position, visit func(e *Entry, age Age, carried bool) error) error
	// Lacks describes the events after one position and up to another that Replay cannot read.
	Lacks func(after, through Position) (Gap, error)
	// SavedBy is a time by which the events up to a position had been saved, or Unknown.
	SavedBy func(Position) (event.Time, error)
	// Losing, if set, hears that the ids after one position and up to another are lost, while a restart would
	// still find so. Both are zero for recalled ids.
	Losing func(after, through Position)
}

// Gap is events that cannot be read. It is zero if there are none.
type Gap struct {
	Last    Position
	Damaged bool // or else their segments were deleted, after Secure
}

// Open loads the ids in a directory, and takes those that it lacks from the source.
func Open(opt Options, from Source) (*Store, error) {
	const tries = 4 // each may find another damaged file, for the next to rebuild
	for try := 1; ; try++ {
		s, err := open(opt, from)
		if !errors.Is(err, ErrRestart) || try == tries {
			return s, err
		}
	}
}

func open(opt Options, from Source) (*Store, error) {
	s := &Store{opt: opt, page: make([]byte, pageBytes), saved: from.Saved}
	l := loader{Store: s, from: from}
	if err := l.load(); err != nil {
		s.Close()
		return nil, err
	}
	return s, nil
}

// loader goes through the journal's history in order.
type loader struct {
	*Store
	from Source
	at   Position // how far it has come
	// The logs have a gap, which a file must close.
	patched bool
	torn    bool // the last log ends in something that is not a frame
}

// listed is a sorted file's name.
type listed struct {
	span
	suffix string
}

func isMissing(err error) bool { return errors.Is(err, fs.ErrNotExist) }

func (l *loader) load() error {
	names, err := l.opt.FS.List(l.opt.Dir)
	if err != nil {
		return err
	}
	if err := l.loadLimits(names); err != nil {
		return err
	}
	if err := l.loadRecalled(names); err != nil {
		return err
	}
	var files []listed
	var logs []logFile
	for _, name := range names {
		for _, suffix := range []string{fileSuffix, damagedSuffix} {
			if covers, ok := parseSpan(name, suffix); ok {
				files = append(files, listed{covers, suffix})
			}
		}
		var number int
		if _, err := fmt.Sscanf(name, logName, &number); err == nil && name == fmt.Sprintf(logName, number) {
			logs = append(logs, logFile{number: number, path: l.path(name), unsynced: true})
		}
	}
	// A merged file comes before its sources, and a rebuilt one before the damaged.
	slices.SortFunc(files, func(a, b listed) int {
		return cmp.Or(a.After.Compare(b.After), b.Through.Compare(a.Through), cmp.Compare(b.suffix, a.suffix))
	})
	for _, name := range files {
		if err := l.loadFile(name); err != nil {
			return fmt.Errorf("%s: %w", l.path(name.name(name.suffix)), err)
		}
	}
	for _, log := range logs {
		if err := l.loadLog(log); err != nil {
			return fmt.Errorf("%s: %w", log.path, err)
		}
	}
	if err := l.fill(l.saved, l.torn, Unknown); err != nil {
		return err
	}
	if l.patched && !l.spillAll(l.saved) {
		l.logged = l.spilled // so that they are all logged again
	}
	l.dropLogs()
	return nil
}

func (l *loader) loadFile(name listed) error {
	path := l.path(name.name(name.suffix))
	if !l.at.Before(name.Through) {
		return l.opt.FS.Remove(path)
	}
	// A file that is ahead of the segments was copied later than they were.
	if name.suffix == fileSuffix && !l.saved.Before(name.Through) {
		f, err := l.openFile(path, name.span)
		if err == nil {
			l.addFile(f)
			l.at = name.Through
		}
		if !isDamage(err) {
			return err
		}
	}
	return l.rebuild(name)
}

func (l *loader) openFile(path string, covers span) (*file, error) {
	handle, err := l.opt.FS.Open(path)
	if err != nil {
		return nil, err
	}
	f := &file{File: handle, path: path}
	err = f.readHeader()
	if err == nil && f.Span != covers {
		err = errDamaged
	}
	if err == nil {
		err = f.readIndex(l.fitFilter(int(f.FilterWords)))
	}
	if err != nil {
		return nil, errors.Join(err, handle.Close())
	}
	return f, nil
}

// rebuild takes a damaged file's ids from the segments. Where those have gone, the horizon moves up.
func (l *loader) rebuild(name listed) error {
	path := l.path(name.name(damagedSuffix))
	if name.suffix != damagedSuffix {
		if err := l.opt.FS.Rename(l.path(name.name(name.suffix)), path); err != nil {
			return err
		}
	}
	through := slices.MinFunc([]Position{name.Through, l.saved}, Position.Compare)
	after := slices.MinFunc([]Position{later(l.at, name.After), through}, Position.Compare)
	gap, err := l.from.Lacks(after, through)
	if err != nil {
		return err
	}
	if after != l.at { // earlier files were forgotten, and this one's header said how recent they were
		gap.Last = later(gap.Last, after)
	}
	if gap.Last != (Position{}) {
		l.losing(l.at, gap.Last)
		if err := l.lose(gap.Last, Unknown, Unknown); err != nil {
			return err
		}
	}
	l.passTo(after)
	l.at = after
	if err := l.replay(through); err != nil {
		return err
	}
	if through != l.lastFiled() && !l.spillAll(through) {
		return nil // the ids stay in memory, and the next start tries again
	}
	return l.opt.FS.Remove(path)
}

// fill takes from the source the ids that the logs lack, up to a position. Deleted segments had ids if
// the limits say so. An earlier release kept none, and then only the logs' damage shows it.
func (l *loader) fill(through Position, damaged bool, savedBy event.Time) error {
	if !l.at.Before(through) {
		return nil
	}
	gap, err := l.from.Lacks(l.at, through)
	if err != nil {
		return err
	}
	hadIDs := l.at.Before(l.limits.last) || damaged && l.limits.last == Position{}
	if gap.Damaged || gap.Last != (Position{}) && hadIDs {
		l.patched = true // so that the next start does not find the same gap
		l.losing(l.at, gap.Last)
		reach := Unknown
		if !gap.Damaged { // deleted segments had no id after the limits' last
			reach = cmp.Or(l.limits.reach, Unknown)
		}
		if err := l.lose(gap.Last, savedBy, reach); err != nil {
			return err
		}
	}
	return l.replay(through)
}

func (l *loader) losing(after, through Position) {
	if l.from.Losing != nil {
		l.from.Losing(after, through)
	}
}

// lose moves the horizon past the events up to a position, which may be known to have been saved by a time.
// It need not pass reach.
func (l *loader) lose(through Position, savedBy, reach event.Time) error {
	upTo, err := l.from.SavedBy(through)
	if err != nil {
		return err
	}
	if savedBy != event.Unset {
		upTo = min(upTo, savedBy.Add(MaxAhead))
	}
	upTo = min(upTo, reach)
	l.earlier = max(l.earlier, upTo)
	if err := l.Forget(upTo); !disk.IsFull(err) {
		return err
	}
	return nil
}

// spillAll reports whether it could empty the memory into a file.
func (l *loader) spillAll(through Position) bool {
	if l.table.count == 0 && through == l.lastFiled() {
		return true
	}
	job := l.spill(len(l.table.chunks), through)
	return job.Finish(job.Run()) == nil
}

// replay takes the ids from the source, up to a position.
func (l *loader) replay(through Position) error {
	after := l.at
	l.at = through
	return l.from.Replay(after, through, func(e *Entry, age Age, carried bool) error {
		if carried {
			first, known, err := l.FindOwn(e.Key)
			if err != nil || known && first.Content == e.Content {
				return err
			}
		}
		l.Add(e, age)
		// If the files cannot be written, the ids stay in memory and the journal still ships.
		if due, _ := l.Pressure(); due {
			if job := l.nextSpill(); job != nil {
				l.problem = job.Finish(job.Run())
			}
		}
		return nil
	})
}

func (l *loader) loadLog(log logFile) (err error) {
	l.lastLog = log.number
	f, err := l.opt.FS.Open(log.path)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, f.Close()) }()
	data, err := disk.ReadFile(l.opt.FS, log.path)
	if err != nil {
		return err
	}
	log.size = int64(len(data))
	for {
		frame, found, err := nextFrame(data, int(log.used))
		if err != nil {
			return err
		}
		if !found {
			break
		}
		if l.saved.Before(frame.Span.Through) {
			// These seqs are about to be given to other events.
			log.size = log.used
			if err := errors.Join(f.Truncate(log.size), f.Sync()); err != nil {
				return err
			}
			break
		}
		if err := l.loadFrame(&frame); err != nil {
			return err
		}
		log.used, log.through = int64(frame.end), frame.Span.Through
	}
	l.logs = append(l.logs, log)
	l.torn = len(bytes.TrimRight(data[log.used:log.size], "\x00")) > 0
	return disk.Rewrite(f, 0, log.used)
}

func (l *loader) loadFrame(f *frame) error {
	if l.at.Before(f.Span.After) {
		l.patched = true
		if err := l.fill(f.Span.After, true, f.Age.Saved); err != nil {
			return err
		}
	}
	if !l.at.Before(f.Span.Through) {
		return nil
	}
	for data := range slices.Chunk(f.entries, entryBytes) {
		if e := parseEntry(data); l.at.Before(e.Position) {
			l.Add(&e, f.Age)
		}
	}
	l.at, l.logged = f.Span.Through, f.Span.Through
	return nil
}
