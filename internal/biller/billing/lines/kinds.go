package lines

import (
	"cmp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/ident"
	"github.com/larchpoint/plimsoll/internal/biller/billing/sets"
)

// kind is all that says where an amount belongs, but for its tenant.
type kind struct {
	window     event.Time
	unit       unit
	dimensions sets.Dimensions
	name       string
}

// unit says what an amount's sums are.
type unit uint64

const (
	timeUnit  unit = iota // a Time, at the sets.Sizes that the kind has for a name
	meterUnit             // the meter with that name, in the first sum
	sizeUnit              // the further size with that name, likewise
)

// addTo adds an amount of the kind to a line that has its dimensions.
func (k *kind) addTo(l *Line, sums *Time) {
	switch k.unit {
	case meterUnit:
		l.Meters = append(l.Meters, Named{k.name, sums[0]})
	case sizeUnit:
		l.Sizes = append(l.Sizes, Named{k.name, sums[0]})
	case timeUnit:
		for i := range l.Time {
			l.Time[i].Add(sums[i])
		}
		for name, amount := range sets.Sizes(k.name).All {
			l.Sizes = append(l.Sizes, Named{name, sums[0].Times(amount)})
		}
	}
}

// dictionary numbers the kinds of a Ledger. Millions of lines mostly share a few hundred, which then stay in every core's
// cache. It is safe for concurrent use.
type dictionary struct {
	kinds      ident.Table[kind]
	dimensions ident.Table[string]
	bytes      atomic.Int64

	ranking sync.Mutex
	ranks   []rank // of the kinds so far
}

// rank is a kind's place in the order of windows, dimensions and names, and that of the first kind of its line.
type rank struct{ own, line uint32 }

// What a kind and a set of dimensions take, apart from their text.
const kindBytes, dimensionsBytes = 96, 48

func (d *dictionary) number(k kind) uint32 { return d.kinds.Number(k, d.own) }

func (d *dictionary) own(k kind) kind {
	number := d.dimensions.Number(string(k.dimensions), func(text string) string {
		d.bytes.Add(int64(dimensionsBytes + len(text)))
		return strings.Clone(text)
	})
	d.bytes.Add(int64(kindBytes + len(k.name)))
	return kind{k.window, k.unit, sets.Dimensions(d.dimensions.Value(number)), strings.Clone(k.name)}
}

// ranked returns the kinds so far, and their ranks.
func (d *dictionary) ranked() ([]kind, []rank) {
	d.ranking.Lock()
	defer d.ranking.Unlock()
	kinds := d.kinds.All()
	if len(kinds) == len(d.ranks) {
		return kinds, d.ranks
	}
	order := make([]uint32, len(kinds))
	for i := range order {
		order[i] = uint32(i)
	}
	slices.SortFunc(order, func(i, j uint32) int {
		if lines := compareLines(&kinds[i], &kinds[j]); lines != 0 {
			return lines
		}
		return strings.Compare(kinds[i].name, kinds[j].name)
	})
	d.ranks = make([]rank, len(kinds))
	for place, i := range order {
		if d.ranks[i] = (rank{uint32(place), uint32(place)}); place > 0 && compareLines(&kinds[order[place-1]], &kinds[i]) == 0 {
			d.ranks[i].line = d.ranks[order[place-1]].line
		}
	}
	return kinds, d.ranks
}

func compareLines(a, b *kind) int {
	if a.window != b.window {
		return cmp.Compare(a.window, b.window)
	}
	return strings.Compare(string(a.dimensions), string(b.dimensions))
}
