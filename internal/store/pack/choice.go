package pack

import (
	"github.com/zeebo/xxh3"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/entry"
	"github.com/larchpoint/plimsoll/internal/store/seglog"
)

const (
	// denseEvents is how many events a sandbox must have in one segment for a volume to save under a tenth.
	denseEvents = 8
	// Of a segment with more bytes than this, only some hosts' blocks are decoded.
	censusBytes = 2 << 20
)

// census counts some hosts' events in a segment.
type census struct {
	oneIn         uint64 // of the hosts
	events, reaps int
	sandboxes     map[uint64]bool
	parsed        entry.Entry
	columns       event.Columns
}

// needsVolume reports whether a segment's sandboxes have few events in it, and mostly live on after it.
// Any other segment is as small when packed alone, and a biller then reads it ten times faster.
func needsVolume(log *seglog.Log, s seglog.Segment) (bool, error) {
	c := census{oneIn: uint64(s.Bytes/censusBytes + 1), sandboxes: map[uint64]bool{}}
	buf := make([]byte, min(4*readBytes, s.Bytes))
	for next := s.First; next <= s.Last; {
		entries, err := log.ReadInto(buf, next, s.Last+1, readBytes)
		if err != nil {
			return false, err
		}
		for _, e := range entries {
			c.add(e.Data)
		}
		next += uint64(len(entries))
	}
	return c.events < denseEvents*len(c.sandboxes) && 2*c.reaps < len(c.sandboxes), nil
}

func (c *census) add(data []byte) {
	if c.parsed.Parse(data) != nil {
		return
	}
	for run := range c.parsed.Runs(0, c.parsed.Events) {
		host := xxh3.Hash(run.Host)
		if host%c.oneIn != 0 || run.IsLarge() || run.DecodeBare(&c.columns) != nil {
			continue
		}
		for i := range c.columns.Shapes {
			s := &c.columns.Shapes[i]
			c.sandboxes[xxh3.HashStringSeed(s.Sandbox, xxh3.HashStringSeed(s.Tenant, host))] = true
		}
		c.events += c.columns.Len()
		for _, kind := range c.columns.Types {
			if kind == event.Reap {
				c.reaps++
			}
		}
	}
}
