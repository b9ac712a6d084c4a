// Package retryid remembers what each recent id got, so that a retry is answered and not saved again.
//
// The newest ids are in memory and in a log. Older ones are in sorted files, which are merged to keep
// them few, and whose filters spare most lookups a read. A start reads the logs, and each file's
// filter and fences. It asks the journal's segments only for what those lack.
//
// A Store holds no goroutine, clock or lock. Its methods must not overlap.
//
// # Files
//
//	ids-N.log                      frames, each of the ids in a span, and then zeros
//	ids-EPOCH-SEQ-EPOCH-SEQ.idx    the ids after the first position, up to the second
//	ids-EPOCH-SEQ-EPOCH-SEQ.bad    one that was found damaged, until the next start rebuilds it
//	ids-recalled-N-LEVEL.idx       ids that another journal of the host has landed
//	ids-EPOCH-SEQ-TIME.limits      empty: the last id that may have no segment, and the time up to which ids may have gone
//	ids-EPOCH-SEQ-TIME.reach       empty, after a full disk: that id again, and the latest time of a retry up to it
//
// Numbers are little-endian, and every sum is a CRC-32C.
//
//	entry:   key (8) | time (8) | seq (8) | epoch (4) | content (4) | asked, and moved in the top bit (2)
//	span:    epoch (4) | seq (8) | epoch (4) | seq (8)
//	frame:   "PLR", version | span | saved (8) | dated (8) | count (4) | entries' sum (4) | header's sum (4) | entries
//	file:    header, in 4 KiB | filter | pages | each page's first key (8)
//	header:  "PLI", version | span | saved (8) | dated (8) | first (8) | earlier (8) | count (4) | level (4) |
//	         filter's words (4) | filter's sum (4) | first keys' sum (4) | header's sum (4)
//	page:    120 entries | unused (8) | count (4) | sum (4)
//
// The files' spans join. A gap before a file is ids that have been forgotten, and that file's
// "earlier" says how recent they were. So deleting a file is what moves the horizon, and the newest
// file is never deleted. Any other gap is damage, and moves the horizon unless the segments fill it.
package retryid

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

const (
	// MinLate is how long an id is remembered whatever the budget.
	MinLate = 10 * time.Minute
	// MinIDs is how many are.
	MinIDs = 100_000
	// MinBudget is more than the ids that cannot be forgotten while new ones are refused.
	MinBudget = 32 << 20
	// Group is how many queries are best screened together.
	Group = 512

	// MaxAhead is how far ahead of its save an own time can pull the horizon up with it.
	MaxAhead = time.Minute

	fileSuffix, damagedSuffix, tempSuffix = ".idx", ".bad", ".tmp"
)

// ErrRestart marks damage that only a restart mends.
var ErrRestart = errors.New("a restart rebuilds them")

// Options describe a store. No field has a default.
type Options struct {
	FS      disk.FS
	Dir     string
	MaxLate time.Duration
	Budget  int64 // of disk
}

// Store is a journal's ids.
type Store struct {
	// WithRoom, if set, runs each write of recalled ids, and again if it can make room for one that fails.
	WithRoom func(write func() error) error

	opt     Options
	table   table
	crowded bool    // see SetCrowded
	files   []*file // oldest first
	page    []byte
	unread  *file // the last that Find could not read

	refused int // times in a row that the logs could not be secured for lack of room

	recalled     []*file
	recalling    table // the recalled ids that are in no file
	lastRecalled int
	held         table // those that only the present reading has, as the disk has refused others
	keepRecalled bool

	// spilled ≤ secured ≤ logged ≤ saved. Up to these, the ids are in files, are durable without
	// their segments, are in the logs, and belong to saved events.
	spilled, secured, logged, saved Position

	logs      []logFile // oldest first
	stale     []logFile // they go once the others have all of their ids
	logHandle disk.File // of the last, or nil
	lastLog   int
	logging   bool

	start   event.Time // ids of events up to this time may have been forgotten
	earlier event.Time // the reach of the ids up to spilled

	limits     limits // as they are durable
	limitsFile string // their name, if they have one
	reachFile  string // the name of the last reach, if any

	merge   *merge
	working bool
	problem error // of the last job
}

func (s *Store) path(name string) string { return filepath.Join(s.opt.Dir, name) }

// Query is an id that is about to be looked up.
type Query struct {
	Key    uint64
	onDisk bool // a file may have it
}

// Screen puts a group of queries through the filters. Doing so in tight loops lets their cache
// misses overlap.
func (s *Store) Screen(queries []Query) {
	s.table.warm(queries)
	for _, f := range s.files {
		for i := range queries {
			if f.filter.mayHave(queries[i].Key) {
				queries[i].onDisk = true
			}
		}
	}
}

