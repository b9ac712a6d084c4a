package disk

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"golang.org/x/sys/unix"
)

func TestAnInterruptedSyncIsRepeatedAndAFailedOneIsNot(t *testing.T) {
	f, err := OS{}.Create(filepath.Join(t.TempDir(), "file"))
	if err != nil {
		t.Fatal(err)
	}
	results := []error{unix.EINTR, unix.EINTR, unix.EIO, nil}
	err = f.(osFile).syscall("sync", func(int) (err error) {
		err, results = results[0], results[1:]
		return err
	})
	if !errors.Is(err, unix.EIO) {
		t.Errorf("the call ended with %v", err)
	}
	if err := errors.Join(f.Sync(), f.Close()); err != nil {
		t.Fatal(err)
	}
	if f.Sync() == nil {
		t.Error("a closed file was synced")
	}
}

func TestFreeSpaceIsCountedInFragments(t *testing.T) {
	if free := freeBytes(&unix.Statfs_t{Bavail: 10, Bsize: 1 << 20, Frsize: 4096}); free != 40960 {
		t.Errorf("ten fragments of 4 KiB are %d bytes", free)
	}
	if free, err := (OS{}).Free(t.TempDir()); free <= 0 || err != nil {
		t.Errorf("the temporary directory has %d bytes free: %v", free, err)
	}
}

func TestTheParentsToSyncAreThoseOfTheRealDirectory(t *testing.T) {
	root, err := filepath.EvalSymlinks(t.TempDir())
	dir, link := filepath.Join(root, "a", "b"), filepath.Join(root, "link")
	if err := errors.Join(err, OS{}.MkdirAll(dir), os.Symlink(dir, link), OS{}.MkdirAll(link)); err != nil {
		t.Fatal(err)
	}
	parents, err := parentsOnDevice(link)
	if err != nil || len(parents) < 2 || !slices.Equal(parents[:2], []string{filepath.Dir(dir), root}) {
		t.Errorf("the parents are %q: %v", parents, err)
	}
}

func TestALockHoldsWithinOneProcessUntilItIsClosed(t *testing.T) {
	path := filepath.Join(t.TempDir(), "lock")
	for range 2 {
		lock, err := OS{}.Lock(path)
		if err != nil {
			t.Fatal(err)
		}
		if _, err := (OS{}).Lock(path); !errors.Is(err, ErrLocked) {
			t.Errorf("a second lock gave %v", err)
		}
		if err := lock.Close(); err != nil {
			t.Fatal(err)
		}
	}
}

func TestWhatRootCreatesBelongsToTheOwnerOfTheDirectory(t *testing.T) {
	const service = 4321
	dir, elsewhere := t.TempDir(), filepath.Join(t.TempDir(), "secret")
	if err := os.Chown(dir, service, service); err != nil {
		t.Skip("this needs root:", err)
	}
	var stat unix.Stat_t
	path, link := filepath.Join(dir, "state"), filepath.Join(dir, "link")
	if err := errors.Join(Replace(OS{}, path, nil), unix.Stat(path, &stat), os.Symlink(elsewhere, link)); err != nil {
		t.Fatal(err)
	}
	if stat.Uid != service || stat.Gid != service {
		t.Errorf("the file belongs to %d:%d", stat.Uid, stat.Gid)
	}
	if _, err := (OS{}).Create(link); !errors.Is(err, unix.ELOOP) {
		t.Errorf("creating a file through a link gave %v", err)
	}
}
