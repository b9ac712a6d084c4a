package billtext

import (
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"math"
	"math/big"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json"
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
	if err := json.Unmarshal(rest[:length], &pageWords{p}); err != nil {
		return nil, errors.Join(errMalformedPage, err)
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

// pageWords decodes the words into a Page.
type pageWords struct{ *Page }

func (w *pageWords) UnmarshalJSONFrom(decoder *jsontext.Decoder) error {
	opening, err := decoder.ReadToken()
	if err == nil && opening.Kind() != '[' {
		return errMalformedPage
	}
	for _, list := range []any{&w.Tenants, &w.dimensions, &w.names, &w.unit} {
		if err == nil {
			err = json.UnmarshalDecode(decoder, list)
		}
	}
	if err == nil {
		_, err = decoder.ReadToken() // if it does not close the array, package json reports that
	}
	return err
}

// Row decodes the row of the nth tenant. It reuses the slices of the Line, whose Lines it leaves alone.
// The FirstPiece that it returns is the number of a page of the row's sheet.
func (p *Page) Row(n int, row *billing.Line) (stored billing.StoredLines, err error) {
	r := record{Page: p, rest: p.records[n]}
	time := r.time()
	row.Tenant, row.Running, row.Sized[rules.VCPU], row.Sized[rules.Memory] = p.Tenants[n], time[0], time[1], time[2]
	row.Events, err = strconv.ParseUint(r.next(), 10, 64)
	stored.Count = int(r.below(math.MaxInt32))
	stored.FirstPiece = int(r.below(math.MaxInt32))
	row.Sizes, row.Meters = r.amounts(row.Sizes[:0], row.Meters[:0])
	if err != nil || r.bad {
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
	r := record{Page: page, rest: text}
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
	rest   string
	factor int64
	bad    bool
}

func (r *record) next() (number string) {
	for i := range len(r.rest) { // quicker than strings.Cut, for so few bytes
		if r.rest[i] == betweenNumbers[0] {
			number, r.rest = r.rest[:i], r.rest[i+1:]
			return number
		}
	}
	number, r.rest = r.rest, ""
	return number
}

// below reads a number that is not negative.
func (r *record) below(limit int64) int64 {
	sum := r.sum(1)
	n, fits := sum.Int64()
	if !fits || n < 0 || n >= limit {
		r.bad = true
		return 0
	}
	return n
}

// sum reads a number, and multiplies it by a factor.
func (r *record) sum(factor int64) (sum wide.Sum) {
	const alwaysFits, longest = 18, 58 // digits
	digits, negative := strings.CutPrefix(r.next(), minus)
	var n int64
	for _, digit := range []byte(digits) {
		n = 10*n + int64(digit-'0')
		r.bad = r.bad || digit > '9'
	}
	if r.bad = r.bad || digits == "" || len(digits) > longest; r.bad {
		return sum
	}
	if negative {
		factor = -factor
	}
	if len(digits) > alwaysFits {
		large, _ := new(big.Int).SetString(digits, 10)
		return wide.Of(large.Mul(large, big.NewInt(factor)))
	}
	sum.AddProduct(n, factor)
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
	for r.rest != "" {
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
