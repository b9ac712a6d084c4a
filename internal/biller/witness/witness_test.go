package witness

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/larchpoint/plimsoll/bills"
	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
)

// In these stories a window is one microsecond long, and the windows are numbered by their ends.

// story is a fleet, its operator, and what really happened.
type story struct {
	*testing.T
	*rand.Rand
	cells   []*storyCell // by id
	now     event.Time
	names   int
	db      Own
	backups []Own

	billedWith map[event.Time][]uint64   // the cells that a window has ever been closed with
	closedAt   map[event.Time]event.Time // when it last was, unless a cell has forgotten that
	closed     event.Time                // the furthest that the database has ever come
	restoredAt event.Time                // when it last went back from there, or Unset
	added      []uint64
	prefix     string
}

type storyCell struct {
	cell.Testimony
	earlier []cell.Database // what an old disk has
	from    event.Time      // its first window
	gone    bool
}

func (s *story) name(kind string) string {
	s.names++
	return fmt.Sprint(kind, s.names)
}

func (s *story) newCell() cell.BilledCell {
	s.cells = append(s.cells, &storyCell{Testimony: cell.Testimony{Level: cell.WitnessLevel}, from: s.closed + 1})
	return cell.BilledCell{ID: uint64(len(s.cells) - 1), Name: fmt.Sprint("cell", len(s.cells)-1)}
}

func live(d cell.Database) []cell.BilledCell {
	return slices.DeleteFunc(slices.Clone(d.Cells), func(c cell.BilledCell) bool { return c.Until != event.Unset })
}

func (s *story) tell(d cell.Database) {
	for _, c := range live(d) {
		at := s.cells[c.ID]
		merged := at.Merged(d)
		merged.Cells, merged.HeardAt = slices.Clone(merged.Cells), s.now
		at.Databases = append(slices.DeleteFunc(slices.Clone(at.Databases), func(d cell.Database) bool { return d.Owner == merged.Owner }), merged)
	}
}

// giveUp is --lost-cell.
func (s *story) giveUp(slot int) {
	s.db.Cells[slot].Until = s.closed + 1
	s.db.Lost = append(slices.Clip(s.db.Lost), s.db.Cells[slot].ID)
}

// start does what a biller does, and what its refusals ask for.
func (s *story) start() {
	s.now++
	for slot, c := range s.db.Cells {
		if c.Until == event.Unset && s.cells[c.ID].gone {
			s.giveUp(slot)
		}
	}
	for _, c := range live(s.db.Database) {
		v, err := Compare(s.db, s.cells[c.ID].Testimony, true)
		if err == nil && v == (Verdict{}) {
			continue
		}
		if s.restoredAt == event.Unset && (err != nil || v.NewOwner || !v.Setback.Unproven) {
			s.Fatalf("a database that has never gone back gets %+v, %v", v.Setback, err)
		}
		if forgotten, ok := errors.AsType[*ForgottenError](err); ok && !forgotten.Resumed {
			s.db.Cells = append(s.db.Cells, cell.BilledCell{ID: forgotten.ID, Name: forgotten.Name})
		} else if err != nil {
			s.Fatal(err)
		}
		if v.Setback != nil {
			v.Setback.NoticedAt = s.now
			s.db.Setbacks = append(slices.Clip(s.db.Setbacks), *v.Setback)
		}
		if place, _, _ := strings.Cut(s.db.Owner, "."); v.NewOwner {
			s.db.Owner = place + s.name(".")
		}
		s.start()
		return
	}
	s.tell(s.db.Database)
}

