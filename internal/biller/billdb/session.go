package billdb

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/core"
)

// head is the row of the table named biller. Every transaction that a Session commits replaces it.
type head struct {
	closedThrough, firstWindow event.Time
	tenants                    int64 // rows of that table
	commitNumber               int64
	writer                     string // the Session that made the last commit
}

func readHead(ctx context.Context, q querier) (h head, err error) {
	err = q.QueryRowContext(ctx, "SELECT closed_through, first_window, tenants, commit_number, writer FROM biller").
		Scan(&h.closedThrough, &h.firstWindow, &h.tenants, &h.commitNumber, &h.writer)
	return h, err
}

// Session is a biller's hold on the database, from a Load until another biller commits. Its methods
// must not overlap. One that fails has changed nothing in the Session, and may be called again with
// the same arguments: if its commit did happen, that is noticed.
type Session struct {
	db *DB
	head
	name        string
	pin         Pin
	directory   directory
	checkpoints []*core.Checkpoint    // oldest first
	files       []int64               // that may have pages
	bins        bins                  // when it was loaded
	unswept     map[int64]time.Time   // when Sweep last failed to empty the bins of some files
	early       core.SavedEarly       // when it was loaded
	named       map[int]event.Time    // likewise: the end of the last window with names, by slot
	unresolved  []core.EntryHash      // likewise, as in core.Saved
	staged      *staging              // by a Write that has failed, or nil
	progress    billing.Progress      // table closed_tenants
	lives       map[int]uint64        // that it has committed from, by slot
	levels      map[int]int           // that it has written, by slot
	recoveries  map[int]core.Recovery // table cell_recoveries, by slot
	lastLives   []uint64              // of the last window that it has committed, or else of the checkpoint
	notedRuns   map[slotRun]bool      // in table run_hosts
	least       int64                 // number for a commit
	byTenant    bool                  // as in Closed
	sent        sentCounts            // when it was loaded
	streams     *Streams              // from its first commit on
	spared      []int64               // see Spare
	untidy      bool                  // whether the last Write has left work for Tidy
	open        openWindows
	writesText  bool // for tests: whether PostgreSQL gets JSON too, as from release 0.5
	followed    bool // whether Follow has found commits, and the Session has made none since
}

// ErrOvertaken says that the database has changed since the Session last saw it.
var ErrOvertaken = errors.New("the database has changed under this biller, as when another one commits")

// Load reads the state to resume from.
func (db *DB) Load(ctx context.Context) (*Session, error) {
	if db.writes { // it may have been restored from before an upgrade, or upgraded by a later release
		if err := db.checkVersion(ctx, true); err != nil {
			return nil, err
		}
	}
	s := &Session{db: db, name: newWriter(), lives: map[int]uint64{}, levels: map[int]int{}}
	err := db.transact(ctx, snapshot, func(tx *transaction) error {
		if err := s.load(ctx, tx, event.MaxTime); err != nil {
			return err
		}
		return db.checkDetails(ctx, tx, db.format(), event.Unset, db.counted())
	})
	if err != nil {
		return nil, err
	}
	return s, nil
}

// load fills a Session. It reads the unresolved entries from the base checkpoint's window on, or from an earlier time.
func (s *Session) load(ctx context.Context, tx *transaction, unresolvedFrom event.Time) (err error) {
	if s.head, s.checkpoints, err = check(ctx, tx); err != nil {
		return err
	}
	if err := tx.QueryRowContext(ctx, "SELECT pin FROM biller").Scan(asJSON{&s.pin}); err != nil {
		return err
	}
	const files = `WITH RECURSIVE found (file) AS (
			SELECT min(file) FROM pages UNION ALL SELECT (SELECT min(file) FROM pages WHERE file > found.file) FROM found WHERE file IS NOT NULL)
			SELECT file FROM found WHERE file IS NOT NULL`
	if s.files, err = all(ctx, tx, files, nil, scanOne[int64]); err != nil {
		return err
	}
	s.unswept = map[int64]time.Time{}
	if err := s.loadBins(ctx, tx); err != nil {
		return err
	}
	if s.db.writes {
		if s.sent, err = readSent(ctx, tx); err != nil {
			return err
		}
		if s.open, err = readOpenWindows(ctx, tx, s.closedThrough); err != nil {
			return err
		}
	}
	if err := s.loadEarly(ctx, tx); err != nil {
		return err
	}
	if err := s.loadRecoveries(ctx, tx); err != nil {
		return err
	}
	if err := s.loadNamed(ctx, tx); err != nil {
		return err
	}
	if err := s.loadUnresolved(ctx, tx, unresolvedFrom); err != nil {
		return err
	}
	for _, c := range s.checkpoints {
		s.lastLives = c.Lives
		if i := slices.IndexFunc(c.Files(), func(file int64) bool { return !slices.Contains(s.files, file) }); i >= 0 {
			return contradiction("table `pages` lacks file %d, which a checkpoint needs", c.Files()[i])
		}
	}
	return s.directory.load(ctx, tx, s.db.tenantsPerSheet(s.pin.Window()))
}

