package journal

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/dedupe"
	"github.com/larchpoint/plimsoll/internal/agent/journal/lineage"
	"github.com/larchpoint/plimsoll/internal/agent/journal/stamp"
	"github.com/larchpoint/plimsoll/internal/agent/journal/wal"
	"github.com/larchpoint/plimsoll/internal/format/block"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
	"github.com/larchpoint/plimsoll/internal/testing/eventtest"
	"github.com/larchpoint/plimsoll/internal/testing/memdisk"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

const start = event.Time(1_800_000_000_000_000)

// rig is an enrolled journal with a clock that the test moves.
type rig struct {
	*Journal
	t       testing.TB
	disk    *memdisk.FS
	options Options
	now     clock.Now
	exits   []event.Seq // see chargedTimes
}

func newRig(t testing.TB, seed uint64, change ...func(*Options)) *rig {
	r := &rig{t: t, disk: memdisk.New(seed), now: clock.Now{Wall: start, Boot: time.Hour}}
	r.options = Options{
		FS: r.disk, Dir: "/j", Host: "h", Grace: 250 * time.Millisecond, MaxSkew: 5 * time.Second, Keep: time.Hour,
		BootID: "boot", Rand: rand.NewChaCha8([32]byte{}),
	}
	for _, f := range change {
		f(&r.options)
	}
	r.reopen()
	if _, err := r.try(renews(1)...); cell.CodeOf(err) != cell.NotEnrolled {
		t.Fatalf("before enrolling, an append gave %v", err)
	}
	r.must(r.Begin(7, 1, start.Add(-time.Second), r.now))
	r.pass(0)
	return r
}

func (r *rig) must(err error) {
	r.t.Helper()
	if err != nil {
		r.t.Fatal(err)
	}
}

func (r *rig) reopen() {
	r.t.Helper()
	var err error
	r.Journal, err = Open(r.options, r.now)
	r.must(err)
}

func (r *rig) do(job *Job) {
	if job != nil {
		job.Run()
		r.must(job.Finish())
	}
}

// pass lets time go by while connected.
func (r *rig) pass(d time.Duration) {
	r.now = clock.Now{Wall: r.now.Wall.Add(d), Boot: r.now.Boot + d}
	r.must(r.Settle(stamp.CellTime{Time: r.now.Wall}, stamp.ShiftLimits{}, r.now))
	r.Holds(r.now)
	r.do(r.NextHoldSync())
	r.do(r.NextMark(r.now))
	r.Advance(r.now)
}

func (r *rig) land() { r.Landed(lineage.Verified{Position: r.Saved()}) }

func (r *rig) try(events ...event.Event) ([]dedupe.Saved, error) {
	if err := Check(events); err != nil {
		return nil, err
	}
	saved := make([]dedupe.Saved, len(events))
	commit, err := r.Append(events, saved, r.now)
	if r.Flush(); err == nil {
		_, err = commit.Result()
	}
	return saved, err
}

func (r *rig) save(events ...event.Event) []dedupe.Saved {
	r.t.Helper()
	saved, err := r.try(events...)
	r.must(err)
	return saved
}

func (r *rig) refuses(code cell.Code, events ...event.Event) {
	r.t.Helper()
	before := r.Saved()
	if _, err := r.try(events...); cell.CodeOf(err) != code || r.Saved() != before {
		r.t.Fatalf("got %v and %d more events, want %s and none", err, r.Saved().Seq-before.Seq, code)
	}
}

// shipped is the events after seq, as Read gives them.
func (r *rig) shipped(seq event.Seq) (events []event.Event, batches int) {
	r.t.Helper()
	for ; seq < r.Saved().Seq; batches++ {
		b, err := r.Read(seq, r.Saved().Seq)
		r.must(err)
		var c event.Columns
		r.must(block.Decode(b.Block, &c))
		events, seq = append(events, eventtest.Events(&c)...), b.End.Seq
	}
	return events, batches
}

func (r *rig) verify() Report {
	report, err := r.Verify()
	r.must(err)
	return report
}

func renews(n int) []event.Event {
	events := make([]event.Event, n)
	for i := range events {
		events[i] = event.Event{Type: event.Renew, Tenant: "acme", Sandbox: fmt.Sprint("sb-", i%200)}
	}
	return events
}

func withIDs(prefix string, events []event.Event) []event.Event {
	for i := range events {
		events[i].ID = fmt.Sprint(prefix, i)
	}
	return events
}

