package frames

import (
	"encoding/json"

	"github.com/larchpoint/plimsoll/internal/agent/journal/badsector"
)

func Encode(v any) []byte { return EncodeAs(FirstVersion, v) }

func EncodeAs(version byte, v any) []byte {
	text, err := json.Marshal(v)
	if err != nil {
		panic("journal: " + err.Error())
	}
	data := WrapAs(version, text)
	return append(data, make([]byte, -len(data)&(badsector.PageBytes-1))...)
}

func Decode(data []byte, v any) error { return DecodeUpTo(FirstVersion, data, v) }

func DecodeUpTo(newest byte, data []byte, v any) error {
	text, err := UnwrapUpTo(newest, data)
	if err != nil {
		return err
	}
	return json.Unmarshal(text, v)
}
