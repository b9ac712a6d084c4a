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

var fieldNames = []string{"type", "tenant", "sandbox", "id", "values", "labels", "time", "hold", "sizes", "dimensions", "boot", "change", "note", "tracker", "uptime"}

// fields reads an object in Plimsoll's own form.
func (d *Decoder) fields(e *event.Event) error {
	var seen members
	return d.object("data", func(name string) (err error) {
		number := slices.Index(fieldNames, name)
		if number < 0 {
			return fmt.Errorf("unknown field %.80q: use id, type, tenant, sandbox, time, uptime, values, labels, sizes, dimensions or hold", name)
		} else if err := seen.add(number, name); err != nil {
			return err
		}
		switch name {
		case "values":
			d.values, err = d.readValues(&valueSet, d.values)
			e.Values = d.values
			return err
		case "labels":
			d.labels, err = d.readLabels(&labelSet, d.labels)
			e.Labels = d.labels
			return err
		case "sizes":
			d.sizes, err = d.readValues(&sizeSet, d.sizes)
			e.Sizes = d.sizes
			return err
		case "uptime":
			var read event.Uptime
			if err = d.uptime(&read); read.BootID != "" {
				e.Hints = &event.Hints{Uptime: read}
			}
			return err
		case "dimensions":
			d.dimensions, err = d.readLabels(&dimensionSet, d.dimensions)
			e.Dimensions = d.dimensions
			return err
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
	case "boot":
		e.Tracked, e.Boot = true, event.Boot(text)
	case "tracker":
		e.Tracker = text
	case "change":
		e.Change = text
	case "note":
		e.Note, err = event.ParseNoteKind(text)
	}
	return err
}

// set describes a field whose value is an object of integers or of strings.
type set struct {
	field, member string // as errors name them
	most          int
}

var (
	valueSet     = set{"values", "value", event.MaxValues}
	labelSet     = set{"labels", "label", event.MaxLabels}
	sizeSet      = set{"sizes", "size", event.MaxSizes}
	dimensionSet = set{"dimensions", "dimension", event.MaxDimensions}
)

func (s *set) tooMany() error {
	return fmt.Errorf("event is %w: it has over %d %s", event.ErrTooLarge, s.most, s.field)
}

// emptyUnlessNull returns storage with no elements, for the object that comes next. The result is nil
// for a JSON null, which is the same as leaving the field out, and is not nil for an empty object.
func emptyUnlessNull[T any](d *Decoder, storage []T) []T {
	switch {
	case d.json.PeekKind() == 'n':
		return nil
	case storage == nil:
		return []T{}
	}
	return storage[:0]
}

// readValues returns the members of an object of integers, in order of name. It reuses the memory of storage.
func (d *Decoder) readValues(s *set, storage []event.Value) ([]event.Value, error) {
	values := emptyUnlessNull(d, storage)
	err := d.object(s.field, func(name string) error {
		v, err := d.json.ReadValue()
		if err != nil {
			return err
		}
		if len(values) == s.most {
			return s.tooMany()
		}
		amount, ok := d.integer(v)
		if !ok {
			return fmt.Errorf("%s %.80q must be a whole number that fits in 64 bits, not %.40s", s.member, name, v)
		}
		values = append(values, event.Value{Name: name, Amount: amount})
		return nil
	})
	// Sorting here spares Normalize a copy.
	slices.SortFunc(values, func(a, b event.Value) int { return cmp.Compare(a.Name, b.Name) })
	return values, err
}

// readLabels is readValues for an object of strings. A member that is null is left out.
func (d *Decoder) readLabels(s *set, storage []event.Label) ([]event.Label, error) {
	labels := emptyUnlessNull(d, storage)
	err := d.object(s.field, func(name string) error {
		v, err := d.json.ReadValue()
		if err != nil || v.Kind() == 'n' {
			return err
		} else if v.Kind() != '"' {
			return fmt.Errorf("%s %.80q must be a string, not %s", s.member, name, describe(v.Kind()))
		} else if len(labels) == s.most {
			return s.tooMany()
		}
		labels = append(labels, event.Label{Name: name, Text: d.keep(d.unquote(v))})
		return nil
	})
	slices.SortFunc(labels, func(a, b event.Label) int { return cmp.Compare(a.Name, b.Name) })
	return labels, err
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
