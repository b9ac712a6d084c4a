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
