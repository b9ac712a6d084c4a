package disk

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"
)

func TestOnlyLongUnusedWitnessesOfJournalsAreSwept(t *testing.T) {
	dir, old := t.TempDir(), time.Now().Add(-witnessLife-time.Hour)
	files := map[string]time.Time{"journal-old": old, "journal-recent": old.Add(2 * time.Hour), "replica": old}
	for name, written := range files {
		path := filepath.Join(dir, name)
		if err := errors.Join(os.WriteFile(path, nil, 0o600), os.Chtimes(path, written, written)); err != nil {
			t.Fatal(err)
		}
	}
	sweepWitnesses(keptWitnesses, dir)
	if _, err := os.Stat(filepath.Join(dir, "journal-old")); err != nil {
		t.Fatalf("one of only two witnesses was swept: %v", err)
	}
	sweepWitnesses(0, dir)
	for name := range files {
		if _, err := os.Stat(filepath.Join(dir, name)); (err != nil) != (name == "journal-old") {
			t.Errorf("%s: %v", name, err)
		}
	}
}
