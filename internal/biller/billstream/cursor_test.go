package billstream

import (
	"errors"
	"testing"

	"github.com/larchpoint/plimsoll/bills"
	"github.com/larchpoint/plimsoll/internal/biller/billdb"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

var somePosition = position{
	sheet: billdb.SheetKey{Commit: 1799415560281825, Window: hour(2), Number: 3}, sheetHash: -4, row: 5, part: 6,
	through: hour(1), vouched: hour(7), fingerprint: -11, reach: hour(3), doubtThrough: hour(4),
	basis: billdb.Basis{Format: 5, RebasedAfter: 8, FirstCommit: 9, FirstClosedAt: hour(10)},
}

// Followers store cursors and ids for good, so neither may change its form.
func TestCursorsAndIDsKeepTheirForm(t *testing.T) {
	const stored = "AcL7sNTio7IGgKCMjpuNsgYGBwoMgJDvpICNsgaA8J2coY6yBhWAsKn3tY2yBoDAxuDQjbIGChASgKD11_GOsgYE1jzS"
	if got, err := parseCursor(stored); got != somePosition {
		t.Errorf("got %+v, %v; the position is now written as %s", got, err, somePosition.cursor())
	}
	if id := bills.ID(1799143200000000, "acme", 2); id != "1799143200000000-822b33ad87c148a0a20a5ba7cd5ebcaa-2" {
		t.Errorf("the id is %s", id)
	}
}

func TestADamagedCursorIsRefused(t *testing.T) {
	whole := somePosition.cursor()
	damaged := []bills.Cursor{whole + "A", whole + "\n", " " + whole, "1799415560281825"}
	for i := range len(whole) - 1 {
		damaged = append(damaged, whole[:i+1], whole[:i]+bills.Cursor(whole[i]^1)+whole[i+1:])
	}
	for _, cursor := range damaged {
		if err := CheckCursor(cursor); !errors.Is(err, bills.ErrBadCursor) {
			t.Errorf("%q gives %v", cursor, err)
		}
	}
}

func FuzzCursor(f *testing.F) {
	f.Add(string(somePosition.cursor()))
	f.Fuzz(func(t *testing.T, text string) {
		p, err := parseCursor(bills.Cursor(text))
		if err == nil && text != "" && string(p.cursor()) != text || err != nil && !errors.Is(err, bills.ErrBadCursor) {
			t.Errorf("got %+v, %v", p, err)
		}
	})
}

// A cursor with a right checksum and any one wrong number gives a page or a refusal.
func FuzzCursorNumbers(f *testing.F) {
	dsn := f.TempDir() + "/bills.db"
	openWriter(f, dsn).commit(f, hour(2), windowWith(0, 1, usage{"acme", 1, 1}), windowWith(1, 1, usage{"acme", 1001, 1}))
	stream := openStream(f, dsn)
	valid := testkit.Must(parseCursor(testkit.Must(stream.Read(f.Context(), "", 2)).Cursor))
	for field := range valid.fields() {
		for _, value := range []int64{0, 2, 1 << 40, 1<<63 - 1} {
			f.Add(uint(field), value)
		}
	}
	f.Fuzz(func(t *testing.T, field uint, value int64) {
		p := valid
		*p.fields()[field%uint(len(p.fields()))] = value
		if _, err := stream.Read(t.Context(), p.cursor(), 0); err != nil && !errors.Is(err, bills.ErrBadCursor) && !errors.Is(err, bills.ErrDiverged) {
			t.Error(err)
		}
	})
}
