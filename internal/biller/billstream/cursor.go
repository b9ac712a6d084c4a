package billstream

import (
	"encoding/base64"
	"encoding/binary"
	"math"

	"github.com/larchpoint/plimsoll/bills"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billdb"
	"github.com/larchpoint/plimsoll/internal/format/crc"
)

// position is what a cursor says. The zero value is the beginning.
type position struct {
	// sheet is the last sheet that the follower has come to. A database that has this sheet, with
	// this hash, has every commit before the sheet as the follower saw it.
	sheet     billdb.SheetKey
	sheetHash int64
	row, part int64 // the next on that sheet; row is pastRows if the follower has the whole sheet

	through event.Time // the end of the last window that the follower has been given
	reach   event.Time // the end of the last window in which the follower has a row

	// vouched is the end of the last window that the follower has come to, among those closed for every tenant.
	// A database that has this fingerprint for that time has the follower's rows of all the windows before it.
	vouched     event.Time
	fingerprint int64

	basis billdb.Basis // by which the follower's rows after vouched are closed again if they are lost
	// doubtThrough is set once the database has lost commits that the follower has read. The follower may then have
	// rows before that time which come after sheet, or which the database has yet to close again.
	doubtThrough event.Time
}

const (
	cursorVersion = 1
	pastRows      = math.MaxInt32
)

// fields lists the numbers of a cursor, in their order.
func (p *position) fields() []*int64 {
	return []*int64{
		&p.sheet.Commit, (*int64)(&p.sheet.Window), &p.sheet.Number, &p.sheetHash, &p.row, &p.part,
		(*int64)(&p.through), (*int64)(&p.vouched), &p.fingerprint, (*int64)(&p.reach), (*int64)(&p.doubtThrough),
		&p.basis.Format, &p.basis.RebasedAfter, &p.basis.FirstCommit, (*int64)(&p.basis.FirstClosedAt),
	}
}

// cursor encodes a version byte, the fields as varints and a CRC-32C, in base64 for URLs.
func (p *position) cursor() bills.Cursor {
	data := []byte{cursorVersion}
	for _, field := range p.fields() {
		data = binary.AppendVarint(data, *field)
	}
	data = binary.LittleEndian.AppendUint32(data, crc.Of(data))
	return bills.Cursor(base64.RawURLEncoding.EncodeToString(data))
}

// parseCursor accepts the empty cursor, and exactly the texts that position.cursor returns.
func parseCursor(cursor bills.Cursor) (position, error) {
	var p position
	if cursor == "" {
		return p, nil
	}
	data, err := base64.RawURLEncoding.DecodeString(string(cursor))
	if err != nil || len(data) == 0 {
		return p, bills.ErrBadCursor
	}
	data = data[1:]
	for _, field := range p.fields() {
		value, size := binary.Varint(data)
		if size <= 0 || value < 0 && field != &p.sheetHash && field != &p.fingerprint {
			return position{}, bills.ErrBadCursor
		}
		*field, data = value, data[size:]
	}
	if p.cursor() != cursor { // which also checks the version and the CRC
		return position{}, bills.ErrBadCursor
	}
	return p, nil
}

// CheckCursor returns bills.ErrBadCursor if the text is no cursor. It needs no database.
func CheckCursor(cursor bills.Cursor) error {
	_, err := parseCursor(cursor)
	return err
}
