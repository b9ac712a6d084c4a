package decode

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"math/big"
	"slices"
	"strconv"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/larchpoint/plimsoll/event"
)

// object calls member with the decoder at the value of each member. Null is an empty object.
func (d *Decoder) object(what string, member func(name string) error) error {
	token, err := d.json.ReadToken()
	if err != nil || token.Kind() == 'n' {
		return err
	} else if token.Kind() != '{' {
		return fmt.Errorf("%q must be an object, not %s", what, describe(token.Kind()))
	}
	for d.json.PeekKind() != '}' {
		name, err := d.json.ReadValue()
		if err != nil {
			return err
		}
		if err := member(d.keep(d.unquote(name))); err != nil {
			return err
		}
	}
	_, err = d.json.ReadToken()
	return err
}

// unquote returns the text of a valid JSON string. It lasts until the next read.
func (d *Decoder) unquote(quoted jsontext.Value) []byte {
	if bytes.IndexByte(quoted, '\\') < 0 {
		return quoted[1 : len(quoted)-1]
	}
	d.text, _ = jsontext.AppendUnquote(d.text[:0], quoted) // the decoder has checked it
	return d.text
}

// members is the set of those that an object has given.
type members uint16

func (m *members) add(number int, name string) error {
	if *m&(1<<number) != 0 {
		return fmt.Errorf("%q is given twice", name)
	}
	*m |= 1 << number
	return nil
}

// optionalText reads a string, or passes a null.
func (d *Decoder) optionalText(name string) (text string, given bool, err error) {
	v, err := d.json.ReadValue()
	if err != nil || v.Kind() == 'n' {
		return "", false, err
	} else if v.Kind() != '"' {
		return "", false, fmt.Errorf("%.80q must be a string, not %s", name, describe(v.Kind()))
	}
	return d.keep(d.unquote(v)), true, nil
}

var fieldNames = []string{"type", "tenant", "sandbox", "id", "values", "labels", "time", "hold"}

// fields reads an object in Plimsoll's own form.
func (d *Decoder) fields(e *event.Event) error {
	var seen members
	return d.object("data", func(name string) error {
		number := slices.Index(fieldNames, name)
		if number < 0 {
			return fmt.Errorf("unknown field %.80q: use id, type, tenant, sandbox, time, values, labels or hold", name)
		} else if err := seen.add(number, name); err != nil {
			return err
		}
		switch name {
		case "values":
			return d.readValues(e)
		case "labels":
			return d.readLabels(e)
		}
		text, given, err := d.optionalText(name)
		if !given {
			return err
		}
		return setText(e, name, text)
	})
}

func setText(e *event.Event, name, text string) (err error) {
	switch name {
	case "id":
		e.ID = text
	case "type":
		e.Type, err = event.ParseType(text)
	case "tenant":
		e.Tenant = text
	case "sandbox":
		e.Sandbox = text
	case "time":
		e.Time, err = event.ParseTime(text)
	case "hold":
		e.Hold = text
	}
	return err
}

func (d *Decoder) readValues(e *event.Event) error {
	d.values = d.values[:0]
	err := d.object("values", func(name string) error {
		v, err := d.json.ReadValue()
		if err != nil {
			return err
		}
		if len(d.values) == event.MaxValues {
			return fmt.Errorf("event is %w: it has over %d values", event.ErrTooLarge, event.MaxValues)
		}
		amount, ok := d.integer(v)
		if !ok {
			return fmt.Errorf("value %.80q must be a whole number that fits in 64 bits, not %.40s", name, v)
		}
		d.values = append(d.values, event.Value{Name: name, Amount: amount})
		return nil
	})
	// Sorting here spares Normalize a copy.
	e.Values = d.values
	slices.SortFunc(e.Values, func(a, b event.Value) int { return cmp.Compare(a.Name, b.Name) })
	return err
}

func (d *Decoder) readLabels(e *event.Event) error {
	d.labels = d.labels[:0]
	err := d.object("labels", func(name string) error {
		v, err := d.json.ReadValue()
		if err != nil || v.Kind() == 'n' {
			return err
		} else if v.Kind() != '"' {
			return fmt.Errorf("label %.80q must be a string, not %s", name, describe(v.Kind()))
		} else if len(d.labels) == event.MaxLabels {
			return fmt.Errorf("event is %w: it has over %d labels", event.ErrTooLarge, event.MaxLabels)
		}
		d.labels = append(d.labels, event.Label{Name: name, Text: d.keep(d.unquote(v))})
		return nil
	})
	e.Labels = d.labels
	slices.SortFunc(e.Labels, func(a, b event.Label) int { return cmp.Compare(a.Name, b.Name) })
	return err
}

// integer reads a decimal string, or a number that is exactly whole, such as 2000.0 or 2e3.
func (d *Decoder) integer(v jsontext.Value) (int64, bool) {
	const maxNumberBytes = 64
	if v.Kind() == '"' {
		n, err := strconv.ParseInt(string(d.unquote(v)), 10, 64)
		return n, err == nil
	} else if v.Kind() != '0' || len(v) > maxNumberBytes {
		return 0, false
	}
	if n, err := strconv.ParseInt(string(bytes.TrimSuffix(v, []byte(".0"))), 10, 64); err == nil || len(bytes.Trim(v, "-0.")) == 0 {
		return n, true
	}
	// The range check keeps a huge exponent from the exact arithmetic.
	if f, err := strconv.ParseFloat(string(v), 64); err != nil || math.Abs(f) < 1 || math.Abs(f) > 1e19 {
		return 0, false
	}
	exact, ok := new(big.Rat).SetString(string(v))
	if !ok || !exact.IsInt() || !exact.Num().IsInt64() {
		return 0, false
	}
	return exact.Num().Int64(), true
}

// AppendJSON appends a normalized event as a line that a Decoder reads back unchanged.
func AppendJSON(dst []byte, e *event.Event) []byte {
	quote := func(before, text string) {
		dst, _ = jsontext.AppendQuote(append(dst, before...), text) // Normalize has checked the UTF-8
	}
	quote(`{"type":`, e.Type.String())
	quote(`,"tenant":`, e.Tenant)
	quote(`,"sandbox":`, e.Sandbox)
	if e.ID != "" {
		quote(`,"id":`, e.ID)
	}
	if e.Hold != "" {
		quote(`,"hold":`, e.Hold)
	}
	if e.Time != event.Unset {
		quote(`,"time":`, e.Time.String())
	}
	before := `,"values":{`
	for _, v := range e.Values {
		quote(before, v.Name)
		dst, before = strconv.AppendInt(append(dst, ':'), v.Amount, 10), ","
	}
	if len(e.Values) > 0 {
		dst = append(dst, '}')
	}
	before = `,"labels":{`
	for _, l := range e.Labels {
		quote(before, l.Name)
		quote(":", l.Text)
		before = ","
	}
	if len(e.Labels) > 0 {
		dst = append(dst, '}')
	}
	return append(dst, "}\n"...)
}
