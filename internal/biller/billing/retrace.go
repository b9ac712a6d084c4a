package billing

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/larchpoint/plimsoll/event"
)

// InexactError says that a window depends on single events that the Book no longer has. Fold the
// events again into a new Book, whose Options have what it names.
type InexactError struct {
	// Hosts belong in Options.Verbatim. Two of their epochs overlap, or a lease was shorter than it
	// seemed, and Fold had merged their renews.
	Hosts []Host
	// Retraces belong in Options.Retraces, once they have been given their events.
	Retraces []*Retrace
}

func (e *InexactError) Error() string {
	if len(e.Hosts) == 0 {
		return fmt.Sprintf("events of %d hosts, among them %s, change a size in a closed window", len(e.Retraces), e.Retraces[0].Name)
	}
	return fmt.Sprintf("the renews of %d hosts, among them %s, are needed one by one", len(e.Hosts), e.Hosts[0].Name)
}

// Retrace collects a host's events in closed windows, for the few sandboxes whose histories are
// not enough. When an event is placed among another epoch's renews there, and gives another size,
// the next of those renews sets the size back. If a second host set its size at about that time,
// their order decides the bill, and no summary of fixed size could tell.
type Retrace struct {
	Host
	Since  event.Time // it needs the first event with a time from this on, and all after it
	Window event.Time // the one that it is for
	trails map[Key]map[event.Epoch][]trace
}

// trace is one event.
type trace struct {
	place, time event.Time
	seq         event.Seq
	terms       terms
}

// Add takes the host's next batch.
func (r *Retrace) Add(batch Batch) {
	trails := make([]map[event.Epoch][]trace, len(batch.Shapes))
	for i := range batch.Shapes {
		trails[i] = r.trails[keyOf(r.Cell, &batch.Shapes[i])]
	}
	for i, place := range placesOf(batch.Columns, nil) {
		// An event with an earlier time counts too once it follows one that raises its place.
		if trail := trails[batch.Refs[i]]; trail != nil && (batch.Times[i] >= r.Since || len(trail[batch.Epoch]) > 0) {
			t := trace{place: place, time: batch.Times[i], seq: batch.FirstSeq + event.Seq(i)}
			if covers(batch.Types[i]) {
				t.terms = termsOf(batch.Shapes[batch.Refs[i]].Sizes)
			}
			trail[batch.Epoch] = append(trail[batch.Epoch], t)
		}
	}
}

// doubt is a question for which there was no Retrace.
type doubt struct {
	Host
	key   Key
	since event.Time
}

// sharpen finds when a sandbox's vague sizes were set, if that matters to its timeline.
func (c *closer) sharpen(key Key, hosts []history) {
	for d, changes := range c.line.sizes {
		for i := range changes {
			vague := &changes[i]
			if vague.limit == (rank{}) || !slices.ContainsFunc(changes, func(other change) bool {
				return other.host != vague.host && other.amount != vague.amount && other.earliest() <= vague.at && vague.earliest() <= other.at
			}) {
				continue
			}
			set, ok := c.next(key, d, vague)
			if !ok {
				continue
			}
			if h := &hosts[findHost(hosts, vague.host)]; h.vague[d] {
				h.sizes[d].set, h.vague[d] = set, false
			}
			vague.at, vague.limit = set.place, rank{}
		}
	}
}

// next returns the event that set a vague size. Without a Retrace, it leaves a doubt.
func (c *closer) next(key Key, d int, vague *change) (first rank, ok bool) {
	host := c.book.hosts.value(vague.host)
	i := slices.IndexFunc(c.book.Retraces, func(r *Retrace) bool {
		return r.Host == host && r.Window == c.start && r.Since <= vague.after.place && r.trails[key] != nil
	})
	if i < 0 {
		c.doubts = append(c.doubts, doubt{host, key, vague.after.place})
		return first, false
	}
	first = vague.limit
	for epoch, trail := range c.book.Retraces[i].trails[key] {
		r := rank{epoch: epoch}
		pending := slices.IndexFunc(c.mine, func(s *step) bool { return s.host == vague.host && s.epoch == epoch })
		for _, t := range trail {
			if t.time >= c.start || pending >= 0 && t.seq >= c.mine[pending].seq {
				break // this and the rest were not in the history
			}
			if r.place = max(r.place, t.place); t.terms.hasSize(d) && vague.after.before(r) {
				if r.before(first) {
					first = r
				}
				break
			}
		}
	}
	return first, true
}

// inexact returns what the closers found wanting in the window at start, if anything.
func (b *Book) inexact(start event.Time) error {
	var e InexactError
	retraces := map[Host]*Retrace{}
	for _, w := range b.closers {
		e.Hosts = append(e.Hosts, w.inexact...)
		for _, d := range w.doubts {
			r := retraces[d.Host]
			if r == nil {
				r = &Retrace{Host: d.Host, Since: d.since, Window: start, trails: map[Key]map[event.Epoch][]trace{}}
				retraces[d.Host], e.Retraces = r, append(e.Retraces, r)
			}
			r.Since, r.trails[d.key] = min(r.Since, d.since), map[event.Epoch][]trace{}
		}
	}
	if len(e.Hosts)+len(e.Retraces) == 0 {
		return nil
	}
	order := func(a, b Host) int { return cmp.Or(a.Cell-b.Cell, cmp.Compare(a.Name, b.Name)) }
	slices.SortFunc(e.Hosts, order)
	slices.SortFunc(e.Retraces, func(a, b *Retrace) int { return order(a.Host, b.Host) })
	e.Hosts = slices.Compact(e.Hosts)
	return &e
}
