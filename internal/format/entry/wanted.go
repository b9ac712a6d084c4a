package entry

import (
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/block"
	"github.com/larchpoint/plimsoll/internal/format/generation"
	"github.com/larchpoint/plimsoll/internal/format/wire"
)

// Wanted is what a read selects from the stretch of one cell's log that its cursors give. The zero
// value wants all. It is comparable, so whatever caches a read can have the whole of it in its key.
type Wanted struct {
	Host            string     // if set, only this host's landings
	Tenant, Sandbox string     // if set, only such events; a replica tallies those that it leaves out
	From, To        event.Time // only times in [From, To); an Unset To is no limit
	NoIDs           bool       // the events' ids are not needed
}

// NoEvents wants only notices, seals and watermarks.
var NoEvents = Wanted{From: event.MaxTime + 1}

// WantedBy returns what a request selects.
func WantedBy(request *wire.ReadRequest) Wanted {
	return Wanted{
		Host: request.Host, Tenant: string(request.Tenant), Sandbox: string(request.Sandbox),
		From: event.Time(request.From), To: event.Time(request.To), NoIDs: request.NoIds,
	}
}

// Request returns a request that selects w, with no cursors.
func (w Wanted) Request() *wire.ReadRequest {
	return &wire.ReadRequest{
		Version: wire.ReadVersion, Host: w.Host, Tenant: []byte(w.Tenant), Sandbox: []byte(w.Sandbox),
		From: int64(w.From), To: int64(w.To), NoIds: w.NoIDs, Level: cell.HighestLevel,
	}
}

// All reports whether no landing may be left out.
func (w Wanted) All() bool { return w.Host == "" && w.AllShapes() && w.AllTimes() }

// AllTimes reports whether every time is wanted.
func (w Wanted) AllTimes() bool { return w.From == event.Unset && w.To == event.Unset }

// Time reports whether a time is wanted.
func (w Wanted) Time(t event.Time) bool { return w.Overlaps(t, t+1) }

// Overlaps reports whether any of the times in [from, to) is wanted.
func (w Wanted) Overlaps(from, to event.Time) bool {
	return w.From < to && (w.To == event.Unset || from < w.To)
}

// OverlapsAny reports whether any of the windows, of the given length, has a wanted time.
func (w Wanted) OverlapsAny(windows []*wire.Window, length time.Duration) bool {
	return slices.ContainsFunc(windows, func(x *wire.Window) bool { return w.Overlaps(event.Time(x.Start), event.Time(x.Start).Add(length)) })
}

// Whole reports whether every event of a window is wanted.
func (w Wanted) Whole(start event.Time, length time.Duration) bool {
	return w.Host == "" && w.AllShapes() && w.Time(start) && w.Time(start.Add(length)-1)
}

// AllShapes reports whether every tenant and sandbox is wanted.
func (w Wanted) AllShapes() bool { return w.Tenant == "" && w.Sandbox == "" }

// Shape reports whether a shape has the wanted tenant and sandbox.
func (w Wanted) Shape(s *event.Shape) bool {
	return (w.Tenant == "" || s.Tenant == w.Tenant) && (w.Sandbox == "" || s.Sandbox == w.Sandbox)
}

const (
	blockField = 6 // of wire.Landing
	// minCutBytes is the smallest ordinary block that loses its ids. A live batch is smaller, and is mostly
	// shapes, which must be decoded to find the ids: that costs much and saves a fifth at most.
	minCutBytes = 8 << 10
	// CutShrinkage is about how many times smaller an entry is without its ids.
	CutShrinkage = 4
)

// WorthCutting reports whether WithoutIDs takes the landing's ids out.
func (l *Landing) WorthCutting() bool {
	return (len(l.Block) >= minCutBytes || generation.Is(l.Block)) && block.HasIDs(l.Block)
}

// WithoutIDs returns a stored entry with the ids cut from its numbered and larger blocks, and every other field as it
// was. That is data itself if there were none. scratch is overwritten.
func WithoutIDs(data []byte, scratch *event.Columns) ([]byte, error) {
	var out, cut []byte
	copied, at := 0, 0 // offsets in data: how much out stands for, and the end of the present field
	err := eachField(data, func(batch field) error {
		at += len(batch.whole)
		if !batch.is(batchesField, protowire.BytesType) {
			return nil
		}
		var l Landing
		if err := l.parse(batch.bytes); err != nil || !l.WorthCutting() {
			return err
		}
		head := block.BeforeIDs(l.Block, scratch)
		if head == nil {
			return nil
		}
		if out == nil {
			out = make([]byte, 0, len(data)/CutShrinkage)
		}
		cut = append(append(cut[:0], head...), block.NoIDs...)
		l.Block = cut
		out, copied = l.AppendField(append(out, data[copied:at-len(batch.whole)]...)), at
		return nil
	})
	if out == nil || err != nil {
		return data, err
	}
	return append(out, data[copied:]...), nil
}
