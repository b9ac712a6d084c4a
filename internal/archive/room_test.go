package archive

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"log/slog"
	"math"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/host"
	"github.com/larchpoint/plimsoll/internal/archive/bucket"
	"github.com/larchpoint/plimsoll/internal/format/backup"
	"github.com/larchpoint/plimsoll/internal/format/entry"
	"github.com/larchpoint/plimsoll/internal/sys/cellclient"
	"github.com/larchpoint/plimsoll/internal/sys/link"
	"github.com/larchpoint/plimsoll/internal/sys/roster"
	"github.com/larchpoint/plimsoll/internal/testing/e2e/celltest"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
	"github.com/larchpoint/plimsoll/reader"
)

// smallVolume holds so many bytes.
type smallVolume struct {
	bucket.Bucket
	size int64
}

func (v *smallVolume) used(ctx context.Context, prefix string) (n int64) {
	for _, o := range testkit.Must(v.List(ctx, prefix)) {
		n += o.Size
	}
	return n
}

func (v *smallVolume) Put(ctx context.Context, key string, write func(io.Writer) error) error {
	var data bytes.Buffer
	if err := write(&data); err != nil {
		return err
	}
	if v.used(ctx, "")+int64(data.Len()) > v.size {
		return syscall.ENOSPC
	}
	return bucket.PutBytes(ctx, v.Bucket, key, data.Bytes())
}

// stepped is a cell with a host, and an archiver that works only when it is told to. It retains no more log than it must.
type stepped struct {
	frozen
	config      Config
	volume      *smallVolume
	journal     *host.Journal
	checkpoints *checkpointTask
	windows     *windowTask
	saved       uint64
}

func newStepped(t *testing.T) *stepped { return newSteppedIn(t, celltest.Options{}) }

// shortGenerations has lookbacks of a few seconds. The archive keeps that much log beyond its retention.
var shortGenerations = celltest.Options{Generation: time.Second}

func newSteppedIn(t *testing.T, o celltest.Options) *stepped {
	testkit.Slow(t)
	t.Parallel()
	c, dir := celltest.Start(o), t.TempDir()
	t.Cleanup(c.Close)
	s := &stepped{volume: &smallVolume{testkit.Must(bucket.Open(bucket.Options{URL: "file://" + dir})), math.MaxInt64}}
	s.config = Config{
		Bucket: s.volume, Reader: testkit.Must(reader.Open(reader.Options{Replicas: c.Addrs})),
		Cell: cellclient.New(testkit.Must(link.New(link.Options{})), roster.Target{Addrs: c.Addrs}), Name: "archive", Log: slog.New(slog.DiscardHandler),
	}
	s.journal = testkit.Must(host.Open(host.Options{Host: "h", Dir: t.TempDir(), AllowVolatile: true, Cell: celltest.Name, Replicas: c.Addrs}))
	t.Cleanup(func() { s.config.Reader.Close(); testkit.OK(s.journal.Close()) })
	testkit.Check(t, s.journal.WaitEnrolled(testkit.Context(t)))
	s.T, s.dir = t, dir
	testkit.Check(t, s.restart())
	s.Archive = s.checkpoints.archive
	return s
}

func (s *stepped) restart() error {
	a := New(s.config, prometheus.NewRegistry())
	s.checkpoints, s.windows = &checkpointTask{Archiver: a}, &windowTask{Archiver: a}
	return a.begin(s.Context())
}

// windowBytes is about what fillWindow adds to the log, and to the Parquet files.
const windowBytes = 128 << 10

// fillWindow saves events that do not compress, and waits until their window is sealed.
func (s *stepped) fillWindow() {
	events := make([]event.Event, windowBytes/64)
	for i := range events {
		events[i] = event.Event{Type: event.Reap, Tenant: "acme", Sandbox: rand.Text() + rand.Text() + rand.Text() + rand.Text()}
	}
	saved := testkit.Must(s.journal.Append(s.Context(), events))
	s.saved += uint64(len(saved))
	testkit.Eventually(s, "a seal", func() bool {
		w, err := s.config.Reader.Watermark(s.Context())
		return err == nil && w.Watermark >= saved[len(saved)-1].Time.Window(time.Second).Add(time.Second)
	})
}

