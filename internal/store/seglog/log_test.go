package seglog

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/larchpoint/plimsoll/internal/sys/disk"
	"github.com/larchpoint/plimsoll/internal/testing/memdisk"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// entryAt is the one entry that has this index and term. Most are small, and a few pass directBytes.
func entryAt(index, term uint64) Entry {
	rng := rand.New(rand.NewPCG(index, term))
	e := Entry{Index: index, Term: term, Type: uint8(rng.IntN(3))}
	if size := rng.IntN(1500); size < 20 {
		e.Data = bytes.Repeat([]byte{byte(size)}, directBytes+size)
	} else if size > 100 {
		e.Data = bytes.Repeat([]byte{byte(index), byte(term), formatVersion}, size/3)
	}
	return e
}

func entriesAt(first uint64, n int, term uint64) (entries []Entry) {
	for i := range uint64(n) {
		entries = append(entries, entryAt(first+i, term))
	}
	return entries
}

func same(a, b Entry) bool {
	return a.Index == b.Index && a.Term == b.Term && a.Type == b.Type && bytes.Equal(a.Data, b.Data)
}

func open(m disk.FS) *Log {
	return testkit.Must(Open(m, "log", Options{SegmentBytes: 100 << 10, ShelfSegments: 3, Unpack: unpack}))
}

// stamps is a packed segment: the index and term of each entry, which is all that entryAt needs.
type stamps []byte

func unpack(packed []byte) (Unpacked, error) { return stamps(packed), nil }

func (s stamps) Entry(i int) (uint8, []byte, error) {
	e := entryAt(le.Uint64(s[16*i:]), le.Uint64(s[16*i+8:]))
	return e.Type, e.Data, nil
}

// packOne packs a random closed segment.
func packOne(l *Log, rng *rand.Rand) error { return packCommitted(l, rng, math.MaxUint64) }

// packCommitted packs a random closed segment, unless it has entries after committed, which may yet be replaced.
func packCommitted(l *Log, rng *rand.Rand, committed uint64) error {
	segments := l.Segments()
	if len(segments) == 1 {
		return nil
	}
	s, packed := segments[rng.IntN(len(segments)-1)], []byte(nil)
	if s.Last > committed {
		return nil
	}
	for index := s.First; index <= s.Last; index++ {
		term, err := l.Term(index)
		if err != nil {
			return err
		}
		packed = le.AppendUint64(le.AppendUint64(packed, index), term)
	}
	file := &segment{id: l.newID(), first: s.First, form: formPacked}
	return l.replace(s, file, sealed(append(le.AppendUint64([]byte(packKind+"\x01"), file.id), packed...)))
}

// replace puts a packed file in the place of a closed segment, as release 0.5 did, unless the segment has changed.
func (l *Log) replace(old Segment, file *segment, content []byte) error {
	l.installing.RLock()
	defer l.installing.RUnlock()
	err := l.install(file, file.suffixes()[0], content, func() bool {
		at := l.segmentAt(old.First)
		if old.First < l.first() || at+1 >= len(l.segments) || l.segments[at].isShelf() || l.segments[at].id != old.ID || l.end(at) != old.Last+1 {
			return false
		}
		l.drop(at, at+1)
		l.segments = slices.Insert(l.segments, at, file)
		return true
	})
	if err != nil {
		return err
	}
	return l.Sync()
}

// termsOf reads the whole log, checks each entry, and returns the terms by index.
func termsOf(t *testing.T, l *Log) map[uint64]uint64 {
	t.Helper()
	terms := map[uint64]uint64{}
	for at := l.FirstIndex(); at <= l.LastIndex(); {
		entries, err := l.Read(at, math.MaxUint64, 40<<10)
		if err != nil {
			t.Fatal(err)
		}
		for _, e := range entries {
			if !same(e, entryAt(at, testkit.Must(l.Term(at)))) {
				t.Fatalf("entry %d is not what was written", at)
			}
			terms[at] = e.Term
			at++
		}
	}
	return terms
}

// model is what a log was told. A crash may leave any prefix of it, or of an earlier version since
// the last sync, as long as that includes what they all have in common with the synced one.
type model struct {
	versions [][]uint64 // terms by index; the last is current
	synced   int        // the length of the prefix that must survive
	keep     uint64     // no entry from here on may be dropped
	term     uint64
}