// noise is events of about 60 KiB that do not compress well.
func noise(n int) []event.Event {
	events, text, rng := renews(n), make([]byte, 30_000), rand.NewChaCha8([32]byte{})
	for i := range events {
		_, _ = rng.Read(text)
		events[i].Labels = []event.Label{{Name: "n", Text: fmt.Sprintf("%x", text)}}
	}
	return events
}

func TestP1ACrashAtAnyPointOfAnAppendSavesAllOrNone(t *testing.T) {
	testkit.Slow(t)
	big := noise(80) // more than one record
	for seed := range uint64(3) {
		for n, died := 0, true; died; n++ {
			r := newRig(t, seed)
			r.disk.DieAfter(n)
			acked, possible := event.Seq(0), []event.Seq{0}
			for _, events := range [][]event.Event{renews(2), big, renews(wal.SegmentEvents), renews(1)} {
				possible = []event.Seq{acked, acked + event.Seq(len(events))}
				if _, err := r.try(events...); err != nil {
					break
				}
				acked = possible[1]
				possible = possible[1:]
			}
			died = r.disk.Dead()
			r.disk.CrashKeeping([]float64{0, 0.999, 1}[seed])
			r.reopen()
			saved := r.save(renews(1)...)[0].Seq - 1
			if report := r.verify(); !slices.Contains(possible, saved) || len(report.Damage) > 0 {
				t.Fatalf("seed %d, crash point %d: %+v, want one of %v", seed, n, report, possible)
			}
		}
	}
}

func TestP1ATailTornAtAnyByteIsCut(t *testing.T) {
	for size := int64(0); ; size++ {
		r := newRig(t, 1)
		r.save(renews(2)...)
		keep := r.Bytes()
		if r.save(renews(3)...); keep+size == r.Bytes() {
			return
		}
		file := r.activeFile()
		r.must(file.Truncate(keep + size))
		r.must(file.Sync())
		r.disk.CrashKeeping(0) // with no receipt, as for a commit that never ended
		r.reopen()
		if seq := r.save(renews(1)...)[0].Seq; seq != 3 || len(r.verify().Damage) > 0 {
			t.Fatalf("torn after %d bytes: went on at %d; %+v", size, seq, r.verify())
		}
	}
}

func TestP1AFlippedBitAtAnyByteIsDamageAndNotATear(t *testing.T) {
	testkit.Slow(t)
	for offset := int64(0); ; offset++ {
		r := newRig(t, 1)
		r.save(renews(2)...)
		first := r.Bytes()
		if r.save(renews(3)...); offset == r.Bytes() {
			return
		}
		want := Damage{File: r.log.Active().Name(), From: 1, To: 2}
		if offset >= first {
			want.From, want.To = 3, 5
		}
		r.disk.FlipBitAt(r.log.Path(r.log.Active()), offset)
		r.disk.CrashKeeping(0)
		r.reopen()
		bound, _ := r.Bound(0)
		if seq := r.save(renews(1)...)[0].Seq; seq != 6 || bound != event.Unset || !slices.Equal(r.verify().Damage, []Damage{want}) {
			t.Fatalf("byte %d: went on at %d, with the bound %v; %+v", offset, seq, bound, r.verify())
		}
	}
}

func TestP1WhatARestartFindsAfterAFailedSyncIsMadeDurable(t *testing.T) {
	r := newRig(t, 1)
	r.disk.FailSyncs()
	r.refuses(cell.Internal, renews(1)...)
	r.disk.SetHook(nil)
	r.refuses(cell.Internal, renews(1)...)
	r.disk.Kill()
	r.reopen()
	found := r.Saved()
	r.disk.CrashKeeping(0)
	if r.reopen(); r.Saved() != found || found.Seq != 1 {
		t.Fatalf("a power cut took the journal from %v back to %v", found, r.Saved())
	}
}

func TestADeletedSegmentIsDamage(t *testing.T) {
	for victim := range 3 {
		r := newRig(t, 1)
		for range 3 {
			r.must(r.CloseSegment())
			r.save(renews(2)...)
		}
		r.must(r.Close())
		r.must(r.disk.Remove(r.log.Path(r.log.Segments()[victim])))
		r.reopen()
		got := r.verify()
		if len(got.Damage) != 1 || got.Damage[0].From != event.Seq(2*victim+1) || got.Events != 4 || got.SavedSeq != 6 {
			t.Fatalf("without segment %d: %+v", victim, got)
		}
	}
}

