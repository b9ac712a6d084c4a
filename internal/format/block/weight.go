package block

import (
	"math/bits"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/generation"
	"github.com/larchpoint/plimsoll/internal/format/varint"
)

// The memory that each part of an event.Columns takes. Text can double, as a UUID does when it is unpacked.
const eventWeight, shapeWeight, valueWeight, meterWeight, labelWeight, amountWeight, moveWeight, textGrowth = 16, 192, 24, 16, 32, 8, 24, 2

// numberedWeight stands for an event of a numbered block, which mostly has a shape of its own. Its table has the text.
const numberedWeight = eventWeight + shapeWeight + 3*valueWeight + 3*labelWeight

// Weight is about the memory that Decode takes for a block, which can be ten thousand times its
// size. So whatever holds many blocks decoded must be limited by this. It reads only the shapes'
// fields and, if there are meters, the keys. For a malformed block the result means nothing.
func Weight(data []byte) int {
	if generation.Is(data) {
		return len(data) + numberedWeight*Count(data)
	}
	r := readers.Get().(*reader)
	defer readers.Put(r)
	r.begin(data, MaxBytes)
	n := r.UpTo(event.MaxColumnEvents)
	weight, meters := r.weighShapes()
	amounts := 0
	if meters == nil {
		r.skipInts(n)
	} else {
		mask := int64(1)<<bits.Len16(uint16(len(meters)-1)) - 1
		for _, key := range r.ints(&r.values, n) {
			amounts += meters[min(int(key&mask), len(meters)-1)]
		}
	}
	moves := r.skipNumbers(n, amounts)
	return weight + weighEvents(n, amounts, moves, r.UpTo(MaxBytes))
}

// Glimpse is a block's events, for a caller that keeps nothing of them. Even their strings are overwritten when the Glimpse is used again.
type Glimpse struct {
	event.Columns
	text []byte
}

// ViewSmall is View, and also returns the block's Weight. It fails if any of the block's streams has over
// mostBytes when decompressed. So it takes at most about 100 times that much memory, and the caller need not weigh the block first.
func ViewSmall(data []byte, c *Glimpse, mostBytes int) (weight int, err error) {
	found, err := decodeParts(data, &c.Columns, borrowed, mostBytes, &c.text)
	weight = shapeWeight*len(c.Shapes) + valueWeight*len(c.SizePool) + meterWeight*len(c.MeterPool) + labelWeight*len(c.LabelPool) + textGrowth*found.text
	return weight + weighEvents(c.Len(), len(c.Amounts), len(c.Moves), len(c.IDs.Packed)), err
}

func weighEvents(events, amounts, moves, idBytes int) int {
	return eventWeight*events + amountWeight*amounts + moveWeight*moves + idBytes
}

// weighShapes also returns how many meters each shape has, or nil if none has any.
func (r *reader) weighShapes() (weight int, meters []int) {
	n := r.UpTo(event.MaxColumnEvents)
	f := varint.NewReader(r.sized(&r.fields))
	skip := func(numbers int) int {
		for range numbers {
			f.Uint()
		}
		return numbers
	}
	meters, metered := r.ends[:0], false
	for len(meters) < n && !f.Bad() {
		skip(2) // the tenant and the sandbox
		given := f.Uint()
		sizes, count := skip(bits.OnesCount64(given&builtInSizes)), skip(f.UpTo(event.MaxValues))
		labels := skip(2*f.UpTo(event.MaxLabels)) / 2
		skip(bits.OnesCount64(given & (hasBoot | hasChange | hasTracker | hasDown)))
		if given&hasMoreSizes != 0 {
			sizes += skip(2*f.UpTo(event.MaxSizes)) / 2
		}
		if given&hasDimensions != 0 {
			labels += skip(2*f.UpTo(event.MaxDimensions)) / 2
		}
		weight += shapeWeight + valueWeight*sizes + meterWeight*count + labelWeight*labels
		meters, metered = append(meters, count), metered || count > 0
	}
	if r.ends = meters; !metered {
		meters = nil
	}
	return weight + textGrowth*r.skipSized(), meters
}

// skipNumbers passes the times, amounts and moves of so many events, and returns the count of the moves.
func (r *reader) skipNumbers(events, amounts int) (moves int) {
	r.Uint() // the first time
	r.Uint() // the unit
	r.skipInts(events - 1)
	r.skipInts(amounts)
	moves = r.UpTo(events)
	r.skipInts(moves)
	r.skipInts(moves)
	return moves
}

func (r *reader) skipInts(n int) {
	if n > 0 {
		for range r.UpTo(len(r.found)) {
			r.skipStream(n)
		}
	}
}
