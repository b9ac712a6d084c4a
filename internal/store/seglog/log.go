package seglog

import (
	"errors"
	"fmt"
	"iter"
	"sync"
	"sync/atomic"

	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

// Limits.
const (
	MaxEntryBytes       = 64 << 20
	DefaultSegmentBytes = 48 << 20
)

// Errors that callers act on.
var (
	// ErrCompacted means that the index is before the retained log.
	ErrCompacted = errors.New("the entry is no longer retained")
	// ErrUnavailable means that the index is after the end of the log.
	ErrUnavailable = errors.New("the entry is past the end of the log")
	// ErrUnusable means that both manifests are lost, so nothing says what the log held.
	// The replica must Destroy it and start again as an empty one.
	ErrUnusable = errors.New("both copies of the log's manifest are damaged or missing")
	// ErrFailed wraps the cause once a sync has failed. The log then takes no more writes.
	ErrFailed = errors.New("the log has stopped writing")
)

// Entry is one Raft entry.
type Entry struct {
	Index, Term uint64
	Type        uint8
	Data        []byte
}

// DamageError says that the entries From to To, both included, cannot be read.
type DamageError struct {
	From, To uint64
	Path     string
	Offset   int64
}

func (e *DamageError) Error() string {
	return fmt.Sprintf("log entries %d to %d are damaged or missing: %s, offset %d", e.From, e.To, e.Path, e.Offset)
}

// Options tunes a Log. Every field is optional.
type Options struct {
	SegmentBytes  int64 // a segment is closed once it has this many
	ShelfSegments int   // how many segments Shelve takes at once
	// Backlog picks out the entries that come in bulk. A segment
	// that is nearly all such grows to BacklogSegmentBytes, and does not stay in the page cache.
	Backlog             func(data []byte) bool
	BacklogSegmentBytes int64
	// Unpack opens the content of a packed segment. A log that has packed segments needs it.
	Unpack func(packed []byte) (Unpacked, error)
	// OpenTable reads the pages of a volume. A log that has volumes needs it.
	OpenTable func(pages iter.Seq2[[]byte, error]) (Table, error)
	// Timers lets readers of more volumes than can be open take turns. Without it, they may open a volume for each read.
	Timers Timers
}

// Segment describes the entries First to Last: one segment, or a shelf of many.
type Segment struct {
	First, Last uint64
	Bytes       int64
	Packed      bool // it is a packed segment or a volume
	ID          uint64
}

// Log is an open log. All methods may overlap, and those that only describe it never wait for
// the disk. Locks are taken in the order installing, writing, syncing, mu.
type Log struct {
	fs            disk.FS
	dir           string
	segmentBytes  int64
	shelfSegments int
	backlog       func(data []byte) bool // may be nil
	backlogBytes  int64
	openPacked    func([]byte) (Unpacked, error)
	openTable     func(iter.Seq2[[]byte, error]) (Table, error)
	unpacker      places[Unpacked]
	volumes       places[openVolume]

	scrubbedVolume atomic.Pointer[segment] // the last whose table this pass of the scrub has checked

	installing sync.RWMutex // read-locked while a file exists that is yet to be put in the log
	swept      atomic.Bool

	writing sync.Mutex // held for all of Append and Reset, and to close the last segment
	buf     []byte

	syncing sync.Mutex
	mark    *disk.Pinned

	pages pageCache

	mu sync.Mutex // never held across I/O
	manifest
	mostBytes int64 // of a segment, as Fit has set it; zero for no limit
	bytes     int64
	reshaped  bool       // the manifest on disk is out of date
	newNames  bool       // a segment file was created since the directory was synced
	unfreed   bool       // the oldest segment's skipped entries may still take space
	closed    []*segment // closed since the last sync
	dropped   []*segment // their files go once no manifest names them
	cached    []*segment
	shelves   []openShelf
	failure   error

	backlogTaken int64
}

// FirstIndex is the index of the oldest entry, or LastIndex()+1 if there is none.
func (l *Log) FirstIndex() uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.first()
}

// Base returns the entry before the oldest. Asking FirstIndex and then Term would race with DropBefore.
func (l *Log) Base() (index, term uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.first() - 1, l.term(l.first() - 1)
}

// LastIndex is the index of the newest entry, synced or not, damaged or not.
func (l *Log) LastIndex() uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.last
}

// Term returns the term of an index from FirstIndex()-1 to LastIndex(), even of a damaged entry.
func (l *Log) Term(index uint64) (uint64, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	switch {
	case index < l.first()-1:
		return 0, ErrCompacted
	case index > l.last:
		return 0, ErrUnavailable
	}
	return l.term(index), nil
}

// Bytes is the size of the segments.
func (l *Log) Bytes() int64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.bytes
}

// Segments lists the segments, oldest first. The last is being written, and can be empty.
func (l *Log) Segments() []Segment {
	l.mu.Lock()
	defer l.mu.Unlock()
	list := make([]Segment, len(l.segments))
	for i, s := range l.segments {
		list[i] = Segment{s.first + s.skipped, l.end(i) - 1, s.totalBytes(), s.isPacked(), s.id}
	}
	return list
}

// Close releases the files. It syncs only if it has to mend the log.
func (l *Log) Close() error {
	err := l.Mend()
	if errors.Is(err, ErrFailed) {
		err = nil // whoever was writing has been told
	}
	return errors.Join(err, l.release())
}

func (l *Log) release() error {
	l.writing.Lock()
	defer l.writing.Unlock()
	l.syncing.Lock()
	defer l.syncing.Unlock()
	l.mu.Lock()
	files := []*disk.Pinned{l.mark}
	for _, s := range append(l.closed, l.tail()) {
		files, s.file = append(files, s.file), nil
	}
	l.mark, l.failure = nil, fmt.Errorf("%w: it is closed", ErrFailed)
	l.mu.Unlock()
	var err error
	for _, f := range files {
		err = errors.Join(err, f.Close())
	}
	return err
}
