package sqlitefile

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// The count that a failed sync left in the file may never reach the disk, and a power cut would then make the file look like a backup.
func TestACountWhoseSyncFailedIsNotTakenForDurable(t *testing.T) {
	path := filepath.Join(t.TempDir(), "bills.db")
	testkit.Check(t, os.WriteFile(path, nil, 0o600))
	h := header{file: testkit.Must(os.Open("/dev/null")), highest: 7} // which cannot be synced
	if _, err := h.floor(); err == nil {
		t.Fatal("the sync did not fail")
	}
	testkit.Check(t, h.close())
	h.file = testkit.Must(os.Open(path))
	defer func() { _ = h.close() }()
	if floor, err := h.floor(); floor != 0 || err != nil {
		t.Errorf("%d: %v", floor, err)
	}
}