func (s *story) closeWindow() {
	end := s.db.ClosedThrough + 1
	for _, id := range s.billedWith[end] {
		slot := s.db.Slot(id)
		if slot < 0 || s.db.Cells[slot].Until != event.Unset && s.db.Cells[slot].Until <= end {
			s.Fatalf("window %d closes without cell %d, and lists no loss: %+v", end, id, s.db)
		}
	}
	for _, id := range s.added {
		if s.db.Slot(id) < 0 {
			s.Fatalf("window %d closes without cell %d, which was added: %+v", end, id, s.db)
		}
	}
	isKnown := func(b bills.Setback) bool { return b.NoticedAt > s.closedAt[end] && b.Through >= end }
	if end <= s.closed && !slices.ContainsFunc(s.db.Setbacks, isKnown) {
		s.Fatalf("window %d closes again with no setback since %d: %+v", end, s.closedAt[end], s.db)
	}
	for _, c := range live(s.db.Database) {
		if s.cells[c.ID].from <= end {
			s.billedWith[end] = append(s.billedWith[end], c.ID)
		}
	}
	s.db.ClosedThrough, s.db.Frontier, s.closed = end, end, max(s.closed, end)
	s.closedAt[end] = s.now
	s.tell(s.db.Database)
}

func (s *story) newcomer(intent Intent, cells []cell.BilledCell) *Newcomer {
	n := &Newcomer{Intent: intent, FreshPrefix: s.name("prefix")}
	for _, c := range cells {
		n.Cells = append(n.Cells, Heard{cell.Status{CellID: c.ID, Cell: c.Name}, s.cells[c.ID].Testimony})
	}
	return n
}

func (s *story) begin(intent Intent, cells []cell.BilledCell) Own {
	b, err := s.newcomer(intent, cells).Begin()
	if err != nil {
		s.Fatal(err)
	}
	db := Own{Database: cell.Database{Owner: s.name("db-"), ID: s.name("tally-"), IDPrefix: b.IDPrefix, Cells: slices.Concat(cells, b.Gone)}, Window: 1000}
	for _, c := range b.Gone {
		db.Lost = append(db.Lost, c.ID)
	}
	if b.Setback != nil {
		b.Setback.NoticedAt = s.now
		db.Setbacks = append(db.Setbacks, *b.Setback)
	}
	return db
}

func copyOf(db Own) Own {
	db.Cells = slices.Clone(db.Cells)
	return db
}

// step never takes away the first cell, since a fleet with no cell left from before a restore has no witness.
func (s *story) step() {
	s.now++
	cells, level := live(s.db.Database), s.db.ClosedThrough == s.closed
	some := cells[s.IntN(len(cells))]
	switch s.IntN(16) {
	case 0:
		s.db.Cells = append(s.db.Cells, s.newCell())
		s.added = append(s.added, uint64(len(s.cells)-1))
		s.start()
	case 1:
		if some.ID != 0 && level {
			s.db.Cells[s.db.Slot(some.ID)].Until, s.cells[some.ID].gone = s.closed+1, true
			s.start()
		}
	case 2:
		s.cells[some.ID].gone = some.ID != 0
		s.start()
	case 3:
		s.backups = append(s.backups, copyOf(s.db))
	case 4:
		if len(s.backups) > 0 {
			s.db, s.restoredAt = copyOf(s.backups[s.IntN(len(s.backups))]), s.now
			if s.IntN(3) == 0 {
				s.db.Owner = s.name("db-")
			}
			s.start()
		}
	case 5:
		if _, err := s.newcomer(First, cells).Begin(); err == nil && s.closed > 0 {
			s.Fatal("a mistyped database begins")
		}
	case 6:
		if second := s.begin(Second, []cell.BilledCell{s.newCell(), some}); second.IDPrefix == s.prefix {
			s.Fatal("a database of other cells has the same prefix")
		}
	case 7:
		if _, err := s.newcomer(Replace, cells[:1]).Begin(); err == nil && len(cells) > 1 && s.restoredAt == event.Unset {
			s.Fatal("a replacement leaves out a cell")
		}
		s.db, s.backups, s.restoredAt = s.begin(Replace, cells), nil, s.now
		if s.start(); s.db.IDPrefix != s.prefix {
			s.Fatalf("the replacement has the prefix %q, and not %q", s.db.IDPrefix, s.prefix)
		}
	case 8:
		s.cells[some.ID].earlier = s.cells[some.ID].Databases
	case 9:
		if c := s.cells[some.ID]; c.earlier != nil && level {
			c.Databases, c.Published = c.earlier, s.closed+event.Time(s.IntN(2))
			clear(s.closedAt)
			if len(s.backups) > 0 && len(s.added) == 0 { // a restore too, with no list for the cell to forget
				s.db, s.restoredAt = copyOf(s.backups[0]), s.now
			}
			s.start()
		}
	default:
		s.closeWindow()
	}
}