// loadUnresolved adds the entries from a time on. With MaxTime, it reads those of the windows that may be billed again.
func (s *Session) loadUnresolved(ctx context.Context, q querier, from event.Time) (err error) {
	if len(s.checkpoints) == 0 {
		return nil
	}
	if from == event.MaxTime {
		from = s.checkpoints[0].AsOf.Window(s.pin.Window())
	}
	found, err := all(ctx, q, selectUnresolved+" WHERE window_start >= $1", []any{int64(from)}, func(rows *sql.Rows) (core.EntryHash, error) {
		u, _, err := scanUnresolved(rows)
		return core.HashOf(u.Unresolved), err
	})
	s.unresolved = core.JoinHashes(s.unresolved, found)
	return err
}

// Saved returns what core.New needs.
func (s *Session) Saved() core.Saved {
	saved := core.Saved{ClosedThrough: s.closedThrough, FirstWindow: s.firstWindow, Early: s.early, Unresolved: s.unresolved}
	saved.Recoveries = maps.Clone(s.recoveries)
	saved.LastFile = slices.Max(append(s.files, 0))
	saved.Checkpoint = s.Last()
	return saved
}

// Last returns the latest checkpoint, or nil.
func (s *Session) Last() *core.Checkpoint {
	if len(s.checkpoints) == 0 {
		return nil
	}
	return s.checkpoints[len(s.checkpoints)-1]
}

// Base returns the checkpoint whose cursors the cells must retain, or nil.
func (s *Session) Base() *core.Checkpoint {
	if len(s.checkpoints) == 0 {
		return nil
	}
	return core.Retain(s.checkpoints, s.closedThrough)[0]
}

// Rewind drops the checkpoint after the base, unless it has tenants ahead. See core.ErrRewind.
func (s *Session) Rewind(ctx context.Context) error {
	if s.Last().HasAhead() {
		return s.Touch(ctx)
	}
	base := s.Base()
	err := s.commit(ctx, s.head, func(tx *transaction) error {
		return tx.deleteFrom(ctx, "checkpoints", "as_of <> $1", int64(base.Through()))
	})
	if err == nil {
		s.checkpoints = []*core.Checkpoint{base}
	}
	return err
}

// Touch commits nothing but a new head, after which no other Session can commit.
func (s *Session) Touch(ctx context.Context) error {
	return s.commit(ctx, s.head, func(*transaction) error { return nil })
}

// NumberFrom has the Session's commits numbered from least, unless they are past that. A database that has
// lost commits cannot know which numbers it has given out, so least must come from outside it.
func (s *Session) NumberFrom(least int64) { s.least = least }

func (s *Session) nextCommit() int64 { return max(s.commitNumber+1, s.least) }

// errSwap says that a transaction has not found the database as its Session left it.
var errSwap = errors.New("the database has changed under this biller")

// commit does work in a transaction that replaces the head, unless someone else has.
func (s *Session) commit(ctx context.Context, next head, work func(*transaction) error) error {
	const swap = `UPDATE biller SET closed_through = $1, first_window = $2, tenants = $3, commit_number = $4, writer = $5
		WHERE commit_number = $6 AND writer = $7 AND NOT EXISTS (SELECT 1 FROM windows WHERE window_start >= $8) RETURNING id`
	next.commitNumber, next.writer = max(next.commitNumber, s.nextCommit()), s.name
	err := s.db.transact(ctx, nil, func(tx *transaction) error {
		err := tx.require(ctx, 1, errSwap, swap, int64(next.closedThrough), int64(next.firstWindow), next.tenants, next.commitNumber, next.writer,
			s.commitNumber, s.writer, int64(s.closedThrough))
		if err == nil {
			err = s.holdStreams(ctx, tx)
		}
		if err != nil {
			return err
		}
		return work(tx)
	})
	if errors.Is(err, errSwap) {
		var found head
		found, err = readHead(ctx, s.db.sql)
		next.commitNumber = found.commitNumber // an earlier try, with another number, may have been committed
		if err == nil && (found != next || found.commitNumber <= s.commitNumber) {
			err = ErrOvertaken
		}
	}
	if err != nil {
		return err
	}
	s.head, s.followed = next, false
	if s.streams == nil {
		s.streams = &Streams{db: s.db, name: s.name, sent: s.sent, files: map[int64]bool{}, bins: s.bins}
	}
	return nil
}

// Verify returns ErrOvertaken if the database has changed since the Session was loaded, or last committed.
func (s *Session) Verify(ctx context.Context) error {
	if s.followed {
		return ErrOvertaken
	}
	if err := s.Lead().Verify(ctx); err != nil {
		return err
	}
	return s.streams.verify(ctx)
}

// Lead is a Session's last commit, for other goroutines. It holds until another Session commits, or the database loses that commit.
type Lead struct {
	db   *DB
	name string
	head
}

