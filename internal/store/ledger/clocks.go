package ledger

import (
	"cmp"
	"slices"

	"github.com/larchpoint/plimsoll/internal/format/wire"
)

// maxHostsWithClocks limits the hosts whose wrong clocks are kept. The one that spoke longest ago goes first.
const maxHostsWithClocks = 4096

// clocks is by host. Snapshots share it, so it is replaced and never changed.
type clocks []*wire.HostClocks

func (c clocks) find(host string) (int, bool) {
	return slices.BinarySearchFunc(c, host, func(h *wire.HostClocks, host string) int { return cmp.Compare(h.Host, host) })
}

func (c clocks) with(h *wire.HostClocks) clocks {
	c = slices.Clone(c)
	if i, found := c.find(h.Host); found {
		c[i] = h
		return c
	}
	if len(c) >= maxHostsWithClocks {
		i := slices.Index(c, slices.MinFunc(c, func(a, b *wire.HostClocks) int { return cmp.Compare(a.SaidAt, b.SaidAt) }))
		c = slices.Delete(c, i, i+1)
	}
	i, _ := c.find(h.Host)
	return slices.Insert(c, i, h)
}

// Clocks returns the guesses that a host's journals have made for its wrong clocks, oldest first. The caller must not change them.
func (l *Ledger) Clocks(host string) []*wire.WrongClock { return l.HostClocks(host).GetClocks() }

// HostClocks returns all that a host's journals have said of its wrong clocks, or nil. The caller must not change it.
func (l *Ledger) HostClocks(host string) *wire.HostClocks {
	if i, found := l.clocks.find(host); found {
		return l.clocks[i]
	}
	return nil
}
