package sums

import (
	"encoding/binary"
	"fmt"

	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/billing/ident"
	"github.com/larchpoint/plimsoll/internal/biller/billing/lines"
	"github.com/larchpoint/plimsoll/internal/format/varint"
)

// Stored totals follow one another. Numbers are varints, a text is a length and bytes, and a line is as in lines.Line.Append.
//
//	total  tenant text | events | its whole amounts, as a line | 1 if it has its lines, or else 0 | text of the lines

// Append appends the stored form of a tenant's Total, which has been keeping lines.
func (t *Total) Append(dst []byte, tenant string) []byte {
	dst = t.whole.Append(binary.AppendUvarint(varint.AppendSized(dst, tenant), t.Events))
	if t.LinesOmitted {
		return append(dst, 0, 0)
	}
	var text []byte
	for _, line := range t.lines.All {
		text = line.Append(text)
	}
	return varint.AppendSized(append(dst, 1), text)
}

// AddStored adds each stored total to the Total that into gives for its tenant. If that wants lines which were not
// stored, it adds nothing, and returns the tenant among the lacking.
func AddStored(data []byte, into func(tenant string) *Total) (lacking []string, err error) {
	var whole, line lines.Line
	r := varint.NewReader(data)
	for r.Len() > 0 {
		tenant, events := r.Sized(), r.Uint()
		whole.Read(&r)
		hasLines, text := r.UpTo(1) == 1, varint.NewReader(r.Sized())
		if r.Bad() {
			break
		}
		total := into(ident.Borrow(tenant))
		if total.WantsLines() && !hasLines {
			lacking = append(lacking, string(tenant))
			continue
		}
		total.addWhole(events, &whole)
		for text.Len() > 0 && total.WantsLines() {
			if line.Read(&text); r.Check(!text.Bad()) {
				total.AddLine(&line)
			}
		}
	}
	if r.Bad() {
		return nil, fmt.Errorf("%w: a stored subtotal is malformed", billing.ErrBadState)
	}
	return lacking, nil
}
