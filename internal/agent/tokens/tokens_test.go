package tokens

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/larchpoint/plimsoll/internal/format/crc"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
	"github.com/larchpoint/plimsoll/internal/testing/memdisk"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

const dir = "/journal"

var quiet = slog.New(slog.DiscardHandler)

func newDisk(seed uint64) *memdisk.FS {
	files := memdisk.New(seed)
	testkit.OK(files.MkdirAll(dir))
	return files
}

func open(files disk.FS) *List { return testkit.Must(Open(files, dir, "", quiet)) }

// forgetful is a planted bug: its files are never synced.
type forgetful struct{ disk.FS }

type unsynced struct{ disk.File }

func (unsynced) Sync() error { return nil }

func (f forgetful) Open(path string) (disk.File, error) {
	file, err := f.FS.Open(path)
	return unsynced{file}, err
}

// play starts trackers through power cuts, a full disk and damage to one file at a time. It returns the first wrong standing.
func play(seed uint64, wrap func(disk.FS) disk.FS) error {
	random, files := rand.New(rand.NewPCG(seed, 0)), newDisk(seed)
	list := open(wrap(files))
	var started []string
	for i := range 30 {
		token := fmt.Sprint("token-", i)
		files.SetCapacity([]int64{memdisk.DefaultCapacity, files.Used()}[random.IntN(2)])
		if random.IntN(2) == 0 {
			files.DieAfter(random.IntN(12))
		}
		err := list.Start(token)
		if err != nil && !files.Dead() {
			return fmt.Errorf("%s did not start: %w", token, err)
		}
		files.Crash()
		if err == nil && random.IntN(3) == 0 {
			files.FlipBit(dir + "/" + list.fileNames[random.IntN(2)])
		}
		list = open(wrap(files))
		if err == nil || list.Of(token) == Present { // a start that was cut short may have happened
			started = append(started, token)
		}
		for n, token := range started {
			want := Fenced
			if n == len(started)-1 {
				want = Present
			}
			if got := list.Of(token); got != want || list.Incomplete() {
				return fmt.Errorf("%s has the standing %d, not %d, in a list with incomplete=%v", token, got, want, list.Incomplete())
			}
		}
	}
	return nil
}

func TestAFenceOutlastsPowerCutsAFullDiskAndDamage(t *testing.T) {
	seeds, caught := testkit.Seeds(uint64(100)), 0
	for seed := range seeds {
		if err := play(seed, func(files disk.FS) disk.FS { return files }); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		if play(seed, func(files disk.FS) disk.FS { return forgetful{files} }) != nil {
			caught++
		}
	}
	if caught == 0 {
		t.Error("a list that is not synced passes too")
	}
}

func TestAStartThatFailsFencesNobody(t *testing.T) {
	files := newDisk(1)
	list := open(files)
	testkit.Check(t, list.Start("live"))
	files.SetHook(func(op memdisk.Op, path string) error {
		if op == memdisk.OpSync && strings.Contains(path, "copy") {
			return syscall.EIO
		}
		return nil
	})
	if list.Start("new") == nil {
		t.Fatal("a failed sync was not reported")
	}
	files.SetHook(nil)
	files.Crash()
	for _, l := range []*List{list, open(files)} {
		if l.Of("live") != Present || l.Of("new") != Unknown {
			t.Errorf("the standings are %d and %d", l.Of("live"), l.Of("new"))
		}
	}
}

func TestAFullListDropsItsOldestTokenAndSaysSo(t *testing.T) {
	files := newDisk(1)
	list := open(files)
	for i := range Capacity - 1 {
		list.hashes = append(list.hashes, hash(fmt.Sprint(i)))
	}
	if testkit.Check(t, list.Start("last to fit")); list.Incomplete() {
		t.Error("it is incomplete with nothing dropped")
	}
	used := files.Used()
	testkit.Check(t, list.Start("one more"))
	list = open(files)
	got := []Standing{list.Of("0"), list.Of("1"), list.Of("last to fit"), list.Of("one more")}
	if !slices.Equal(got, []Standing{Unknown, Fenced, Fenced, Present}) || !list.Incomplete() || files.Used() != used {
		t.Errorf("standings %v, incomplete %v, %d bytes after %d", got, list.Incomplete(), files.Used(), used)
	}
}

func TestWithBothFilesDamagedTheListBeginsAgainIncomplete(t *testing.T) {
	files := newDisk(1)
	testkit.Check(t, open(files).Start("live"))
	for _, name := range open(files).fileNames {
		files.FlipBit(dir + "/" + name)
	}
	testkit.Check(t, open(files).Start("live"))
	if list := open(files); list.Of("live") != Present || !list.Incomplete() {
		t.Errorf("standing %d, incomplete %v", list.Of("live"), list.Incomplete())
	}
}

func TestALaterVersionIsRefusedByItsNumber(t *testing.T) {
	files := newDisk(1)
	testkit.Check(t, disk.Replace(files, dir+"/trackers", crc.Seal([]byte("PLT\x02 and whatever follows"))))
	if _, err := Open(files, dir, "", quiet); err == nil || !strings.Contains(err.Error(), "version 2") {
		t.Errorf("the error is %v", err)
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(content{started: 3, hashes: []uint64{1, 2}}.encode()[:headBytes+2*hashBytes], true)
	f.Fuzz(func(t *testing.T, body []byte, pad bool) {
		if pad {
			body = append(slices.Clone(body), make([]byte, max(headBytes+hashBytes*Capacity-len(body), 0))...)
		}
		c, err := decode(crc.Seal(body))
		if err != nil {
			return
		}
		if again, err := decode(c.encode()); err != nil || again.started != c.started || !slices.Equal(again.hashes, c.hashes) {
			t.Errorf("%+v reads back as %+v: %v", c, again, err)
		}
	})
}
