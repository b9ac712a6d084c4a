// Package decode reads events from JSON as people and programs write it: one object, an array or
// JSON Lines, compact or not, in Plimsoll's own form or as CloudEvents.
package decode

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
)

// Limits on the text. The JSON of one event has room for the largest with every byte escaped.
const (
	MaxRequestBytes   = 16 << 20
	MaxEventTextBytes = 1 << 20
)

// Form is what each object of the input is.
type Form int

// The forms.
const (
	Native Form = iota
	CloudEvents
)

// Decoder reads a stream of events. The zero value is ready for Reset.
type Decoder struct {
	json    jsontext.Decoder
	in      source
	form    Form
	inArray bool
	count   int // events started
	text    []byte
	strings strings.Builder // the newest chunk of those that events point into
	recent  [32]string      // the first strings of the last event, in the order that they were read
	kept    int             // the strings of this event so far
	values  []event.Value   // storage for the event's slices
	labels  []event.Label

	sizes      []event.Value
	dimensions []event.Label
}

// Reset starts a new input.
func (d *Decoder) Reset(r io.Reader, form Form) {
	d.in = source{r: r, limit: MaxRequestBytes}
	d.form, d.inArray, d.count = form, false, 0
	d.json.Reset(&d.in, jsontext.AllowDuplicateNames(true)) // it is quicker to find them here
}

// Offset is how many bytes of input have been decoded.
func (d *Decoder) Offset() int64 { return d.json.InputOffset() }

// Line is the line, from 1, that decoding has reached.
func (d *Decoder) Line() int { return d.lineAt(d.Offset()) }

func (d *Decoder) lineAt(offset int64) int {
	unread := d.json.UnreadBuffer()
	ahead := min(max(offset-d.Offset(), 0), int64(len(unread)))
	return 1 + d.in.newlines - bytes.Count(unread[ahead:], newline)
}

// Next reads one normalized event, whose slices last until the next call, or returns io.EOF after
// the last. Bad input gives a *cell.Error that names the line, the event and the field. Any error
// ends the input.
func (d *Decoder) Next(e *event.Event) error {
	if err := d.next(e); err != nil {
		return err
	}
	return d.explain(e.Normalize())
}

func (d *Decoder) next(e *event.Event) error {
	*e, d.kept = event.Event{}, 0
	if err := d.advance(); errors.Is(err, io.EOF) {
		return io.EOF
	} else if err != nil {
		return d.explain(err)
	}
	d.in.limit = d.Offset() + MaxEventTextBytes
	if d.form == CloudEvents {
		return d.explain(d.cloudEvent(e))
	}
	return d.explain(d.fields(e))
}

// advance moves to the start of the next event, into or out of an array.
func (d *Decoder) advance() error {
	d.count++
	for {
		d.in.limit = d.Offset() + MaxRequestBytes
		kind := d.json.PeekKind()
		if kind == '{' {
			return nil
		}
		if _, err := d.json.ReadToken(); err != nil {
			return err
		}
		if kind != ']' && (kind != '[' || d.inArray) {
			return fmt.Errorf("an event must be a JSON object, not %s", describe(kind))
		}
		d.inArray = !d.inArray
	}
}

// explain says where err happened, and gives it a code.
func (d *Decoder) explain(err error) error {
	if err == nil {
		return nil
	} else if d.in.failure != nil {
		return d.in.failure
	}
	code, line := cell.Invalid, d.Line()
	if errors.Is(err, event.ErrTooLarge) {
		code = cell.TooLarge
	}
	if syntax, ok := errors.AsType[*jsontext.SyntacticError](err); ok {
		line, err = d.lineAt(syntax.ByteOffset), d.describeSyntax(syntax)
	} else if errors.Is(err, errTextTooLarge) {
		err = errTextTooLarge // without the library's prefix
	}
	return cell.Errorf(code, "line %d, event %d: %v", line, d.count, err)
}

func (d *Decoder) describeSyntax(e *jsontext.SyntacticError) error {
	field := e.JSONPointer.LastToken()
	switch {
	case errors.Is(e.Err, io.ErrUnexpectedEOF):
		return errors.New("the JSON ends too soon")
	case field == "" || d.inArray && e.JSONPointer.Parent() == "": // the latter is only the event's index
		return fmt.Errorf("not valid JSON: %w", e.Err)
	}
	return fmt.Errorf("not valid JSON near %.80q: %w", field, e.Err)
}

func describe(kind jsontext.Kind) string {
	switch kind {
	case '"':
		return "a string"
	case '0':
		return "a number"
	case '{':
		return "an object"
	case '[':
		return "an array"
	default:
		return kind.String()
	}
}

// chunkBytes is the size of the allocations that short strings share.
const chunkBytes = 4 << 10

// keep returns text as a string. Most of an event's strings are those of the last, in the same order.
func (d *Decoder) keep(text []byte) string {
	n := d.kept
	d.kept++
	switch {
	case len(text) > chunkBytes/4:
		return string(text)
	case n >= len(d.recent):
		return d.copyShort(text)
	case d.recent[n] != string(text):
		d.recent[n] = d.copyShort(text)
	}
	return d.recent[n]
}

// copyShort copies text, with one allocation for many.
func (d *Decoder) copyShort(text []byte) string {
	if d.strings.Cap()-d.strings.Len() < len(text) {
		d.strings.Reset()
		d.strings.Grow(chunkBytes)
	}
	d.strings.Write(text)
	return d.strings.String()[d.strings.Len()-len(text):]
}
