package billtext

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/billing/ident"
	"github.com/larchpoint/plimsoll/internal/biller/billing/lines"
	"github.com/larchpoint/plimsoll/internal/biller/billing/rules"
	"github.com/larchpoint/plimsoll/internal/biller/billing/wide"
	"github.com/larchpoint/plimsoll/internal/format/crc"
)

// Page is a packed page or a JSON sheet, whose tenants have been told apart. It is safe for concurrent use, but for Parse.
type Page struct {
	Tenants []string

	// A packed page has these.
	dimensions []string // as they are stored
	names      []string
	unit       int64
	records    []string // each tenant's, in hex

	// A JSON sheet has a line for each tenant, which is a part of fields.
	lines  []Line
	fields []string
}

var errMalformedPage = fmt.Errorf("%w: a page of a bill is malformed", billing.ErrBadState)

// IsPage tells a page from the JSON of a sheet.
func IsPage(data []byte) bool { return len(data) > 0 && data[0] == pageVersion }

// IsPacked reports whether the Page was no JSON.
func (p *Page) IsPacked() bool { return len(p.records) > 0 }

// Line returns the nth tenant's, of a JSON sheet. A packed page has none.
func (p *Page) Line(n int) Line {
	if p.IsPacked() {
		return nil
	}
	return p.lines[n]
}

// Parse checks a page or a sheet, and keeps no reference to its bytes. It reuses the Page's lists, but none of their strings.
func (p *Page) Parse(data []byte) error {
	*p = Page{Tenants: p.Tenants[:0], dimensions: p.dimensions[:0], names: p.names[:0], records: p.records[:0], lines: p.lines[:0], fields: p.fields[:0]}
	if len(data) > 0 && !IsPage(data) {
		return p.parseSheet(string(data))
	}
	return p.parsePacked(data)
}

func (p *Page) parsePacked(data []byte) (err error) {
	body, intact := crc.Open(data)
	if !intact || len(body) < pageHeader || !IsPage(body) {
		return fmt.Errorf("%w: a page of a bill is missing, or its checksum is wrong", billing.ErrBadState)
	}
	length, rest := binary.BigEndian.Uint32(body[1:]), body[pageHeader:]
	if uint64(length) > uint64(len(rest)) {
		return errMalformedPage
	}
	words, ok := strings.CutPrefix(string(rest[:length]), "[")
	p.Tenants = slices.Grow(p.Tenants, strings.Count(words, ","))
	for _, list := range []*[]string{&p.Tenants, &p.dimensions, &p.names} {
		if ok {
			*list, words, ok = cutList(*list, words)
			words = strings.TrimPrefix(words, ",")
		}
	}
	if p.unit, err = strconv.ParseInt(strings.TrimSuffix(words, "]"), 10, 64); err != nil || !ok {
		return errMalformedPage
	}
	if bytes.IndexByte(rest[:length], '\\') >= 0 {
		for _, list := range [][]string{p.Tenants, p.names} {
			for i := range list {
				list[i] = Unescape(list[i])
			}
		}
	}
	p.records = slices.AppendSeq(slices.Grow(p.records, len(p.Tenants)), strings.SplitSeq(strings.TrimSuffix(toHex(rest[length:]), filling), betweenTenants))
	if len(p.records) != len(p.Tenants) {
		return errMalformedPage
	}
	return nil
}

// toHex is hex.EncodeToString at eight digits a step, which takes a third of the time.
func toHex(data []byte) string {
	const ones = 0x0101010101010101
	text := make([]byte, 2*len(data))
	out := text
	for ; len(data) >= 4; data, out = data[4:], out[8:] {
		v := uint64(binary.LittleEndian.Uint32(data))
		v = (v | v<<16) & 0x0000ffff0000ffff
		v = (v | v<<8) & 0x00ff00ff00ff00ff
		v = (v>>4 | v<<8) & (0x0f * ones)
		binary.LittleEndian.PutUint64(out, v+'0'*ones+(v+6*ones)>>4&ones*('a'-'0'-10))
	}
	hex.Encode(out, data)
	return ident.Borrow(text)
}

