package retryid

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/larchpoint/plimsoll/internal/format/crc"
	"github.com/larchpoint/plimsoll/internal/format/reuse"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

const (
	logName  = "ids-%010d.log"
	logBytes = 2 << 20 // at which the next log is begun
	// A frame is written after this many events even if none had an id, so that a start need not
	// look through their segments.
	quietEvents = 48 << 10
)

var (
	frameMagic       = [3]byte{'P', 'L', 'R'}
	frameHeaderBytes = binary.Size(frameHeader{}) + 4
	zeros            [ioBytes]byte
	frames           reuse.Pool[[]byte]
)

type frameHeader struct {
	Kind  kind
	Span  span
	Age   Age
	Count uint32
	Sum   uint32 // of the entries
}

// logFile holds frames of the ids that are in memory, and then zeros.
type logFile struct {
	number   int
	path     string
	used     int64
	size     int64
	through  Position // of its last frame
	unsynced bool
	dropped  bool // a sync has failed, so the kernel may call pages clean that it never wrote
}

// LogWrite is the ids of one commit on their way to the log. Reserve comes before the commit is
// written, and Write after its sync, so the log never holds an id that was not saved, and a full
// disk refuses the commit and not its ids. Both may overlap the store's methods.
type LogWrite struct {
	fs       disk.FS
	log      logFile
	file     disk.File
	span     span
	runs     []chunk
	wanted   bool
	interim  bool // its frame has no ids, and the next one takes its place
	reserved bool
	written  bool
	err      error
}

// BeginLog starts the logging of all ids up to a position. EndLog must follow, before the next.
func (s *Store) BeginLog(through Position) *LogWrite {
	w := &LogWrite{fs: s.opt.FS, span: span{s.logged, through}, runs: s.table.between(s.logged, through)}
	w.wanted = len(w.runs) > 0 || through.Seq >= s.logged.Seq+quietEvents || through.Epoch != s.logged.Epoch && through.Seq >= quietEvents
	s.logging = true
	n := len(s.logs)
	// If the last commits are damaged, only a frame can tell a start that no id went with them.
	if !w.wanted && n > 0 {
		w.wanted, w.interim = true, true
	}
	if !w.wanted {
		return w
	}
	if n == 0 || s.logs[n-1].used >= logBytes && !w.interim {
		s.closeLog()
		s.lastLog++
		w.log = logFile{number: s.lastLog, path: s.path(fmt.Sprintf(logName, s.lastLog))}
	} else {
		w.log, w.file = s.logs[n-1], s.logHandle
	}
	return w
}

// Reserve takes the space for the frames. It fails only if there are ids to log.
func (w *LogWrite) Reserve() error {
	if !w.wanted {
		return nil
	}
	err := w.grow()
	w.reserved = err == nil
	if len(w.runs) == 0 {
		return nil
	}
	return err
}

func (w *LogWrite) grow() error {
	if w.file == nil {
		open := w.fs.Open
		if w.log.size == 0 {
			open = w.fs.Create
		}
		f, err := open(w.log.path)
		if err != nil {
			return err
		}
		w.file = f
	}
	need := w.log.used + int64(max(len(w.runs), 1)*frameHeaderBytes)
	for i := range w.runs {
		need += int64(len(w.runs[i].entries)) * entryBytes
	}
	need += -need & (pageBytes - 1)
	for w.log.size < need {
		n, err := w.file.WriteAt(zeros[:min(ioBytes, need-w.log.size)], w.log.size)
		w.log.size += int64(n)
		if err != nil {
			return err
		}
	}
	return nil
}

// Write logs the ids, unsynced. If it fails, the segments still have them, and the next one tries again.
func (w *LogWrite) Write() {
	if !w.reserved {
		return
	}
	runs := w.runs
	if len(runs) == 0 {
		runs = []chunk{{}}
	}
	offset, after := w.log.used, w.span.After
	frame := frames.Get()
	defer frames.Put(frame)
	for i := range runs {
		through := w.span.Through
		if i+1 < len(runs) {
			through = runs[i].last()
		}
		*frame = appendFrame((*frame)[:0], span{after, through}, &runs[i])
		if _, w.err = w.file.WriteAt(*frame, offset); w.err != nil {
			return
		}
		offset += int64(len(*frame))
		after = through
	}
	if !w.interim {
		w.log.used, w.log.through, w.written = offset, after, true
	}
}

