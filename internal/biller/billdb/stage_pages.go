package billdb

import (
	"encoding/binary"
	"io"

	"github.com/larchpoint/plimsoll/internal/biller/billdb/billtext"
	"github.com/larchpoint/plimsoll/internal/biller/billdb/schema"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
)

// pageWriter encodes sheets as rows of table bill_pages, in the binary format of COPY.
type pageWriter struct {
	*staging
	to          io.Writer
	rows, lines billtext.PageEncoder
	own         []*billing.Line
	adjusted    billing.AdjustmentBatch
	page, out   []byte
	firsts      []byte // the rows of first fragments that have yet to join out
	waiting     int    // of those
	room        int    // in the server's block that has the last fragment
}

// writeAll takes sheets until the sessions have taken all.
func (w *pageWriter) writeAll() error {
	const signature, flagsAndExtension, trailer = "PGCOPY\n\xff\r\n\x00", "\x00\x00\x00\x00\x00\x00\x00\x00", "\xff\xff"
	w.out = append(w.out, signature+flagsAndExtension...)
	for at := int(w.taken.Add(1)); at <= len(w.sheets); at = int(w.taken.Add(1)) {
		sheet := &w.sheets[at-1]
		w.own = w.own[:0]
		for _, i := range sheet.rows {
			w.own = append(w.own, &sheet.window.Lines[i])
		}
		billing.WarmLines(w.own)
		if err := w.writeSheet(sheet, w.own); err != nil {
			return err
		}
	}
	for _, window := range w.adjusting {
		if err := w.writeAdjustments(window); err != nil {
			return err
		}
	}
	_, err := w.to.Write(append(append(w.out, w.firsts...), trailer...))
	return err
}

// writeAdjustments takes some of a window's, until the sessions have taken all.
func (w *pageWriter) writeAdjustments(window *adjustingWindow) error {
	for {
		some, err := window.reader.Next(&w.adjusted, adjustmentsAtOnce)
		if len(some) == 0 {
			return err
		}
		for sheet := range w.directory.dealAdjustments(some) {
			number := w.addAdjustmentSheet(window, some[0].For, sheet)
			if err := w.writeSheet(&stagedSheet{window: window.Window, number: number, shares: 1}, sheet.own); err != nil {
				return err
			}
		}
	}
}

// writeSheet shares out the lines as lines.go describes. It encodes only the pages of its own share.
func (w *pageWriter) writeSheet(sheet *stagedSheet, rows []*billing.Line) (err error) {
	w.rows.Unit = int64(sheet.window.End - sheet.window.Start)
	w.lines.Unit = w.rows.Unit
	page, lines := 1, 0 // on that page
	endPiece := func() {
		if w.lines.Len() > 0 && err == nil {
			err = w.writePage(sheet, page, &w.lines)
		}
		page, lines = page+min(lines, 1), 0
	}
	for _, row := range rows {
		count := row.Lines.Len()
		if lines+count > LinesPerPart {
			endPiece()
		}
		if sheet.share == 0 {
			w.rows.AddRow(row, page*min(count, 1))
		}
		for part := 0; part*LinesPerPart < count && err == nil; part++ {
			if page%sheet.shares == sheet.share {
				err = w.lines.AddLines(row, part)
			}
			if lines += count; count > LinesPerPart {
				endPiece()
			}
		}
	}
	if endPiece(); err != nil || sheet.share > 0 {
		return err
	}
	return w.writePage(sheet, 0, &w.rows)
}

// The server's blocks have so much room, of which a row takes so much beside its data. If not, they are only less full.
const blockRoom, rowOverhead = 8160, 56

// writePage cuts a page into fragments that fill the server's blocks. The commit counts the first fragments. So that it
// need not read every block, those of long pages are short, and are stored together.
func (w *pageWriter) writePage(sheet *stagedSheet, page int, encoder *billtext.PageEncoder) (err error) {
	const shortest, shortestCut, enough = 16, 512, 60 << 10
	w.page = encoder.End(w.page[:0])
	rest, n := w.page, 0
	if len(rest) > shortestCut && page < schema.FragmentedPages {
		w.firsts, rest, n = w.appendRow(w.firsts, sheet, page, rest[:shortest]), rest[shortest:], 1
		if w.waiting++; w.waiting == blockRoom/(rowOverhead+shortest)-1 { // so they leave w.room about as it is, in the next block
			w.out, w.firsts, w.waiting = append(w.out, w.firsts...), w.firsts[:0], 0
		}
	}
	for ; len(rest) > 0; n++ {
		if w.room < rowOverhead+min(len(rest), shortestCut) {
			w.room = blockRoom
		}
		length := len(rest)
		if length > w.room-rowOverhead && n > 0 && n < schema.MostFragments-1 {
			length = min(w.room-rowOverhead, length-shortest)
		}
		w.out = w.appendRow(w.out, sheet, schema.FragmentNumber(page, n), rest[:length])
		rest, w.room = rest[length:], (w.room-rowOverhead-length)&^7
	}
	w.pages.Add(1)
	if len(w.out) >= enough {
		_, err = w.to.Write(w.out)
		if w.out = w.out[:0]; err == nil && w.onSent != nil {
			w.onSent(w.pages.Load())
		}
	}
	return err
}

func (w *pageWriter) appendRow(dst []byte, sheet *stagedSheet, number int, data []byte) []byte {
	const columns = 5
	w.fragments.Add(1)
	be := binary.BigEndian
	dst = be.AppendUint16(dst, columns)
	dst = be.AppendUint64(be.AppendUint32(dst, 8), uint64(sheet.window.Start))
	dst = be.AppendUint64(be.AppendUint32(dst, 8), uint64(w.batch))
	dst = be.AppendUint32(be.AppendUint32(dst, 4), uint32(sheet.number))
	dst = be.AppendUint32(be.AppendUint32(dst, 4), uint32(number))
	return append(be.AppendUint32(dst, uint32(len(data))), data...)
}
