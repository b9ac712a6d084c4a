package vigil

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/larchpoint/plimsoll/internal/biller/billdb"
)

// A leader can be busy for minutes with nothing to commit. Meanwhile it renews a second entry in the roster, so that a
// standby does not take over and begin the same work again. In place of files, that entry lists 1 if the leader is closing, and otherwise 0.

// Work is what a leader has in hand.
type Work struct {
	At      time.Time // when it last said that it was working, by the database's clock
	Closing bool      // whether a finished bill then waited only to be saved or written
}

// Working tells whether a biller is working, and Work.Closing.
type Working func() (working, closing bool)

// Report has the Vigil tell the other billers of this one's work.
func (v *Vigil) Report(working Working) { v.working.Store(&working) }

func (v *Vigil) renewWork(ctx context.Context) {
	if ask := v.working.Load(); ask != nil {
		if working, closing := (*ask)(); working {
			list := []int64{0}
			if closing {
				list[0] = 1
			}
			_ = v.db.Roster().Renew(ctx, v.name+billdb.AtWork, list) // the next renewal tries again
		}
	}
}

// AnyIsWorking reports whether some biller of a database has lately said that it is.
func AnyIsWorking(ctx context.Context, db *billdb.DB) (bool, error) {
	return hasFresh(ctx, db, billdb.AtWork, 2*Silence)
}

// AnyIsRunning reports whether a database has a biller that runs.
func AnyIsRunning(ctx context.Context, db *billdb.DB) (bool, error) {
	return hasFresh(ctx, db, "", 2*patience)
}

// hasFresh reports whether an entry whose name has a suffix has been renewed within some time.
func hasFresh(ctx context.Context, db *billdb.DB, suffix string, within time.Duration) (bool, error) {
	entries, err := db.Roster().List(ctx)
	return slices.ContainsFunc(entries, func(p billdb.Presence) bool {
		return strings.HasSuffix(p.Name, suffix) && p.Age.Abs() <= within
	}), err
}

// splitWork parts the billers' own entries from those of their work, which it returns by biller.
func splitWork(entries []billdb.Presence) (billers []billdb.Presence, work map[string]Work) {
	work = map[string]Work{}
	for _, p := range entries {
		if name, isWork := strings.CutSuffix(p.Name, billdb.AtWork); !isWork {
			billers = append(billers, p)
		} else if len(p.Files) == 1 { // or else it is being rewritten
			work[name] = Work{p.RenewedAt, p.Files[0] == 1}
		}
	}
	return billers, work
}

// remove takes a biller out of the roster. Its work goes first, since nobody else would remove that alone.
func (v *Vigil) remove(ctx context.Context, name string) {
	_ = v.db.Roster().Remove(ctx, name+billdb.AtWork) // it may have none
	_ = v.db.Roster().Remove(ctx, name)               // otherwise the entry ages, and a look tries again
}
