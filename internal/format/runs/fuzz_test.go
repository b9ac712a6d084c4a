package runs

import (
	"reflect"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/crc"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func FuzzStoredSet(f *testing.F) {
	body, _ := crc.Open(Set{1: {{0, 3}, {5, 9}, {20, End}}, 1 << 63: {{7, 8}}}.Encode())
	f.Add(body, uint8(1))
	f.Fuzz(func(t *testing.T, body []byte, perPart uint8) {
		s, err := Decode(crc.Seal(slices.Clone(body)))
		if err != nil {
			return
		}
		for run, numbers := range s {
			if len(numbers) == 0 || !slices.Equal(numbers, Union(slices.Clone(numbers))) {
				t.Fatalf("run %d has %v", run, numbers)
			}
		}
		joined := Set{}
		for _, part := range s.EncodeParts(1 + int(perPart)) {
			joined.AddAll(testkit.Must(Decode(part)))
		}
		if again := testkit.Must(Decode(s.Encode())); !reflect.DeepEqual(again, s) || !reflect.DeepEqual(joined, s) {
			t.Fatalf("%v comes back as %v, and in parts as %v", s, again, joined)
		}
	})
}

// Whatever table a hello gives, each event has a name, and is found by it.
func FuzzTable(f *testing.F) {
	seed := Table{{Run: 1}, {Run: 2, After: 5}, {Run: 1, After: 9, Skip: 7}}
	f.Add(testkit.Must(proto.Marshal(&wire.JournalEpoch{Runs: seed.Wire()})), uint16(3), uint16(12))
	f.Fuzz(func(t *testing.T, data []byte, skip, count uint16) {
		var epoch wire.JournalEpoch
		if proto.Unmarshal(data, &epoch) != nil {
			return
		}
		table, err := TableOf(epoch.Runs)
		if err != nil {
			return
		}
		if again, err := TableOf(table.Wire()); err != nil || !slices.Equal(again, table) {
			t.Fatalf("%v comes back as %v: %v", table, again, err)
		}
		if table[0].After > End/2 || slices.ContainsFunc(table, func(s Span) bool { return s.Skip > End/2 }) {
			return // the numbers of names stop at End
		}
		after := table[0].After + event.Seq(skip)
		seqs := Between(after, after+event.Seq(count))
		names := table.Names(seqs)
		if lost := seqs.Without(table.Find(names)); len(lost) > 0 || names.Count() > uint64(count) {
			t.Fatalf("in %v, %v has the names %v, which leave out %v", table, seqs, names, lost)
		}
	})
}
