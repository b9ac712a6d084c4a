package catalog

import (
	"bytes"
	"flag"
	"fmt"
	"os"
	"reflect"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/block"
	"github.com/larchpoint/plimsoll/internal/format/entry"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store/seglog"
	"github.com/larchpoint/plimsoll/internal/testing/memdisk"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

var freeze = flag.Bool("freeze", false, "write the frozen catalog, which is only for a new version")

const (
	frozen    = "testdata/v1.cat"
	sandboxes = 600
	second    = 1_000_000
)

// sample returns the catalog of three entries, of which the second seals a window.
func sample() []byte {
	var events event.Builder
	for i := range sandboxes {
		events.Add(&event.Event{Type: event.Renew, Tenant: "Zoë", Sandbox: fmt.Sprint("sb-", i), Time: event.Time(5*second + i)})
	}
	window := &wire.Window{Start: 5 * second, Events: sandboxes, Digest: 77}
	log := testkit.Must(seglog.Open(memdisk.New(1), "log", seglog.Options{}))
	for i, e := range []*wire.Entry{
		{
			WatermarkBefore: 5 * second, Watermark: 5*second + 9, Added: []*wire.Window{window},
			Batches: []*wire.Landing{{Host: "h1", Epoch: 1, FirstSeq: 1, Count: sandboxes, Block: block.Append(nil, &events.Columns)}},
		},
		{WatermarkBefore: 5*second + 9, Watermark: 6 * second, Sealed: []*wire.Window{window}},
		{WatermarkBefore: 6 * second, Watermark: 6*second + 1},
	} {
		e.Version, e.Term = wire.EntryVersion, 1
		testkit.OK(log.Append([]seglog.Entry{{Index: uint64(i + 1), Term: 1, Data: testkit.Must(proto.Marshal(e))}}))
	}
	return testkit.Must(build(log, seglog.Segment{First: 1, Last: 3, ID: 8}, time.Second, func() error { return nil }))
}

func TestAFrozenCatalogHasItsNamesTimesAndStrides(t *testing.T) {
	if *freeze {
		testkit.OK(os.WriteFile(frozen, sample(), 0o644))
	}
	for _, data := range [][]byte{testkit.Must(os.ReadFile(frozen)), sample()} {
		file := bytes.NewReader(data)
		h := testkit.Must(readHead(file))
		matches := func(w entry.Wanted) bool { return testkit.Must((&Search{wanted: w}).mayMatch(h, file)) }
		for i := range sandboxes {
			if !matches(entry.Wanted{Host: "h1", Tenant: "Zoë", Sandbox: fmt.Sprint("sb-", i), From: 5*second + sandboxes - 1, To: 5*second + sandboxes}) {
				t.Fatalf("sandbox %d is ruled out", i)
			}
		}
		for _, w := range []entry.Wanted{{Host: "Zoë"}, {Tenant: "h1"}, {Sandbox: "sb-600"}, {To: 5 * second}, {From: 5*second + sandboxes}} {
			if matches(w) {
				t.Errorf("%+v is not ruled out", w)
			}
		}
		var e entry.Entry
		testkit.OK(e.Parse(h.strides[0].Data))
		got := []any{h.id, len(h.strides), h.strides[0].Last, e.WatermarkBefore, e.Watermark, e.Sealed[0].Digest, e.LeftOut[0].Events}
		if want := []any{uint64(8), 2, uint64(2), int64(5 * second), int64(6 * second), uint64(77), uint64(sandboxes)}; !reflect.DeepEqual(got, want) {
			t.Errorf("got %v, want %v", got, want)
		}
	}
}

func TestEveryFlippedBitAndANewerVersionAreNoticed(t *testing.T) {
	data := testkit.Must(os.ReadFile(frozen))
	for bit := range 8 * len(data) {
		data[bit/8] ^= 1 << (bit % 8)
		file := bytes.NewReader(data)
		if h, err := readHead(file); err == nil && h.check(file, true) == nil {
			t.Fatalf("bit %d was not noticed", bit)
		}
		data[bit/8] ^= 1 << (bit % 8)
	}
}

func TestFewSegmentsAreOpenedForANameThatTheyLack(t *testing.T) {
	const names, tries = 60_000, 100_000
	var hashes []uint64
	for i := range names {
		hashes = append(hashes, sandboxName.hash(fmt.Sprint("in", i)))
	}
	file, wrong := bytes.NewReader(encode(head{first: 1, last: 1, strides: []Stride{{First: 1, Last: 1}}}, hashes)), 0
	h := testkit.Must(readHead(file))
	for i := range tries {
		if testkit.Must(h.mayHave(file, sandboxName, fmt.Sprint("out", i))) {
			wrong++
		}
	}
	if wrong > tries/1000 || file.Size() > names*21/10 {
		t.Fatalf("%d of %d were wrong, in %d bytes", wrong, tries, file.Size())
	}
}

func FuzzReadHead(f *testing.F) {
	f.Add(testkit.Must(os.ReadFile(frozen)))
	f.Fuzz(func(_ *testing.T, data []byte) {
		if h, err := readHead(bytes.NewReader(data)); err == nil {
			_, _ = h.mayHave(bytes.NewReader(data), sandboxName, "s")
			h.definedFrom()
			h.from(h.last)
		}
	})
}

func TestUsageWithNoSandboxIsFoundByItsTenant(t *testing.T) {
	var events event.Builder
	events.Add(&event.Event{Type: event.Usage, Tenant: "acme", Time: 5 * second, Dimensions: []event.Label{{Name: "model", Text: "small"}}})
	landing := &wire.Landing{Host: "h1", Epoch: 1, FirstSeq: 1, Count: 1, Block: block.Append(nil, &events.Columns)}
	data := testkit.Must(proto.Marshal(&wire.Entry{Version: wire.EntryVersion, Term: 1, Level: 2, Batches: []*wire.Landing{landing}}))
	log := testkit.Must(seglog.Open(memdisk.New(1), "log", seglog.Options{}))
	testkit.OK(log.Append([]seglog.Entry{{Index: 1, Term: 1, Data: data}}))
	file := bytes.NewReader(testkit.Must(build(log, seglog.Segment{First: 1, Last: 1}, time.Second, func() error { return nil })))
	h := testkit.Must(readHead(file))
	for wanted, want := range map[entry.Wanted]bool{{Tenant: "acme"}: true, {Tenant: "zeta"}: false, {Tenant: "acme", Sandbox: "sb-1"}: false} {
		if testkit.Must((&Search{wanted: wanted}).mayMatch(h, file)) != want {
			t.Errorf("%+v: want %v", wanted, want)
		}
	}
}
