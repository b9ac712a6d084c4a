package shipper

import "github.com/larchpoint/plimsoll/internal/format/wire"

// A copy takes over its original's sandboxes once the original has been adopted, retired or declared lost. Only a welcome
// says so. Until then the copy says in each hello that it waits, and the store has it connect again once it is alone.

func (s *Shipper) mayInherit() bool {
	return s.own.State().Seal == nil && (s.own.HasUnclaimed() || s.own.MayHaveOriginal())
}

func (s *Shipper) inherit(w *wire.Welcome) {
	if w.Heir && s.owner && s.j == s.own && !s.findings.unconfirmed {
		s.own.Inherit()
	}
}
