// Package memdb is a billing database in memory, with a driver for the biller's core that does
// everything in its caller's goroutine. Tests and the deterministic simulation use it.
package memdb

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/billing/history"
	"github.com/larchpoint/plimsoll/internal/biller/core"
	"github.com/larchpoint/plimsoll/internal/biller/spread"
	"github.com/larchpoint/plimsoll/internal/biller/transcript"
	"github.com/larchpoint/plimsoll/reader"
)

// DB is what outlasts a Biller. The zero value is a new database.
type DB struct {
	Windows       []*core.Window   // those that were not left out, with the rows of their parts
	Parts         []*core.Window   // of the windows that are still open
	Closed        billing.Progress // by the last part
	EarlyRows     int              // in all the parts that there have been
	Spills        int              // of open slices, by all the billers that there have been
	ClosedThrough event.Time
	Checkpoints   []*core.Checkpoint // those that are retained; the base is the first
	SavesAtClose  bool               // whether each window is committed with a checkpoint at its end, as a biller does
	Adopts        func() bool        // if set, says whether a standby takes the leader's book where it can
	Transcripts   *Transcripts       // may be nil

	recoveries map[int]core.Recovery // of the last window or part
	standbys   int64                 // that there have been
	resumes    []*core.Checkpoint    // all that there have been, for their cursors
	rewound    *core.Checkpoint      // as in core.Saved, until the next start
	files      map[int64][]history.Page
	spared     []int64 // the files that a standby needs
}

// putting lets calls of Put overlap. It is no field, so that a DB can be copied.
var putting sync.Mutex

// Put is that of history.Store.
func (db *DB) Put(pages []history.Page) error {
	putting.Lock()
	defer putting.Unlock()
	if db.files == nil {
		db.files = map[int64][]history.Page{}
	}
	for _, page := range pages {
		at, _ := slices.BinarySearchFunc(db.files[page.File], page, func(p, q history.Page) int { return cmp.Compare(p.Last, q.Last) })
		db.files[page.File] = slices.Insert(db.files[page.File], at, page)
	}
	return nil
}

// Scan is that of history.Store.
func (db *DB) Scan(file, from int64, limit int) ([]history.Page, error) {
	pages := db.files[file]
	at, _ := slices.BinarySearchFunc(pages, from, func(p history.Page, from int64) int { return cmp.Compare(p.Last, from) })
	return pages[at:min(at+limit, len(pages))], nil
}

// Find is that of history.Store.
func (db *DB) Find(files, numbers []int64) (pages []history.Page, err error) {
	for _, file := range files {
		for _, number := range numbers {
			page, _ := db.Scan(file, number, 1)
			pages = append(pages, page...)
		}
	}
	return slices.CompactFunc(pages, func(a, b history.Page) bool { return a.File == b.File && a.Last == b.Last }), nil
}

func (db *DB) billed(from, to event.Time) (billed []core.Billed, err error) {
	for _, w := range db.Windows {
		if from <= w.Start && w.Start < to {
			billed = append(billed, core.Billed{Start: w.Start, Tallies: w.Tallies})
		}
		for _, u := range w.Unresolved {
			if i := slices.IndexFunc(billed, func(b core.Billed) bool { return b.Start == u.For }); i >= 0 && u.Reason == billing.Resealed {
				billed[i].Disputed = append(billed[i].Disputed, u.Cell)
			}
		}
	}
	for _, w := range db.Windows {
		core.CountLate(billed, w.Start, w.Late)
	}
	return billed, nil
}

func (db *DB) posted(tenant string, from, to event.Time, visit func(billing.Row, event.Time)) error {
	for _, w := range slices.Concat(db.Windows, db.Parts) {
		if w.Start < from || w.Start >= to {
			continue
		}
		for _, line := range w.Lines {
			if line.Tenant == tenant {
				visit(line.Row(w.Start, w.End), event.Unset)
			}
		}
		for _, a := range AdjustmentsOf(w) {
			if a.Tenant == tenant {
				visit(a.Row(w.Start, w.End), a.For)
			}
		}
	}
	return nil
}

// Cursors lists where a cell may be read from to get every event with a time of since or later, the
// best first. The last is the zero cursor.
func (db *DB) Cursors(slot int, since event.Time) (cursors []cell.Cursor) {
	for _, c := range slices.Backward(db.resumes) {
		if c.Through() <= since {
			cursors = append(cursors, c.Cursors[slot])
		}
	}
	return append(cursors, cell.Cursor{})
}

// Rewind answers core.ErrRewind.
func (db *DB) Rewind() {
	if len(db.Checkpoints) > 1 && db.Checkpoints[1].HasAhead() {
		db.rewound = db.Checkpoints[1]
	}
	db.Checkpoints = db.Checkpoints[:1]
}

func (db *DB) last() *core.Checkpoint {
	if len(db.Checkpoints) == 0 {
		return nil
	}
	return db.Checkpoints[len(db.Checkpoints)-1]
}

