package varint_test

import (
	"encoding/binary"
	"math"
	"testing"

	"github.com/larchpoint/plimsoll/internal/format/varint"
)

func TestReaderReadsWhatWasWrittenAndNoPrefixOfIt(t *testing.T) {
	data := binary.AppendVarint(binary.AppendUvarint(nil, math.MaxUint64), math.MinInt64)
	data = varint.AppendSized(binary.AppendUvarint(data, 300), "text")
	for n := range len(data) + 1 {
		r := varint.NewReader(data[:n])
		unsigned, signed, small, text := r.Uint(), r.Int(), r.UpTo(300), string(r.Sized())
		same := unsigned == math.MaxUint64 && signed == math.MinInt64 && small == 300 && text == "text"
		if whole := n == len(data); same != whole || r.Done() != whole || r.Bad() == whole {
			t.Errorf("from %d of %d bytes: read %d, %d, %d, %q, and bad is %v", n, len(data), unsigned, signed, small, text, r.Bad())
		}
	}
}

func TestAFaultEndsTheInput(t *testing.T) {
	for name, fault := range map[string]func(*varint.Reader){
		"a number over its limit": func(r *varint.Reader) { r.UpTo(4) },
		"a negative limit":        func(r *varint.Reader) { r.UpTo(-1) },
		"a length past the end":   func(r *varint.Reader) { r.Sized() },
		"a negative length":       func(r *varint.Reader) { r.Take(-1) },
		"a failed check":          func(r *varint.Reader) { r.Check(false) },
	} {
		r := varint.NewReader([]byte{5, 1, 1, 1, 1})
		if fault(&r); !r.Bad() || r.Len() != 0 || r.Uint() != 0 {
			t.Errorf("the reader carried on after %s", name)
		}
	}
}
