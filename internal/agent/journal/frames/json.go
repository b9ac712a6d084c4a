package frames

import (
	"encoding/json"

	"github.com/larchpoint/plimsoll/internal/agent/journal/badsector"
)

// Encode is EncodeAs for the first version.
func Encode(v any) []byte { return EncodeAs(FirstVersion, v) }

// EncodeAs returns a frame of a value's JSON, with zeros up to a whole number of pages.
func EncodeAs(version byte, v any) []byte {
	text, err := json.Marshal(v)
	if err != nil {
		panic("journal: " + err.Error())
	}
	data := WrapAs(version, text)
	return append(data, make([]byte, -len(data)&(badsector.PageBytes-1))...)
}

// Decode is DecodeUpTo for the first version.
func Decode(data []byte, v any) error { return DecodeUpTo(FirstVersion, data, v) }

// DecodeUpTo reads a frame of JSON. A version after newest gives ErrVersion.
func DecodeUpTo(newest byte, data []byte, v any) error {
	text, err := UnwrapUpTo(newest, data)
	if err != nil {
		return err
	}
	return json.Unmarshal(text, v)
}
