// Package sets has the two sets that a sandbox's terms may include: its further sizes, and its dimensions.
// Each set is a string, so that equal sets compare equal. A Table numbers those strings, so that a step holds no pointer.
package sets

import (
	"encoding/binary"
	"fmt"
	"maps"
	"unsafe"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/varint"
)

// Sizes is event.Event.Sizes, as each name behind its length and then its amount as a varint. The empty set is "".
type Sizes string

// Dimensions is event.Event.Dimensions, as a JSON object with its names in order. The empty set is "".
type Dimensions string

// AppendSizes appends the bytes of Sizes.
func AppendSizes(dst []byte, sizes []event.Value) []byte {
	for _, size := range sizes {
		dst = binary.AppendVarint(varint.AppendSized(dst, size.Name), size.Amount)
	}
	return dst
}

// AppendDimensions appends the bytes of Dimensions.
func AppendDimensions(dst []byte, dimensions []event.Label) []byte {
	if len(dimensions) == 0 {
		return dst
	}
	separator := byte('{')
	for _, d := range dimensions {
		dst, _ = jsontext.AppendQuote(append(dst, separator), d.Name) // it fails only on text that is not UTF-8, which no event has
		dst, _ = jsontext.AppendQuote(append(dst, ':'), d.Text)
		separator = ','
	}
	return append(dst, '}')
}

// All yields each size's name and amount, in order of name.
func (s Sizes) All(yield func(name string, amount int64) bool) {
	for r := varint.NewReader(unsafe.Slice(unsafe.StringData(string(s)), len(s))); r.Len() > 0; {
		length := len(r.Sized())
		end := len(s) - r.Len()
		if !yield(string(s[end-length:end]), r.Int()) {
			return
		}
	}
}

// NonZero returns the set without its sizes of 0.
func (s Sizes) NonZero() Sizes {
	var kept []event.Value
	for name, amount := range s.All {
		if amount != 0 {
			kept = append(kept, event.Value{Name: name, Amount: amount})
		}
	}
	return Sizes(AppendSizes(nil, kept))
}

// Map returns the sizes by name, or nil if there is none.
func (s Sizes) Map() map[string]int64 {
	if s == "" {
		return nil
	}
	return maps.Collect(s.All)
}

// Map returns the dimensions by name, or nil if there is none.
func (d Dimensions) Map() (byName map[string]string) {
	if d == "" {
		return nil
	}
	if err := json.Unmarshal([]byte(d), &byName, jsontext.AllowDuplicateNames(true)); err != nil {
		panic(fmt.Sprintf("sets: dimensions that AppendDimensions did not make: %v", err))
	}
	return byName
}
