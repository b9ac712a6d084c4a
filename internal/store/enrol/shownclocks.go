package enrol

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store/draft"
)

// A journal reports which times its host's wrong clocks have shown. The cell keeps them for the host's other journals,
// until some journal reports that the host has outlived the clock.

// MergeShown returns a host's stored clocks after a report, and whether the report changed them. It changes neither argument.
func MergeShown(stored, reported []*wire.ShownClock) (merged []*wire.ShownClock, changed bool) {
	merged = slices.Clone(stored)
	for _, c := range reported[max(len(reported)-wire.MaxClocks, 0):] {
		if !validShown(c) {
			continue
		}
		next := &wire.ShownClock{BootId: c.BootId, Offset: c.Offset, Shift: c.Shift, First: c.First, Last: c.Last, Ended: c.Ended} // with no unknown field
		i := slices.IndexFunc(merged, func(k *wire.ShownClock) bool {
			return k.BootId == c.BootId && k.Offset == c.Offset && k.First == c.First
		})
		switch {
		case i < 0 && !c.Outlived:
			merged = append(merged, next)
		case i < 0, c.Last < merged[i].Last: // another copy has seen more of the clock
		case c.Outlived:
			merged = slices.Delete(merged, i, i+1)
		default:
			merged[i] = next
		}
	}
	merged = merged[max(len(merged)-wire.MaxClocks, 0):]
	return merged, !slices.EqualFunc(merged, stored, func(a, b *wire.ShownClock) bool { return proto.Equal(a, b) })
}

func validShown(c *wire.ShownClock) bool {
	inRange := func(n int64) bool { return -int64(event.MaxTime) <= n && n <= int64(event.MaxTime) }
	return len(c.BootId) <= maxBootIDBytes && c.First <= c.Last && inRange(c.First) && inRange(c.Last) && inRange(c.Shift) && inRange(c.Offset)
}

// NoteShown stores what a report says of its host's wrong clocks.
func NoteShown(d *draft.Draft, host string, reported []*wire.ShownClock) {
	stored := d.Head.HostClocks(host)
	merged, changed := MergeShown(stored.GetShown(), reported)
	if !changed {
		return
	}
	kept := &wire.HostClocks{Host: host, SaidAt: stored.GetSaidAt(), Clocks: stored.GetClocks(), Shown: merged}
	if len(kept.Clocks) == 0 {
		// A full table drops the lowest SaidAt. Guesses are needed for longer, so a host with none ranks below every host with some.
		kept.SaidAt = int64(d.Head.Clock() - event.MaxTime)
	}
	draft.Must(d.Control(&wire.Control{Change: &wire.Control_Clocks{Clocks: kept}}))
}
