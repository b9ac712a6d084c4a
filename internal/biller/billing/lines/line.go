// Package lines sums a window's usage by tenant and dimensions. It also sums what has a name: the further sizes and the meters.
//
// A Ledger gathers sums in hash tables. When those outgrow their memory, it sorts one into a run in a scratch file. At
// the window's end it merges the tables with the runs, and gives each row a List of its lines. So the number of lines is not
// limited by memory. Time that has neither dimensions nor further sizes enters a Ledger only as part of a whole
// adjustment: the line with no dimensions is whatever the other lines leave of their row.
package lines

import (
	"cmp"
	"encoding/binary"
	"slices"
	"strings"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/ident"
	"github.com/larchpoint/plimsoll/internal/biller/billing/sets"
	"github.com/larchpoint/plimsoll/internal/biller/billing/wide"
	"github.com/larchpoint/plimsoll/internal/format/varint"
)

// Account is a tenant's part of the window that starts at a time.
type Account struct {
	Window event.Time
	Tenant uint32
}

func (a Account) compare(b Account) int {
	if a.Tenant != b.Tenant {
		return cmp.Compare(a.Tenant, b.Tenant)
	}
	return cmp.Compare(a.Window, b.Window)
}

// Time is microseconds, and then the same times vcpu_milli and times memory_mib.
type Time [3]wide.Sum

func (t *Time) isZero() bool { return t[0].IsZero() && t[1].IsZero() && t[2].IsZero() }

// Named is the sum of a meter, or the microseconds times a further size.
type Named struct {
	Name string
	Sum  wide.Sum
}

// Line is the part of a row that has one set of dimensions.
type Line struct {
	Dimensions    sets.Dimensions
	Time          Time
	Sizes, Meters []Named // by name
}

// add adds another line's amounts. The names are then in no order, until join.
func (l *Line) add(more *Line) {
	for i := range l.Time {
		l.Time[i].AddFrom(&more.Time[i])
	}
	for i := range more.Sizes {
		sumOf(&l.Sizes, more.Sizes[i].Name).AddFrom(&more.Sizes[i].Sum)
	}
	for i := range more.Meters {
		sumOf(&l.Meters, more.Meters[i].Name).AddFrom(&more.Meters[i].Sum)
	}
}

// sumOf returns a sum for a name: one of the first few if it is among those, or else a new one.
func sumOf(sums *[]Named, name string) *wide.Sum {
	const few = 4
	for i := range min(len(*sums), few) {
		if (*sums)[i].Name == name {
			return &(*sums)[i].Sum
		}
	}
	*sums = append(*sums, Named{})
	added := &(*sums)[len(*sums)-1]
	added.Name = name
	return &added.Sum
}

// join puts the line's names in order, and adds up the sums of each.
func (l *Line) join() {
	if len(l.Sizes) > 1 || len(l.Meters) > 1 {
		l.Sizes, l.Meters = joined(l.Sizes), joined(l.Meters)
	}
}

// reset leaves the line with no amounts, and keeps its memory.
func (l *Line) reset(dimensions sets.Dimensions) {
	l.Dimensions, l.Time, l.Sizes, l.Meters = dimensions, Time{}, l.Sizes[:0], l.Meters[:0]
}

// trim drops the named sums that are 0, and reports whether the line has any amount.
func (l *Line) trim() bool {
	l.Sizes, l.Meters = withoutZeros(l.Sizes), withoutZeros(l.Meters)
	return !l.Time.isZero() || len(l.Sizes)+len(l.Meters) > 0
}

func withoutZeros(sums []Named) []Named {
	for i := range sums {
		if sums[i].Sum.IsZero() {
			return slices.DeleteFunc(sums, func(n Named) bool { return n.Sum.IsZero() })
		}
	}
	return sums
}

func joined(sums []Named) []Named {
	if len(sums) < 2 {
		return sums
	}
	for i := 1; i < len(sums); i++ {
		if sums[i-1].Name > sums[i].Name {
			slices.SortFunc(sums, func(a, b Named) int { return strings.Compare(a.Name, b.Name) })
			break
		}
	}
	kept := sums[:1]
	for _, n := range sums[1:] {
		if last := &kept[len(kept)-1]; last.Name == n.Name {
			last.Sum.Add(n.Sum)
		} else {
			kept = append(kept, n)
		}
	}
	return kept
}

// Append encodes the line. Numbers are varints, and a text is a length and bytes.
//
//	line   dimensions text | 3 × sum | named, for the sizes | named, for the meters
//	named  count | count × (name text | sum)
func (l *Line) Append(dst []byte) []byte {
	dst = varint.AppendSized(dst, l.Dimensions)
	for i := range l.Time {
		dst = l.Time[i].Append(dst)
	}
	return AppendNamed(AppendNamed(dst, l.Sizes), l.Meters)
}

// AppendNamed encodes some sums, with their count and their names.
func AppendNamed(dst []byte, sums []Named) []byte {
	dst = binary.AppendUvarint(dst, uint64(len(sums)))
	for i := range sums {
		dst = sums[i].Sum.Append(varint.AppendSized(dst, sums[i].Name))
	}
	return dst
}

// Read decodes what Append wrote. The line's strings then point into the reader's bytes.
func (l *Line) Read(r *varint.Reader) {
	l.Dimensions = sets.Dimensions(ident.Borrow(r.Sized()))
	for i := range l.Time {
		l.Time[i] = wide.Read(r)
	}
	l.Sizes = ReadNamed(l.Sizes[:0], r)
	l.Meters = ReadNamed(l.Meters[:0], r)
}

// ReadNamed appends what AppendNamed wrote. The names point into the reader's bytes.
func ReadNamed(dst []Named, r *varint.Reader) []Named {
	for range r.UpTo(r.Len()) {
		dst = append(dst, Named{ident.Borrow(r.Sized()), wide.Read(r)})
	}
	return dst
}

// entry is a line, and whose it is.
type entry struct {
	Account
	Line
}

// compare orders entries by account and then by dimensions. The empty set comes first.
func (e *entry) compare(f *entry) int {
	if e.Account != f.Account {
		return e.Account.compare(f.Account)
	}
	return cmp.Compare(e.Dimensions, f.Dimensions)
}
