package running

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/testing/memdisk"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func dimensionsWith(text string) Dimensions {
	return Dimensions{string(packDimensions(nil, []event.Label{{Name: "d", Text: text}}))}
}

func TestTheLastDimensionsOutliveRestartsAndRewrites(t *testing.T) {
	for seed := range testkit.Seeds(uint64(10)) {
		random, files, want := rand.New(rand.NewPCG(seed, 1)), memdisk.New(seed), map[Name]Dimensions{}
		open := func() *LastDimensions {
			l := &LastDimensions{Shelf: NewShelf(files, "/dimensions", 1<<30)}
			l.Resume()
			l.compactAt = 2 * shelfBuffer
			return l
		}
		l := open()
		for step := range 5000 {
			name := Name{"t", fmt.Sprint(random.IntN(100))}
			if got := l.find(name); got != want[name] {
				t.Fatalf("seed %d, step %d: %v has %.20q, not %.20q", seed, step, name, got.packed, want[name].packed)
			}
			if want[name] = (Dimensions{}); random.IntN(4) > 0 {
				want[name] = dimensionsWith(fmt.Sprint(step, strings.Repeat("x", 500)))
			}
			if l.note(name, want[name], random.IntN(2) == 0); random.IntN(700) == 0 {
				l.Sync()
				testkit.Check(t, l.Close())
				l = open()
			}
		}
		if l.base == 0 {
			t.Errorf("seed %d: the file was never rewritten", seed)
		}
	}
}

func TestAFullFileOfDimensionsForgetsTheOldestSandboxesThatEnded(t *testing.T) {
	const limit, ended = 4 * shelfBuffer, 20_000
	l := LastDimensions{Shelf: NewShelf(memdisk.New(0), "/dimensions", limit)}
	name, some := func(i int) Name { return Name{"t", fmt.Sprint(i)} }, dimensionsWith("eu")
	for i := range ended + 1 {
		l.note(name(i), some, i == 0)
	}
	l.Sync()
	if l.Bytes() > limit || l.find(name(0)) != some || l.find(name(1)) == some || l.find(name(ended)) != some {
		t.Errorf("in %d bytes, the sleeper has %v, the oldest %v and the newest %v", l.Bytes(), l.find(name(0)), l.find(name(1)), l.find(name(ended)))
	}
}

func TestBug2228ReplacedDimensionsPushOutNoLastOnes(t *testing.T) {
	for _, changing := range []int{1, 2000} {
		l := LastDimensions{Shelf: NewShelf(memdisk.New(0), "/dimensions", 4*shelfBuffer)}
		ended, some := Name{"t", "ended"}, dimensionsWith(strings.Repeat("x", 500))
		l.note(ended, some, false)
		for i := range 2000 {
			l.note(pastOf(Name{"t", fmt.Sprint(i % changing)}), some, false)
		}
		if l.Sync(); l.Bytes() > l.limit || l.find(ended) != some {
			t.Errorf("beside %d that change, and in %d bytes, the ended sandbox has %.20q", changing, l.Bytes(), l.find(ended).packed)
		}
	}
}

func TestBug2233AFullFileKeepsTheDimensionsThatWereJustReplaced(t *testing.T) {
	for _, c := range []struct {
		limit, others int
		sleep         bool
	}{{4 * shelfBuffer, 30_000, false}, {4 * shelfBuffer, 30_000, true}, {1 << 30, maxLastDimensions + 5000, false}} {
		const recent = 1000
		l := LastDimensions{Shelf: NewShelf(memdisk.New(0), "/dimensions", int64(c.limit))}
		name, some := func(i int) Name { return Name{"t", fmt.Sprint(i)} }, dimensionsWith("eu")
		for i := 0; i < c.others; i += recent {
			l.note(pastOf(name(i)), some, false)
			for j := range recent {
				l.note(name(i+j), some, c.sleep)
			}
			testkit.Check(t, l.write())
			if l.Bytes() > l.limit || len(l.records) > maxLastDimensions || l.find(pastOf(name(i))) != some {
				t.Fatalf("%+v: with %d names in %d bytes, change %d replaced %q", c, len(l.records), l.Bytes(), i, l.find(pastOf(name(i))).packed)
			}
		}
		if l.find(name(0)) == some {
			t.Errorf("%+v: the file never filled", c)
		}
	}
}

func TestBug2233ManyChangesPushOutOnlySandboxesBeforeTheLast50000(t *testing.T) {
	const ended, changed = 100_000, 45_000
	l := LastDimensions{Shelf: NewShelf(memdisk.New(0), "/dimensions", 1<<30)}
	name, some := func(i int) Name { return Name{"t", fmt.Sprint(i)} }, dimensionsWith("eu")
	for i := range ended {
		l.note(name(i), some, false)
	}
	for i := range 3 * changed {
		if l.note(pastOf(name(i)), some, false); i == changed && l.find(pastOf(name(0))) != some {
			t.Error("a change is forgotten before older sandboxes")
		}
	}
	if l.Sync(); l.find(name(ended-50_000)) != some {
		t.Error("one of the last 50,000 sandboxes is forgotten")
	}
}

func FuzzLastDimensions(f *testing.F) {
	f.Add([]byte("\x01" + dimensionsWith("eu").packed))
	f.Fuzz(func(t *testing.T, rest []byte) {
		files, name := memdisk.New(0), Name{"t", "s"}
		written := NewShelf(files, "/dimensions", 1<<30)
		written.add(append(le.AppendUint64(nil, name.hash()), rest...))
		written.add(rest)
		testkit.Check(t, written.flush())
		l := LastDimensions{Shelf: NewShelf(files, "/dimensions", 1<<30)}
		if l.Resume(); len(rest) > 0 && l.find(name).packed != string(rest[1:]) {
			t.Errorf("it has %q", l.find(name).packed)
		}
		if l.note(pastOf(name), Dimensions{string(rest)}, false); len(l.past(name)) > maxReplaced {
			t.Errorf("it has %d replaced dimensions", len(l.past(name)))
		}
	})
}
