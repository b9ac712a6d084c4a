package billdb

import (
	"encoding/binary"
	"io"

	"github.com/larchpoint/plimsoll/internal/biller/billdb/billtext"
	"github.com/larchpoint/plimsoll/internal/biller/billdb/schema"
)

// pageWriter encodes sheets as rows of table bill_pages, in the binary format of COPY.
type pageWriter struct {
	*staging
	to          io.Writer
	rows, lines billtext.PageEncoder
	page, out   []byte
	room        int // in the server's block that has the last fragment
}

func (w *pageWriter) writeAll(next nextSheet) error {
	const signature, flagsAndExtension, trailer = "PGCOPY\n\xff\r\n\x00", "\x00\x00\x00\x00\x00\x00\x00\x00", "\xff\xff"
	w.out = append(w.out, signature+flagsAndExtension...)
	sheet, err := next()
	for ; sheet != nil; sheet, err = next() {
		if err := w.writeSheet(sheet); err != nil {
			return err
		}
	}
	if err != nil {
		return err
	}
	_, err = w.to.Write(append(w.out, trailer...))
	return err
}

// writeSheet shares out the lines as lines.go describes.
func (w *pageWriter) writeSheet(sheet *stagedSheet) (err error) {
	w.rows.Unit = int64(sheet.window.End - sheet.window.Start)
	w.lines.Unit = w.rows.Unit
	page := 1
	endPiece := func() {
		if w.lines.Len() > 0 && err == nil {
			err = w.writePage(sheet, page, &w.lines)
			page++
		}
	}
	for i := 0; i < sheet.count && err == nil; i++ {
		row := sheet.row(i)
		count := row.Lines.Len()
		if w.lines.Len()+count > LinesPerPart {
			endPiece()
		}
		w.rows.AddRow(row, page*min(count, 1))
		for part := 0; part*LinesPerPart < count && err == nil; part++ {
			if err = w.lines.AddLines(row, part); count > LinesPerPart {
				endPiece()
			}
		}
	}
	if endPiece(); err != nil {
		return err
	}
	return w.writePage(sheet, 0, &w.rows)
}

// writePage cuts a page into fragments that fill the server's blocks. If those have another length, they are only less full.
func (w *pageWriter) writePage(sheet *stagedSheet, page int, encoder *billtext.PageEncoder) (err error) {
	const (
		blockRoom, rowOverhead = 8160, 56
		shortestCut, enough    = 512, 60 << 10
	)
	w.page = encoder.End(w.page[:0])
	for rest, n := w.page, 0; len(rest) > 0; n++ {
		if w.room < rowOverhead+min(len(rest), shortestCut) {
			w.room = blockRoom
		}
		length := min(len(rest), w.room-rowOverhead)
		if n == schema.MostFragments-1 || page >= schema.FragmentedPages {
			length = len(rest)
		}
		w.addRow(sheet, schema.FragmentNumber(page, n), rest[:length])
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

func (w *pageWriter) addRow(sheet *stagedSheet, number int, data []byte) {
	const columns = 5
	be := binary.BigEndian
	out := be.AppendUint16(w.out, columns)
	out = be.AppendUint64(be.AppendUint32(out, 8), uint64(sheet.window.Start))
	out = be.AppendUint64(be.AppendUint32(out, 8), uint64(w.batch))
	out = be.AppendUint32(be.AppendUint32(out, 4), uint32(sheet.number))
	out = be.AppendUint32(be.AppendUint32(out, 4), uint32(number))
	w.out = append(be.AppendUint32(out, uint32(len(data))), data...)
	w.fragments.Add(1)
}
