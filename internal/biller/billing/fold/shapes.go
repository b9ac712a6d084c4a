package fold

import (
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/ident"
	"github.com/larchpoint/plimsoll/internal/biller/billing/memory"
	"github.com/larchpoint/plimsoll/internal/biller/billing/rules"
	"github.com/larchpoint/plimsoll/internal/format/block"
	"github.com/larchpoint/plimsoll/internal/sys/prefetch"
)

// shapeSlot is what one shape of a batch resolves to.
type shapeSlot struct {
	terms   rules.Terms
	boot    rules.Boot
	down    event.Time
	change  rules.Change
	assumed bool        // it has event.AssumedLabel
	ofReap  rules.Marks // in place of marks
	marks   rules.Marks
	meters  uint16
	tenant  uint32
	form    int32 // its place in folder.forms

	home   int32        // one more than its place in the producer's tracks, or 0
	packed *packedTrack // at that place
	track  *track       // on the desk; nil until trackOf is asked

	// Where the shape's meters start in folder.kinds, and the draft and window that those are for.
	firstKind int32
	draft     *draft
	window    event.Time
}

// beginsStep reports whether a renew with the shape says something that only a step's first event can hold.
func (s *shapeSlot) beginsStep() bool { return s.change != rules.Change{} || s.down != event.Unset }

// form is what a worker has found of the shapes that have one block.Gist.Form. A fleet has few, so it seldom makes a whole shape.
type form struct {
	hash            block.Hash
	level           int
	assumed         bool
	marks, ofReap   rules.Marks
	ofWake, ofAdopt rules.Marks // in a trail

	sets  rules.Terms // which give nothing else
	until event.Time  // the table of sets keeps their numbers until then

	kinds  []uint32 // of its meters, for this window and in the table with this serial
	window event.Time
	serial uint64

	abridged abridgedForm
}

// forms is those that a worker has met lately.
type forms struct {
	all   []form
	index ident.Index // one more than a hash's place in all
	// Forms that lie together share lines of the cache.
	kinds memory.Slab[uint32]
	text  memory.Slab[byte]
}

// trim forgets them all, if they are too many for a core's cache. It is called between batches.
func (f *forms) trim() {
	const most = 4096
	if len(f.all) > most || f.all == nil {
		if clear(f.all); cap(f.all) > 2*most { // after a batch of thousands
			f.all = nil
		}
		f.all = slices.Grow(f.all[:0], 16)
		f.index.Reset(min(cap(f.all), most))
	}
}

// warm fetches the form that most likely has a hash. The tracks that pass through the cache push it out.
// It reports false if there is none.
func (f *forms) warm(hash *block.Hash) bool {
	number := f.index.Guess(uint32(hash[0]))
	if number != 0 {
		prefetch.Value(&f.all[number-1])
	}
	return number != 0
}

// formOf returns the place of a shape's form in w.forms.all.
func (w *folder) formOf(shape int) int32 {
	f, hash := &w.forms, &w.skimmer.Gists[shape].Form
	if number := f.index.Find(uint32(hash[0]), func(i int32) bool { return f.all[i].hash == *hash && f.all[i].level == w.level }).Number; number != 0 {
		return number - 1
	}
	whole := w.skimmer.Shape(shape)
	f.index.Add(uint32(hash[0]))
	f.all = append(f.all, form{
		hash: *hash, level: w.level, assumed: event.IsAssumed(whole.Labels), marks: rules.MarksOf(whole, w.level), ofReap: rules.StopMarks(event.Reap, whole),
		ofWake: rules.RereadMarks(event.Wake, whole, w.level), ofAdopt: rules.RereadMarks(event.Adopt, whole, w.level),
	})
	return int32(len(f.all) - 1)
}

// resolve fills a slot for each of a batch's shapes. None of its events is later than highest.
func (w *folder) resolve(c *event.Columns, highest event.Time) {
	gists, hasSets := w.skimmer.Gists, false
	w.shapes = slices.Grow(w.shapes[:0], len(gists))[:len(gists)]
	w.strides = slices.Grow(w.strides[:0], len(gists))[:len(gists)]
	var sizes [3]event.Value
	tracked := event.Shape{Tracked: true}
	for i := range gists {
		g, slot := &gists[i], &w.shapes[i]
		*slot = shapeSlot{} // a fuller literal would be made elsewhere, and copied
		slot.form = w.formOf(i)
		form := &w.forms.all[slot.form]
		slot.terms.Set(g.Sizes(&sizes))
		slot.assumed, slot.marks, slot.ofReap = form.assumed, form.marks, form.ofReap
		slot.down, slot.meters = g.Down, uint16(g.Meters)
		if g.Tracked() {
			tracked.Boot, tracked.Change = g.Boot, g.Change
			slot.boot, slot.change = rules.BootOf(&tracked, w.level), rules.ChangeOf(&tracked)
		}
		hasSets = hasSets || g.HasSets()
	}
	if hasSets {
		w.resolveSets(c, highest)
	}
}

// resolveSets adds the further sizes and dimensions to the terms of a batch's takes and renews. Those
// of other events get no number, so that they can leave memory with their slice.
func (w *folder) resolveSets(c *event.Columns, highest event.Time) {
	_, end := w.GrainAt(highest)
	_, endOfLeg := w.config.LegAt(highest)
	end = max(end, endOfLeg) // abridging compares the numbers of any two events in a leg
	for i, ref := range c.Refs {
		terms := &w.shapes[ref].terms
		if terms.Given&rules.SetBits != 0 || c.Types[i] != event.Renew && !c.Types[i].IsTake() {
			continue
		}
		form := &w.forms.all[w.shapes[ref].form]
		if form.until != end-1 {
			form.sets, form.until = rules.Terms{}, end-1
			w.text = form.sets.SetSets(w.skimmer.Shape(int(ref)), &w.config.Sets, form.until, w.text)
		}
		terms.Sets, terms.Given = form.sets.Sets, terms.Given|form.sets.Given
	}
}
