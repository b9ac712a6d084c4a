package datadir

import "slices"

// Spare is an address whose replica votes only in place of a dead voter. The address stays a spare's when its disk is replaced.
type Spare struct {
	Addr        string
	StandsInFor string `json:",omitempty"` // the address in whose place it votes, or empty
}

// SpareAt returns the spare that has an address.
func (m Membership) SpareAt(addr string) (Spare, bool) {
	if i := slices.IndexFunc(m.Spares, func(s Spare) bool { return s.Addr == addr }); i >= 0 {
		return m.Spares[i], true
	}
	return Spare{}, false
}

// IsSpare reports whether an address is a spare's, voting or not.
func (m Membership) IsSpare(addr string) bool {
	_, found := m.SpareAt(addr)
	return found
}

// StandIn returns the address of the spare that votes in place of addr, or "".
func (m Membership) StandIn(addr string) string {
	if i := slices.IndexFunc(m.Spares, func(s Spare) bool { return s.StandsInFor == addr }); i >= 0 {
		return m.Spares[i].Addr
	}
	return ""
}

// IdleSpares returns the spares of a cell that is recovered from the replica at survivor. That replica is then an ordinary voter.
func (m Membership) IdleSpares(survivor string) (spares []Spare) {
	for _, s := range m.Spares {
		if s.Addr != survivor {
			spares = append(spares, Spare{Addr: s.Addr})
		}
	}
	return spares
}

// sparesAfter returns the spares of next, which is the membership that follows a change with this note.
func (m Membership) sparesAfter(n ChangeNote, next Membership) (spares []Spare) {
	all := m.Spares
	if n.Spare.Addr != "" && !m.IsSpare(n.Spare.Addr) {
		all = append(slices.Clone(all), n.Spare)
	}
	for _, s := range all {
		if s.Addr == n.Spare.Addr {
			s = n.Spare
		}
		if s.StandsInFor == n.Dismiss {
			s.StandsInFor = ""
		}
		switch _, votes := next.At(s.Addr, next.Voters); {
		case s.Addr == n.Dismiss:
		case !votes:
			spares = append(spares, Spare{Addr: s.Addr})
		case s.StandsInFor != "": // a spare that votes in nobody's place has become an ordinary voter
			spares = append(spares, s)
		}
	}
	return spares
}
