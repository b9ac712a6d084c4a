package outbox

import (
	"database/sql/driver"
	"encoding/json"
	"math/big"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/deliver/state"
	"github.com/larchpoint/plimsoll/internal/deliver/stripe/mapping"
)

// OpenRow is a row that an edit of the mapping may still bill in another way. It is kept until none of its amounts
// waits, and each of its meters is fixed in its window.
type OpenRow struct {
	ID          string
	WindowStart event.Time
	WindowEnd   int64
	Tenant      string
	Notes
}

// Notes say how far a row has been converted.
type Notes struct {
	Charges []Charge
	Free    []string // the names of its amounts that no meter takes
	Waits   bool     // the row is among the refused rows, to be converted further
}

// Charge is some of a row's amounts that have been converted together.
type Charge struct {
	EventName string
	Keys      []string // of the amounts
	Series    string   // of the remainder
	Carried   *big.Int // what the conversion added to that remainder
	LastPlace int64    // which the remainder is less than
	Event     int64    // the Number of the event that it made, or 0
}

// Value stores n in a database as JSON.
func (n Notes) Value() (driver.Value, error) {
	text, err := json.Marshal(n)
	return string(text), err
}

// Scan reads what Value stored.
func (n *Notes) Scan(stored any) error {
	text, _ := stored.(string)
	return json.Unmarshal([]byte(text), n)
}

const selectOpenRows = "SELECT id, window_start, window_end, tenant, notes FROM stripe_open_rows "

func (r *OpenRow) fields() []any {
	return []any{&r.ID, &r.WindowStart, &r.WindowEnd, &r.Tenant, &r.Notes}
}

// OpenRow fills in the row with a certain ID, and reports whether that is open.
func (t *Tx) OpenRow(row *OpenRow) (bool, error) {
	return t.scan(row.fields(), selectOpenRows+"WHERE id = ?", row.ID)
}

// KeepOrFinish keeps a row if it is still open. Otherwise it forgets the row, and fixes the amounts that were free in it.
// It calls content only for a row that is to be kept, and takes nil to mean that the row is kept already.
func (t *Tx) KeepOrFinish(row *OpenRow, fixed mapping.Fixed, content func() []byte) error {
	awaits := "" // the event name whose fixing may finish the row
	open := slices.IndexFunc(row.Charges, func(c Charge) bool { return !fixed.HasMeter(row.WindowStart.Std(), c.EventName) })
	switch {
	case row.Waits:
	case open >= 0:
		awaits = row.Charges[open].EventName
	default:
		return t.finish(row, fixed)
	}
	if content == nil {
		return t.exec("UPDATE stripe_open_rows SET awaits = ?, notes = ? WHERE id = ?", awaits, row.Notes, row.ID)
	}
	const put = "INSERT OR REPLACE INTO stripe_open_rows VALUES (?, ?, ?, ?, ?, ?, ?)"
	return t.exec(put, row.ID, int64(row.WindowStart), row.WindowEnd, row.Tenant, awaits, row.Notes, content())
}

func (t *Tx) finish(row *OpenRow, fixed mapping.Fixed) error {
	for _, name := range row.Free {
		if fixed.Free[name].Unix() >= row.WindowEnd {
			continue
		}
		if err := t.fix(true, name, row.WindowEnd); err != nil {
			return err
		}
		fixed.Free[name] = time.Unix(row.WindowEnd, 0)
	}
	if err := t.exec("UPDATE stripe_rows SET waiting = '' WHERE window_end = ? AND id = ? AND waiting <> ''", row.WindowEnd, row.ID); err != nil {
		return err
	}
	return t.exec("DELETE FROM stripe_open_rows WHERE id = ?", row.ID)
}

// FinishRows forgets the open rows whose meters have all been fixed.
func (t *Tx) FinishRows() error {
	const ready = "SELECT id FROM stripe_fixed CROSS JOIN stripe_open_rows WHERE NOT free AND awaits = name AND window_start < until * 1000000"
	rows, err := state.QueryAll(t.ctx, t.tx, (*OpenRow).fields, selectOpenRows+"WHERE id IN ("+ready+")")
	if err != nil {
		return err
	}
	fixed, err := t.Fixed()
	for i := 0; i < len(rows) && err == nil; i++ {
		err = t.KeepOrFinish(&rows[i], fixed, nil)
	}
	return err
}

// UndoOpenRows takes back each charge whose meter is not fixed, and has every open row offered again, as a refused row is.
func (t *Tx) UndoOpenRows(fixed mapping.Fixed, code, detail string) error {
	rows, err := state.QueryAll(t.ctx, t.tx, (*OpenRow).fields, selectOpenRows)
	for i := 0; i < len(rows) && err == nil; i++ {
		err = t.undoRow(&rows[i], fixed)
	}
	if err != nil {
		return err
	}
	const refuse = `INSERT OR IGNORE INTO refused (id, window_start, tenant, code, detail, content)
		SELECT id, window_start, tenant, ?, ?, content FROM stripe_open_rows ORDER BY window_start, rowid`
	return t.exec(refuse, code, detail)
}

func (t *Tx) undoRow(row *OpenRow, fixed mapping.Fixed) (err error) {
	var left []Charge
	for _, c := range row.Charges {
		undone := false
		if !fixed.HasMeter(row.WindowStart.Std(), c.EventName) {
			if undone, err = t.undo(row.ID, c); err != nil {
				return err
			}
		}
		if !undone {
			left = append(left, c)
		}
	}
	row.Charges, row.Waits = left, true
	return t.KeepOrFinish(row, fixed, nil)
}

// undo reports false if the charge's event has been dropped. Another row's event may then have its number.
func (t *Tx) undo(row string, c Charge) (bool, error) {
	if c.Event != 0 {
		var e Event
		found, err := t.scan(e.fields(), selectEvents+"WHERE number = ? AND event_name = ? AND origin ->> 'Row' = ?", c.Event, c.EventName, row)
		if err != nil || !found {
			return false, err
		}
		if err := t.Remove(&e); err != nil {
			return false, err
		}
	}
	remainder, err := t.Remainder(c.Series)
	if err != nil {
		return false, err
	}
	return true, t.PutRemainder(c.Series, remainder.Sub(remainder, c.Carried))
}