// catchUp takes steps until the archive is sound and has every event.
func (s *stepped) catchUp() {
	s.Helper()
	testkit.Retry(s, func() error {
		err := s.checkpoints.step(s.Context())
		if err == nil {
			err = s.windows.step(s.Context())
		}
		if r := s.report(); err == nil && (r.Events != s.saved || r.Windows == 0 || len(r.Problems) > 0) {
			err = fmt.Errorf("%d events were saved, and the archive is %+v", s.saved, r)
		}
		return err
	})
}

func (f frozen) wantProblem(since event.Time, words string) {
	f.Helper()
	if r := testkit.Must(f.Verify(f.Context(), since)); !strings.Contains(strings.Join(r.Problems, "\n"), words) {
		f.Errorf("no %q in %+v", words, r)
	}
}

func TestTheArchiveKeepsTheDefinitionsThatARestoredCellNeeds(t *testing.T) {
	s := newStepped(t)
	for range 2 * newestKept {
		s.fillWindow()
		s.catchUp()
	}
	var first, needed uint64
	for stretch, err := range testkit.Must(s.Backup(t.Context(), func(err error) { t.Error(err) })).Log(t.Context()) {
		testkit.Check(t, err)
		first = cmp.Or(first, stretch.First)
		for i, kept := range stretch.Entries {
			var e entry.Entry
			if testkit.Check(t, e.Parse(kept.Data)); e.Lookback > 0 {
				needed = e.DefinedFrom(stretch.First + uint64(i))
			}
		}
	}
	if needed == 0 || first > needed {
		t.Errorf("the archive's log begins at entry %d, and its last generation at entry %d", first, needed)
	}
}

// wantReadable decodes the archived log from an entry on, as a restored cell would, and requires numbered blocks in it.
func (s *stepped) wantReadable(from uint64) {
	s.Helper()
	var tables entry.Tables
	var first uint64
	var numbered bool
	for stretch, err := range testkit.Must(s.Backup(s.Context(), func(err error) { s.Error(err) })).Log(s.Context()) {
		testkit.Check(s, err)
		first = cmp.Or(first, stretch.First)
		for i, kept := range stretch.Entries {
			var e entry.Entry
			index := stretch.First + uint64(i)
			if e.Parse(kept.Data) != nil { // it is not a live entry
				continue
			}
			if tables.Follow(index, &e); index < from {
				continue
			}
			if e.Events > 0 && first > e.DefinedFrom(index) {
				s.Fatalf("the archive's log begins at entry %d, and entry %d needs it from entry %d", first, index, e.DefinedFrom(index))
			}
			numbered = numbered || e.HasNumbered("")
			for run := range e.Runs(0, e.Events) {
				testkit.Check(s, run.Decode(new(event.Columns)))
			}
		}
	}
	if !numbered {
		s.Errorf("no block from entry %d on is numbered", from)
	}
}

// The new archive's first checkpoint has only the newest log, so the next has to go back for the windows that are yet to be archived.
func TestBug4062TheLogOfUnarchivedWindowsHasItsDefinitions(t *testing.T) {
	s := newSteppedIn(t, shortGenerations)
	checkpoint := func() *backup.Checkpoint {
		path := "/v1/backup/checkpoint?retain=0s&reader=archive&owner=" + cell.ArchiveOwner
		cp, _, err := fetch(t.Context(), s.checkpoints.Archiver, path, backup.DecodeCheckpoint)
		testkit.Check(t, err)
		return cp
	}
	var position cell.Cursor
	testkit.Eventually(t, "a block that needs earlier definitions", func() bool {
		s.fillWindow()
		cp := checkpoint()
		log, _, err := fetch(t.Context(), s.checkpoints.Archiver, fmt.Sprintf("/v1/backup/log?first=1&last=%d&level=%d", cp.Index, cell.HighestLevel), backup.DecodeStretch)
		testkit.Check(t, err)
		for i, kept := range log.Entries {
			var e entry.Entry
			if e.Parse(kept.Data) == nil && e.Lookback > 0 && e.HasNumbered("") {
				position = cell.Cursor{Cell: cp.Cell, Life: cp.Life, Index: log.First + uint64(i)}
			}
		}
		return position.Index != 0
	})
	testkit.Check(t, s.config.Reader.Register(t.Context(), s.checkpoints.position(), position))
	testkit.Eventually(t, "the lookback to pass it", func() bool { return checkpoint().Essential() > position.Index })
	testkit.Check(t, s.checkpoints.step(t.Context()))
	s.wantReadable(position.Index)
}

func TestBug2083ABacklogIsArchivedInTheRoomOfItsWindows(t *testing.T) {
	const windows = 8
	s := newSteppedIn(t, shortGenerations)
	s.catchUp()
	s.volume.size = 3 * windows * windowBytes / 2
	for range windows {
		s.fillWindow()
	}
	s.catchUp()
}

