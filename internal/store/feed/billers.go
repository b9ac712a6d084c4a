package feed

import (
	"sync"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/sys/link"
)

// recheckEvery is how often a biller's name is looked up while it is unregistered. A new biller reads before it registers.
const recheckEvery = time.Second

// standing says whether a connection belongs to a registered biller. Such a connection has slots of its own,
// waits for no turn, and is served however many frames other readers have left unread.
type standing struct {
	src  Source
	name string // empty if the request names no biller, or one that the peer may not speak for

	mu         sync.Mutex
	registered bool
	checkedAt  time.Time
}

func (s *server) standingOf(request *wire.ReadRequest, peer link.Peer) *standing {
	name, _ := cell.SplitOwner(request.Biller)
	if !peer.Is(link.Operator) && (peer.Role != link.Reader || name != peer.Name) {
		return &standing{}
	}
	return &standing{src: s.src, name: request.Biller}
}

func (st *standing) isBiller() bool {
	st.mu.Lock()
	defer st.mu.Unlock()
	if st.name != "" && !st.registered && time.Since(st.checkedAt) >= recheckEvery {
		st.registered = st.src.Registered(st.name)
		st.checkedAt = time.Now()
	}
	return st.registered
}
