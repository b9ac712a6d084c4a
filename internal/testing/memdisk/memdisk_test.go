package memdisk

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/larchpoint/plimsoll/internal/sys/disk"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// transcript makes seeded calls and records what they return.
func transcript(files disk.FS, dir string, seed uint64) (lines []string) {
	rng := rand.New(rand.NewPCG(seed, 0))
	name := func() string { return filepath.Join(dir, string(rune('a'+rng.IntN(4)))) }
	testkit.OK(files.MkdirAll(filepath.Join(dir, "sub")))
	for range 200 {
		path := name()
		f, err := []func(string) (disk.File, error){files.Open, files.Open, files.Create}[rng.IntN(3)](path)
		if err == nil {
			testkit.Must(f.WriteAt(bytes.Repeat([]byte{byte(rng.Uint32())}, rng.IntN(9)), rng.Int64N(20)))
			switch rng.IntN(5) {
			case 0:
				testkit.OK(f.Truncate(rng.Int64N(30)))
			case 1:
				testkit.OK(files.Rename(path, name()))
			case 2:
				testkit.OK(files.Remove(path))
			}
			testkit.OK(f.Close())
		}
		data, err := disk.ReadFile(files, name())
		lines = append(lines, fmt.Sprintf("%x %v %v", data, errors.Is(err, fs.ErrNotExist), testkit.Must(files.List(dir))))
	}
	return lines
}

func TestAgreesWithTheRealFileSystem(t *testing.T) {
	for seed := range uint64(10) {
		got, want := transcript(New(seed), "/d", seed), transcript(disk.OS{}, t.TempDir(), seed)
		for i := range want {
			if got[i] != want[i] {
				t.Fatalf("seed %d, step %d: got %s, want %s", seed, i, got[i], want[i])
			}
		}
	}
}

func TestCrashKeepsWhatWasSyncedAndReplays(t *testing.T) {
	synced, unsynced := bytes.Repeat([]byte{1}, 700), bytes.Repeat([]byte{2}, 3000)
	crash := func(seed uint64) (data []byte, unsyncedName bool) {
		m := New(seed)
		testkit.OK(disk.Replace(m, "a", synced))
		f := testkit.Must(m.Open("a"))
		testkit.Must(f.WriteAt(unsynced, 700))
		testkit.OK(testkit.Must(m.Create("b")).Sync())
		m.Crash()
		if f.Sync() == nil {
			t.Fatal("a handle outlived the crash")
		}
		return testkit.Must(disk.ReadFile(m, "a")), len(m.Paths()) == 2
	}
	seen := map[string]bool{}
	for seed := range uint64(100) {
		data, named := crash(seed)
		if again, _ := crash(seed); !bytes.HasPrefix(data, synced) || !bytes.Equal(data, again) {
			t.Fatalf("seed %d: synced data was lost, or the crash did not replay", seed)
		}
		seen[fmt.Sprint("name ", named)] = true
		seen[fmt.Sprint("hole ", bytes.Contains(data, []byte{0, 2}))] = true
		seen[fmt.Sprint("whole ", bytes.HasSuffix(data, unsynced))] = true
	}
	if len(seen) != 6 {
		t.Fatalf("outcomes: %v", seen)
	}
}

func TestFailedSyncDropsPagesForGood(t *testing.T) {
	m := New(1)
	f := testkit.Must(m.Create("a"))
	testkit.Must(f.WriteAt([]byte("xy"), 0))
	m.FailSyncs()
	if err := f.Sync(); !errors.Is(err, syscall.EIO) {
		t.Fatal(err)
	}
	m.SetHook(nil)
	testkit.OK(errors.Join(f.Sync(), m.SyncDir(".")))
	m.CrashKeeping(1)
	if got := testkit.Must(disk.ReadFile(m, "a")); string(got) != "\x00\x00" {
		t.Fatalf("got %q", got)
	}
}

func TestFullDiskLocksAndCopies(t *testing.T) {
	m := New(1)
	m.SetCapacity(3)
	if n, err := testkit.Must(m.Create("a")).WriteAt([]byte("12345"), 0); n != 3 || !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("wrote %d: %v", n, err)
	}
	testkit.Must(m.Lock("lock"))
	if _, err := m.Lock("lock"); !errors.Is(err, disk.ErrLocked) {
		t.Fatal(err)
	}
	m.Kill()
	testkit.Must(m.Lock("lock"))
	clone, copied := m.Clone(), m.Copy()
	if id := testkit.Must(m.Identity("a")); testkit.Must(clone.Identity("a")) != id || testkit.Must(copied.Identity("a")) == id {
		t.Fatal("a clone must keep identities, and a copy must not")
	}
	m.FlipBit("a")
	if string(testkit.Must(disk.ReadFile(m, "a"))) == "123" || string(testkit.Must(disk.ReadFile(clone, "a"))) != "123" {
		t.Fatal("the flip must change the original only")
	}
}