func TestSeededRestoresAreNoticedAndNothingElseIs(t *testing.T) {
	t.Parallel()
	setbacks := 0
	for seed := range uint64(2000) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s := &story{T: t, Rand: rand.New(rand.NewPCG(seed, 4)), billedWith: map[event.Time][]uint64{}, closedAt: map[event.Time]event.Time{}}
			s.db = s.begin(First, []cell.BilledCell{s.newCell()})
			s.prefix = s.db.IDPrefix
			s.start()
			for range 60 {
				s.step()
			}
			setbacks += len(s.db.Setbacks)
		})
	}
	if setbacks < 1000 {
		t.Errorf("the stories have only %d setbacks", setbacks)
	}
}

func TestBug2250And2275ANewDatabaseNeedsToBeMeant(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		other   cell.ReaderStatus
		from    event.Time
		refused bool
	}{
		"a biller that has stopped":       {other: cell.ReaderStatus{ClosedThrough: 2}, refused: true},
		"one that runs":                   {other: cell.ReaderStatus{ClosedThrough: 2, Running: true}, refused: true},
		"one that has yet to close":       {other: cell.ReaderStatus{Running: true}, refused: true},
		"one that stopped before a close": {},
		"a --from where it ended":         {other: cell.ReaderStatus{ClosedThrough: 2}, from: 2},
		"an earlier --from":               {other: cell.ReaderStatus{ClosedThrough: 2}, from: 1, refused: true},
		"another kind of reader":          {other: cell.ReaderStatus{Reader: cell.Reader{Owner: "archive"}, ClosedThrough: 2}},
	} {
		if c.other.Owner == "" {
			c.other.Owner = "db-00000001"
		}
		n := Newcomer{From: c.from, Cells: []Heard{{Testimony: cell.Testimony{Readers: []cell.ReaderStatus{c.other}}}}}
		if _, err := n.Begin(); (err != nil) != c.refused {
			t.Errorf("with %s: %v", name, err)
		}
	}
}

func TestACellThatMayHaveBeenBilledKeepsTheEmptyPrefix(t *testing.T) {
	t.Parallel()
	position := []cell.ReaderStatus{{Reader: cell.Reader{Owner: "db-00000001"}, ClosedThrough: 2}}
	dropper := []cell.Database{{Owner: "db-00000001", ID: "a", Cells: []cell.BilledCell{{ID: 1}, {Until: 2}}}}
	for name, c := range map[string]struct {
		heard  Heard
		prefix string
	}{
		"a new cell":                      {Heard{Testimony: cell.Testimony{Level: 3}}, "fresh"},
		"one that cannot keep a prefix":   {Heard{Testimony: cell.Testimony{Level: 2}}, ""},
		"one with an earlier position":    {Heard{Testimony: cell.Testimony{Level: 3, Readers: position}}, ""},
		"one whose position was removed":  {Heard{Testimony: cell.Testimony{Level: 3, Unprefixed: true}}, ""},
		"one that was dropped at level 2": {Heard{cell.Status{DroppedBy: "a"}, cell.Testimony{Level: 3, Unprefixed: true}}, "fresh"},
		"one that was dropped at level 3": {Heard{Testimony: cell.Testimony{Level: 3, Unprefixed: true, Databases: dropper}}, "fresh"},
	} {
		n := Newcomer{Intent: Replace, Cells: []Heard{c.heard}, FreshPrefix: "fresh"}
		if b, err := n.Begin(); err != nil || b.IDPrefix != c.prefix {
			t.Errorf("%s gives %+v, %v", name, b, err)
		}
	}
}