func appendFrame(dst []byte, covers span, c *chunk) []byte {
	dst = slices.Grow(dst, frameHeaderBytes+len(c.entries)*entryBytes)[:frameHeaderBytes]
	for k := range c.entries {
		e := c.unpack(&c.entries[k])
		dst = appendEntry(dst, &e)
	}
	sum := crc.Of(dst[frameHeaderBytes:])
	appendHeader(dst[:0], &frameHeader{kind{frameMagic, version}, covers, c.Age, uint32(len(c.entries)), sum})
	return dst
}

// EndLog takes the result of a LogWrite, and whether its events were saved.
func (s *Store) EndLog(w *LogWrite, saved bool) {
	s.logging = false
	if saved {
		s.saved = w.span.Through
	}
	if w.file == nil {
		return
	}
	w.log.unsynced = true
	if n := len(s.logs); n > 0 && s.logs[n-1].number == w.log.number {
		w.log.dropped = s.logs[n-1].dropped // Secure may have run meanwhile
		s.logs[n-1] = w.log
	} else {
		s.logs = append(s.logs, w.log)
	}
	s.logHandle = w.file
	if w.written && s.logged.Before(w.span.Through) {
		s.logged = w.span.Through
	}
}

func (s *Store) syncLog(l *logFile) (err error) {
	if !l.unsynced {
		return nil
	}
	f, err := s.opt.FS.Open(l.path)
	if err != nil {
		return err
	}
	if l.dropped {
		if err := writeAgain(f, l.used); err != nil {
			return errors.Join(err, f.Close())
		}
	}
	err = errors.Join(f.Sync(), f.Close())
	if l.unsynced, l.dropped = err != nil, err != nil; err != nil {
		return fmt.Errorf("%w: %w", ErrSync, err)
	}
	return nil
}

// writeAgain writes a log's frames over themselves, unless the kernel has let go of some. That needs no
// room, which a new log would.
func writeAgain(f disk.File, used int64) error {
	data := make([]byte, used)
	if _, err := f.ReadAt(data, 0); isDamage(err) {
		return errLogLost
	} else if err != nil {
		return err
	}
	for offset := 0; offset < len(data); {
		frame, found, err := nextFrame(data, offset)
		if err != nil || !found || frame.end-len(frame.entries)-frameHeaderBytes != offset {
			return errLogLost
		}
		offset = frame.end
	}
	_, err := f.WriteAt(data, 0)
	return err
}

func (s *Store) closeLog() {
	if s.logHandle != nil {
		_ = s.logHandle.Close() // Secure finds out whether its content can be synced
		s.logHandle = nil
	}
}

// dropLogs deletes the logs whose ids are all in files, but for the one that is being written.
func (s *Store) dropLogs() {
	for len(s.logs) > 1 && !s.spilled.Before(s.logs[0].through) {
		_ = s.opt.FS.Remove(s.logs[0].path) // the next start removes whatever is left
		s.logs = slices.Delete(s.logs, 0, 1)
	}
}

// frame is an intact part of a log.
type frame struct {
	frameHeader
	entries []byte
	end     int // its offset in the log
}

// nextFrame returns the first intact frame at or after an offset.
func nextFrame(data []byte, offset int) (f frame, found bool, err error) {
	for ; ; offset++ {
		skip := bytes.Index(data[offset:], frameMagic[:])
		if skip < 0 {
			return f, false, nil
		}
		offset += skip
		err := parseHeader(data[offset:], frameMagic, &f.frameHeader)
		if errors.Is(err, errDamaged) {
			continue
		} else if err != nil {
			return f, false, err
		}
		f.end = offset + frameHeaderBytes + int(f.Count)*entryBytes
		if f.end > len(data) {
			continue
		}
		f.entries = data[offset+frameHeaderBytes : f.end]
		if crc.Of(f.entries) == f.Sum {
			return f, true, nil
		}
	}
}