func (m *model) step(l *Log, rng *rand.Rand) error {
	terms := m.versions[len(m.versions)-1]
	next := uint64(len(terms))
	switch choice := rng.IntN(20); {
	case choice < 5:
		err := l.Sync()
		if err == nil {
			m.versions, m.synced = [][]uint64{terms}, len(terms)
		}
		return err
	case choice == 5:
		m.keep = max(m.keep, rng.Uint64N(next))
		return l.DropBefore(m.keep)
	case choice == 16:
		_, err := l.Scrub(0, 1)
		return err
	case choice == 17:
		return l.Shelve(next)
	case choice == 18:
		return packOne(l, rng)
	case choice == 19:
		index := rng.Uint64N(next)
		return l.Repair([]Entry{entryAt(index, terms[index])})
	case choice < 8:
		m.term++
		next = max(next-min(next, rng.Uint64N(30)), m.keep, 1)
		terms, m.synced = slices.Clone(terms[:next]), min(m.synced, int(next))
		m.versions = append(m.versions, nil)
	}
	entries := entriesAt(next, 1+rng.IntN(20), m.term)
	m.versions[len(m.versions)-1] = append(terms, slices.Repeat([]uint64{m.term}, len(entries))...)
	return l.Append(entries)
}

func (m *model) verify(t *testing.T, l *Log) {
	got, last := termsOf(t, l), int(l.LastIndex())
	if last+1 < m.synced || l.FirstIndex() > max(m.keep, 1) {
		t.Fatalf("the log has %d to %d, and must have %d to %d", l.FirstIndex(), last, m.keep, m.synced-1)
	}
	i := slices.IndexFunc(m.versions, func(terms []uint64) bool {
		for index, term := range got {
			if int(index) >= len(terms) || terms[index] != term {
				return false
			}
		}
		return last < len(terms)
	})
	if i < 0 {
		t.Fatal("the log mixes entries from before and after a replaced suffix")
	}
	m.versions, m.synced = [][]uint64{m.versions[i][:last+1]}, last+1
	m.keep = min(m.keep, uint64(last+1))
}

func TestP1SyncedEntriesSurviveACrashAtAnyPoint(t *testing.T) {
	for seed := range testkit.Seeds(uint64(200)) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			rng, files := rand.New(rand.NewPCG(seed, 1)), memdisk.New(seed)
			m := &model{versions: [][]uint64{{0}}, synced: 1, term: 1}
			for range 8 {
				files.DieAfter(rng.IntN(120))
				l, err := Open(files, "log", Options{SegmentBytes: 20 << 10, ShelfSegments: 3, Unpack: unpack})
				if err == nil && !files.Dead() {
					// Reads can rebuild an index, which must not use up the operations left.
					image := files.Clone()
					image.CrashKeeping(0)
					durable := open(image)
					if m.verify(t, durable); durable.LastIndex() != l.LastIndex() {
						t.Fatal("Open kept entries that are not durable")
					}
				}
				for err == nil && !files.Dead() {
					err = m.step(l, rng)
				}
				if !files.Dead() {
					t.Fatal(err)
				}
				if rng.IntN(3) == 0 {
					files.Kill()
				} else {
					files.Crash()
				}
			}
		})
	}
}

// filled returns a synced log of 600 entries in three terms.
func filled(files disk.FS) *Log {
	l := open(files)
	for term := range uint64(3) {
		testkit.OK(l.Append(entriesAt(1+200*term, 200, 1+term)))
		testkit.OK(l.Sync())
	}
	return l
}

// heal scrubs the log, and repairs what it finds from a peer in small pieces.
func heal(l, peer *Log) (repairs int) {
	for at := uint64(0); ; {
		next, err := l.Scrub(at, 30<<10)
		if damage, ok := errors.AsType[*DamageError](err); ok {
			testkit.OK(l.Repair(testkit.Must(peer.Read(damage.From, damage.To+1, 10<<10))))
			repairs, next, err = repairs+1, damage.From, nil
		}
		if testkit.OK(err); next == 0 {
			return repairs
		}
		at = next
	}
}

func damage(files *memdisk.FS, path string, rng *rand.Rand) {
	switch f := testkit.Must(files.Open(path)); rng.IntN(4) {
	case 0:
		testkit.OK(files.Remove(path))
	case 1:
		testkit.OK(f.Truncate(rng.Int64N(testkit.Must(f.Size()) + 1)))
	case 2:
		testkit.Must(f.WriteAt(make([]byte, 4096), rng.Int64N(testkit.Must(f.Size())+1)))
	default:
		files.FlipBit(path)
	}
}

