package cli

import (
	"bufio"
	"encoding/csv"
	"encoding/json"
	"fmt"
	"io"
	"math/big"
	"strings"

	"github.com/larchpoint/plimsoll/internal/format/exactjson"
	"github.com/larchpoint/plimsoll/internal/format/export"
)

// exactInt is a JSON number if every reader can hold it exactly, and else a decimal string.
type exactInt struct{ *big.Int }

func (n exactInt) MarshalJSON() ([]byte, error) { return exactjson.AppendSum(nil, n.Int), nil }

// encoded is a field that is JSON already.
type encoded []byte

// recordWriter prints records as CSV or as JSON Lines.
type recordWriter struct {
	out   *bufio.Writer // keeps its first error
	csv   *csv.Writer   // nil for JSON Lines
	names []string
}

func newRecordWriter(to io.Writer, jsonLines bool) *recordWriter {
	w := &recordWriter{out: bufio.NewWriter(to)}
	if !jsonLines {
		w.csv = csv.NewWriter(w.out)
	}
	return w
}

func (w *recordWriter) header(names ...string) {
	if w.names = names; w.csv != nil {
		_ = w.csv.Write(names)
	}
}

// write prints as many of the fields as there are names.
func (w *recordWriter) write(fields ...any) error {
	cells := make([]string, len(w.names))
	for i := range cells {
		if text, ok := fields[i].(encoded); ok {
			cells[i] = string(text)
		} else if text, ok := fields[i].(string); ok && w.csv != nil {
			cells[i] = export.CSVText(text)
		} else if value, ok := fields[i].(fmt.Stringer); ok && w.csv != nil {
			cells[i] = value.String()
		} else if text, err := json.Marshal(fields[i]); err == nil {
			cells[i] = string(text)
		} else {
			return err
		}
	}
	if w.csv != nil {
		return w.csv.Write(cells)
	}
	for i, name := range w.names {
		cells[i] = `"` + name + `":` + cells[i]
	}
	_, err := w.out.WriteString("{" + strings.Join(cells, ",") + "}\n")
	return err
}

func (w *recordWriter) flush() error {
	if w.csv != nil {
		w.csv.Flush()
	}
	return w.out.Flush()
}