func (db *DB) keep(c *core.Checkpoint) {
	db.resumes = append(db.resumes, c)
	db.Checkpoints = core.Retain(append(db.Checkpoints, c), db.ClosedThrough)
	maps.DeleteFunc(db.files, func(file int64, _ []history.Page) bool {
		return file < c.File && db.Transcripts == nil && !slices.Contains(db.spared, file) && !slices.ContainsFunc(db.Checkpoints, func(c *core.Checkpoint) bool { return slices.Contains(c.Files(), file) })
	})
}

// commit stores what a slice or a part led to, unless that failed.
func (b *Biller) commit(outcome core.Outcome, err error) error {
	if err != nil {
		return err
	}
	if outcome.First != nil {
		b.db.keep(outcome.First)
	}
	if outcome.Part == nil {
		return nil
	}
	if b.standsBy && !b.Has(outcome.Part) {
		b.awaited = outcome.Part
		return nil
	}
	fresh, _, err := b.Admit(outcome.Part)
	if err == nil && fresh != nil {
		err = readSpilled(&fresh.Bill)
	}
	if err != nil {
		return err
	}
	if last := b.db.last(); b.standsBy && b.db.Adopts != nil && b.MayAdopt(last) && b.db.Adopts() {
		if err := b.Adopt(last); err != nil {
			return err
		}
		b.db.spared = last.Files()
	}
	err = b.db.add(fresh)
	b.Book().Committed(b.db.Closed.Max(billing.Progress{Through: b.db.ClosedThrough}))
	if err == nil && b.recorder != nil && fresh != nil {
		return b.transcribe(fresh)
	}
	if err == nil && b.db.SavesAtClose && fresh != nil && fresh.Closed == nil {
		return b.Save()
	}
	return err
}

// readSpilled leaves a bill all its unresolved entries in memory.
func readSpilled(bill *billing.Bill) (err error) {
	var all []billing.Unresolved
	for next := bill.UnresolvedReader(); len(all) < bill.UnresolvedCount() && err == nil; {
		var u billing.Unresolved
		u, err = next()
		all = append(all, u)
	}
	bill.Spilled, bill.Unresolved = billing.SpilledUnresolved{}, all
	return err
}

func (db *DB) add(w *core.Window) error {
	if w == nil {
		return nil
	}
	if !w.LeftOut {
		db.recoveries = w.Recoveries
	}
	switch {
	case w.Closed != nil:
		db.Parts, db.Closed = append(db.Parts, w), *w.Closed
		db.EarlyRows += len(w.Lines)
	case db.ClosedThrough != event.Unset && w.Start != db.ClosedThrough:
		return fmt.Errorf("window %v is committed after %v", w.Start, db.ClosedThrough)
	case w.LeftOut:
		db.ClosedThrough = w.End
	default:
		db.ClosedThrough = w.End
		db.Windows = append(db.Windows, db.withParts(w))
	}
	return nil
}

// withParts returns a whole window with the rows of its parts, which it takes out of Parts.
func (db *DB) withParts(w *core.Window) *core.Window {
	db.Parts = slices.DeleteFunc(db.Parts, func(part *core.Window) bool {
		if part.Start == w.Start {
			w.Lines = append(w.Lines, part.Lines...)
			w.Adjustments = billing.NewAdjustments(append(AdjustmentsOf(w), AdjustmentsOf(part)...)...)
			w.Unresolved = append(w.Unresolved, part.Unresolved...)
		}
		return part.Start == w.Start
	})
	return w
}

// AdjustmentsOf returns all of a window's. It panics if their scratch file fails.
func AdjustmentsOf(w *core.Window) []billing.Adjustment {
	all, err := w.Adjustments.All()
	if err != nil {
		panic(err)
	}
	return all
}

// Biller is one run of a biller. To kill it, drop it.
type Biller struct {
	*core.Intake
	*core.Closer
	// OnFolding, if set, is called before each page is folded, and the function that it returns afterwards.
	OnFolding func(slot int, page *reader.Page) (folded func())

	db       *DB
	standsBy bool
	awaited  *core.Window         // the part that a standby has billed and the database lacks
	recorder *transcript.Recorder // if the DB has Transcripts
	lives    []uint64             // for that
	saving   func() error         // writes and commits the snapshot that BeginSave has made; or nil
}

// Start loads the last checkpoint. It sets the Pages, Billed and Posted of config. Each cell must then be
// read from the first of Cursors, for Biller.Book().AsOf, that it accepts.
func (db *DB) Start(config core.Config) (*Biller, error) {
	b, err := db.start(config, db.saved())
	b.lead()
	return b, err
}