// Find returns what a screened id got, if it is remembered.
func (s *Store) Find(q Query) (e Entry, found bool, err error) {
	if c, p := s.table.find(q.Key); p != nil {
		return c.unpack(p), true, nil
	}
	if q.onDisk {
		e, found, err = s.findIn(s.files, q.Key)
	}
	return e, found, err
}

// FindOwn is Find with no Screen.
func (s *Store) FindOwn(key uint64) (Entry, bool, error) { return s.Find(Query{key, true}) }

func (s *Store) findIn(files []*file, key uint64) (Entry, bool, error) {
	for _, f := range slices.Backward(files) {
		if !f.filter.mayHave(key) {
			continue
		}
		e, found, err := f.find(key, s.page)
		if err != nil {
			s.unread = f
			return e, false, s.condemn(f, err)
		}
		if found {
			return e, true, nil
		}
	}
	return Entry{}, false, nil
}

// GiveUp takes the read that the last Find failed at for damage.
func (s *Store) GiveUp(cause error) error {
	return s.condemn(s.unread, fmt.Errorf("%w: %w", errDamaged, cause))
}

// condemn leaves a file that is damaged for the next start to rebuild.
func (s *Store) condemn(f *file, cause error) error {
	if !isDamage(cause) {
		return fmt.Errorf("%s: %w", f.path, cause)
	}
	condemned := s.path(f.Span.name(damagedSuffix))
	if slices.Contains(s.recalled, f) {
		condemned = f.path + damagedSuffix
	}
	_ = s.opt.FS.Rename(f.path, condemned) // or else the damage is found again
	return fmt.Errorf("%s: %w; %w", f.path, cause, ErrRestart)
}

// Add remembers the id of an event that is about to be saved. Positions must rise.
func (s *Store) Add(e *Entry, age Age) { s.table.add(e, age) }

// Amend changes the time of an id that Add has just taken.
func (s *Store) Amend(key uint64, t event.Time, moved bool) {
	c, p := s.table.find(key)
	e := c.unpack(p)
	e.Moved = moved
	p.time, p.timing = t, e.timing()
}

// Undo forgets the ids after a position, whose events were never saved.
func (s *Store) Undo(keep Position) { s.table.undo(keep) }

var errBudget = fmt.Errorf("the ids of the last %v have spent their budget of disk: %w", MinLate, syscall.EDQUOT)

// Refusal is why no further id can be remembered, or nil. It is disk.IsFull for want of room.
func (s *Store) Refusal() error {
	switch {
	case s.table.count >= 2*InMemory && s.problem != nil:
		return s.problem
	case s.Charge() > s.opt.Budget:
		return errBudget
	}
	return nil
}

// Charge is what the ids count for in a budget. Those that no wait would let go, such as a large file
// from a time of a larger budget, must leave room for the new ids that will.
func (s *Store) Charge() int64 {
	if s.spared(0) || len(s.recalled) > 0 {
		return s.Bytes()
	}
	return min(s.Bytes(), s.roomyBudget())
}

func (s *Store) logBytes() (bytes int64) {
	for i := range s.logs {
		bytes += s.logs[i].size
	}
	return bytes
}

// Bytes is what the ids can come to take on the disk.
func (s *Store) Bytes() int64 {
	bytes := s.logBytes()
	if s.table.count > 0 {
		bytes = max(bytes, int64(s.table.count)*entryBytes) + fileBytes(s.table.count)
	}
	for f := range s.allFiles {
		bytes += f.bytes()
	}
	if s.merge != nil {
		bytes += s.merge.to.reserved
	}
	return bytes
}

// Count is the number of ids that are remembered.
func (s *Store) Count() int {
	count := s.table.count
	for _, f := range s.files {
		count += int(f.Count)
	}
	return count
}

func (s *Store) allFiles(yield func(*file) bool) {
	for _, files := range [...][]*file{s.files, s.recalled} {
		for _, f := range files {
			if !yield(f) {
				return
			}
		}
	}
}

func (s *Store) addFile(f *file) {
	if f.Span.After != s.lastFiled() {
		s.start = max(s.start, f.Earlier)
	}
	s.files = append(s.files, f)
	s.earlier = f.Age.reach()
	s.passTo(f.Span.Through)
}

// lastFiled is where the newest file's span ends.
func (s *Store) lastFiled() Position {
	if len(s.files) == 0 {
		return Position{}
	}
	return s.files[len(s.files)-1].Span.Through
}

// passTo records that memory and the logs have nothing to add up to a position.
func (s *Store) passTo(p Position) {
	for _, mark := range []*Position{&s.spilled, &s.secured, &s.logged} {
		if mark.Before(p) {
			*mark = p
		}
	}
}

// Close lets go of the files. No job may be under way.
func (s *Store) Close() {
	if s.merge != nil {
		s.merge.to.discard()
	}
	for f := range s.allFiles {
		_ = f.Close() // it was synced when it was made
	}
	s.closeLog()
	s.files, s.recalled, s.merge = nil, nil, nil
}
