package billtext

import (
	"encoding/binary"
	"strconv"
	"strings"

	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/billing/ident"
	"github.com/larchpoint/plimsoll/internal/biller/billing/lines"
	"github.com/larchpoint/plimsoll/internal/biller/billing/rules"
	"github.com/larchpoint/plimsoll/internal/format/crc"
)

// A page is the packed form of a sheet or of a piece. Its numbers are decimal, with two digits to a byte. That is about as short
// as varints, and SQL can read it: the page in hex is the digits, with letters between them.
//
//	page     version (1) | length of the words (4, big-endian) | words | digits | CRC-32C (4)
//	words    JSON: [[tenant, …], [dimensions, …], [name, …], unit]
//	digits   each tenant's records, with c between tenants, b between records and a between numbers; d is a minus, and f fills the last byte
//	row      factor | running_us | vcpu_milli_us | memory_mib_us | events | count of lines | their first page | amounts
//	line     factor | running_us | vcpu_milli_us | memory_mib_us | index of the dimensions | amounts
//	amounts  pairs of 2 × the index of a name + 1 if it is a meter's, and its sum
//
// The sums of time and of sizes are to be multiplied by the factor. A factor of 0 stands for the unit, which is the window's length.
const (
	pageVersion, pageHeader = 1, 5

	betweenNumbers, betweenRecords, betweenTenants, minus, filling = "a", "b", "c", "d", "f"
)

// PageEncoder gathers the rows or the lines of one page after another. Set Unit before the first.
type PageEncoder struct {
	Unit int64

	reader            lines.Reader
	tenants           []byte
	dimensions, names wordList
	digits            digitWriter
	count             int // of the records
}

// wordList is the sets of dimensions or the names that a page has.
type wordList struct {
	text    []byte
	indices map[string]int64
	recent  ident.Recent[int64]
}

// indexOf adds a text's stored form if the page lacks it. The text must stay valid until the page ends.
func (l *wordList) indexOf(text string, stored func(string) string) int64 {
	index, known := l.recent.Find(text)
	if known {
		return *index
	}
	if *index, known = l.indices[text]; !known {
		if l.indices == nil {
			l.indices = map[string]int64{}
		}
		*index = int64(len(l.indices))
		l.indices[text], l.text = *index, appendQuoted(append(l.text, ','), stored(text))
	}
	return *index
}

// end appends the list as JSON, and empties it.
func (l *wordList) end(dst []byte) []byte {
	dst, l.text = appendList(dst, l.text), l.text[:0]
	if len(l.indices) > linesPerPiece {
		l.indices = nil
	}
	clear(l.indices)
	l.recent.Clear()
	return dst
}

// appendList takes elements that each follow a comma.
func appendList(dst, elements []byte) []byte {
	return append(append(append(dst, '['), elements[min(1, len(elements)):]...), "],"...)
}

// Len returns how many rows or lines the page has so far.
func (e *PageEncoder) Len() int { return e.count }

// AddRow adds a row whose lines, if it has any, begin on some page.
func (e *PageEncoder) AddRow(row *billing.Line, firstPage int) {
	e.addTenant(row.Tenant)
	factor := e.addTime(betweenTenants, &row.Running, &row.Sized[rules.VCPU], &row.Sized[rules.Memory], row.Sizes)
	e.digits.add(betweenNumbers[0], row.Events)
	e.digits.add(betweenNumbers[0], uint64(row.Lines.Len()))
	e.digits.add(betweenNumbers[0], uint64(firstPage))
	e.addAmounts(row.Sizes, row.Meters, factor)
}

// AddLines adds one part of a row's lines.
func (e *PageEncoder) AddLines(row *billing.Line, part int) error {
	e.addTenant(row.Tenant)
	before := betweenTenants
	return e.reader.Each(row.Lines.Part(part), func(l *lines.Line) error {
		factor := e.addTime(before, &l.Time[0], &l.Time[1], &l.Time[2], l.Sizes)
		e.digits.add(betweenNumbers[0], uint64(e.dimensions.indexOf(string(l.Dimensions), storedDimensions)))
		e.addAmounts(l.Sizes, l.Meters, factor)
		before = betweenRecords
		return nil
	})
}

func (e *PageEncoder) addTenant(tenant string) {
	e.tenants = appendQuoted(append(e.tenants, ','), Escape(tenant))
}

// addTime begins a record after a letter, and returns its factor. That is the unit if the sandboxes ran for the whole window,
// or else the running time if they all had one size.
func (e *PageEncoder) addTime(before string, running, vcpu, memory *billing.Sum, sizes []lines.Named) (factor int64) {
	divides := func(factor int64) bool {
		all := factor > 0 && isMultiple(running, factor) && isMultiple(vcpu, factor) && isMultiple(memory, factor)
		for i := 0; all && i < len(sizes); i++ {
			all = isMultiple(&sizes[i].Sum, factor)
		}
		return all
	}
	stored := int64(0)
	if factor = e.Unit; !divides(factor) {
		if factor, _ = running.Int64(); !divides(factor) {
			factor = 1
		}
		stored = factor
	}
	letter := before[0]
	if e.count++; e.count == 1 {
		letter = noLetter
	}
	e.digits.add(letter, uint64(stored))
	e.addSum(running, factor)
	e.addSum(vcpu, factor)
	e.addSum(memory, factor)
	return factor
}

func isMultiple(sum *billing.Sum, factor int64) bool {
	n, fits := sum.Int64()
	return fits && n%factor == 0
}

func (e *PageEncoder) addAmounts(sizes, meters []lines.Named, factor int64) {
	for i := range sizes {
		e.digits.add(betweenNumbers[0], uint64(2*e.names.indexOf(sizes[i].Name, Escape)))
		e.addSum(&sizes[i].Sum, factor)
	}
	for i := range meters {
		e.digits.add(betweenNumbers[0], uint64(2*e.names.indexOf(meters[i].Name, Escape)+1))
		e.addSum(&meters[i].Sum, 1)
	}
}

// addSum adds a sum over a factor that divides it.
func (e *PageEncoder) addSum(sum *billing.Sum, factor int64) {
	n, fits := sum.Int64()
	if factor > 1 {
		n /= factor
	}
	switch {
	case !fits:
		e.digits.addText(betweenNumbers + strings.Replace(string(sum.AppendDecimal(nil)), "-", minus, 1))
	case n >= 0:
		e.digits.add(betweenNumbers[0], uint64(n))
	default:
		e.digits.addText(betweenNumbers)
		e.digits.add(minus[0], -uint64(n))
	}
}

// End appends the page, which must have a record, and begins the next.
func (e *PageEncoder) End(dst []byte) []byte {
	first := len(dst)
	dst = appendList(append(dst, pageVersion, 0, 0, 0, 0, '['), e.tenants)
	dst = append(strconv.AppendInt(e.names.end(e.dimensions.end(dst)), e.Unit, 10), ']')
	binary.BigEndian.PutUint32(dst[first+1:], uint32(len(dst)-first-pageHeader))
	dst = e.digits.end(dst)
	e.tenants, e.count = e.tenants[:0], 0
	return binary.BigEndian.AppendUint32(dst, crc.Of(dst[first:]))
}
