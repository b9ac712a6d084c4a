package block

import (
	"bytes"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/varint"
)

// Count returns the number of events in a block, without checking it.
func Count(data []byte) int {
	in := varint.NewReader(data)
	in.Take(1)
	return in.UpTo(event.MaxColumnEvents)
}

// MayMention is false only if the block is sound and its shapes lack one of the strings. It looks at
// their text alone, which is several times quicker than decoding. Empty strings are ignored.
func MayMention(data []byte, strings ...string) bool {
	r := readers.Get().(*reader)
	defer readers.Put(r)
	r.begin(data, MaxBytes)
	r.Uint() // events
	r.Uint() // shapes
	r.skipSized()
	text := r.sized(&r.plane)
	for _, s := range strings {
		r.text = event.PackID(r.text[:0], s)
		r.fields = varint.AppendSized(r.fields[:0], r.text)
		if s != "" && !r.Bad() && !bytes.Contains(text, r.fields) {
			return false
		}
	}
	return true
}

// skipSized returns the stream's length when decompressed.
func (r *reader) skipSized() int {
	n := r.UpTo(MaxBytes)
	if n > 0 {
		r.skipStream(n)
	}
	return n
}

func (r *reader) skipStream(n int) {
	if kind := r.UpTo(MaxBytes); kind != streamRaw {
		n = kind // the one byte of a constant stream, or a frame's length
	}
	r.Take(n)
}
