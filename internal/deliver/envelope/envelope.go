// Package envelope wraps rows and markers as CloudEvents in JSON, which is what webhooks and Kafka are sent.
package envelope

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"net/url"
	"strings"

	"github.com/larchpoint/plimsoll/bills"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/deliver"
	"github.com/larchpoint/plimsoll/internal/format/exactjson"
	"github.com/larchpoint/plimsoll/internal/format/export"
)

// The events' types.
const (
	Bill         = "plimsoll.bill"
	WindowClosed = "plimsoll.window.closed"
)

// AppendRow appends the event for a row.
func AppendRow(dst []byte, row *bills.Row) []byte {
	dst = appendAttributes(dst, Bill, row.ID, subjectOf(row.Tenant), row.Start)
	return append(row.AppendJSON(dst), '}')
}

// subjectOf percent-encodes the characters that CloudEvents forbids in an attribute.
func subjectOf(tenant string) string {
	if export.FitsAttribute(tenant) {
		return tenant
	}
	var subject strings.Builder
	for _, r := range tenant {
		if !export.FitsAttribute(string(r)) {
			subject.WriteString(url.PathEscape(string(r)))
		} else {
			subject.WriteRune(r)
		}
	}
	return subject.String()
}

// Marker returns the event for a marker. A marker that counts refused rows has an id of its own,
// so that the receiver does not drop the window's final marker as a repeat.
//
// If the event would pass a limit in bytes, it counts some losses, drops and passed hosts in place of listing them.
// It always lists the first of each.
func Marker(marker deliver.Marker, limit int) ([]byte, error) {
	for listed := max(len(marker.Losses), len(marker.Drops), len(marker.Passed)); ; listed /= 2 {
		if encoded, err := shortened(marker, listed); err != nil || len(encoded) <= limit || listed <= 1 {
			return encoded, err
		}
	}
}

func shortened(marker deliver.Marker, listed int) ([]byte, error) {
	losses, drops := len(marker.Losses), len(marker.Drops)
	marker.Losses, marker.Drops = marker.Losses[:min(losses, listed)], marker.Drops[:min(drops, listed)]
	if more := len(marker.Passed) - listed; more > 0 {
		marker.Passed, marker.PassedOmitted = marker.Passed[:listed], marker.PassedOmitted+more
	}
	data, err := json.Marshal(struct {
		deliver.Marker
		MoreLosses int `json:"more_losses,omitempty"`
		MoreDrops  int `json:"more_drops,omitempty"`
	}{marker, losses - len(marker.Losses), drops - len(marker.Drops)})
	if err != nil {
		return nil, err
	}
	id := fmt.Sprintf("%swindow-%d", marker.IDPrefix, int64(marker.Start))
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
		encoded, err := Marker(marker, math.MaxInt)
		if err != nil {
			return err
		}
		fmt.Fprintf(p.out, "%s\n", encoded)
	}
	return p.out.Flush()
}

// Close implements deliver.Receiver.
func (*Printer) Close() error { return nil }
