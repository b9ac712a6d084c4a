package wal

import (
	"encoding/binary"
	"slices"
	"unique"

	"github.com/zeebo/xxh3"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/runs"
)

// Each welcome of a recovered cell asks several times which events are earlier than something. A closed segment keeps
// its answers, so that the next welcome goes on where the last step ended. A rewrite of the segment drops its answers.

// maxAnswers is how many answers a segment keeps. A further question counts against no step, so that a caller whose
// question keeps changing still finishes.
const maxAnswers = 16

// Question asks for the events that are earlier than the time which TimeOf gives for their tenant. No such time may be
// after Latest.
type Question struct {
	Latest event.Time
	TimeOf func(tenant string) event.Time
}

// EarlierThan asks for the events of any tenant that are earlier than t.
func EarlierThan(t event.Time) Question { return Question{t, func(string) event.Time { return t }} }

// outline is what decoding all of a segment has shown.
type outline struct {
	earliest, latest event.Time
	tenants          []unique.Handle[string]
	answers          map[xxh3.Uint128]runs.Ranges
	damaged          bool // an event that cannot be read now may be later, so no answer would last
}

// key is the same for questions that differ only beyond the segment's times and tenants.
func (o *outline) key(q Question) xxh3.Uint128 {
	var times []byte
	for _, tenant := range o.tenants {
		times = binary.LittleEndian.AppendUint64(times, uint64(min(max(q.TimeOf(tenant.Value()), o.earliest), o.latest+1)))
	}
	return xxh3.Hash128(times)
}

// outlined returns the segment's outline, which any View of the segment shares.
func (s *Segment) outlined() *outline {
	if s.outline == nil {
		s.outline = new(outline)
	}
	return s.outline
}

// Ask returns the events in among that are readable and answer a question. It can return ErrSurveying.
func (l *Log) Ask(among runs.Ranges, q Question) (found runs.Ranges, err error) {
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

// askSegment is Ask for one segment. Its answer may leave out the events up to seq.
func (l *Log) askSegment(s *Segment, seq event.Seq, q Question) (found runs.Ranges, err error) {
	o := s.outlined()
	if found, known := o.answers[o.key(q)]; known {
		return found, nil
	}
	records, err := l.Records(s, seq)
	mayHave := func(r Record) bool { return r.Earliest < q.Latest }
	if err != nil || !slices.ContainsFunc(records, mayHave) {
		return nil, err
	}
	keep := s != l.Active() && s.start.Seq >= seq && len(o.answers) < maxAnswers && !o.damaged
	var wanted runs.Ranges
	for _, r := range records {
		if keep || mayHave(r) {
			wanted.Add(r.First-1, r.Last())
		}
	}
	if keep {
		if err := l.step.spend(); err != nil {
			return nil, err
		}
	}
	seen, listed := outline{earliest: event.MaxTime, answers: o.answers}, map[unique.Handle[string]]bool{}
	err = l.WalkAmong(wanted, func(r *Record, c *event.Columns) error {
		if c == nil {
			keep, o.damaged = false, true
			return nil
		}
		limits := make([]event.Time, len(c.Shapes))
		for i := range c.Shapes {
			tenant := unique.Make(c.Shapes[i].Tenant)
			if limits[i] = q.TimeOf(tenant.Value()); !listed[tenant] {
				listed[tenant], seen.tenants = true, append(seen.tenants, tenant)
			}
		}
		for i, t := range c.Times {
			if seen.earliest, seen.latest = min(seen.earliest, t), max(seen.latest, t); t < limits[c.Refs[i]] {
				found.Add(r.First-1+event.Seq(i), r.First+event.Seq(i))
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
