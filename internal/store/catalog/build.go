package catalog

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/entry"
	"github.com/larchpoint/plimsoll/internal/format/generation"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store/seglog"
	"github.com/larchpoint/plimsoll/internal/store/volume"
)

const (
	// One read ends at either of these. Entries of a volume come without their blocks, and so are small.
	readBytes, readEntries = 1 << 20, 256
	// Repeated hashes are removed once there are this many, and then each time that they have doubled.
	fewHashes = 1 << 18
	// A segment with more names than this gets a filter that passes them all, so searches read it.
	maxHashes = 1 << 22
)

// builder takes a segment's entries in order.
type builder struct {
	head
	window  time.Duration
	hashes  []uint64
	crowded bool // it has had over maxHashes
	named   bool // the names of the volume's table have been added
	compact int  // the number of hashes at which to remove repeats

	standIn     *wire.Entry // of the open stride; nil until it has a live entry
	definedFrom uint64      // of that stride's first live entry
	added       map[int64]event.Tally
	entry       entry.Entry
	columns     event.Columns
}

// build returns the catalog of a segment whose entries are committed. It calls rest between reads.
func build(log *seglog.Log, s seglog.Segment, window time.Duration, rest func() error) ([]byte, error) {
	b := &builder{window: window, compact: fewHashes, added: map[int64]event.Tally{}}
	b.head = head{id: s.ID, first: s.First, last: s.Last, earliest: event.MaxTime}
	for next := s.First; next <= s.Last; {
		entries, err := log.Sift(next, min(s.Last+1, next+readEntries), readBytes, b.sieve)
		if err != nil {
			return nil, err
		}
		for _, e := range entries {
			if err := b.add(e); err != nil {
				return nil, fmt.Errorf("log entry %d: %w", e.Index, err)
			}
		}
		if err := rest(); err != nil {
			return nil, err
		}
		next += uint64(len(entries))
	}
	return b.finish(), nil
}

// sieve takes the names of a volume from its table, so that its numbered blocks need not be rebuilt.
func (b *builder) sieve(u seglog.Unpacked, i int) (kind uint8, data []byte, err error) {
	chunk, ok := u.(*volume.Chunk)
	if !ok {
		return u.Entry(i)
	}
	if !b.named {
		b.addNames(chunk.Table)
	}
	return chunk.Outline(i)
}

func (b *builder) addNames(table *volume.Table) {
	b.named = true
	b.hashes = slices.Grow(b.hashes, 2*table.Subjects())
	for tenant, sandbox := range table.Names() {
		b.hashes = append(b.hashes, tenantName.hashBytes(tenant), sandboxName.hashBytes(sandbox))
	}
	b.removeRepeats()
	for host := range table.Hosts() {
		b.hashes = append(b.hashes, hostName.hashBytes(host))
	}
}

// addWindows covers the times of events that have come without their blocks.
func (b *builder) addWindows(e *entry.Entry) {
	for _, w := range e.Added {
		b.earliest = min(b.earliest, event.Time(w.Start))
		b.latest = max(b.latest, event.Time(w.Start).Add(b.window)-1)
	}
}

func (b *builder) finish() []byte {
	if b.removeRepeats(); b.crowded {
		return encodeFilter(b.head, bytes.Repeat([]byte{0xFF}, blockBytes))
	}
	return encode(b.head, b.hashes)
}

func (b *builder) add(logged seglog.Entry) error {
	e, ends := &b.entry, logged.Index == b.last
	if logged.Type == 0 && len(logged.Data) > 0 {
		if err := e.Parse(logged.Data); err != nil {
			return err
		}
		if e.Term == logged.Term {
			if err := b.addEvents(e); err != nil {
				return err
			}
			ends = b.extendStride(logged.Index, e) || ends
		}
	}
	if ends {
		return b.endStride(logged.Index)
	}
	return nil
}

func (b *builder) addEvents(e *entry.Entry) error {
	for run := range e.Runs(0, e.Events) {
		if len(run.Block) == 0 && b.named {
			b.addWindows(e)
			continue
		}
		if err := b.decode(run); err != nil {
			return err
		}
		b.earliest = min(b.earliest, slices.Min(b.columns.Times))
		b.latest = max(b.latest, slices.Max(b.columns.Times))
		b.hashes = append(b.hashes, hostName.hashBytes(run.Host))
		for i := range b.columns.Shapes {
			s := &b.columns.Shapes[i]
			b.hashes = append(b.hashes, tenantName.hash(s.Tenant), sandboxName.hash(s.Sandbox))
		}
		if len(b.hashes) >= b.compact {
			b.removeRepeats()
		}
	}
	return nil
}

// decode leaves a run's times and shapes in b.columns. For a numbered block it leaves no shapes, and adds the names that the block defines.
func (b *builder) decode(run entry.Run) error {
	if !generation.Is(run.Block) {
		return run.DecodeBare(&b.columns)
	}
	h, err := generation.HeadOf(run.Block)
	if err != nil {
		return err
	}
	for tenant, sandbox := range generation.Defined(run.Block) {
		b.hashes = append(b.hashes, tenantName.hash(tenant), sandboxName.hash(sandbox))
	}
	b.columns.Reset()
	b.columns.Times, err = h.Times(b.columns.Times)
	return err
}

func (b *builder) removeRepeats() {
	slices.Sort(b.hashes)
	b.hashes = slices.Compact(b.hashes)
	if b.crowded = b.crowded || len(b.hashes) > maxHashes; b.crowded {
		b.hashes = nil
	}
	b.compact = max(fewHashes, 2*len(b.hashes))
}

// extendStride adds a live entry, and reports whether the stride must end with it.
func (b *builder) extendStride(index uint64, e *entry.Entry) bool {
	if b.standIn == nil {
		b.definedFrom = e.DefinedFrom(index)
		b.standIn = &wire.Entry{Version: wire.EntryVersion, WatermarkBefore: e.WatermarkBefore, CutoffBefore: e.CutoffBefore, Level: wire.LevelField(e.LevelBefore())}
	}
	for _, w := range e.Added {
		sum := b.added[w.Start]
		sum.Add(entry.Tally(w))
		b.added[w.Start] = sum
	}
	s := b.standIn
	if e.RaisesLevel() {
		s.RaisedFrom, s.Level = uint32(s.LevelBefore()), e.Level
	}
	s.Watermark, s.SealedBefore = e.Watermark, e.SealedBefore
	s.Notices, s.Sealed, s.Losses = e.Notices, e.Sealed, e.Losses
	s.Cutoff, s.Cuts = e.Cutoff, e.Cuts
	s.VersionDrops()
	crosses := event.Time(e.Watermark).Window(b.window) != event.Time(e.WatermarkBefore).Window(b.window)
	return crosses || e.Cuts != nil || len(e.Notices)+len(e.Sealed)+len(e.Losses) > 0
}

func (b *builder) endStride(last uint64) (err error) {
	s := Stride{First: b.first, Last: last}
	if n := len(b.strides); n > 0 {
		s.First = b.strides[n-1].Last + 1
	}
	if b.standIn != nil {
		for _, start := range slices.Sorted(maps.Keys(b.added)) {
			t := b.added[start]
			b.standIn.LeftOut = append(b.standIn.LeftOut, &wire.Window{Start: start, Events: t.Events, Moved: t.Moved, Digest: uint64(t.Digest)})
		}
		b.standIn.Lookback = s.First - min(s.First, b.definedFrom)
		s.Data, err = proto.Marshal(b.standIn)
	}
	b.strides, b.standIn = append(b.strides, s), nil
	clear(b.added)
	return err
}
