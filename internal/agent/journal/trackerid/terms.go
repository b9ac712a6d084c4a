package trackerid

import (
	"github.com/larchpoint/plimsoll/event"
)

// IsMeter reports whether a value is an amount used, and not a lease or a size.
func IsMeter(v event.Value) bool {
	return v.Name != event.LeaseMS && v.Name != event.VCPUMilli && v.Name != event.MemoryMiB
}

// Terms is the lease and the size that a take or renew gives.
type Terms struct {
	LeaseMS   int64 `json:"lease_ms,omitzero"`
	MemoryMiB int64 `json:"memory_mib,omitzero"`
	VCPUMilli int64 `json:"vcpu_milli,omitzero"`
}

// TermsOf returns an event's terms, with zero for any that it does not give.
func TermsOf(e *event.Event) (t Terms) {
	for _, v := range e.Values {
		switch v.Name {
		case event.LeaseMS:
			t.LeaseMS = v.Amount
		case event.MemoryMiB:
			t.MemoryMiB = v.Amount
		case event.VCPUMilli:
			t.VCPUMilli = v.Amount
		}
	}
	return t
}
