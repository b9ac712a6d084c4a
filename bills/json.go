package bills

import (
	"strconv"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/exactjson"
)

// In JSON, a sum beyond ±(2^53 − 1) is a decimal string, and an empty map is {}.

// AppendJSON appends the row as a JSON object.
func (r *Row) AppendJSON(dst []byte) []byte {
	dst = exactjson.AppendString(append(dst, `{"id":`...), r.ID)
	dst, _ = r.Start.AppendText(append(dst, `,"window_start":"`...)) // it has no error
	dst, _ = r.End.AppendText(append(dst, `","window_end":"`...))
	dst = exactjson.AppendString(append(dst, `","tenant":`...), r.Tenant)
	dst = strconv.AppendInt(append(dst, `,"part":`...), int64(r.Part), 10)
	dst = strconv.AppendInt(append(dst, `,"parts":`...), int64(r.Parts), 10)
	dst = strconv.AppendUint(append(dst, `,"events":`...), r.Events, 10)
	dst = appendLines(r.appendMembers(dst), r.Lines)
	if len(r.Adjustments) > 0 {
		text, _ := json.Marshal(r.Adjustments) // times and lines always encode
		dst = append(append(dst, `,"adjustments":`...), text...)
	}
	return append(dst, '}')
}

func appendLines(dst []byte, lines []Line) []byte {
	dst = append(dst, `,"lines":[`...)
	for i := range lines {
		if i > 0 {
			dst = append(dst, ',')
		}
		dst = lines[i].AppendJSON(dst)
	}
	return append(dst, ']')
}

// AppendJSON appends the line as a JSON object.
func (l *Line) AppendJSON(dst []byte) []byte {
	dst = exactjson.AppendObject(append(dst, `{"dimensions":`...), l.Dimensions, exactjson.AppendString)
	return append(l.appendMembers(dst), '}')
}

func (a *Amounts) appendMembers(dst []byte) []byte {
	dst = exactjson.AppendSum(append(dst, `,"running_us":`...), a.RunningUS)
	dst = exactjson.AppendSum(append(dst, `,"vcpu_milli_us":`...), a.VCPUMilliUS)
	dst = exactjson.AppendSum(append(dst, `,"memory_mib_us":`...), a.MemoryMiBUS)
	dst = exactjson.AppendSums(append(dst, `,"values":`...), a.Values)
	return exactjson.AppendSums(append(dst, `,"sizes_us":`...), a.SizesUS)
}

// MarshalJSON implements json.Marshaler.
func (r Row) MarshalJSON() ([]byte, error) { return r.AppendJSON(nil), nil }

// MarshalJSON implements json.Marshaler.
func (l Line) MarshalJSON() ([]byte, error) { return l.AppendJSON(nil), nil }

// UnmarshalJSON implements json.Unmarshaler.
func (r *Row) UnmarshalJSON(text []byte) error { return json.Unmarshal(text, r) }

// UnmarshalJSONFrom is UnmarshalJSON for version 2 of package json, which then scans the text only once.
func (r *Row) UnmarshalJSONFrom(in *jsontext.Decoder) error {
	var read struct {
		ID     string     `json:"id"`
		Start  event.Time `json:"window_start"`
		End    event.Time `json:"window_end"`
		Tenant string     `json:"tenant"`
		Part   int        `json:"part"`
		Parts  int        `json:"parts"`
		Events uint64     `json:"events"`
		jsonAmounts
		Lines       []jsonLine   `json:"lines"`
		Adjustments []Adjustment `json:"adjustments"`
	}
	if err := json.UnmarshalDecode(in, &read); err != nil {
		return err
	}
	*r = Row{ID: read.ID, Start: read.Start, End: read.End, Tenant: read.Tenant, Part: read.Part, Parts: read.Parts, Events: read.Events, Amounts: read.amounts()}
	r.Adjustments = read.Adjustments
	for i := range read.Lines {
		r.Lines = append(r.Lines, read.Lines[i].line())
	}
	return nil
}

// UnmarshalJSON implements json.Unmarshaler.
func (l *Line) UnmarshalJSON(text []byte) error {
	var read jsonLine
	if err := json.Unmarshal(text, &read); err != nil {
		return err
	}
	*l = read.line()
	return nil
}

type jsonLine struct {
	Dimensions map[string]string `json:"dimensions"`
	jsonAmounts
}

func (l *jsonLine) line() Line {
	if len(l.Dimensions) == 0 {
		return Line{Amounts: l.amounts()}
	}
	return Line{Dimensions: l.Dimensions, Amounts: l.amounts()}
}

type jsonAmounts struct {
	RunningUS   exactjson.Sum  `json:"running_us"`
	VCPUMilliUS exactjson.Sum  `json:"vcpu_milli_us"`
	MemoryMiBUS exactjson.Sum  `json:"memory_mib_us"`
	Values      exactjson.Sums `json:"values"`
	SizesUS     exactjson.Sums `json:"sizes_us"`
}

func (a *jsonAmounts) amounts() Amounts {
	return Amounts{RunningUS: a.RunningUS.Int, VCPUMilliUS: a.VCPUMilliUS.Int, MemoryMiBUS: a.MemoryMiBUS.Int, Values: a.Values, SizesUS: a.SizesUS}
}
