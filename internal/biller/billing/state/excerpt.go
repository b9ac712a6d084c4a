package state

import (
	"encoding/binary"

	"github.com/larchpoint/plimsoll/internal/biller/billing/history"
	"github.com/larchpoint/plimsoll/internal/biller/billing/ident"
	"github.com/larchpoint/plimsoll/internal/biller/billing/rules"
	"github.com/larchpoint/plimsoll/internal/biller/billing/tags"
)

// CopyTo gives an empty Store with the same Names all that it needs to bill some tenants. It changes nothing of st.
// The copies are not prepaid, so it shows a function each sandbox that is. Those calls may overlap.
func (st *Store) CopyTo(to *Store, wanted *tags.Wanted, prepaid func(Packed)) error {
	const nanosPerSandbox = 1
	to.Runs, to.Forgetting = st.Runs, st.Forgetting
	for i := range st.Unnamed.Sandboxes {
		if sb := &st.Unnamed.Sandboxes[i]; wanted.Has(sb.Tenant) {
			to.Unnamed.Add(sb)
		}
	}
	_, held := st.Stowed()
	return st.Pool.Do(ident.Shards, held*nanosPerSandbox+int(st.StowedBytes()), func(_, i int) error {
		from := &st.Shards[i]
		to.Departures[i] = st.Departures[i].clone()
		if from.stowed.mayHave(wanted) {
			from = from.Clone()
			if err := st.Fetch(from); err != nil {
				return err
			}
		}
		from.copyTo(&to.Shards[i], wanted, prepaid)
		return to.Fit(&to.Shards[i], 0)
	})
}

func (s *stowage) mayHave(wanted *tags.Wanted) bool {
	for range wanted.In(s.tags) {
		return true
	}
	return false
}

func (sh *Shard) copyTo(to *Shard, wanted *tags.Wanted, prepaid func(Packed)) {
	for records := range sh.packed.Of(wanted) {
		if tenant := Packed(records).Tenant(); wanted.Has(tenant) {
			sb := Packed(records[:binary.LittleEndian.Uint32(records)])
			to.addPacked(sb)
			if sb.Prepaid() {
				prepaid(sb)
			}
		}
	}
	to.clearPrepaid() // the copy has no rates
	for records := range sh.Retired.Of(wanted) {
		to.Retired.Add(history.FirstRecord(records))
	}
	if sh.abandoned != nil {
		to.abandoned = new(*sh.abandoned)
	}
}

// Terms returns those that are in force at the sandbox's last event.
func (p Packed) Terms() rules.Terms {
	var sb Sandbox
	sb.unpack(p)
	return sb.Terms
}