// cutList appends the strings of the JSON array that begins a text. Package json would take as long for the names as all the numbers take.
func cutList(list []string, text string) (_ []string, rest string, ok bool) {
	if rest, empty := strings.CutPrefix(text, "[]"); empty {
		return list, rest, true
	}
	for before := byte('['); text != "" && text[0] == before; before = ',' {
		var word string
		if word, text, ok = cutString(text[1:]); !ok {
			return list, "", false
		}
		list = append(list, word)
	}
	rest, closed := strings.CutPrefix(text, "]")
	return list, rest, ok && closed
}

// cutString reads the JSON string that begins a text.
func cutString(text string) (word, rest string, ok bool) {
	end, escaped := 1, false
	for ; end < len(text) && text[end] != '"'; end++ {
		if text[end] == '\\' {
			end, escaped = end+1, true
		}
	}
	if end >= len(text) || text[0] != '"' {
		return "", "", false
	}
	if !escaped {
		return text[1:end], text[end+1:], true
	}
	unquoted, err := jsontext.AppendUnquote(make([]byte, 0, end), text[:end+1])
	return ident.Borrow(unquoted), text[end+1:], err == nil
}

// Row decodes the row of the nth tenant. It reuses the slices of the Line, whose Lines it leaves alone.
// For a packed page, the FirstPiece that it returns is the number of a page of the row's sheet.
func (p *Page) Row(n int, row *billing.Line) (stored billing.StoredLines, err error) {
	if row.Tenant = p.Tenants[n]; !p.IsPacked() {
		return p.lines[n].row(row)
	}
	r := record{Page: p, text: p.records[n]}
	r.time(&row.Running, &row.Sized[rules.VCPU], &row.Sized[rules.Memory])
	row.Events = r.count()
	stored.Count = int(r.below(math.MaxInt32))
	stored.FirstPiece = int(r.below(math.MaxInt32))
	row.Sizes, row.Meters = r.amounts(row.Sizes[:0], row.Meters[:0])
	if r.bad {
		return stored, errMalformedPage
	}
	return stored, nil
}

// packedLine is LineParser.line for a record of a page. It returns the index of the dimensions.
func (p *LineParser) packedLine(page *Page, text string) (dimensions int) {
	r, l := record{Page: page, text: text}, &p.decoded
	r.time(&l.Time[0], &l.Time[1], &l.Time[2])
	dimensions = int(r.below(int64(len(page.dimensions))))
	l.Sizes, l.Meters = r.amounts(l.Sizes[:0], l.Meters[:0])
	p.check(!r.bad)
	return dimensions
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

// count reads a row's events.
func (r *record) count() uint64 {
	var sum wide.Sum
	r.sum(&sum, 1)
	return sum[0]
}

// sum reads a number, and multiplies it by a factor.
func (r *record) sum(sum *wide.Sum, factor int64) {
	const longest = 58 // digits of a Sum
	if r.at < len(r.text) && r.text[r.at] == minus[0] {
		r.at, factor = r.at+1, -factor
	}
	n, digits := r.number()
	*sum = wide.Sum{}
	switch r.bad = r.bad || len(digits) > longest; {
	case r.bad:
	case len(digits) <= alwaysFits:
		sum.AddProduct(n, factor)
	default:
		*sum, _ = parseSum(digits, factor)
	}
}

// time reads the factor and the three sums that begin a record.
func (r *record) time(running, vcpu, memory *wide.Sum) {
	var stored wide.Sum
	r.sum(&stored, 1)
	factor, fits := stored.Int64()
	r.bad = r.bad || !fits || factor < 0
	r.factor = cmp.Or(factor, r.unit)
	r.sum(running, r.factor)
	r.sum(vcpu, r.factor)
	r.sum(memory, r.factor)
}

// amounts appends the pairs that end a record.
func (r *record) amounts(sizes, meters []lines.Named) (_, _ []lines.Named) {
	for r.at < len(r.text) {
		switch code := r.below(2 * int64(len(r.names))); {
		case r.bad:
			return sizes, meters
		case code%2 == 0:
			sizes = append(sizes, lines.Named{Name: r.names[code/2]})
			r.sum(&sizes[len(sizes)-1].Sum, r.factor)
		default:
			meters = append(meters, lines.Named{Name: r.names[code/2]})
			r.sum(&meters[len(meters)-1].Sum, 1)
		}
	}
	return sizes, meters
}
