package traffic

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/testing/sim/workload"
)

// This file generates what a price list uses: dimensions, further sizes and usage events.

var (
	dimensionNames = []string{"region", "gpu_type", "tier", "os", "zone", "arch", "network", "storage"}
	sizeNames      = []string{"disk_gib", "gpu", "ip", "iops", "swap_gib", "volume", "port", "tpu"}
	meterNames     = []string{"egress_bytes", "tokens"}
	// dimensionWeights are the shares of a dimension's eight values, which fall as 1/rank.
	dimensionWeights = []int{24, 12, 8, 6, 5, 4, 3, 3}
)

const (
	metersPerChunk = 64
	// One usage event in so many has no dimensions, so that its line is not its sandbox's.
	bareUsageOneIn = 8
	// usageTries is how many slots are drawn in search of a running sandbox.
	usageTries = 4
)

// terms is what a sandbox's dimensions and further sizes are drawn from.
type terms struct {
	sizeNames  []string        // in order
	dimensions [][]event.Label // in order of name; each value is repeated by its weight
}

func newTerms(w *workload.Workload) terms {
	t := terms{sizeNames: slices.Sorted(slices.Values(sizeNames[:w.Sizes]))}
	for _, name := range slices.Sorted(slices.Values(dimensionNames[:w.Dimensions])) {
		var choices []event.Label
		for i, weight := range dimensionWeights {
			value := []event.Label{{Name: name, Text: fmt.Sprint(name, "-", i)}}
			choices = append(choices, slices.Repeat(value, weight)...)
		}
		t.dimensions = append(t.dimensions, choices)
	}
	return t
}

func (t terms) drawSizes(random *rand.Rand) (sizes []event.Value) {
	for _, name := range t.sizeNames {
		sizes = append(sizes, event.Value{Name: name, Amount: 1 << random.IntN(8)})
	}
	return sizes
}

func (t terms) drawDimensions(random *rand.Rand) (dimensions []event.Label) {
	dimensions = slices.Grow(dimensions, len(t.dimensions))
	for _, choices := range t.dimensions {
		dimensions = append(dimensions, choices[random.IntN(len(choices))])
	}
	return dimensions
}

// nextUsage makes e a usage event of a running sandbox, and reports whether it found such a sandbox.
func (h *Host) nextUsage(e *event.Event) bool {
	for range usageTries {
		s := &h.slots[h.random.IntN(len(h.slots))]
		if s.name == "" || s.asleep {
			continue
		}
		*e = event.Event{Type: event.Usage, Tenant: s.tenant, Sandbox: s.name, Values: h.drawMeter(), Labels: s.labels}
		if h.random.IntN(bareUsageOneIn) > 0 {
			e.Dimensions = s.dimensions
		}
		return true
	}
	return false
}

func (h *Host) drawMeter() []event.Value {
	if len(h.meters) == 0 {
		h.meters = make([]event.Value, metersPerChunk)
	}
	meter := h.meters[:1:1]
	h.meters = h.meters[1:]
	meter[0] = event.Value{Name: meterNames[h.random.IntN(len(meterNames))], Amount: 1 + int64(2000*h.random.ExpFloat64())}
	return meter
}
