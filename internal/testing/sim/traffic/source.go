package traffic

import (
	"cmp"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/testing/sim/workload"
)

// Source is one host's live load: generated, or its part of a trace or of the stories.
type Source struct {
	arrivals *Arrivals // nil if the events are listed
	listed   []listed
	due, end time.Duration
}

// listed is an event that is known beforehand. Its times count from the start of live load.
type listed struct {
	due    time.Duration
	dated  bool          // the daemon gives its time
	at     time.Duration // that time, on the host's clock
	repeat bool
	event.Event
}

// Sources returns a source for each of the hosts, at its first event.
func Sources(w *workload.Workload, hosts []workload.Host) ([]*Source, error) {
	sources := make([]*Source, len(hosts))
	for i, h := range hosts {
		if sources[i] = (&Source{}); !w.SharesSandboxes() {
			sources[i].arrivals = Live(w, h)
		}
	}
	if w.Scripted() {
		listStories(w, hosts, sources)
	} else if err := listTrace(w, hosts, sources); err != nil {
		return nil, err
	}
	for i, s := range sources {
		var from time.Duration
		from, s.end = w.Service(hosts[i])
		s.load()
		s.Skip(from)
	}
	return sources, nil
}

func listTrace(w *workload.Workload, hosts []workload.Host, sources []*Source) error {
	if w.Trace == "" {
		return nil
	}
	byName := map[string]*Source{}
	for i, h := range hosts {
		byName[h.Name] = sources[i]
	}
	return w.ReadTrace(func(e workload.TraceEvent) {
		if s := byName[e.Host]; s != nil {
			s.listed = append(s.listed, listed{due: e.At, Event: e.Event})
		}
	})
}

func listStories(w *workload.Workload, hosts []workload.Host, sources []*Source) {
	places := map[int]int{}
	for i, h := range hosts {
		places[h.Index] = i
	}
	for start, story := range w.Stories() {
		for _, act := range story.Acts {
			if i, here := places[act.Host]; here {
				at := start + act.At + hosts[i].Skew.Truncate(time.Microsecond)
				sources[i].listed = append(sources[i].listed, listed{start + act.Due, true, at, act.Repeat, act.Event})
			}
		}
	}
	for _, s := range sources {
		slices.SortStableFunc(s.listed, func(a, b listed) int { return cmp.Compare(a.due, b.due) })
	}
}

func (s *Source) load() {
	s.due = s.end
	if s.arrivals != nil {
		if at, ok := s.arrivals.Next(); ok {
			s.due = at
		}
	} else if len(s.listed) > 0 {
		s.due = s.listed[0].due
	}
}

// Due is when the next event is due, or false if there is none.
func (s *Source) Due() (time.Duration, bool) { return s.due, s.due < s.end }

// Take makes e the event that is due. Live load starts at origin.
func (s *Source) Take(lifecycle *Host, origin event.Time, e *event.Event) {
	if s.arrivals != nil {
		lifecycle.grow(s.due)
		lifecycle.Next(origin.Add(s.due), e)
	} else {
		next := s.listed[0]
		*e, s.listed = next.Event, s.listed[1:]
		if next.dated {
			e.Time = origin.Add(next.at)
		}
	}
	s.load()
}

// Skip passes over the events that are due before until, and returns their number, less repeats.
func (s *Source) Skip(until time.Duration) (n uint64) {
	for ; s.due < min(until, s.end); s.load() {
		if s.arrivals != nil || !s.listed[0].repeat {
			n++
		}
		if s.arrivals == nil {
			s.listed = s.listed[1:]
		}
	}
	return n
}