// A cell below the level of witnesses has only the database's position, which says nothing of ids.
func TestBug3320AReplacementKeepsThePrefixBesideACellOfLevel2(t *testing.T) {
	t.Parallel()
	kept := cell.Database{Owner: "db-00000001", ID: "a", IDPrefix: "first", Cells: []cell.BilledCell{{ID: 1}, {ID: 2}}, ClosedThrough: 2, Frontier: 2, HeardAt: 5}
	for _, saidAt := range []event.Time{4, 6} {
		position := cell.ReaderStatus{Reader: cell.Reader{Name: "billing", Owner: "db-00000001"}, ClosedThrough: 2, SaidAt: saidAt}
		n := Newcomer{Intent: Replace, FreshPrefix: "fresh", Cells: []Heard{
			{cell.Status{CellID: 1}, cell.Testimony{Level: 3, Databases: []cell.Database{kept}}},
			{cell.Status{CellID: 2}, cell.Testimony{Level: 2, Readers: []cell.ReaderStatus{position}}},
		}}
		if b, err := n.Begin(); err != nil || b.IDPrefix != kept.IDPrefix {
			t.Errorf("with a position of %d, it gives %+v, %v", saidAt, b, err)
		}
	}
}

func TestBug3321ACellThatKnowsOnlyARecoverysBillsRefusesANewDatabase(t *testing.T) {
	t.Parallel()
	for from, refused := range map[event.Time]bool{event.Unset: true, 1: true, 2: false} {
		n := Newcomer{From: from, Cells: []Heard{{Testimony: cell.Testimony{Level: 3, Published: 3, BilledThrough: 2}}}}
		if _, err := n.Begin(); (err != nil) != refused {
			t.Errorf("from %d: %v", from, err)
		}
	}
}

func TestBug3322OnlyAPositionThatNeedsABillersRoleIsTakenForADatabase(t *testing.T) {
	for owner, refused := range map[string]bool{"db-0123abcd": true, "db-0123abcd.x": true, "db-main": false, "db-0123abcde": false} {
		position := cell.ReaderStatus{Reader: cell.Reader{Name: "dashboard", Owner: owner}, ClosedThrough: 9}
		n := Newcomer{Cells: []Heard{{Testimony: cell.Testimony{Readers: []cell.ReaderStatus{position}}}}}
		if _, err := n.Begin(); (err != nil) != refused {
			t.Errorf("beside %s: %v", owner, err)
		}
	}
}

func TestBug3321AReplacementMustBeToldAPrefixThatTheCellsHaveForgotten(t *testing.T) {
	t.Parallel()
	known := []cell.Database{{Owner: "db-00000001", ID: "a", IDPrefix: "old-"}}
	for _, c := range []struct {
		cell.Testimony
		said *string
		want string
	}{
		{cell.Testimony{Published: 3}, nil, "refused"},
		{cell.Testimony{Published: 3, BilledThrough: 2}, nil, "refused"},
		{cell.Testimony{Published: 3}, new("old-"), "old-"},
		{cell.Testimony{Published: 3, Unprefixed: true}, nil, ""},
		{cell.Testimony{Published: 3, Databases: known}, nil, "old-"},
		{cell.Testimony{Published: 3, Databases: known}, new("mistyped-"), "refused"},
		{cell.Testimony{}, nil, "fresh-"},
	} {
		c.Level = cell.WitnessLevel
		n := Newcomer{Intent: Replace, Cells: []Heard{{Testimony: c.Testimony}}, FreshPrefix: "fresh-", SaidPrefix: c.said}
		b, err := n.Begin()
		if err != nil {
			b.IDPrefix = "refused"
		}
		if b.IDPrefix != c.want {
			t.Errorf("%+v: %q, %v", c, b.IDPrefix, err)
		}
	}
}