func TestP5TheFloorSurvivesACrashAndAClockSetBack(t *testing.T) {
	r := newRig(t, 1)
	r.pass(time.Minute)
	r.now = clock.Now{Wall: r.now.Wall.Add(3 * time.Second), Boot: r.now.Boot + 3*time.Second}
	r.must(r.Settle(stamp.CellTime{Time: r.now.Wall}, stamp.ShiftLimits{}, r.now))
	r.NextMark(r.now) // the disk is slow, and the power goes before the new ceiling is written
	r.Advance(r.now)
	promised, _ := r.Bound(0)
	r.disk.CrashKeeping(0)
	r.options.BootID, r.now.Wall = "next", r.now.Wall.Add(-2*time.Second)
	r.reopen()
	if got := r.save(renews(1)...)[0]; got.Time < promised || !got.Moved {
		t.Fatalf("stamped %+v after promising %v", got, promised)
	}
}

func TestTheFloorRisesOnlyWhileConnectedAndNearTheCellClock(t *testing.T) {
	r := newRig(t, 1)
	cellClock := r.now.Wall
	r.now = clock.Now{Wall: r.now.Wall.Add(time.Hour), Boot: r.now.Boot + time.Hour}
	r.do(r.NextMark(r.now))
	if r.Advance(r.now); r.floor > cellClock.Add(5*time.Second) || r.mark.Ceiling != r.floor {
		t.Fatalf("floor %v and ceiling %v, with the cell clock at %v", r.floor, r.mark.Ceiling, cellClock)
	}
	r.pass(0)
	floor := r.floor
	r.Disconnected()
	r.now.Wall += 1e6
	if r.Advance(r.now); r.floor != floor {
		t.Fatal("the floor rose while cut off")
	}
}

func TestEventsAreMovedAndNeverDropped(t *testing.T) {
	r := newRig(t, 1)
	lapsed, _ := r.Hold(time.Second, r.now)
	r.pass(2 * time.Second)
	now, floor := r.now.Wall, r.now.Wall.Add(-250*time.Millisecond)
	events := renews(6)
	events[1].Time, events[2].Time, events[3].Time, events[4].Time, events[5].Hold = floor, floor-1, now+5e6, now+5e6+1, lapsed.Token
	saved := r.save(events...)
	got, _ := r.shipped(0)
	for i, want := range [][2]event.Time{{now, 0}, {floor, 0}, {floor, floor - 1}, {now + 5e6, 0}, {now, now + 5e6 + 1}, {floor, lapsed.Time}} {
		if e := got[i]; [2]event.Time{e.Time, e.ReportedTime} != want || e.ClockFault || saved[i].Time != e.Time || saved[i].Moved != e.Moved() {
			t.Errorf("event %d is %+v and was reported as %+v, want the times %v", i, e, saved[i], want)
		}
	}
	r.must(r.Close())
	if r.reopen(); r.save(events[1])[0].Moved {
		t.Error("a clean restart raised the floor")
	}
}

func TestBadInputSavesNothing(t *testing.T) {
	r := newRig(t, 1)
	good := withIDs("a", renews(1))[0]
	r.refuses(cell.Invalid, good, event.Event{Type: event.Reap, Tenant: "t"})
	r.refuses(cell.Invalid, good, event.Event{Type: event.Reap, Tenant: "t", Sandbox: "s", Hold: "nonsense"})
	r.refuses(cell.TooLarge, good, event.Event{Type: event.Reap, Tenant: "t", Sandbox: strings.Repeat("s", event.MaxBytes)})
	r.refuses(cell.IDConflict, good, event.Event{ID: good.ID, Type: event.Reap, Tenant: "t", Sandbox: "s"})
	if saved := r.save(good, good); saved[0].Duplicate || !saved[1].Duplicate || saved[1].Seq != 1 {
		t.Fatalf("got %+v", saved)
	}
	if _, err := r.Hold(MaxHoldTTL+1, r.now); cell.CodeOf(err) != cell.Invalid {
		t.Fatalf("a long hold gave %v", err)
	}
}

