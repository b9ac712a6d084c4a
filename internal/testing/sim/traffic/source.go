package traffic

import (
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/testing/sim/workload"
)

// Source is one host's live load: generated, or its part of a trace.
type Source struct {
	arrivals *Arrivals // nil for a trace
	trace    []workload.TraceEvent
	due, end time.Duration
}

// Sources returns a source for each of the hosts, at its first event.
func Sources(w *workload.Workload, hosts []workload.Host) ([]*Source, error) {
	sources, byName := make([]*Source, len(hosts)), map[string]*Source{}
	for i, h := range hosts {
		if sources[i] = (&Source{}); w.Trace == "" {
			sources[i].arrivals = Live(w, h)
		}
		byName[h.Name] = sources[i]
	}
	if w.Trace != "" {
		err := w.ReadTrace(func(e workload.TraceEvent) {
			if s := byName[e.Host]; s != nil {
				s.trace = append(s.trace, e)
			}
		})
		if err != nil {
			return nil, err
		}
	}
	for i, s := range sources {
		var from time.Duration
		from, s.end = w.Service(hosts[i])
		s.load()
		s.Skip(from)
	}
	return sources, nil
}

func (s *Source) load() {
	s.due = s.end
	if s.arrivals != nil {
		if at, ok := s.arrivals.Next(); ok {
			s.due = at
		}
	} else if len(s.trace) > 0 {
		s.due = s.trace[0].At
	}
}

// Due is when the next event is due, or false if there is none.
func (s *Source) Due() (time.Duration, bool) { return s.due, s.due < s.end }

// Take makes e the event that is due. Live load starts at origin.
func (s *Source) Take(lifecycle *Host, origin event.Time, e *event.Event) {
	if s.arrivals != nil {
		lifecycle.Next(origin.Add(s.due), e)
	} else {
		*e, s.trace = s.trace[0].Event, s.trace[1:]
	}
	s.load()
}

// Skip passes over the events that are due before until, and returns their number.
func (s *Source) Skip(until time.Duration) (n uint64) {
	for ; s.due < min(until, s.end); s.load() {
		if n++; s.arrivals == nil {
			s.trace = s.trace[1:]
		}
	}
	return n
}