// Lead returns the Session's.
func (s *Session) Lead() *Lead { return &Lead{s.db, s.name, s.head} }

// LastCommit returns the Lead of whichever Session has it.
func (db *DB) LastCommit(ctx context.Context) (*Lead, error) {
	h, err := readHead(ctx, db.sql)
	return &Lead{db, h.writer, h}, err
}

// ClosedThrough is DB.ClosedThrough at that commit.
func (l *Lead) ClosedThrough() event.Time { return l.closedThrough }

// Verify returns ErrOvertaken unless the Lead holds.
func (l *Lead) Verify(ctx context.Context) error { return l.verify(ctx, l.db.sql) }

func (l *Lead) verify(ctx context.Context, q querier) error {
	found, err := readHead(ctx, q)
	if err == nil && found != l.head && (found.writer != l.name || found.commitNumber < l.commitNumber) {
		return ErrOvertaken
	}
	return err
}

// Resume says where the cells can be read from.
type Resume struct {
	From    event.Time
	Cursors []cell.Cursor // by slot; no earlier event has a time of From or later
}

// ResumeBy returns the last Resume ever committed whose From is t or earlier. It is zero if there is none.
func (db *DB) ResumeBy(ctx context.Context, t event.Time) (Resume, error) {
	return resumeBy(ctx, db.sql, t)
}

func resumeBy(ctx context.Context, q querier, t event.Time) (r Resume, err error) {
	err = q.QueryRowContext(ctx, "SELECT since, cursors FROM resumes WHERE since <= $1 ORDER BY since DESC LIMIT 1", int64(t)).
		Scan(&r.From, asJSON{&r.Cursors})
	if errors.Is(err, sql.ErrNoRows) {
		return r, nil
	}
	return r, err
}

func contradiction(format string, args ...any) error {
	return fmt.Errorf("%w: the database contradicts itself, as after a restore that skipped a table or ran beside `plimsoll tally`: %s; "+
		"stop every biller, and restore into an empty database", billing.ErrBadState, fmt.Sprintf(format, args...))
}

// Check refuses a database whose tables are not of one moment.
func (db *DB) Check(ctx context.Context) error {
	return db.transact(ctx, snapshot, func(tx *transaction) (err error) {
		if db.released {
			return checkReleased(ctx, tx)
		}
		if _, _, err = check(ctx, tx); err != nil {
			return err
		}
		return db.checkDetails(ctx, tx, db.format(), event.Unset, db.billed(db.format()))
	})
}

func check(ctx context.Context, q querier) (h head, checkpoints []*core.Checkpoint, err error) {
	// A window that was closed in parts and then resealed may have events and no row.
	const query = `SELECT coalesce((SELECT min(window_start) FROM windows), 0),
		coalesce((SELECT window_end FROM windows ORDER BY window_start DESC LIMIT 1), 0),
		coalesce((SELECT window_start FROM windows WHERE events > 0 AND NOT EXISTS (
			SELECT 1 FROM unresolved AS u WHERE reason = 'resealed' AND for_window_start = windows.window_start AND u.window_start = for_window_start)
			ORDER BY window_start DESC LIMIT 1), 0),
		coalesce((SELECT max(window_start) FROM sheets), 0), coalesce((SELECT max(number) + 1 FROM tenants), 0)`
	var first, end, lastUsed, lastSheet event.Time
	var tenants int64
	if h, err = readHead(ctx, q); err != nil {
		return h, nil, err
	}
	if err := q.QueryRowContext(ctx, query).Scan(&first, &end, &lastUsed, &lastSheet, &tenants); err != nil {
		return h, nil, err
	}
	checkpoints, err = all(ctx, q, "SELECT state FROM checkpoints ORDER BY as_of", nil, func(rows *sql.Rows) (*core.Checkpoint, error) {
		c := new(core.Checkpoint)
		return c, rows.Scan(asSealedJSON{c})
	})
	switch {
	case err != nil:
	case first != h.firstWindow || first != event.Unset && end != h.closedThrough:
		err = contradiction("table `windows` runs from %v to %v, and table `biller` says from %v to %v", first, end, h.firstWindow, h.closedThrough)
	case lastSheet < lastUsed:
		err = contradiction("table `sheets` ends with window %v, and table `windows` has events in %v and ends at %v", lastSheet, lastUsed, end)
	case tenants != h.tenants:
		err = contradiction("table `tenants` has %d, and table `biller` says %d", tenants, h.tenants)
	case h.closedThrough != event.Unset && (len(checkpoints) == 0 || checkpoints[0].Through() > h.closedThrough):
		err = contradiction("table `checkpoints` has none up to %v", h.closedThrough)
	case len(checkpoints) > 0 && h.commitNumber == 0:
		err = contradiction("table `checkpoints` has rows, and table `biller` is new")
	default:
		err = checkEarly(ctx, q, h, lastSheet)
	}
	return h, checkpoints, err
}
