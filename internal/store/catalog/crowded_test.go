package catalog

import (
	"bytes"
	"testing"

	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestASegmentWithTooManyNamesKeepsNoneAndRulesOutNone(t *testing.T) {
	b := &builder{head: head{first: 1, last: 1, strides: []Stride{{First: 1, Last: 1}}}}
	for i := range uint64(maxHashes + 1) {
		b.hashes = append(b.hashes, i)
	}
	if b.removeRepeats(); len(b.hashes) > 0 {
		t.Fatalf("it keeps %d hashes", len(b.hashes))
	}
	file := bytes.NewReader(b.finish())
	if h := testkit.Must(readHead(file)); h.check(file, true) != nil || !testkit.Must(h.mayHave(file, sandboxName, "any")) {
		t.Fatal("the catalog is unsound, or rules out a name")
	}
}
