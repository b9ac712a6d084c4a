package state

import (
	"bytes"
	"database/sql"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestAStateLastsAndItsCopyChangesNothing(t *testing.T) {
	ctx, dir := t.Context(), t.TempDir()
	store := testkit.Must(Open(ctx, dir, "a webhook"))
	testkit.Check(t, store.Advance(ctx, Progress{Cursor: "saved"}))
	copied := testkit.Must(OpenCopy(ctx, dir, "a webhook"))
	if cursor, _, err := copied.Cursor(ctx); cursor != "saved" {
		t.Errorf("the copy is at %q: %v", cursor, err)
	}
	testkit.Check(t, copied.Rewind(ctx, 0))
	testkit.Check(t, copied.Close())
	testkit.Check(t, store.Close())

	path := filepath.Join(dir, fileName)
	store = testkit.Must(Open(ctx, path, "a webhook"))
	defer store.Close()
	if cursor, _, err := store.Cursor(ctx); cursor != "saved" {
		t.Errorf("the state is at %q: %v", cursor, err)
	}
	if mode := testkit.Must(os.Stat(path)).Mode().Perm(); mode != 0o600 {
		t.Errorf("the file has mode %o", mode)
	}
}

func TestAnyOtherFileIsRefusedAndLeftAsItIs(t *testing.T) {
	for change, want := range map[string]string{
		"UPDATE delivery SET receiver = 'Kafka'": "a --state of its own",
		"UPDATE delivery SET version = 4":        "has format 4",
		"ALTER TABLE delivery RENAME TO biller":  "not a state",
	} {
		path := filepath.Join(t.TempDir(), "state")
		testkit.Check(t, testkit.Must(Open(t.Context(), path, "a webhook")).Close())
		db := testkit.Must(sql.Open("sqlite", path))
		testkit.Must(db.Exec(change))
		testkit.Check(t, db.Close())
		before := testkit.Must(os.ReadFile(path))
		if _, err := Open(t.Context(), path, "a webhook"); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("after %s: %v", change, err)
		}
		if !bytes.Equal(before, testkit.Must(os.ReadFile(path))) {
			t.Errorf("after %s, opening changed the file", change)
		}
	}
}