// StandBy is Start for a biller that commits nothing until TakeOver. The database must have a checkpoint.
func (db *DB) StandBy(config core.Config) (*Biller, error) {
	saved := db.saved()
	db.standbys++
	saved.LastFile += db.standbys << 20 // above the files that the leader has yet to write
	db.spared = saved.Checkpoint.Files()
	b, err := db.start(config, saved)
	b.standsBy = true
	return b, err
}

// Follow tells a standby what the database has now.
func (b *Biller) Follow() error {
	if err := b.Closer.Follow(b.db.saved()); err != nil {
		return err
	}
	awaited := b.awaited
	b.awaited = nil
	if err := b.commit(core.Outcome{Part: awaited}, nil); err != nil {
		return err
	}
	return b.billSealed()
}

// TakeOver has a standby commit from now on. The biller that did so far must have been dropped.
func (b *Biller) TakeOver() error {
	b.standsBy = false
	b.lead()
	return b.Follow()
}

func (db *DB) saved() core.Saved {
	saved := core.Saved{ClosedThrough: db.ClosedThrough}
	saved.Early = core.SavedEarly{Closed: db.Closed, Events: map[event.Time]uint64{}}
	for _, part := range db.Parts {
		saved.Early.Events[part.Start] += part.Events()
	}
	saved.Recoveries = db.recoveries
	if len(db.Windows) > 0 {
		saved.FirstWindow = db.Windows[0].Start
	}
	if len(db.Checkpoints) > 0 {
		saved.Checkpoint = db.Checkpoints[len(db.Checkpoints)-1]
		for _, w := range slices.Concat(db.Windows, db.Parts) {
			if w.End > saved.Checkpoint.AsOf || db.spared != nil {
				for _, u := range w.Unresolved {
					saved.Unresolved = append(saved.Unresolved, core.HashOf(u))
				}
			}
		}
	}
	for file := range db.files {
		saved.LastFile = max(saved.LastFile, file)
	}
	return saved
}

func (db *DB) start(config core.Config, saved core.Saved) (*Biller, error) {
	config.Pages, config.Billed, config.Posted = db, db.billed, db.posted
	saved.Rewound, db.rewound = db.rewound, nil
	b := &Biller{db: db}
	if db.Transcripts != nil {
		db.Transcripts.record(b, &config, saved)
	}
	var err error
	if b.Intake, b.Closer, err = core.New(config, saved); err == nil && saved.Rewound != nil {
		err = b.Save()
	}
	return b, err
}

// Read takes a cell's next page, and commits the windows that it closes.
func (b *Biller) Read(slot int, page *reader.Page) error {
	pages := make([][]*reader.Page, b.Cells)
	pages[slot] = []*reader.Page{page}
	folded := func() {}
	if b.OnFolding != nil {
		folded = b.OnFolding(slot, page)
	}
	if b.recorder != nil {
		b.AbridgeFrom, b.lives[slot] = b.recorder.From(), page.Cursor.Life
	}
	if err := b.Take(pages); err != nil {
		return err
	}
	if folded(); b.recorder != nil {
		if err := b.pour(); err != nil {
			return err
		}
	}
	if err := b.billSealed(); err != nil {
		return err
	}
	if b.Scratch != nil && b.Fullness() >= 1 {
		b.db.Spills++
		return b.Spill()
	}
	return nil
}

// billSealed bills the slices and parts that are ready, until a standby has to wait.
func (b *Biller) billSealed() (err error) {
	for err == nil && b.awaited == nil {
		if err := b.tend(); err != nil {
			return err
		}
		if sealed := b.Next(); sealed != nil {
			err = b.commit(b.Close(sealed))
		} else if part := b.NextPart(); part != nil {
			err = b.commit(b.ClosePart(part))
		} else {
			break
		}
	}
	return err
}

// Save merges what the archive needs merged, and commits a checkpoint if a slice has ever been closed.
func (b *Biller) Save() error {
	if err := b.BeginSave(); err != nil {
		return err
	}
	return b.EndSave()
}

// BeginSave is Save, but nothing of its snapshot is written until EndSave, or the next save. Billing may go on meanwhile.
func (b *Biller) BeginSave() error {
	if err := b.EndSave(); err != nil || b.Book().AsOf == event.Unset || b.Book().AsOf < b.db.last().Through() {
		return err
	}
	if merge := b.Book().Store().PlanMerge(b.db); merge != nil {
		if err := merge.Run(); err != nil {
			return err
		}
		b.Book().Store().FinishMerge(merge)
	}
	checkpoint, snapshot, err := b.Snapshot()
	if err != nil {
		return err
	}
	b.saving = func() error {
		_, err := snapshot.Write(spread.Pool{Run: b.Spread, Workers: b.Workers}, b.db)
		if err == nil {
			b.db.keep(b.db.last().Replaced(checkpoint))
		}
		return err
	}
	return nil
}

// EndSave finishes what BeginSave has begun, if anything.
func (b *Biller) EndSave() error {
	saving := b.saving
	if b.saving = nil; saving == nil {
		return nil
	}
	return saving()
}