func TestDamageIsNeverServedAndIsRepaired(t *testing.T) {
	peer, repairs := filled(memdisk.New(0)), 0
	testkit.OK(peer.Append(entriesAt(601, 10, 3)))
	for seed := range testkit.Seeds(uint64(200)) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			rng, files := rand.New(rand.NewPCG(seed, 2)), memdisk.New(seed)
			l := filled(files)
			testkit.OK(packOne(l, rng))
			testkit.OK(l.Repair(testkit.Must(peer.Read(1+rng.Uint64N(600), 601, 20<<10))))
			testkit.OK(l.Shelve(rng.Uint64N(1200)))
			for _, path := range files.Paths() {
				if rng.IntN(3) == 0 && path != "log/"+manifestNames[seed%2] {
					damage(files, path, rng)
				}
			}
			if rng.IntN(2) == 0 {
				files.Kill()
				l = open(files)
			}
			for index := uint64(1); index <= 600; index += 1 + rng.Uint64N(20) {
				entries, err := l.Read(index, index+1, 0)
				want := entryAt(index, testkit.Must(l.Term(index)))
				if d, ok := errors.AsType[*DamageError](err); ok && d.From <= index && index <= d.To {
					continue
				} else if err != nil || !same(entries[0], want) {
					t.Fatalf("entry %d: wrong, or %v", index, err)
				}
			}
			testkit.OK(l.Append(entriesAt(601, 10, 3)))
			repairs += heal(l, peer)
			testkit.OK(l.Sync())
			files.CrashKeeping(0)
			if got := termsOf(t, open(files)); len(got) != 610 {
				t.Fatalf("%d entries are left", len(got))
			}
		})
	}
	if repairs < testkit.Seeds(200) {
		t.Fatalf("only %d repairs were needed", repairs)
	}
}

func TestDamageToTheLastSyncedEntriesIsNotATornTail(t *testing.T) {
	for _, evidence := range []string{"mark", "later record"} {
		files := memdisk.New(1)
		l := open(files)
		for index := range uint64(3) {
			testkit.OK(l.Append([]Entry{{Index: 1 + index, Term: 1, Data: []byte("data")}}))
			testkit.OK(l.Sync())
		}
		victim := uint64(3)
		if evidence == "later record" {
			victim = 2
			files.CrashKeeping(0)
		}
		files.FlipBitAt(l.path(l.tail(), segmentSuffix), int64(victim-1)*(headerBytes+4))
		l = open(files)
		_, err := l.Read(victim, 4, 100)
		if d, ok := errors.AsType[*DamageError](err); !ok || d.From != victim || d.To != victim || l.LastIndex() != 3 {
			t.Fatalf("%s: the last index is %d, and the error %v", evidence, l.LastIndex(), err)
		}
		if l.Repair([]Entry{{Index: victim, Term: 2}}) == nil {
			t.Fatal("an entry of another term was taken as a repair")
		}
	}
}

func TestFailedSyncIsFinal(t *testing.T) {
	files := memdisk.New(1)
	l := filled(files)
	testkit.OK(l.Append(entriesAt(601, 1, 3)))
	files.FailSyncs()
	first := l.Sync()
	files.SetHook(nil)
	for _, err := range []error{first, l.Sync(), l.Append(entriesAt(602, 1, 3)), l.Reset(700, 3), l.DropBefore(500)} {
		if !errors.Is(err, ErrFailed) || !errors.Is(err, syscall.EIO) {
			t.Fatalf("got %v", err)
		}
	}
}

// After a failed sync the entries can still be read, though they are not on the disk.
func TestP1WhatOpenKeepsAfterAFailedSyncIsDurable(t *testing.T) {
	files := memdisk.New(1)
	l := filled(files)
	testkit.OK(l.Append(entriesAt(601, 3, 3)))
	files.FailSyncs()
	if l.Sync() == nil {
		t.Fatal("the sync did not fail")
	}
	files.SetHook(nil)
	files.Kill()
	kept := open(files).LastIndex()
	files.CrashKeeping(0)
	if got := termsOf(t, open(files)); len(got) != int(kept) {
		t.Fatalf("%d entries were kept, and %d were durable", kept, len(got))
	}
}

func TestFullDiskCanBeFreedAndTheAppendRepeated(t *testing.T) {
	files := memdisk.New(1)
	l := filled(files)
	files.SetCapacity(files.Used() + 3000)
	more := entriesAt(601, 50, 4)
	if err := l.Append(more); !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("got %v", err)
	}
	testkit.OK(l.DropBefore(400))
	testkit.OK(l.Append(more))
	testkit.OK(l.Sync())
	files.Crash()
	l = open(files)
	if _, err := l.Read(1, 2, 0); !errors.Is(err, ErrCompacted) || termsOf(t, l)[650] != 4 || l.FirstIndex() > 400 {
		t.Fatalf("the log has %d to %d, and reading 1 gives %v", l.FirstIndex(), l.LastIndex(), err)
	}
}

