package outbox

import (
	"encoding/json"
	"fmt"
	"math"
	"math/big"
)

// Row records that a row of the bills has been converted into events, so that a repeat of the row is not.
type Row struct {
	WindowEnd int64
	ID        string
	Tenant    string          // empty if the row is not billed
	Digest    int64           // of the row's lines
	Waiting   map[string]bool // the amounts that an earlier release left unconverted, if it converted the others
}

// Row returns the record of a row, or nil.
func (t *Tx) Row(windowEnd int64, id string) (*Row, error) {
	row := &Row{WindowEnd: windowEnd, ID: id}
	var waiting []byte
	found, err := t.scan([]any{&row.Digest, &waiting, &row.Tenant}, "SELECT digest, waiting, tenant FROM stripe_rows WHERE window_end = ? AND id = ?", windowEnd, id)
	if !found {
		return nil, err
	}
	if len(waiting) == 0 {
		return row, nil
	}
	return row, json.Unmarshal(waiting, &row.Waiting)
}

// FirstWindowEnd returns the earliest WindowEnd of any row, or the largest number if there is no row.
func (t *Tx) FirstWindowEnd() (first int64, err error) {
	first = math.MaxInt64
	_, err = t.scan([]any{&first}, "SELECT window_end FROM stripe_rows ORDER BY window_end LIMIT 1")
	return first, err
}

// PutRow saves the record of a row.
func (t *Tx) PutRow(row Row) error {
	var waiting []byte
	if len(row.Waiting) > 0 {
		waiting, _ = json.Marshal(row.Waiting) // a map of booleans always encodes
	}
	return t.exec("INSERT OR REPLACE INTO stripe_rows VALUES (?, ?, ?, ?, ?, 0)", row.WindowEnd, row.ID, row.Digest, string(waiting), row.Tenant)
}

// Remainder returns what the conversions of a series of amounts have left over.
func (t *Tx) Remainder(series string) (*big.Int, error) {
	text := "0"
	if _, err := t.scan([]any{&text}, "SELECT amount FROM stripe_remainders WHERE series = ?", series); err != nil {
		return nil, err
	}
	remainder, ok := new(big.Int).SetString(text, 10)
	if !ok {
		return nil, fmt.Errorf("the stored remainder %q is not a number", text)
	}
	return remainder, nil
}

// PutRemainder saves a series' remainder.
func (t *Tx) PutRemainder(series string, remainder *big.Int) error {
	return t.exec("INSERT OR REPLACE INTO stripe_remainders VALUES (?, ?)", series, remainder.String())
}