func TestBug2082AReaderNeitherBringsBackOldLogNorFillsTheArchive(t *testing.T) {
	s := newSteppedIn(t, shortGenerations)
	s.fillWindow()
	logIsShort := func() bool {
		s.catchUp()
		return s.volume.used(t.Context(), s.logDir()) < windowBytes/2
	}
	testkit.Eventually(t, "the log to expire", logIsShort)
	testkit.Check(t, s.config.Reader.Register(t.Context(), "audit", cell.Cursor{}))
	if !logIsShort() {
		t.Fatal("the log has been copied again")
	}
	s.fillWindow()
	for range 2 * newestKept {
		if logIsShort() {
			t.Fatal("the reader's log is not kept, though there is room")
		}
	}

	const windows = 6
	s.volume.size = s.volume.used(t.Context(), "") + 3*windows*windowBytes/2
	for range windows {
		s.fillWindow()
		s.catchUp()
	}
	if notes := strings.Join(s.report().Notes, "\n"); !strings.Contains(notes, "that reader could not go on") {
		t.Errorf("the notes are %q", notes)
	}
	s.volume.size = math.MaxInt64
	saved := testkit.Must(s.Backup(t.Context(), func(err error) { t.Error(err) }))
	s.fillWindow()
	testkit.Check(t, s.checkpoints.step(t.Context()))
	s.wantReadable(saved.Index)
}

func TestBug2080EachFileThatIsGoneIsNamedAndARestartMendsIt(t *testing.T) {
	s := newStepped(t)
	s.fillWindow()
	for dir, words := range map[string]string{
		s.identityKey(): s.identityKey() + " is missing", s.contentsKey(): "contents.json is missing",
		s.checkpointsDir(): "lacks the newest checkpoint", manifestsDir: "are missing",
	} {
		testkit.Eventually(t, "a second checkpoint", func() bool {
			s.catchUp()
			names := testkit.Must(s.listCheckpoints(t.Context()))
			return len(names) > 1 && names[len(names)-2].index < names[len(names)-1].index
		})
		objects := testkit.Must(s.volume.List(t.Context(), dir))
		s.remove(objects[len(objects)-1].Key)
		if found := testkit.Must(Find(t.Context(), s.volume, "")); len(found) != 1 {
			t.Fatalf("without %s, the archive has the cells %v", dir, found)
		}
		s.wantProblem(event.Unset, words)
		testkit.Check(t, s.restart())
		s.catchUp()
	}
}

func TestBug2080WindowsAreCheckedAndKeptFromAnotherCellWithNoRecoveryFiles(t *testing.T) {
	f := openFrozen(t)
	testkit.Check(t, os.RemoveAll(f.path("recovery")))
	f.edit(twoEvents+"parquet", replacing("acme", "acne"))
	f.Archive = testkit.Must(Find(t.Context(), f.bucket, ""))[0]
	f.wantProblem(event.Unset, "checksum")
	if err := new(Archiver).claim(t.Context(), f.Archive, identity{Cell: f.Cell, CellID: 1}, false); err == nil {
		t.Error("another cell of that name would add its windows")
	}
}

func TestBug2081TheFirstWindowsOfARangeAreMissed(t *testing.T) {
	f := openFrozen(t)
	f.remove(twoEvents+"json", twoEvents+"parquet")
	for _, since := range []string{"16:15:11", "16:15:12"} {
		f.wantProblem(at(since), "from 2027-01-05T16:15:12.000000Z to 2027-01-05T16:15:14.000000Z are missing")
	}
	if r := testkit.Must(f.Verify(t.Context(), at("16:15:13"))); len(r.Problems) > 0 {
		t.Errorf("%+v", r)
	}
}

func TestBug2084VerifyBlamesNothingWhileAnArchiverOvertakesIt(t *testing.T) {
	s := newStepped(t)
	s.catchUp()
	slow := s.frozen
	slow.bucket = slowToList{s.volume, s.logDir(), func() {
		listed := testkit.Must(s.readContents(t.Context())).Index
		testkit.Eventually(t, "the log to be replaced", func() bool {
			s.catchUp()
			return testkit.Must(s.readCatalog(t.Context())).stretches[0].first > listed
		})
	}}
	if r := slow.report(); len(r.Problems) > 0 {
		t.Errorf("%+v", r)
	}
}
