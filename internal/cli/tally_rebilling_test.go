package cli

import (
	"errors"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestBug2250ANewDatabaseDoesNotBillAgainInPlaceOfAnother(t *testing.T) {
	for name, c := range map[string]struct {
		owner   string
		runsFor time.Duration // as the cell sees it
		from    event.Time
		refused bool
	}{
		"a biller that has stopped":      {owner: "db-1", refused: true},
		"one that has only just stopped": {owner: "db-1", runsFor: 10 * time.Second, refused: true},
		"one that runs":                  {owner: "db-1", runsFor: time.Hour},
		"a --from where it ended":        {owner: "db-1", from: hourOf(2)},
		"an earlier --from":              {owner: "db-1", from: hourOf(1), refused: true},
		"another kind of reader":         {owner: "archive-1"},
	} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			err := checkOtherDatabases(t.Context(), c.from, slog.New(slog.DiscardHandler), func() ([]cell.ReaderStatus, error) {
				return []cell.ReaderStatus{{Reader: cell.Reader{Name: "billing", Owner: c.owner}, ClosedThrough: hourOf(2), Running: time.Since(began) < c.runsFor}}, nil
			})
			if (err != nil) != c.refused || err != nil && strings.Contains(err.Error(), "--from") {
				t.Errorf("with %s: %v", name, err)
			}
		})
	}
}

func TestBug2275AStandbyWithAMistypedDatabaseIsRefused(t *testing.T) {
	closed := hourOf(2)
	err := checkOtherDatabases(t.Context(), event.Unset, slog.New(slog.DiscardHandler), func() ([]cell.ReaderStatus, error) {
		closed = closed.Add(time.Hour)
		return []cell.ReaderStatus{{Reader: cell.Reader{Name: "billing", Owner: "db-1"}, ClosedThrough: closed, Running: true}}, nil
	})
	var wrong error
	if err == nil {
		wrong = errors.New("it begins a second database")
	}
	testkit.KnownBug(t, 2275, wrong)
}

func TestBug2250AServersNameIsNotTakenForAFile(t *testing.T) {
	for dsn, isFile := range map[string]bool{"localhost": false, "10.0.0.5": false, "$1/x": false, "postgres//h/db": false, "./localhost": true, "postgres/bills.db": true} {
		if status, said := billsSays(t, dsn, ""); (status != 2) != isFile {
			t.Errorf("%s: status %d and %q", dsn, status, said)
		}
	}
}
