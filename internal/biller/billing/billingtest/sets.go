package billingtest

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/larchpoint/plimsoll/event"
)

// WithSets gives further sizes and dimensions to a history's events. A sandbox's events mostly restate its sets or
// leave them out, and sometimes replace or clear one. The seed picks how often, and how many different sets there are.
func (h History) WithSets(seed uint64) History {
	r := rand.New(rand.NewPCG(seed, 41))
	changes, omissions, regions := pick(r, 0.02, 0.1, 0.5), pick(r, 0, 0.1, 0.5, 0.95), pick(r, 2, 4, 1000)
	from := Start + pick(r, 0, 0, (h.End-Start)/2) // a fleet may begin to give sets when its biller has a past
	given := map[Name]*event.Event{}
	h.Journals = slices.Clone(h.Journals)
	for i := range h.Journals {
		j := &h.Journals[i]
		j.Events, j.Level2From = slices.Clone(j.Events), 1
		for k := range j.Events {
			e := &j.Events[k]
			name := Name{e.Tenant, e.Sandbox}
			if given[name] == nil || r.Float64() < changes {
				given[name] = &event.Event{Sizes: someSizes(r), Dimensions: someDimensions(r, regions)}
			}
			if e.Type == event.Note || e.Time < from {
				continue
			}
			if r.Float64() >= omissions {
				e.Dimensions = given[name].Dimensions
			}
			if r.Float64() >= omissions && (e.Type == event.Renew || e.Type.IsTake()) {
				e.Sizes = given[name].Sizes
			}
		}
	}
	return h
}

func someSizes(r *rand.Rand) []event.Value {
	sizes := []event.Value{{Name: "disk\x00\\gib", Amount: pick[int64](r, 100, 100, math.MaxInt64)}, {Name: "gpu", Amount: pick[int64](r, 0, 1, 8)}}
	return slices.DeleteFunc(sizes, func(event.Value) bool { return r.IntN(3) == 0 })
}

func someDimensions(r *rand.Rand, regions int) []event.Label {
	dimensions := []event.Label{{Name: "gpu_type", Text: pick(r, "h100", "", "\x00\\0\\u0000\"é")}, {Name: "region", Text: fmt.Sprint("r", r.IntN(regions))}}
	return slices.DeleteFunc(dimensions, func(event.Label) bool { return r.IntN(3) == 0 })
}
