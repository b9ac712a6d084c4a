package outbox

import (
	"database/sql/driver"
	"encoding/json"
	"maps"
	"math/big"
	"strings"
)

// Amount is one of a line's amounts.
type Amount struct {
	Key        string     // unique in the row
	Name       string     // as the mapping gives it
	Dimensions Dimensions `json:",omitempty"` // all of the line's
	Sum        *big.Int
	Shared     bool `json:",omitempty"` // it went to several meters
	Earlier    bool `json:",omitempty"` // it is a sum over earlier rows that rounded to nothing
	// Others has the line's other amounts, by name: the sum of one that was free, and nil for one that has a meter or waits for one.
	Others map[string]*big.Int `json:",omitempty"`
}

// Other returns one of the line's free amounts.
func (a Amount) Other(name string) Amount {
	key := strings.Replace(a.Key, " "+a.Name, " "+name, 1)
	return Amount{Key: key, Name: name, Dimensions: a.Dimensions, Sum: a.Others[name], Earlier: a.Earlier}
}

// In returns the amount with its Others, given all of its line's amounts in that form.
func (a Amount) In(line map[string]*big.Int) Amount {
	a.Others = maps.Clone(line)
	delete(a.Others, a.Name)
	return a
}

func (a Amount) add(more Amount) {
	a.Sum.Add(a.Sum, more.Sum)
	for name, sum := range more.Others {
		switch total, known := a.Others[name]; {
		case !known || sum == nil:
			a.Others[name] = sum
		case total != nil:
			a.Others[name] = new(big.Int).Add(total, sum)
		}
	}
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
	sums := map[string]Amount{}
	for _, a := range amounts {
		key := "earlier " + a.Name + " " + a.Dimensions.String()
		if sums[key].Sum == nil {
			sums[key] = Amount{Key: key, Name: a.Name, Dimensions: a.Dimensions, Sum: new(big.Int), Shared: a.Shared, Earlier: true, Others: map[string]*big.Int{}}
			saved.Amounts = append(saved.Amounts, sums[key])
		}
		sums[key].add(a)
	}
	return t.exec("INSERT INTO stripe_rounded VALUES (?, ?)", series, saved)
}
