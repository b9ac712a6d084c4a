package billtext

import (
	"encoding/binary"
	"encoding/hex"
	"strconv"
	"strings"

	"github.com/larchpoint/plimsoll/internal/biller/billing"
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
	digits            []byte // in hex
	count             int    // of the records
}

// wordList is the sets of dimensions or the names that a page has.
type wordList struct {
	text  []byte
	count int64
	page  int // counts the pages that have been ended
	known map[string]*word
	// recent spares the map, since most records have the same few names.
	recent [4]struct {
		text string
		*word
	}
}

// indexOf adds a text's stored form if the page lacks it.
func (l *wordList) indexOf(text string, stored func(string) string) int64 {
	recent := &l.recent[len(text)%len(l.recent)]
	if recent.word == nil || recent.text != text {
		w := l.known[text]
		if w == nil {
			if l.known == nil {
				l.known = map[string]*word{}
			}
			w = &word{quoted: appendQuoted(nil, stored(text)), piece: -1}
			l.known[strings.Clone(text)] = w
		}
		recent.text, recent.word = text, w
	}
	if recent.piece != l.page {
		recent.piece, recent.index = l.page, l.count
		l.text = append(append(l.text, ','), recent.quoted...)
		l.count++
	}
	return recent.index
}

// end appends the list as JSON, and empties it.
func (l *wordList) end(dst []byte) []byte {
	dst = appendList(dst, l.text)
	if l.text, l.count, l.page = l.text[:0], 0, l.page+1; len(l.known) > linesPerPiece {
		l.known = nil
	}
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
	factor := e.addTime(&lines.Time{row.Running, row.Sized[rules.VCPU], row.Sized[rules.Memory]}, row.Sizes)
	e.digits = strconv.AppendUint(append(e.digits, betweenNumbers...), row.Events, 10)
	e.addNumber(int64(row.Lines.Len()))
	e.addNumber(int64(firstPage))
	e.addAmounts(row.Sizes, row.Meters, factor)
}

// AddLines adds one part of a row's lines.
func (e *PageEncoder) AddLines(row *billing.Line, part int) error {
	e.addTenant(row.Tenant)
	first := e.count
	return e.reader.Each(row.Lines.Part(part), func(l *lines.Line) error {
		if e.count > first {
			e.digits = append(e.digits, betweenRecords...)
		}
		factor := e.addTime(&l.Time, l.Sizes)
		e.addNumber(e.dimensions.indexOf(string(l.Dimensions), storedDimensions))
		e.addAmounts(l.Sizes, l.Meters, factor)
		return nil
	})
}

func (e *PageEncoder) addTenant(tenant string) {
	if e.count > 0 {
		e.digits = append(e.digits, betweenTenants...)
	}
	e.tenants = appendQuoted(append(e.tenants, ','), Escape(tenant))
}

// addTime begins a record, and returns its factor. That is the unit if the sandboxes ran for the whole window,
// or else the running time if they all had one size.
func (e *PageEncoder) addTime(time *lines.Time, sizes []lines.Named) (factor int64) {
	running, _ := time[0].Int64()
	stored := int64(0)
	if factor = e.Unit; !divides(factor, time, sizes) {
		if factor = running; !divides(factor, time, sizes) {
			factor = 1
		}
		stored = factor
	}
	e.digits = strconv.AppendInt(e.digits, stored, 10)
	for i := range time {
		e.addSum(&time[i], factor)
	}
	e.count++
	return factor
}

func divides(factor int64, time *lines.Time, sizes []lines.Named) bool {
	isMultiple := func(sum *billing.Sum) bool {
		n, fits := sum.Int64()
		return fits && n%factor == 0
	}
	all := factor > 0 && isMultiple(&time[0]) && isMultiple(&time[1]) && isMultiple(&time[2])
	for i := 0; all && i < len(sizes); i++ {
		all = isMultiple(&sizes[i].Sum)
	}
	return all
}

func (e *PageEncoder) addAmounts(sizes, meters []lines.Named, factor int64) {
	for i := range sizes {
		e.addNumber(2 * e.names.indexOf(sizes[i].Name, Escape))
		e.addSum(&sizes[i].Sum, factor)
	}
	for i := range meters {
		e.addNumber(2*e.names.indexOf(meters[i].Name, Escape) + 1)
		e.addSum(&meters[i].Sum, 1)
	}
}

// addNumber takes one that is not negative.
func (e *PageEncoder) addNumber(n int64) {
	if n < 10 {
		e.digits = append(e.digits, betweenNumbers[0], '0'+byte(n))
		return
	}
	e.digits = strconv.AppendUint(append(e.digits, betweenNumbers...), uint64(n), 10)
}

// addSum adds a sum over a factor that divides it.
func (e *PageEncoder) addSum(sum *billing.Sum, factor int64) {
	n, fits := sum.Int64()
	if factor > 1 {
		n /= factor
	}
	if fits && n >= 0 {
		e.addNumber(n)
		return
	}
	e.digits = append(e.digits, betweenNumbers...)
	first := len(e.digits)
	if fits {
		e.digits = strconv.AppendInt(e.digits, n, 10)
	} else {
		e.digits = sum.AppendDecimal(e.digits)
	}
	if e.digits[first] == '-' {
		e.digits[first] = minus[0]
	}
}

// End appends the page, which must have a record, and begins the next.
func (e *PageEncoder) End(dst []byte) []byte {
	first := len(dst)
	dst = appendList(append(dst, pageVersion, 0, 0, 0, 0, '['), e.tenants)
	dst = append(strconv.AppendInt(e.names.end(e.dimensions.end(dst)), e.Unit, 10), ']')
	binary.BigEndian.PutUint32(dst[first+1:], uint32(len(dst)-first-pageHeader))
	if len(e.digits)%2 == 1 {
		e.digits = append(e.digits, filling...)
	}
	dst, err := hex.AppendDecode(dst, e.digits)
	if err != nil {
		panic(err)
	}
	e.tenants, e.digits, e.count = e.tenants[:0], e.digits[:0], 0
	return binary.BigEndian.AppendUint32(dst, crc.Of(dst[first:]))
}
