package bucket

import (
	"errors"
	"syscall"
	"testing"

	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestANewFileWhoseDirectoryFailsToSyncIsNotListed(t *testing.T) {
	d := directory(t.TempDir())
	testkit.Check(t, PutBytes(t.Context(), d, "a/old", nil))
	defer func(sound func(string) error) { syncDir = sound }(syncDir)
	syncDir = func(string) error { return syscall.EIO }
	for _, key := range []string{"a/old", "a/new"} {
		if err := PutBytes(t.Context(), d, key, nil); !errors.Is(err, syscall.EIO) {
			t.Fatal(err)
		}
	}
	if found := testkit.Must(d.List(t.Context(), "a/")); len(found) != 1 || found[0].Key != "a/old" {
		t.Fatal(found)
	}
}
