package state

import (
	"cmp"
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
// A name counts as having left when it came to rest, which for a late one is long before it was billed. So the sandboxes of a
// return are the first to be forgotten, once the return is past them, and do not push out those that it has yet to come to.
//
//	departures  any number, oldest first, of: until | text of any number of: fingerprint (4, little-endian)

// Departures has the names that have left one shard. The zero value knows nothing, and remembers nothing.
type Departures struct {
	slots, mostTables int // 0 unless it remembers
	// floor is when all the names had left that it does not have.
	floor  event.Time
	tables []departed // oldest first; none is changed once it is here
	// latest lists those that are in no table yet. The late ones are apart, as a table is only as old as its newest name.
	latest [2]departed
}

// departed is some fingerprints. As a table it is open-addressed and three quarters full, and an empty slot has 0.
type departed struct {
	slots []uint32
	until event.Time // when all of them had left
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
		st.Departures[i] = Departures{slots: slots, mostTables: all / slots, floor: until}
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
		for j, list := range d.latest {
			if list.until <= through {
				d.floor, d.latest[j] = max(d.floor, list.until), departed{}
			}
		}
	}
}

func (d *Departures) dropOldest() {
	d.floor, d.tables = max(d.floor, d.tables[0].until), slices.Clone(d.tables[1:])
}

// Add notes that the name with a locator has left at a time, given the start of the slice that is being billed.
func (d *Departures) Add(locator int64, left, start event.Time) {
	d.add(&d.latest[bit(left < start)], fingerprintOf(locator), left)
}

func (d *Departures) add(list *departed, print uint32, left event.Time) {
	if d.slots == 0 || left <= d.floor {
		return
	}
	list.slots, list.until = append(list.slots, print), max(list.until, left)
	if len(list.slots) < d.slots/4*3 {
		return
	}
	table := departed{make([]uint32, d.slots), list.until}
	for _, print := range list.slots {
		*table.slot(print) = print
	}
	if d.tables, *list = inOrder(d.tables, table), (departed{}); len(d.tables) > d.mostTables {
		d.dropOldest()
	}
}

// inOrder returns a new list of some tables and some more, oldest first.
func inOrder(tables []departed, more ...departed) []departed {
	all := slices.Concat(tables, more)
	slices.SortStableFunc(all, func(a, b departed) int { return cmp.Compare(a.until, b.until) })
	return all
}

// LeftBy returns a time by which the name with a locator had last left memory, if it ever has. That may be MaxTime.
func (d *Departures) LeftBy(locator int64) event.Time {
	print := fingerprintOf(locator)
	if d.slots == 0 || slices.Contains(d.latest[0].slots, print) || slices.Contains(d.latest[1].slots, print) {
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
	for i, list := range d.latest {
		twin.latest[i].slots = slices.Clip(list.slots)
	}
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
	return printBytes * (len(d.tables)*d.slots/4*3 + len(d.latest[0].slots) + len(d.latest[1].slots))
}

func (d *Departures) append(dst []byte) []byte {
	var prints []byte
	for _, t := range inOrder(d.tables, d.latest[:]...) {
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
		until, prints, rest := event.Time(r.Uint()), r.Sized(), departed{}
		for ; r.Check(len(prints)%printBytes == 0) && len(prints) > 0; prints = prints[printBytes:] {
			d.add(&rest, max(binary.LittleEndian.Uint32(prints), 1), until)
		}
		for _, print := range rest.slots { // that fill no table; all but the newest count as late
			d.add(&d.latest[bit(r.Len() > 0)], print, until)
		}
	}
}
