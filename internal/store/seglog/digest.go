package seglog

import (
	"math/bits"

	"github.com/larchpoint/plimsoll/internal/format/crc"
)

// Digest is a running hash of checksums: either of consecutive entries, or of the parts of a packed file.
// Replicas compare digests, so the way it is computed must not change. It guards against accidents only.
type Digest uint64

func (d Digest) with(numbers ...uint64) Digest {
	const odd = 0x9E3779B97F4A7C15
	for _, n := range numbers {
		d = Digest((bits.RotateLeft64(uint64(d), 29) ^ n + 1) * odd)
	}
	return d
}

func (d Digest) withHeader(h header) Digest {
	return d.with(h.index, h.term, uint64(h.kind), uint64(h.length), uint64(h.dataCRC))
}

// WithEntries returns the digest after further entries.
func (d Digest) WithEntries(entries []Entry) Digest {
	for _, e := range entries {
		d = d.withHeader(header{index: e.Index, term: e.Term, kind: e.Type, length: uint32(len(e.Data)), dataCRC: crc.Of(e.Data)})
	}
	return d
}

// WithPart returns the digest after a volume's chunk of so many entries. A page, or a whole packed segment, counts as having no entries.
func (d Digest) WithPart(data []byte, entries int) Digest {
	return d.withPart(Part{Bytes: len(data), Entries: entries, Sum: crc.Of(data)})
}

func (d Digest) withPart(p Part) Digest {
	return d.with(uint64(p.Bytes), uint64(p.Entries), uint64(p.Sum))
}

// digest returns the digest of the entries from first to last. It reads only their records' headers.
// It fails with ErrMismatch if any of the entries is packed.
func (l *Log) digest(first, last uint64) (d Digest, err error) {
	for next := first; next <= last; {
		s, end, err := l.locate(next)
		if err != nil {
			return 0, err
		}
		if s.isPacked() {
			return 0, ErrMismatch
		}
		err = l.withRecords(s, next, end, func(c *scanner) error {
			for ; next < min(end, last+1); next++ {
				h, ok := c.header()
				if !ok || h.index != next {
					return l.hole(s, c, next, end)
				}
				d = d.withHeader(h)
				c.skip(h.recordBytes())
			}
			return nil
		})
		if err != nil && l.stillHolds(s, next) {
			return 0, err
		}
	}
	return d, nil
}
