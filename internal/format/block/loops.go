package block

import (
	"encoding/binary"

	"github.com/larchpoint/plimsoll/event"
)

// These loops run once for each event of a large block. Each has a function of its own, so that its
// variables stay in registers.

const (
	// lanes is how many 16-bit keys are worked on at once, in one word.
	lanes             = 4
	laneLow, laneHigh = 0x0001_0001_0001_0001, 0x8000_8000_8000_8000
)

// spread puts each of four bytes in a lane.
func spread(b []byte) uint64 {
	x := uint64(binary.LittleEndian.Uint32(b))
	x = (x | x<<16) & 0x0000_FFFF_0000_FFFF
	return (x | x<<8) & (0xFF * laneLow)
}

// splitKeys fills refs, whose length is a multiple of lanes, and as many types, from keys of two
// planes. It reports whether all were in range.
func splitKeys(refs []uint16, types []event.Type, high, low []byte, shift uint, shapes int, lastType event.Type) bool {
	shift = min(shift, 15) // a key that is not negative has no more bits
	refMask := (uint64(1)<<shift - 1) * laneLow
	// Adding one of these sets the high bit of a lane that is out of range.
	refRoom, typeRoom := laneHigh-uint64(min(shapes, 1<<15))*laneLow, laneHigh-uint64(lastType)*laneLow
	types, high, low = types[:len(refs)], high[:len(refs)], low[:len(refs)]
	var faults uint64
	for i := 0; i <= len(refs)-lanes; i += lanes {
		keys := spread(high[i:i+lanes:i+lanes])<<8 | spread(low[i:i+lanes:i+lanes])
		ref, kind := keys&refMask, keys&^refMask>>(shift&63)
		faults |= keys | (ref + refRoom) | (kind + typeRoom)
		kind += uint64(event.Claim) * laneLow
		r, t := refs[i:i+lanes:i+lanes], types[i:i+lanes:i+lanes]
		r[0], r[1], r[2], r[3] = uint16(ref), uint16(ref>>16), uint16(ref>>32), uint16(ref>>48)
		t[0], t[1], t[2], t[3] = event.Type(kind), event.Type(kind>>16), event.Type(kind>>32), event.Type(kind>>48)
	}
	return faults&laneHigh == 0
}

// addGaps fills times with those that follow t, from gaps of up to narrowPlanes.
//
//go:noinline
func addGaps(times []event.Time, t event.Time, unit int64, gaps planes) {
	a, b, c, shift := gaps.narrow()
	a, b, c = a[:len(times)], b[:len(times)], c[:len(times)]
	for i := range times {
		t += event.Time(join(a[i], b[i], c[i], shift) * unit)
		times[i] = t
	}
}

// fillEnds gives ends of ids that are all UUIDs.
func fillEnds(ends []uint32) {
	var end uint32
	for ; len(ends) >= 4; ends, end = ends[4:], end+4*uuidBytes {
		ends[0], ends[1], ends[2], ends[3] = end+uuidBytes, end+2*uuidBytes, end+3*uuidBytes, end+4*uuidBytes
	}
	for i := range ends {
		ends[i] = end + uint32(i+1)*uuidBytes
	}
}
