package ledger

import (
	"fmt"
	"testing"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestTheDatabasesThatWereHeardLastAreKeptFromTheirLevelOn(t *testing.T) {
	l := New()
	hear := func(owner any) error {
		return l.Control(&wire.Control{Change: &wire.Control_Database{Database: &wire.Database{Owner: fmt.Sprint(owner)}}})
	}
	if l.Raise(cell.WitnessLevel-1, new(wire.Entry)); hear("early") == nil {
		t.Error("a lower level keeps one")
	}
	l.Raise(cell.WitnessLevel, new(wire.Entry))
	for i := range 2 * maxDatabases {
		testkit.Check(t, hear("running"))
		testkit.Check(t, hear(i))
	}
	kept := testkit.Must(Restore(l.Checkpoint())).Databases()
	if len(kept) != maxDatabases || kept[0].Owner != fmt.Sprint(maxDatabases+1) || kept[maxDatabases-2].Owner != "running" || l.Unprefixed() {
		t.Errorf("it keeps %v", kept)
	}
}
