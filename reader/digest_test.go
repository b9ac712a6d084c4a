package reader_test

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/larchpoint/plimsoll/event"
)

// The manual's vectors were computed by its Python function.
func TestTheManualsDigestVectors(t *testing.T) {
	manual, err := os.ReadFile("../docs/integrating/readers.md")
	if err != nil {
		t.Fatal(err)
	}
	var digest event.Digest
	vectors := 0
	for line := range strings.Lines(string(manual)) {
		var p event.Producer
		var seq event.Seq
		var micros event.Time
		var text, term, sum string
		if _, err := fmt.Sscanf(line, "| %s | %d | %d | %s | %d | %s | %s |", &p.Host, &p.Epoch, &seq, &text, &micros, &term, &sum); err != nil {
			continue
		}
		got := p.DigestKey().Term(seq, micros)
		if digest += got; micros.String() != text || got.String() != term || digest.String() != sum {
			t.Errorf("%s gives %s, %s and %s", line, micros, got, digest)
		}
		vectors++
	}
	if vectors != 3 {
		t.Errorf("found %d vectors", vectors)
	}
}