func TestResetAndLostManifests(t *testing.T) {
	files := memdisk.New(1)
	testkit.OK(filled(files).Reset(1000, 7))
	files.CrashKeeping(0)
	l := open(files)
	if l.FirstIndex() != 1001 || l.LastIndex() != 1000 || testkit.Must(l.Term(1000)) != 7 || l.Bytes() != 0 || files.Used() > 200 {
		t.Fatalf("after a reset: %v, and %d bytes on disk", l.Segments(), files.Used())
	}
	for _, name := range manifestNames {
		testkit.OK(files.Remove("log/" + name))
	}
	if _, err := Open(files, "log", Options{}); !errors.Is(err, ErrUnusable) {
		t.Fatalf("got %v", err)
	}
	if testkit.OK(Destroy(files, "log")); open(files).LastIndex() != 0 {
		t.Fatal("Destroy left entries")
	}
}

func TestOpenReadsOnlyTheLastSegment(t *testing.T) {
	files := memdisk.New(1)
	tail := filled(files).tail().name()
	files.SetHook(func(op memdisk.Op, path string) error {
		if op == memdisk.OpRead && strings.Contains(path, "-") && !strings.Contains(path, tail) {
			t.Errorf("read %s", path)
		}
		return nil
	})
	if l := open(files); len(l.Segments()) < 4 || l.LastIndex() != 600 {
		t.Fatal(l.Segments())
	}
}

func TestReadsSyncsAndRetentionOverlapAppends(t *testing.T) {
	l := testkit.Must(Open(memdisk.New(1), "log", Options{SegmentBytes: 4 << 10, Unpack: unpack}))
	const last = 3000
	var wg sync.WaitGroup
	background := func(work func() error) {
		wg.Go(func() {
			for l.LastIndex() < last {
				if err := work(); err != nil && !errors.Is(err, ErrCompacted) && !errors.Is(err, ErrUnavailable) {
					t.Error(err)
					return
				}
			}
		})
	}
	background(l.Sync)
	rng := rand.New(rand.NewPCG(1, 1))
	var committed atomic.Uint64
	background(func() error { return packCommitted(l, rng, committed.Load()) })
	background(func() error { return l.DropBefore(l.LastIndex() / 2) })
	background(func() error { _, err := l.Scrub(0, 1<<20); return err })
	background(func() error {
		entries, err := l.Read(l.FirstIndex(), last, 1<<20)
		if slices.ContainsFunc(entries, func(e Entry) bool { return !same(e, entryAt(e.Index, e.Term)) }) {
			return errors.New("read a wrong entry")
		}
		return err
	})
	for index := uint64(1); index <= last; index += 10 {
		testkit.OK(l.Append(entriesAt(index, 12, index))) // replaces the last two
		committed.Store(index + 9)
	}
	wg.Wait()
	termsOf(t, l)
	testkit.OK(l.Close())
}

func BenchmarkAppendSync(b *testing.B) {
	for _, size := range []int{4 << 10, 1 << 20} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			l := testkit.Must(Open(disk.OS{}, b.TempDir(), Options{}))
			data := make([]byte, size)
			b.SetBytes(int64(size))
			for b.Loop() {
				testkit.OK(l.Append([]Entry{{Index: l.LastIndex() + 1, Term: 1, Data: data}}))
				testkit.OK(l.Sync())
			}
			testkit.OK(l.Close())
		})
	}
}

func BenchmarkReadAndOpen(b *testing.B) {
	dir, data := b.TempDir(), make([]byte, 1<<20)
	l := testkit.Must(Open(disk.OS{}, dir, Options{}))
	for index := range uint64(255) { // leaves the last segment nearly full, the worst case for Open
		testkit.OK(l.Append([]Entry{{Index: 1 + index, Term: 1, Data: data}}))
	}
	testkit.OK(l.Sync())
	b.Run("read", func(b *testing.B) {
		b.SetBytes(int64(len(data)))
		for i := uint64(0); b.Loop(); i++ {
			testkit.Must(l.Read(1+i%255, 256, len(data)))
		}
	})
	testkit.OK(l.Close())
	b.Run("open", func(b *testing.B) {
		for b.Loop() {
			testkit.OK(testkit.Must(Open(disk.OS{}, dir, Options{})).Close())
		}
	})
}

func TestASpentQuotaIsAFullDiskAndNoFailure(t *testing.T) {
	files := memdisk.New(1)
	l := filled(files)
	files.SetHook(func(op memdisk.Op, _ string) error {
		if op == memdisk.OpCreate {
			return syscall.EDQUOT
		}
		return nil
	})
	if err := l.DropBefore(400); !errors.Is(err, syscall.EDQUOT) || errors.Is(err, ErrFailed) {
		t.Fatalf("got %v", err)
	}
	files.SetHook(nil)
	testkit.OK(errors.Join(l.Append(entriesAt(601, 1, 4)), l.Sync()))
}
