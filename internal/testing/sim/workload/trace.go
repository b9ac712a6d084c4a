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
		Values                          map[string]json.Number
		Labels                          map[string]string
	}
	if err := json.Unmarshal(text, &line); err != nil {
		return TraceEvent{}, err
	}
	if line.Time == event.Unset {
		return TraceEvent{}, errors.New(`"time" is required`)
	}
	kind, err := event.ParseType(line.Type)
	e := event.Event{ID: line.ID, Type: kind, Tenant: line.Tenant, Sandbox: line.Sandbox, Time: line.Time}
	for name, number := range line.Values {
		amount, bad := number.Int64()
		e.Values, err = append(e.Values, event.Value{Name: name, Amount: amount}), cmp.Or(err, bad)
	}
	for name, text := range line.Labels {
		e.Labels = append(e.Labels, event.Label{Name: name, Text: text})
	}
	err = cmp.Or(err, event.CheckHost(line.Host), e.Normalize())
	return TraceEvent{Host: line.Host, Event: e}, err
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
