package workload

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/event"
)

// maxTraceLine leaves room for the largest event with every byte escaped.
const maxTraceLine = 8 * event.MaxBytes

// TraceEvent is one line of a trace. The event has no time: it is due At after the first one.
type TraceEvent struct {
	Host string
	At   time.Duration
	event.Event
}

// ReadTrace calls visit for each event of the workload's trace.
func (w *Workload) ReadTrace(visit func(TraceEvent)) error {
	file, err := os.Open(w.Trace)
	if err != nil {
		return err
	}
	defer file.Close()
	lines := bufio.NewScanner(file)
	lines.Buffer(nil, maxTraceLine)
	var first, last event.Time
	for number := 1; lines.Scan(); number++ {
		if len(bytes.TrimSpace(lines.Bytes())) == 0 {
			continue
		}
		e, err := parseTraceLine(lines.Bytes())
		if err == nil && e.Time < last {
			err = errors.New("the trace is not sorted by time")
		}
		if err != nil {
			return fmt.Errorf("%s:%d: %w", w.Trace, number, err)
		}
		first, last = cmp.Or(first, e.Time), e.Time
		e.At, e.Time = e.Time.Sub(first), event.Unset
		visit(e)
	}
	return lines.Err()
}

// parseTraceLine ignores other fields, so that what `read` prints can be replayed.
func parseTraceLine(text []byte) (TraceEvent, error) {
	var line struct {
		Host, ID, Type, Tenant, Sandbox string
		Time                            event.Time
		Values, Sizes                   map[string]json.Number
		Labels, Dimensions              map[string]string
		Boot                            *string
		Change, Note                    string
	}
	if err := json.Unmarshal(text, &line); err != nil {
		return TraceEvent{}, err
	}
	if line.Time == event.Unset {
		return TraceEvent{}, errors.New(`"time" is required`)
	}
	kind, err := event.ParseType(line.Type)
	e := event.Event{ID: line.ID, Type: kind, Tenant: line.Tenant, Sandbox: line.Sandbox, Time: line.Time}
	e.Labels, e.Dimensions = labelsOf(line.Labels), labelsOf(line.Dimensions)
	e.Tracked, e.Change = line.Boot != nil, line.Change // the journal that replays the event fills in its own boot
	var badValue, badSize, badNote error
	e.Values, badValue = valuesOf(line.Values)
	e.Sizes, badSize = valuesOf(line.Sizes)
	if line.Note != "" {
		e.Note, badNote = event.ParseNoteKind(line.Note)
	}
	err = cmp.Or(err, badValue, badSize, badNote)
	if err == nil {
		err = event.CheckHost(line.Host)
	}
	if err == nil {
		err = e.Normalize()
	}
	return TraceEvent{Host: line.Host, Event: e}, err
}

// valuesOf returns nil only for a nil map, since an empty set of sizes differs from none.
func valuesOf(numbers map[string]json.Number) ([]event.Value, error) {
	if numbers == nil {
		return nil, nil
	}
	values := []event.Value{}
	for name, number := range numbers {
		amount, err := number.Int64()
		if err != nil {
			return nil, err
		}
		values = append(values, event.Value{Name: name, Amount: amount})
	}
	return values, nil
}

// labelsOf returns nil only for a nil map.
func labelsOf(texts map[string]string) []event.Label {
	if texts == nil {
		return nil
	}
	labels := []event.Label{}
	for name, text := range texts {
		labels = append(labels, event.Label{Name: name, Text: text})
	}
	return labels
}

// scanTrace takes the hosts from the trace, and the duration if none is given.
func (w *Workload) scanTrace(dir string) (err error) {
	if !filepath.IsAbs(w.Trace) {
		if w.Trace, err = filepath.Abs(filepath.Join(dir, w.Trace)); err != nil {
			return err
		}
	}
	hosts, length := map[string]bool{}, time.Duration(0)
	if err := w.ReadTrace(func(e TraceEvent) { hosts[e.Host], length = true, e.At }); err != nil {
		return err
	}
	if len(hosts) == 0 {
		return fmt.Errorf("%s has no events", w.Trace)
	}
	w.TraceHosts, w.Hosts = slices.Sorted(maps.Keys(hosts)), len(hosts)
	w.Duration = cmp.Or(w.Duration, length+time.Millisecond)
	return nil
}
