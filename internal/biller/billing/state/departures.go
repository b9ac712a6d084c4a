package state

import (
	"encoding/binary"
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/ident"
	"github.com/larchpoint/plimsoll/internal/format/varint"
)

// A late event of a name that is not in memory may bear on a life that has been archived. Nearly always the name is new, and
// asking the archive would cost a page of each run. So the Store remembers a fingerprint of each name that has lately left
// memory. It needs them only as far back as some host is behind, so mostly it has few. A checkpoint has them too, since a
// restart or a standby may come between a host's leaving and its return.
//
//	departures  any number, oldest first, of: until | text of any number of: fingerprint (4, little-endian)

// Departures has the names that have left one shard. The zero value knows nothing, and remembers nothing.
type Departures struct {
	slots, mostTables int // 0 unless it remembers
	// floor is when all the names had left that it does not have.
	floor  event.Time
	tables []departed // oldest first; none is changed once it is here
	latest []uint32   // that are in no table yet
	until  event.Time // when those had left, and all before them
}

// departed is an open-addressed table of fingerprints, three quarters full. An empty slot has 0.
type departed struct {
	slots []uint32
	until event.Time
}

const printBytes = 4

func fingerprintOf(locator int64) uint32 {
	return max(uint32(uint64(locator)*0x9e3779b97f4a7c15>>32), 1)
}

// slot returns the one that has a fingerprint, or else the empty one where that belongs.
func (t *departed) slot(print uint32) *uint32 {
	for i := print; ; i++ {
		if slot := &t.slots[i&uint32(len(t.slots)-1)]; *slot == 0 || *slot == print {
			return slot
		}
	}
}

// RememberDepartures begins to remember, in about so many bytes, unless it has begun. Whatever has left so far had left by a time.
func (st *Store) RememberDepartures(bytes int64, until event.Time) {
	const fewestSlots, mostSlots, fewestTables = 4, 2048, 8
	if st.Departures[0].slots > 0 {
		return
	}
	if len(st.Runs) == 0 && st.RetiredBytes() == 0 {
		until = 1 // as good as never, but not Unset
	}
	all, slots := int(bytes/ident.Shards/printBytes), mostSlots
	for slots > fewestSlots && slots*fewestTables > all {
		slots /= 2
	}
	for i := range st.Departures {
		st.Departures[i] = Departures{slots: slots, mostTables: all / slots, floor: until, until: until}
	}
}

// ForgetDepartures must follow any other change of what the archive has.
func (st *Store) ForgetDepartures() { clear(st.Departures[:]) }

// TrimDepartures lets go of those up to a time, before which few events are still expected.
func (st *Store) TrimDepartures(through event.Time) {
	for i := range st.Departures {
		d := &st.Departures[i]
		for len(d.tables) > 0 && d.tables[0].until <= through {
			d.dropOldest()
		}
		if len(d.latest) > 0 && d.until <= through {
			d.floor, d.latest = d.until, nil
		}
	}
}

func (d *Departures) dropOldest() { d.floor, d.tables = d.tables[0].until, slices.Clone(d.tables[1:]) }

// Add notes that the name with a locator has left, in a slice with an end.
func (d *Departures) Add(locator int64, end event.Time) { d.add(fingerprintOf(locator), end) }

func (d *Departures) add(print uint32, end event.Time) {
	if d.slots == 0 {
		return
	}
	d.latest, d.until = append(d.latest, print), max(d.until, end)
	if len(d.latest) < d.slots/4*3 {
		return
	}
	table := departed{make([]uint32, d.slots), d.until}
	for _, print := range d.latest {
		*table.slot(print) = print
	}
	if d.tables, d.latest = append(d.tables, table), nil; len(d.tables) > d.mostTables {
		d.dropOldest()
	}
}

// LeftBy returns a time by which the name with a locator had last left memory, if it ever has. That may be MaxTime.
func (d *Departures) LeftBy(locator int64) event.Time {
	print := fingerprintOf(locator)
	if d.slots == 0 || slices.Contains(d.latest, print) {
		return event.MaxTime
	}
	for i := range d.tables {
		if *d.tables[i].slot(print) != 0 {
			return event.MaxTime
		}
	}
	return d.floor
}

// clone returns a copy that can be used beside the original.
func (d *Departures) clone() Departures {
	twin := *d
	twin.tables, twin.latest = slices.Clip(d.tables), slices.Clip(d.latest)
	return twin
}

// DepartedBy returns when all the names had left that no Departures has, or Unset if those remember nothing.
func (st *Store) DepartedBy() (floor event.Time) {
	for i := range st.Departures {
		floor = max(floor, st.Departures[i].floor)
	}
	return floor
}

// savedBytes is about what append adds.
func (d *Departures) savedBytes() int {
	return printBytes * (len(d.tables)*d.slots/4*3 + len(d.latest))
}

func (d *Departures) append(dst []byte) []byte {
	var prints []byte
	for _, t := range append(slices.Clip(d.tables), departed{d.latest, d.until}) {
		prints = prints[:0]
		for _, print := range t.slots {
			if print != 0 {
				prints = binary.LittleEndian.AppendUint32(prints, print)
			}
		}
		if len(prints) > 0 {
			dst = varint.AppendSized(binary.AppendUvarint(dst, uint64(t.until)), prints)
		}
	}
	return dst
}

// read adds all that is left of a reader. The zero Departures passes over it.
func (d *Departures) read(r *varint.Reader) {
	for r.Len() > 0 {
		until, prints := event.Time(r.Uint()), r.Sized()
		for ; r.Check(len(prints)%printBytes == 0) && len(prints) > 0; prints = prints[printBytes:] {
			d.add(max(binary.LittleEndian.Uint32(prints), 1), until)
		}
	}
}
