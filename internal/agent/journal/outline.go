package journal

import (
	"encoding/binary"
	"slices"
	"unique"

	"github.com/zeebo/xxh3"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/runs"
)

// Each welcome of a recovered cell asks several times which events are earlier than something. A closed segment keeps
// its answers, so that the next welcome goes on where the last step ended. A rewrite drops them with the rest of it.

// maxAnswers is how many a segment keeps. Any more count against no step, so a question that keeps changing still ends.
const maxAnswers = 16

// question asks for the events that are before their tenant's time. None of those times is after latest.
type question struct {
	latest event.Time
	timeOf func(tenant string) event.Time
}

func earlierThan(t event.Time) question { return question{t, func(string) event.Time { return t }} }

// outline is what decoding all of a segment has shown.
type outline struct {
	earliest, latest event.Time
	tenants          []unique.Handle[string]
	answers          map[xxh3.Uint128]runs.Ranges
	damaged          bool // an event that cannot be read now may be later, so no answer would last
}

// key is the same for questions that differ only beyond the segment's times and tenants.
func (o *outline) key(q question) xxh3.Uint128 {
	var times []byte
	for _, tenant := range o.tenants {
		times = binary.LittleEndian.AppendUint64(times, uint64(min(max(q.timeOf(tenant.Value()), o.earliest), o.latest+1)))
	}
	return xxh3.Hash128(times)
}

// outlined returns the segment's outline, which a view of it shares.
func (s *segment) outlined() *outline {
	if s.outline == nil {
		s.outline = new(outline)
	}
	return s.outline
}

// ask returns those of some events that are readable and answer a question. It works in steps.
func (l *eventLog) ask(among runs.Ranges, q question) (found runs.Ranges, err error) {
	for _, s := range l.having(among) {
		some, err := l.askSegment(s, among.Before(0), q)
		if err != nil {
			return nil, err
		}
		for _, r := range some {
			found.Add(r.After, r.Through)
		}
	}
	return found.Within(among), nil
}

// askSegment may leave out the events up to seq.
func (l *eventLog) askSegment(s *segment, seq event.Seq, q question) (found runs.Ranges, err error) {
	o := s.outlined()
	if found, known := o.answers[o.key(q)]; known {
		return found, nil
	}
	records, err := l.records(s, seq)
	mayHave := func(r record) bool { return r.earliest < q.latest }
	if err != nil || !slices.ContainsFunc(records, mayHave) {
		return nil, err
	}
	keep := s != l.active() && s.start.Seq >= seq && len(o.answers) < maxAnswers && !o.damaged
	var wanted runs.Ranges
	for _, r := range records {
		if keep || mayHave(r) {
			wanted.Add(r.first-1, r.last())
		}
	}
	if keep {
		if err := l.step.spend(); err != nil {
			return nil, err
		}
	}
	seen, listed := outline{earliest: event.MaxTime, answers: o.answers}, map[unique.Handle[string]]bool{}
	err = l.walkAmong(wanted, func(r *record, c *event.Columns) error {
		if c == nil {
			keep, o.damaged = false, true
			return nil
		}
		limits := make([]event.Time, len(c.Shapes))
		for i := range c.Shapes {
			tenant := unique.Make(c.Shapes[i].Tenant)
			if limits[i] = q.timeOf(tenant.Value()); !listed[tenant] {
				listed[tenant], seen.tenants = true, append(seen.tenants, tenant)
			}
		}
		for i, t := range c.Times {
			if seen.earliest, seen.latest = min(seen.earliest, t), max(seen.latest, t); t < limits[c.Refs[i]] {
				found.Add(r.first-1+event.Seq(i), r.first+event.Seq(i))
			}
		}
		return nil
	})
	if err == nil && keep {
		if *o = seen; o.answers == nil {
			o.answers = map[xxh3.Uint128]runs.Ranges{}
		}
		o.answers[o.key(q)] = found
	}
	return found, err
}
