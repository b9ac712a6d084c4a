package main

import (
	"cmp"
	"encoding/json"
	"maps"
	"math/big"
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/rules"
)

// usage is exact sums, each of which is one amount on one line.
type usage map[item]*big.Int

type item struct {
	tenant, dimensions string // the dimensions are a JSON object
	field, name        string // name is that of a further size or a meter
}

func (u usage) add(i item, amount *big.Int, times int64) {
	sum := new(big.Int).Mul(amount, big.NewInt(times))
	u[i] = sum.Add(sum, cmp.Or(u[i], new(big.Int)))
}

// addSandbox adds what one name has used before a time, going by its events from before that time.
func (u usage) addSandbox(tenant string, events []rules.Event, end event.Time) {
	events = slices.DeleteFunc(slices.Clone(events), func(e rules.Event) bool { return e.Time >= end })
	for _, stay := range rules.Stays(events) {
		for _, charge := range stay.Charges {
			u.addCharge(tenant, charge, end)
		}
	}
	for i := range events {
		u.addMeters(&events[i])
	}
}

func (u usage) addCharge(tenant string, c rules.Charge, end event.Time) {
	micros, dimensions := big.NewInt(int64(max(min(c.To, end)-c.From, 0))), object(c.Dimensions)
	u.add(item{tenant, dimensions, "running_us", ""}, micros, 1)
	u.add(item{tenant, dimensions, "vcpu_milli_us", ""}, micros, c.VCPUMilli)
	u.add(item{tenant, dimensions, "memory_mib_us", ""}, micros, c.MemoryMiB)
	for name, size := range c.Sizes {
		u.add(item{tenant, dimensions, "sizes_us", name}, micros, size)
	}
}

// addMeters adds an event's meters, under that event's own dimensions.
func (u usage) addMeters(e *rules.Event) {
	dimensions := map[string]string{}
	for _, d := range e.Dimensions {
		dimensions[d.Name] = d.Text
	}
	for _, v := range e.Values {
		if !event.IsSize(v.Name) {
			u.add(item{e.Tenant, object(dimensions), "values", v.Name}, big.NewInt(v.Amount), 1)
		}
	}
}

func object(dimensions map[string]string) string {
	if len(dimensions) == 0 {
		return "{}"
	}
	text, _ := json.Marshal(dimensions) // a map of strings always can be
	return string(text)
}

func (u usage) minus(other usage) usage {
	difference := maps.Clone(u)
	for i, amount := range other {
		difference.add(i, amount, -1)
	}
	maps.DeleteFunc(difference, func(_ item, amount *big.Int) bool { return amount.Sign() == 0 })
	return difference
}

// exact is an integer that no JSON reader rounds: beyond ±(2^53 − 1) it is a decimal string.
type exact struct{ big.Int }

func (n *exact) MarshalJSON() ([]byte, error) {
	if n.BitLen() > 53 {
		return json.Marshal(n.String())
	}
	return n.Int.MarshalJSON()
}

type line struct {
	Start       event.Time        `json:"window_start"`
	End         event.Time        `json:"window_end"`
	Tenant      string            `json:"tenant"`
	Dimensions  json.RawMessage   `json:"dimensions"`
	RunningUS   exact             `json:"running_us"`
	VCPUMilliUS exact             `json:"vcpu_milli_us"`
	MemoryMiBUS exact             `json:"memory_mib_us"`
	Values      map[string]*exact `json:"values"`
	SizesUS     map[string]*exact `json:"sizes_us"`
}

// lines returns one for each tenant and set of dimensions, in order.
func (u usage) lines() []*line {
	found := map[[2]string]*line{}
	for i, amount := range u {
		key := [2]string{i.tenant, i.dimensions}
		if found[key] == nil {
			found[key] = &line{Tenant: i.tenant, Dimensions: []byte(i.dimensions), Values: map[string]*exact{}, SizesUS: map[string]*exact{}}
		}
		found[key].set(i, amount)
	}
	return slices.SortedFunc(maps.Values(found), func(a, b *line) int {
		return cmp.Or(cmp.Compare(a.Tenant, b.Tenant), slices.Compare(a.Dimensions, b.Dimensions))
	})
}

func (l *line) set(i item, amount *big.Int) {
	switch i.field {
	case "running_us":
		l.RunningUS.Set(amount)
	case "vcpu_milli_us":
		l.VCPUMilliUS.Set(amount)
	case "memory_mib_us":
		l.MemoryMiBUS.Set(amount)
	case "sizes_us":
		l.SizesUS[i.name] = &exact{*amount}
	case "values":
		l.Values[i.name] = &exact{*amount}
	}
}
