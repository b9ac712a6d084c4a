package journal

import (
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/retime"
	"github.com/larchpoint/plimsoll/internal/agent/journal/running"
	"github.com/larchpoint/plimsoll/internal/agent/journal/stamp"
	"github.com/larchpoint/plimsoll/internal/agent/journal/tails"
	"github.com/larchpoint/plimsoll/internal/agent/journal/trackerid"
	"github.com/larchpoint/plimsoll/internal/agent/journal/wal"
)

const (
	// maxLaterSegments bounds the time for which a lookup holds appends up.
	maxLaterSegments = 24
	maxLaterStrides  = 4096
	maxLaterTimes    = 200_000 // in all, which bounds its memory
)

// Later is what has overtaken an event: its sandbox's renews and assumed takes with later times.
type Later struct {
	Strides []tails.Stride `json:"strides"`           // in order
	LeaseMS int64          `json:"lease_ms,omitzero"` // the longest that they give
	Taken   bool           `json:"taken,omitzero"`    // some is a take
}

// overtakers gathers a Later.
type overtakers struct {
	Later
	found      *Found
	after      tails.FoundTime
	times      []tails.FoundTime
	terms      trackerid.Terms
	isNew      bool // the event is new, or a later one of the request is
	outOfOrder bool // a real take or stop follows the event
}

// findLater fills in Found.Later if the segments show all that is later. It is for each sandbox's last event that is
// saved, if its repairs may not be, and otherwise for its first that is new. Saved meters are passed over.
func (j *Journal) findLater(events Events, found []Found, at stamp.Reading) {
	asked, earliest := map[running.Name]*overtakers{}, tails.FoundTime{Time: event.MaxTime}
	for i, e := range events.All() {
		if !e.Type.IsLifecycle() {
			continue
		}
		f, name := &found[i], running.NameOf(e)
		if o := asked[name]; o != nil && !f.Known {
			o.isNew = o.isNew || !f.TooOld
		} else if o != nil && (e.Type != event.Renew || !o.isNew && !trackerid.TermsOf(e).SameSize(o.terms)) { // a meter can overtake a change
			delete(asked, name)
		}
		if f.TooOld || asked[name] != nil || f.Known && !j.sandboxes.MayNeedRepairs(name, e) || !at.Blind && !j.mayHaveLater(name, f.Time) {
			continue
		}
		asked[running.OwnName(e)] = &overtakers{found: f, isNew: !f.Known, terms: trackerid.TermsOf(e), after: tails.FoundTime{Time: f.Time, BeforeBoot: f.BeforeBoot}}
	}
	for _, o := range asked {
		if o.after.Compare(earliest) < 0 {
			earliest = o.after
		}
	}
	times := 0
	gather := func(r *wal.Record, c *event.Columns) {
		if times <= maxLaterTimes {
			times += j.gatherLater(asked, r, c, at)
		}
	}
	if len(asked) == 0 || !j.walkBack(earliest, at, gather) || times > maxLaterTimes {
		return
	}
	for _, o := range asked {
		if o.Strides = tails.StridesOf(o.times); !o.outOfOrder && len(o.Strides) > 0 && len(o.Strides) <= maxLaterStrides {
			o.found.Later = &o.Later
		}
	}
}

func (j *Journal) mayHaveLater(name running.Name, t event.Time) bool {
	if latest := j.sandboxes.Latest(name); latest != event.Unset {
		return latest > t || j.clocks.Pending()
	}
	return j.sandboxes.Incomplete() && j.sandboxes.LastEvent > t
}

// walkBack visits the records of the newest segments, until one has nothing after a time. It reports whether it got that far.
func (j *Journal) walkBack(to tails.FoundTime, at stamp.Reading, visit func(*wal.Record, *event.Columns)) (whole bool) {
	read := 0
	for _, s := range slices.Backward(j.log.Segments()) {
		if s.Events() == 0 {
			continue
		} else if read++; s.Bytes() == 0 || read > maxLaterSegments {
			return whole
		}
		records, err := j.log.PeekRecords(s)
		if err != nil {
			return false
		}
		later, damaged := false, false
		whole = false
		err = j.log.Walk(s, records, 0, func(r *wal.Record, c *event.Columns) error {
			if damaged = damaged || c == nil; c != nil {
				later = later || j.foundTimeOf(r, slices.Max(c.Times), at).Compare(to) > 0
				whole = whole || j.foundTimeOf(r, c.Times[0], at).Compare(to) <= 0
				visit(r, c)
			}
			return nil
		})
		if err != nil || damaged || !later {
			return err == nil && !damaged
		}
	}
	return true
}

// foundTimeOf takes a time by the clock of a record.
func (j *Journal) foundTimeOf(r *wal.Record, t event.Time, at stamp.Reading) tails.FoundTime {
	rebooted := at.Blind && j.sandboxes.Down().Time != event.Unset
	p, by := j.clocks.ClockOf(r.BlindFrom)
	if p == nil {
		return tails.FoundTime{Time: t, BeforeBoot: rebooted}
	}
	d := stamp.Dating{CallerClock: by, Given: t}
	present := j.clocks.ByPresentClock(d, at)
	if rebooted && (by.Doubt == stamp.ReadElsewhere || by.Doubt == stamp.ReadNear && present < at.Time.Add(-at.Boot)) || j.isJustBeforeBoot(t, present, at) { // no clock of this boot gave it
		return tails.FoundTime{Time: t, BeforeBoot: true}
	}
	return tails.FoundTime{Time: present, BeforeBoot: rebooted && !j.clocks.OfThisBoot(d, at)}
}

// gatherLater returns how many times it has added.
func (j *Journal) gatherLater(asked map[running.Name]*overtakers, r *wal.Record, c *event.Columns, at stamp.Reading) (added int) {
	if !slices.ContainsFunc(c.Shapes, func(s event.Shape) bool { return asked[running.Name{Tenant: s.Tenant, Sandbox: s.Sandbox}] != nil }) {
		return 0
	}
	unchecked, _ := j.clocks.ClockOf(r.BlindFrom)
	for _, e := range c.All() {
		o, t := asked[running.NameOf(e)], retime.Billed(e)
		if o == nil || !e.Type.IsLifecycle() {
			continue
		} else if unchecked != nil {
			t = e.FirstTime()
		}
		switch when := j.foundTimeOf(r, t, at); {
		case when.Compare(o.after) <= 0:
		case e.Type != event.Renew && !event.IsAssumed(e.Labels):
			o.outOfOrder = true
		case !running.Stops(e.Type):
			added++
			o.times, o.Taken = append(o.times, when), o.Taken || e.Type != event.Renew
			if i := slices.IndexFunc(e.Values, func(v event.Value) bool { return v.Name == event.LeaseMS }); i >= 0 {
				o.LeaseMS = max(o.LeaseMS, e.Values[i].Amount)
			}
		}
	}
	return added
}
