package retryid

import (
	"flag"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
	"github.com/larchpoint/plimsoll/internal/testing/memdisk"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

const start = event.Time(1_800_000_000_000_000)

// rig is a store, and the journal that it would draw on. Event n has the n-th id.
type rig struct {
	*Store
	t       *testing.T
	disk    *memdisk.FS
	saved   event.Seq
	trimmed event.Seq
}

func entryOf(seq event.Seq) Entry {
	key := rand.NewPCG(uint64(seq), 1).Uint64()
	return Entry{Key: key, Position: Position{1, seq}, Time: start + event.Time(seq), Content: uint32(key >> 7), Asked: Asked(seq % 9), Moved: seq%2 == 0}
}

func newRig(t *testing.T, seed uint64) *rig {
	r := &rig{t: t, disk: memdisk.New(seed)}
	r.must(r.disk.MkdirAll("/j"))
	r.must(r.open())
	return r
}

func (r *rig) must(err error) {
	r.t.Helper()
	if err != nil {
		r.t.Fatal(err)
	}
}

func (r *rig) open() (err error) {
	replay := func(after, through Position, visit func(*Entry, Age, bool) error) error {
		for seq := max(after.Seq, r.trimmed) + 1; seq <= min(through.Seq, r.saved); seq++ {
			if err := visit(new(entryOf(seq)), Age{Saved: start}, false); err != nil {
				return err
			}
		}
		return nil
	}
	r.Store, err = Open(Options{r.disk, "/j", 24 * time.Hour, 1 << 30}, r.source(Position{1, r.saved}, replay))
	return err
}

func (r *rig) source(saved Position, replay func(after, through Position, visit func(*Entry, Age, bool) error) error) Source {
	lacks := func(after, through Position) (Gap, error) {
		if after.Seq < r.trimmed {
			return Gap{Last: Position{1, min(r.trimmed, through.Seq)}}, nil
		}
		return Gap{}, nil
	}
	return Source{Saved: saved, Replay: replay, Lacks: lacks, SavedBy: func(Position) (event.Time, error) { return start, nil }}
}

func (r *rig) commit(n event.Seq) {
	for seq := r.saved + 1; seq <= r.saved+n; seq++ {
		r.Add(new(entryOf(seq)), Age{Saved: start})
	}
	w := r.BeginLog(Position{1, r.saved + n})
	err := w.Reserve()
	if err == nil {
		w.Write()
		r.saved += n
	}
	r.EndLog(w, err == nil)
	r.Undo(Position{1, r.saved})
}

// file writes out all that is in memory, however little.
func (r *rig) file() {
	job := r.spill(len(r.table.chunks), Position{1, r.saved})
	_ = job.Finish(job.Run()) // the disk may be dying
}

func (r *rig) wantAll() {
	r.t.Helper()
	for seq := event.Seq(1); seq <= r.saved+10; seq++ {
		want := entryOf(seq)
		got, known, err := r.Find(Query{want.Key, true})
		if err != nil || known != (seq <= r.saved) || known && got != want {
			r.t.Fatalf("id %d of %d: got %+v, %v and %v", seq, r.saved, got, known, err)
		}
	}
	if r.Horizon(start) != 24*time.Hour {
		r.t.Fatalf("the horizon is %v", r.Horizon(start))
	}
}

func TestP1APowerCutAtAnyPointLosesNoID(t *testing.T) {
	testkit.Slow(t)
	for n, died := 0, true; died; n++ {
		r := newRig(t, uint64(n))
		r.disk.DieAfter(n)
		for range 5 {
			r.commit(150)
			if r.Secure(Position{1, r.saved}) == nil {
				r.trimmed = r.saved
			}
			r.commit(200)
			r.commit(200)
			if r.disk.Dead() {
				break
			}
			r.file()
			if job := r.NextJob(1 << 30); job != nil {
				_ = job.Finish(job.Run())
			}
		}
		if died = r.disk.Dead(); !died && len(r.files) != 2 {
			t.Fatalf("there are %d files", len(r.files))
		}
		for range 2 {
			r.disk.CrashKeeping(0.5)
			r.must(r.open())
			r.wantAll()
			r.must(r.Secure(Position{1, r.saved}))
			r.trimmed = r.saved
		}
	}
}

func TestP1IDsThatAreAheadOfTheSegmentsAreDropped(t *testing.T) {
	for _, kept := range []event.Seq{50, 150} { // inside the file, and inside the log
		r := newRig(t, 1)
		r.commit(100)
		r.file()
		r.commit(50)
		r.commit(50)
		r.saved = kept
		for range 2 {
			r.must(r.open())
			r.wantAll()
			r.commit(7)
		}
	}
}

func TestP1DamageThatAStartMeetsIsMendedByThatStart(t *testing.T) {
	r := newRig(t, 1)
	r.commit(100)
	r.file()
	r.disk.FlipBitAt(r.files[0].path, r.files[0].pageOffset(0)+3)
	replay := func(after, through Position, visit func(*Entry, Age, bool) error) error {
		for seq := after.Seq + 1; after.Epoch < 2 && seq <= 100; seq++ {
			r.must(visit(new(entryOf(seq)), Age{Saved: start}, false))
		}
		if through.Epoch < 2 {
			return nil
		}
		carried := entryOf(1) // to the second epoch
		carried.Position = Position{2, 1}
		return visit(&carried, Age{Saved: start}, true)
	}
	var err error
	r.Store, err = Open(r.opt, r.source(Position{2, 1}, replay))
	r.must(err)
	r.wantAll()
}

func TestTheTableAgreesWithAMap(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	ids := table{first: chunkNumbers - 2}
	var added, dropped event.Seq
	for range 60 {
		saved := added
		for range rng.IntN(20_000) {
			added++
			ids.add(new(entryOf(added)), Age{})
		}
		keep := max(added-min(added, event.Seq(rng.IntN(5000))), saved)
		ids.undo(Position{1, keep})
		if n := rng.IntN(len(ids.chunks)/2 + 2); 0 < n && n < len(ids.chunks) {
			dropped = ids.chunks[n-1].last().Seq
			ids.dropFirst(n)
		}
		for seq := event.Seq(1); seq <= added; seq += 1 + event.Seq(rng.IntN(50)) {
			c, p := ids.find(entryOf(seq).Key)
			if (p != nil) != (dropped < seq && seq <= keep) || p != nil && c.unpack(p) != entryOf(seq) {
				t.Fatalf("id %d, with %d to %d kept: %+v", seq, dropped+1, keep, p)
			}
		}
		added = keep
	}
}

func TestFiltersKeepTheirLimitAndTheirKeys(t *testing.T) {
	r := newRig(t, 1)
	r.commit(5000)
	r.file()
	r.must(r.files[0].readIndex(int(r.files[0].FilterWords) / 4))
	r.wantAll()
	r.files[0].filter = r.files[0].filter.halved()
	r.wantAll()
	for range 40 {
		words := r.fitFilter(filterWords(3_000_000))
		r.files = append(r.files, &file{filter: make(filter, words)})
		bytes := 0
		for _, f := range r.files {
			bytes += 8 * len(f.filter)
		}
		if bytes > filterBytes {
			t.Fatalf("%d filters take %d bytes", len(r.files), bytes)
		}
	}
}

// frozenDir is what version 1 wrote. Every release must open it, so it never changes.
const frozenDir = "testdata/v1"

var freeze = flag.Bool("freeze", false, "write "+frozenDir+", if it does not exist")

func TestFilesOfVersion1OpenWhole(t *testing.T) {
	r := newRig(t, 1)
	if *freeze {
		r.commit(130)
		r.file()
		r.commit(20)
		r.must(os.MkdirAll("testdata", 0o750))
		r.must(os.Mkdir(frozenDir, 0o750))
		for _, path := range r.disk.Paths() {
			data, err := disk.ReadFile(r.disk, path)
			r.must(err)
			r.must(os.WriteFile(filepath.Join(frozenDir, filepath.Base(path)), data, 0o600))
		}
	}
	entries, err := os.ReadDir(frozenDir)
	r.must(err)
	for _, entry := range entries {
		data, err := os.ReadFile(filepath.Join(frozenDir, entry.Name()))
		r.must(err)
		r.must(disk.Replace(r.disk, "/j/"+entry.Name(), data))
	}
	r.saved, r.trimmed = 150, 150
	r.must(r.open())
	r.wantAll()

	newer := r.files[0].fileHeader
	newer.Kind.Version++
	_, err = r.files[0].WriteAt(appendHeader(nil, &newer), 0)
	r.must(err)
	path := r.files[0].path
	if err := r.open(); err == nil || !strings.Contains(err.Error(), "format version 2") || !slices.Contains(r.disk.Paths(), path) {
		t.Fatalf("a newer file gave %v", err)
	}
}

func FuzzLogAndPage(f *testing.F) {
	f.Add(appendFrame(nil, span{}, &chunk{entries: make([]packed, 2)}))
	f.Fuzz(func(t *testing.T, data []byte) {
		if frame, found, _ := nextFrame(data, 0); found && len(frame.entries) != int(frame.Count)*entryBytes {
			t.Fatalf("%d bytes for %d entries", len(frame.entries), frame.Count)
		}
		entries, err := pageEntries(append(data, make([]byte, pageBytes)...)[:pageBytes])
		if (err == nil) != (len(entries) > 0) || len(entries)%entryBytes != 0 {
			t.Fatalf("%d bytes of entries, and %v", len(entries), err)
		}
	})
}
