// Package envelope wraps rows and markers as CloudEvents in JSON, which is what webhooks and Kafka are sent.
package envelope

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"io"

	"github.com/larchpoint/plimsoll/bills"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/deliver"
	"github.com/larchpoint/plimsoll/internal/format/exactjson"
)

// The events' types.
const (
	Bill         = "plimsoll.bill"
	WindowClosed = "plimsoll.window.closed"
)

// AppendRow appends the event for a row.
func AppendRow(dst []byte, row *bills.Row) []byte {
	dst = appendAttributes(dst, Bill, row.ID, row.Tenant, row.Start)
	return append(row.AppendJSON(dst), '}')
}

// Marker returns the event for a marker. A marker that counts refused rows has an id of its own,
// so that the receiver does not drop the window's final marker as a repeat.
func Marker(marker deliver.Marker) ([]byte, error) {
	data, err := json.Marshal(marker)
	if err != nil {
		return nil, err
	}
	id := fmt.Sprintf("window-%d", int64(marker.Start))
	if marker.Refused > 0 {
		id += "-incomplete"
	}
	encoded := appendAttributes(nil, WindowClosed, id, marker.Start.String(), marker.Start)
	return append(append(encoded, data...), '}'), nil
}

// appendAttributes opens an event, up to the value of its data. The event's time is the start of
// its window, since the end of a month's last window lies in the next month.
func appendAttributes(dst []byte, kind, id, subject string, start event.Time) []byte {
	dst = append(dst, `{"specversion":"1.0","source":"plimsoll","type":"`...)
	dst = append(dst, kind...)
	dst = append(dst, `","id":"`...)
	dst = append(dst, id...)
	dst = append(dst, `","subject":`...)
	dst = exactjson.AppendString(dst, subject)
	dst = append(dst, `,"time":"`...)
	dst = append(dst, start.String()...)
	return append(dst, `","datacontenttype":"application/json","data":`...)
}

// Printer is the deliver.Receiver of a dry run. It prints each event on a line.
type Printer struct {
	out *bufio.Writer // keeps its first error, which Commit returns
}

// NewPrinter returns a Printer that writes to out.
func NewPrinter(out io.Writer) *Printer { return &Printer{out: bufio.NewWriter(out)} }

// SendRows implements deliver.Receiver.
func (p *Printer) SendRows(_ context.Context, rows []bills.Row) ([]deliver.Refusal, error) {
	for i := range rows {
		fmt.Fprintf(p.out, "%s\n", AppendRow(nil, &rows[i]))
	}
	return nil, nil
}

// Commit implements deliver.Receiver.
func (p *Printer) Commit(_ context.Context, markers []deliver.Marker, _ string) error {
	for _, marker := range markers {
		encoded, err := Marker(marker)
		if err != nil {
			return err
		}
		fmt.Fprintf(p.out, "%s\n", encoded)
	}
	return p.out.Flush()
}

// Close implements deliver.Receiver.
func (*Printer) Close() error { return nil }
