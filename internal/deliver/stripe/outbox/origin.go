package outbox

import (
	"database/sql/driver"
	"encoding/json"
	"math/big"
)

// Amount is one of a line's amounts.
type Amount struct {
	Key        string     // unique in the row
	Name       string     // as the mapping gives it
	Dimensions Dimensions `json:",omitempty"` // all of the line's
	Sum        *big.Int
	Shared     bool `json:",omitempty"` // it went to several meters
	Earlier    bool `json:",omitempty"` // it is a sum over earlier rows that rounded to nothing
}

// Origin is what an event was made of. It is kept until the event is sent, so that a changed mapping can be applied to it.
type Origin struct {
	Row     string // the id
	Series  string // whose remainder the conversion changed
	Unit    int64  // the size of the meter's unit
	Amounts []Amount
}

// Value stores o in a database as JSON.
func (o Origin) Value() (driver.Value, error) {
	text, err := json.Marshal(o)
	return string(text), err
}

// Scan reads what Value stored.
func (o *Origin) Scan(stored any) error {
	text, _ := stored.(string)
	return json.Unmarshal([]byte(text), o)
}

// TakeRounded returns and forgets what PutRounded saved for a series.
func (t *Tx) TakeRounded(series string) ([]Amount, error) {
	var saved Origin
	_, err := t.scan([]any{&saved}, "DELETE FROM stripe_rounded WHERE series = ? RETURNING amounts", series)
	return saved.Amounts, err
}

// PutRounded saves the amounts that have gone into a series' remainder with no event, added up by their dimensions.
func (t *Tx) PutRounded(series string, amounts []Amount) error {
	var saved Origin
	sums := map[string]*big.Int{}
	for _, a := range amounts {
		key := "earlier " + a.Name + " " + a.Dimensions.String()
		if sums[key] == nil {
			sums[key] = new(big.Int)
			saved.Amounts = append(saved.Amounts, Amount{Key: key, Name: a.Name, Dimensions: a.Dimensions, Sum: sums[key], Shared: a.Shared, Earlier: true})
		}
		sums[key].Add(sums[key], a.Sum)
	}
	return t.exec("INSERT INTO stripe_rounded VALUES (?, ?)", series, saved)
}
