package cli

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billdb"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/billing/history"
	"github.com/larchpoint/plimsoll/internal/biller/core"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// restoredDB is a database that is billed by tenant, with a backup from after each run of its biller.
type restoredDB struct {
	path    string
	now     event.Time
	backups [][]byte
}

// bill closes so many whole windows, and then so many parts, of those that have ended.
func (r *restoredDB) bill(t *testing.T, whole, parts int) {
	db := testkit.Must(billdb.Open(t.Context(), r.path))
	testkit.Must(db.Pin(t.Context(), billdb.Pin{WindowSeconds: 3600}))
	session := testkit.Must(db.Load(t.Context()))
	if session.Base() == nil {
		testkit.Check(t, session.CloseByTenant(t.Context()))
		testkit.Check(t, session.Write(t.Context(), &billdb.Write{
			Pages: []history.Page{history.NewPage(0, 0, history.End, nil)}, Checkpoint: &core.Checkpoint{State: billing.State{AsOf: hourOf(0)}},
		}))
	}
	r.now += 1e6
	session.NumberFrom(int64(r.now))
	hour := func(t event.Time) int { return int(max(t-hourOf(0), 0) / 3600e6) }
	for i := range whole + parts {
		closed := session.Closed()
		n, free := hour(closed.Whole), hour(closed.Tenants.Through)
		w := hourWith(n, "free", "held")
		if i >= whole {
			w = hourWith(free, "free")
			w.Closed = &billing.Progress{Through: w.End, Held: map[string]event.Time{"held": hourOf(n)}}
		} else if n < free {
			w = hourWith(n, "held")
		}
		if w.End <= r.now {
			testkit.Check(t, session.Write(t.Context(), &billdb.Write{Windows: []*core.Window{w}}))
		}
	}
	testkit.Check(t, db.Close())
	r.backups = append(r.backups, testkit.Must(os.ReadFile(r.path)))
}

// csvFollower follows the bills as docs/billing/consuming.md says.
type csvFollower struct {
	highest int64
	has     map[string]bool
}

func keyAndNumber(row string) (string, int64) {
	fields := strings.Split(row, ",")
	return fields[0] + " " + fields[2], testkit.Must(strconv.ParseInt(fields[len(fields)-1], 10, 64))
}

// poll fails the test if a run that succeeds leaves the follower without a row that it has asked for.
func (f *csvFollower) poll(t *testing.T, flags ...string) (given bool) {
	t.Helper()
	var out, stderr bytes.Buffer
	if Main(t.Context(), append([]string{"bills", "--after-commit", fmt.Sprint(f.highest)}, flags...), nil, &out, &stderr) != 0 || stderr.Len() > 0 {
		return false
	}
	for _, row := range strings.Fields(out.String())[1:] {
		key, number := keyAndNumber(row)
		f.has[key], f.highest = true, max(f.highest, number)
	}
	for _, row := range strings.Fields(printBills(t, 0, flags...))[1:] {
		if key, number := keyAndNumber(row); !f.has[key] {
			t.Fatalf("with %v, the follower at %d lacks %s of commit %d", flags, f.highest, key, number)
		}
	}
	return true
}

func TestP10AFollowerMissesNoRowWhicheverBackupsAreRestored(t *testing.T) {
	testkit.Slow(t)
	for seed := range uint64(4) {
		random := rand.New(rand.NewPCG(seed, 0))
		r := &restoredDB{path: filepath.Join(t.TempDir(), "bills.db"), now: hourOf(6)}
		r.bill(t, 1, 0)
		followers := [3]csvFollower{{has: map[string]bool{}}, {has: map[string]bool{}}, {has: map[string]bool{}}}
		for range 25 {
			if random.IntN(2) == 0 {
				testkit.Check(t, os.WriteFile(r.path, r.backups[random.IntN(len(r.backups))], 0o600))
			}
			r.now += event.Time(random.Int64N(3600e6))
			r.bill(t, random.IntN(4), random.IntN(3))
			switch i := random.IntN(6); i {
			case 0:
				followers[i].poll(t, "--db", r.path)
			case 1:
				followers[i].poll(t, "--db", r.path, "--tenant", "free")
			case 2:
				followers[i].poll(t, "--db", r.path, "--to", hourOf(1+random.IntN(4)).String())
			}
		}
		r.now += 3600e6
		r.bill(t, 40, 0)
		if !followers[0].poll(t, "--db", r.path) || !followers[1].poll(t, "--db", r.path, "--tenant", "free") || !followers[2].poll(t, "--db", r.path) {
			t.Error("a follower is refused by a database that has caught up")
		}
	}
}

func TestP7AFollowerThatKeptUpIsGivenNoRowOfABackupAgain(t *testing.T) {
	r, f := &restoredDB{path: filepath.Join(t.TempDir(), "bills.db"), now: hourOf(3)}, csvFollower{has: map[string]bool{}}
	r.bill(t, 3, 0)
	r.now = hourOf(4)
	r.bill(t, 1, 0)
	f.poll(t, "--db", r.path)
	testkit.Check(t, os.WriteFile(r.path, r.backups[0], 0o600))
	r.bill(t, 1, 0)
	if rows := strings.Fields(printBills(t, 0, "--db", r.path, "--after-commit", fmt.Sprint(f.highest)))[1:]; len(rows) != 2 {
		t.Errorf("one window was closed again, and it is given %v", rows)
	}
}
