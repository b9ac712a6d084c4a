package disk

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

// Any child has its parent's descriptors until it has begun its program. This one keeps them.
func TestAChildDoesNotKeepALockThatItsParentHasClosed(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	path := filepath.Join(t.TempDir(), "lock")
	lock, err := OS{}.Lock(path)
	check(err)
	child := exec.CommandContext(t.Context(), "sleep", "600")
	child.ExtraFiles = []*os.File{lock.(dirLock).dir, lock.(dirLock).file.File}
	check(child.Start())
	t.Cleanup(func() { _ = child.Wait() }) // the context has killed it
	check(lock.Close())
	lock, err = OS{}.Lock(path)
	check(err)
	check(lock.Close())
}
