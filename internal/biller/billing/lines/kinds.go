package lines

import (
	"strings"
	"sync"
	"sync/atomic"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/ident"
	"github.com/larchpoint/plimsoll/internal/biller/billing/sets"
	"github.com/larchpoint/plimsoll/internal/biller/spread"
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
		sumOf(&l.Meters, k.name).AddFrom(&sums[0])
	case sizeUnit:
		sumOf(&l.Sizes, k.name).AddFrom(&sums[0])
	case timeUnit:
		for i := range l.Time {
			l.Time[i].AddFrom(&sums[i])
		}
		for name, amount := range sets.Sizes(k.name).All {
			sumOf(&l.Sizes, name).AddTimes(&sums[0], amount)
		}
	}
}

// dictionary numbers the kinds of a Ledger. Millions of lines mostly share a few hundred, which then stay in every core's
// cache. It is safe for concurrent use.
type dictionary struct {
	kinds        ident.Table[kind]
	lines, names labels
	bytes        atomic.Int64
	pool         spread.Pool // ranks them

	mu     sync.Mutex
	labels []labelsOfKind // in step with kinds, or one ahead
}

// labelsOfKind is numbers in dictionary.lines and dictionary.names.
type labelsOfKind struct{ line, name uint32 }

// What a kind and a label take, apart from their text.
const kindBytes, labelBytes = 96, 64

func (r *Room) newDictionary() *dictionary { return &dictionary{pool: r.Pool} }

func (d *dictionary) number(k kind) uint32 {
	if number, ok := d.kinds.Find(k); ok {
		return number
	}
	of := labelsOfKind{d.lines.Number(label{k.window, string(k.dimensions)}, d.own), d.names.Number(label{text: k.name}, d.own)}
	return d.kinds.Number(k, func(k kind) kind {
		d.bytes.Add(kindBytes)
		d.mu.Lock()
		defer d.mu.Unlock()
		d.labels = append(d.labels, of)
		return kind{k.window, k.unit, sets.Dimensions(d.lines.Value(of.line).text), d.names.Value(of.name).text}
	})
}

func (d *dictionary) own(l label) label {
	d.bytes.Add(int64(labelBytes + len(l.text)))
	return label{l.window, strings.Clone(l.text)}
}

// ranking orders some kinds by window, dimensions and name.
type ranking struct {
	labels       []labelsOfKind
	lines, names []uint32 // the ranks, by number
}

func (r *ranking) of(kind uint32) uint64 {
	of := r.labels[kind]
	return uint64(r.lines[of.line])*uint64(len(r.names)) + uint64(r.names[of.name])
}

func (r *ranking) shareLine(a, b uint32) bool { return r.labels[a].line == r.labels[b].line }

// ranked returns the kinds so far, and their order.
func (d *dictionary) ranked() ([]kind, ranking) {
	kinds := d.kinds.All()
	d.mu.Lock()
	labels := d.labels
	d.mu.Unlock()
	return kinds, ranking{labels, d.lines.ranked(d.pool), d.names.ranked(d.pool)}
}
