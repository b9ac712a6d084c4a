package decode

import (
	"strconv"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/larchpoint/plimsoll/event"
)

// AppendJSON appends a normalized event as a line that a Decoder reads back unchanged.
func AppendJSON(dst []byte, e *event.Event) []byte {
	dst = appendQuoted(dst, `{"type":`, e.Type.String())
	dst = appendQuoted(dst, `,"tenant":`, e.Tenant)
	dst = appendUnlessEmpty(dst, `,"sandbox":`, e.Sandbox)
	dst = appendUnlessEmpty(dst, `,"id":`, e.ID)
	dst = appendUnlessEmpty(dst, `,"hold":`, e.Hold)
	if e.Time != event.Unset {
		dst = appendQuoted(dst, `,"time":`, e.Time.String())
	}
	if e.Hints != nil && e.Hints.Uptime.BootID != "" {
		dst = append(appendQuoted(dst, `,"uptime":{"boot_id":`, e.Hints.Uptime.BootID), `,"elapsed_ns":`...)
		dst = append(strconv.AppendInt(dst, int64(e.Hints.Uptime.Elapsed), 10), '}')
	}
	if len(e.Values) > 0 {
		dst = appendValues(dst, `,"values":{`, e.Values)
	}
	if len(e.Labels) > 0 {
		dst = appendLabels(dst, `,"labels":{`, e.Labels)
	}
	if e.Sizes != nil {
		dst = appendValues(dst, `,"sizes":{`, e.Sizes)
	}
	if e.Dimensions != nil {
		dst = appendLabels(dst, `,"dimensions":{`, e.Dimensions)
	}
	if e.Tracked {
		dst = appendQuoted(dst, `,"boot":`, string(e.Boot))
	}
	dst = appendUnlessEmpty(dst, `,"tracker":`, e.Tracker)
	dst = appendUnlessEmpty(dst, `,"change":`, e.Change)
	if e.Note != 0 {
		dst = appendQuoted(dst, `,"note":`, e.Note.String())
	}
	return append(dst, "}\n"...)
}

func appendQuoted(dst []byte, before, text string) []byte {
	dst, _ = jsontext.AppendQuote(append(dst, before...), text) // Normalize has checked the UTF-8
	return dst
}

func appendUnlessEmpty(dst []byte, before, text string) []byte {
	if text == "" {
		return dst
	}
	return appendQuoted(dst, before, text)
}

func appendValues(dst []byte, opening string, values []event.Value) []byte {
	dst = append(dst, opening...)
	comma := ""
	for _, v := range values {
		dst = append(appendQuoted(dst, comma, v.Name), ':')
		dst, comma = strconv.AppendInt(dst, v.Amount, 10), ","
	}
	return append(dst, '}')
}

func appendLabels(dst []byte, opening string, labels []event.Label) []byte {
	dst = append(dst, opening...)
	comma := ""
	for _, l := range labels {
		dst = appendQuoted(dst, comma, l.Name)
		dst, comma = appendQuoted(dst, ":", l.Text), ","
	}
	return append(dst, '}')
}
