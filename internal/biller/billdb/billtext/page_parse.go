package billtext

import (
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math"
	"math/big"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/billing/lines"
	"github.com/larchpoint/plimsoll/internal/biller/billing/rules"
	"github.com/larchpoint/plimsoll/internal/biller/billing/wide"
	"github.com/larchpoint/plimsoll/internal/format/crc"
)

// Page is one whose tenants have been told apart. It is safe for concurrent use.
type Page struct {
	Tenants []string

	dimensions []string // as they are stored
	names      []string
	unit       int64
	records    []string // each tenant's, in hex
}

var errMalformedPage = fmt.Errorf("%w: a page of a bill is malformed", billing.ErrBadState)

// IsPage tells a page from the JSON of a sheet.
func IsPage(data []byte) bool { return len(data) > 0 && data[0] == pageVersion }

// ParsePage checks a page, and keeps no reference to its bytes.
func ParsePage(data []byte) (*Page, error) {
	body, intact := crc.Open(data)
	if !intact || len(body) < pageHeader || !IsPage(body) {
		return nil, fmt.Errorf("%w: a page of a bill is missing, or its checksum is wrong", billing.ErrBadState)
	}
	length, rest := binary.BigEndian.Uint32(body[1:]), body[pageHeader:]
	if uint64(length) > uint64(len(rest)) {
		return nil, errMalformedPage
	}
	p := new(Page)
	words, ok := strings.CutPrefix(string(rest[:length]), "[")
	for _, list := range []*[]string{&p.Tenants, &p.dimensions, &p.names} {
		if ok {
			*list, words, ok = cutList(words)
		}
	}
	var err error
	if p.unit, err = strconv.ParseInt(strings.TrimSuffix(words, "]"), 10, 64); err != nil || !ok {
		return nil, errMalformedPage
	}
	for _, list := range [][]string{p.Tenants, p.names} {
		for i := range list {
			list[i] = Unescape(list[i])
		}
	}
	p.records = strings.Split(strings.TrimSuffix(hex.EncodeToString(rest[length:]), filling), betweenTenants)
	if len(p.records) != len(p.Tenants) {
		return nil, errMalformedPage
	}
	return p, nil
}

// cutList reads what appendList wrote. Package json would take as long for the names as all the numbers take.
func cutList(text string) (list []string, rest string, ok bool) {
	if rest, empty := strings.CutPrefix(text, "[],"); empty {
		return nil, rest, true
	}
	list = make([]string, 0, strings.Count(text, ","))
	for before := `["`; strings.HasPrefix(text, before); before = `,"` {
		end, escaped := 2, false
		for ; end < len(text) && text[end] != '"'; end++ {
			if text[end] == '\\' {
				end, escaped = end+1, true
			}
		}
		if end >= len(text) {
			return nil, "", false
		}
		word := text[2:end]
		if escaped {
			unquoted, err := jsontext.AppendUnquote(nil, text[1:end+1])
			if word = string(unquoted); err != nil {
				return nil, "", false
			}
		}
		list, text = append(list, word), text[end+1:]
	}
	rest, ok = strings.CutPrefix(text, "],")
	return list, rest, ok
}

// Row decodes the row of the nth tenant. It reuses the slices of the Line, whose Lines it leaves alone.
// The FirstPiece that it returns is the number of a page of the row's sheet.
func (p *Page) Row(n int, row *billing.Line) (stored billing.StoredLines, err error) {
	r := record{Page: p, text: p.records[n]}
	time := r.time()
	row.Tenant, row.Running, row.Sized[rules.VCPU], row.Sized[rules.Memory] = p.Tenants[n], time[0], time[1], time[2]
	row.Events = r.sum(1)[0]
	stored.Count = int(r.below(math.MaxInt32))
	stored.FirstPiece = int(r.below(math.MaxInt32))
	row.Sizes, row.Meters = r.amounts(row.Sizes[:0], row.Meters[:0])
	if r.bad {
		return stored, errMalformedPage
	}
	return stored, nil
}

// piece returns a page of lines in the form that a LineParser takes.
func (p *Page) piece() *Piece {
	piece, count := &Piece{page: p, byTenant: make(map[string][]string, len(p.Tenants))}, 0
	for i, tenant := range p.Tenants {
		records := strings.Split(p.records[i], betweenRecords)
		piece.byTenant[Escape(tenant)] = records
		count += len(records)
	}
	piece.IsWholePart = count == linesPerPiece && len(p.Tenants) == 1
	return piece
}

// packedLine is line for a record of a page.
func (p *LineParser) packedLine(page *Page, text string) (l billing.RowLine) {
	r := record{Page: page, text: text}
	time := r.time()
	dimensions := r.below(int64(len(page.dimensions)))
	p.sizes, p.meters = r.amounts(p.sizes[:0], p.meters[:0])
	if p.check(!r.bad) {
		l.Dimensions = p.dimensions(page.dimensions[dimensions])
	}
	l.RunningUS, l.VCPUMilliUS, l.MemoryMiBUS = time[0].Big(), time[1].Big(), time[2].Big()
	l.SizesUS, l.Values = billing.ByName(p.sizes), billing.ByName(p.meters)
	return l
}

// record reads the numbers of a row or a line. After an error it goes on with zeros.
type record struct {
	*Page
	text   string
	at     int
	factor int64
	bad    bool
}

// number returns the next one and its digits. The number is right only if those are few.
func (r *record) number() (n int64, digits string) {
	text, first := r.text, min(r.at, len(r.text))
	end := first
	for ; end < len(text) && text[end] <= '9'; end++ {
		n = 10*n + int64(text[end]-'0')
	}
	r.at, r.bad = end+1, r.bad || end == first || end < len(text) && text[end] != betweenNumbers[0]
	return n, text[first:end]
}

// alwaysFits is the most digits that an int64 always has room for.
const alwaysFits = 18

// below reads a number that is not negative.
func (r *record) below(limit int64) int64 {
	n, digits := r.number()
	if r.bad = r.bad || len(digits) > alwaysFits || n >= limit; r.bad {
		return 0
	}
	return n
}

// sum reads a number, and multiplies it by a factor.
func (r *record) sum(factor int64) (sum wide.Sum) {
	const longest = 58 // digits of a Sum
	if r.at < len(r.text) && r.text[r.at] == minus[0] {
		r.at, factor = r.at+1, -factor
	}
	n, digits := r.number()
	switch r.bad = r.bad || len(digits) > longest; {
	case r.bad:
	case len(digits) <= alwaysFits:
		sum.AddProduct(n, factor)
	default:
		large, _ := new(big.Int).SetString(digits, 10)
		sum = wide.Of(large.Mul(large, big.NewInt(factor)))
	}
	return sum
}

// time reads the factor and the three sums that begin a record.
func (r *record) time() (time lines.Time) {
	stored := r.sum(1)
	factor, fits := stored.Int64()
	r.bad = r.bad || !fits || factor < 0
	r.factor = cmp.Or(factor, r.unit)
	for i := range time {
		time[i] = r.sum(r.factor)
	}
	return time
}

// amounts appends the pairs that end a record.
func (r *record) amounts(sizes, meters []lines.Named) (_, _ []lines.Named) {
	for r.at < len(r.text) {
		switch code := r.below(2 * int64(len(r.names))); {
		case r.bad:
			return sizes, meters
		case code%2 == 0:
			sizes = append(sizes, lines.Named{Name: r.names[code/2], Sum: r.sum(r.factor)})
		default:
			meters = append(meters, lines.Named{Name: r.names[code/2], Sum: r.sum(1)})
		}
	}
	return sizes, meters
}