func TestP1AFullJournalRefusesAndRecovers(t *testing.T) {
	for _, budget := range []int64{0, 200_000} {
		r := newRig(t, 1, func(o *Options) { o.MaxBytes = budget })
		if budget == 0 {
			r.disk.SetCapacity(200_000)
		}
		for round := range 3 {
			var events []event.Event
			var err error
			landed := r.Saved().Seq
			for i := 0; err == nil; i++ {
				events = withIDs(fmt.Sprint(round, "-", i, "-"), noise(1))
				_, err = r.try(events...)
			}
			r.refuses(cell.JournalFull, events...)
			if r.pass(time.Minute); r.Full() == nil {
				t.Fatal("it does not say that it is full")
			}
			if got, _ := r.shipped(landed); len(got) < 2 || r.Bytes() > 200_000 || r.floor < r.now.Wall-1e6 {
				t.Fatalf("budget %d: %d events in %d bytes, with the floor at %v", budget, len(got), r.Bytes(), r.floor)
			}
			if r.land(); r.Full() != nil {
				t.Fatal("it says that it is full, with all landed")
			}
			if r.save(events...)[0].Duplicate {
				t.Fatal("a refused id was remembered")
			}
		}
		r.must(r.Close())
		if r.reopen(); len(r.verify().Damage) > 0 {
			t.Fatalf("%+v", r.verify())
		}
	}
}

func TestP2CompactionKeepsEveryEventThroughACrash(t *testing.T) {
	for n, died := 0, true; died; n++ {
		r := newRig(t, uint64(n))
		for i := range 300 {
			r.now.Wall += 1000
			r.save(withIDs(fmt.Sprint(i, "-"), renews(1+i%3))...)
		}
		r.must(r.CloseSegment())
		want, _ := r.shipped(0)
		end, bytes := r.Saved(), r.Bytes()
		r.disk.DieAfter(n)
		job := r.NextCompaction(0)
		job.Run()
		if died = job.Finish() != nil; !died && r.Bytes() > bytes/3 {
			t.Fatalf("%d bytes became %d", bytes, r.Bytes())
		}
		r.disk.Crash()
		r.reopen()
		for _, from := range []event.Seq{0, 2, 599} {
			if got, batches := r.shipped(from); !reflect.DeepEqual(got, want[from:]) || batches != 1 || r.Saved() != end {
				t.Fatalf("crash point %d: the events after %d changed", n, from)
			}
		}
	}
}

func TestCompactionDoesNotPullTheBoundDown(t *testing.T) {
	r := newRig(t, 1)
	for range 300 {
		r.now.Wall += 1000
		r.save(renews(1)...)
	}
	before, err := r.log.Earliest(200)
	r.must(err)
	r.must(r.CloseSegment())
	job := r.NextCompaction(0)
	job.Run()
	r.must(job.Finish())
	if after, err := r.log.Earliest(200); err != nil || after != before {
		t.Fatalf("the events after 200 start at %v, and now at %v: %v", before, after, err)
	}
}

func TestP6OnlyTheOriginalOrASealedCopyCanBeAdopted(t *testing.T) {
	r := newRig(t, 1)
	r.save(renews(1)...)
	open := func(files disk.FS, host string) error {
		options := r.options
		options.FS, options.Host = files, host
		_, err := Open(options, r.now)
		return err
	}
	if err := open(r.disk, ""); !errors.Is(err, disk.ErrLocked) {
		t.Errorf("a journal in use gave %v", err)
	}
	for want, err := range map[string]error{
		"unsealed copy": open(r.disk.Copy(), ""), "belongs to host h": open(r.disk.Copy(), "g"), "no journal": open(memdisk.New(1), ""),
	} {
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
	r.must(r.Seal())
	r.must(open(r.disk.Copy(), ""))
	r.disk.CrashKeeping(0)
	r.disk.FlipBit("/j/state")
	r.reopen()
	r.refuses(cell.Sealed, renews(1)...)
}

func TestAFullDiskCostsOnlyTheOldestLandedSegments(t *testing.T) {
	r := newRig(t, 1)
	for range 10 {
		r.save(noise(2)...)
		r.must(r.CloseSegment())
	}
	r.land()
	r.disk.SetCapacity(r.Bytes())
	if r.save(noise(1)...); r.FirstSeq() == 1 || r.FirstSeq() > 5 {
		t.Fatalf("one event took the room of %d", r.FirstSeq()-1)
	}
}

// writeAt overwrites a part of a file, and syncs it.
func writeAt(files disk.FS, path string, data []byte, offset int64) error {
	return disk.WriteSynced(testkit.Must(files.Open(path)), data, offset)
}

// saveBacklog saves about 30 KB in each of so many seconds, while cut off.
func (r *rig) saveBacklog(seconds int) {
	r.Disconnected()
	for _, e := range noise(seconds) {
		r.now = clock.Now{Wall: r.now.Wall.Add(time.Second), Boot: r.now.Boot + time.Second}
		r.save(e)
	}
}
