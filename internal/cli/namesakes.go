package cli

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// One list cannot show that only one machine runs under a name, since an agent is not connected between two handshakes.

const (
	namesakeLooks = 7
	besideLooks   = 21 // for an epoch beside a later one, which reconnects whenever that lands events
	namesakePoll  = 500 * time.Millisecond
)

// mayRun reports whether an agent ships the epoch, or would on connecting.
func mayRun(h cell.Host) bool { return inMinimum(h) && !stuck(h) }

func countHosts(hosts []cell.Host, is func(cell.Host) bool) (n int) {
	for _, h := range hosts {
		if is(h) {
			n++
		}
	}
	return n
}

// watchEpochs lists the epochs of each host. While a name may stand for two machines, or a named epoch may be
// running beside a later one, it looks again. It counts as connected each epoch that it has seen so.
func (s *hostSet) watchEpochs(ctx context.Context, c *console, named []event.Producer) (map[string][]cell.Host, error) {
	seen := map[event.Producer]bool{}
	for looks := 1; ; looks++ {
		listed, err := s.listHosts(ctx, c, sharedPrefix(named[0].Host, named[len(named)-1].Host))
		if err != nil {
			return nil, err
		}
		epochs := map[string][]cell.Host{}
		for _, h := range listed {
			h.Connected = h.Connected || seen[h.Producer] && mayRun(h)
			seen[h.Producer] = h.Connected
			epochs[h.Host] = append(epochs[h.Host], h)
		}
		inDoubt := func(p event.Producer) bool {
			all := epochs[p.Host]
			if p.Epoch == 0 {
				return looks < namesakeLooks && countHosts(all, mayRun) > 1 && countHosts(all, running) < 2
			}
			i := slices.IndexFunc(all, func(h cell.Host) bool { return h.Producer == p && mayRun(h) && !h.Connected })
			return s.judgesDisks && looks < besideLooks && 0 <= i && i < len(all)-1
		}
		if !slices.ContainsFunc(named, inDoubt) {
			return epochs, nil
		}
		if !clock.Sleep(ctx, namesakePoll) {
			return nil, ctx.Err()
		}
	}
}

// checkNoneNewer refuses a running epoch for its host's name while a newer one is away. A new journal
// reads its host's ids before it connects again, which can take longer than any watch.
func checkNoneNewer(epochs []cell.Host, chosen cell.Host) error {
	for _, h := range epochs {
		if running(chosen) && h.Epoch > chosen.Epoch && h.State == cell.StateLive && mayRun(h) {
			return fmt.Errorf("%v is running, and the newer %v may be too: say which with --epoch, which each agent gives in its status", chosen.Producer, h.Producer)
		}
	}
	return nil
}
