package store_test

import (
	"net/http"
	"slices"
	"sync"
	"testing"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/store"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
	"github.com/larchpoint/plimsoll/internal/sys/link"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// heldDisk writes nothing while its gate is locked.
type heldDisk struct {
	disk.OS
	gate *sync.RWMutex
}

type heldFile struct {
	disk.File
	gate *sync.RWMutex
}

func (d heldDisk) Create(path string) (disk.File, error) { return d.hold(d.OS.Create(path)) }
func (d heldDisk) Open(path string) (disk.File, error)   { return d.hold(d.OS.Open(path)) }

func (d heldDisk) hold(f disk.File, err error) (disk.File, error) {
	if err != nil {
		return nil, err
	}
	return heldFile{f, d.gate}, nil
}

func (f heldFile) WriteAt(data []byte, at int64) (int, error) {
	f.gate.RLock()
	defer f.gate.RUnlock()
	return f.File.WriteAt(data, at)
}

func TestAFollowerThatIsTooFarBehindToAnswerReadersIsNotReady(t *testing.T) {
	c := newCell(t, 3, store.Config{})
	var status cell.Status
	testkit.Eventually(c, "a leader", func() bool {
		c.get("/v1/status", &status)
		return status.Leader != ""
	})
	i := slices.IndexFunc(c.addrs, func(addr string) bool { return addr != status.Leader })
	gate, network := new(sync.RWMutex), c.net(link.Operator, "ops")
	ask := func(path string) error {
		return network.Call(testkit.Context(c), c.addrs[i], http.MethodGet, path, nil, nil)
	}
	isReady := func() bool { return ask("/readyz") == nil }
	c.stops[i]()
	c.configs[i].FS = heldDisk{gate: gate}
	c.start(i)
	testkit.Eventually(c, "the follower to be ready", isReady)

	gate.Lock()
	release := sync.OnceFunc(gate.Unlock)
	defer release()
	testkit.Eventually(c, "the follower to refuse a read", func() bool {
		return cell.CodeOf(ask("/v1/events?limit=1&cursor="+c.watermark().Cursor.String())) == cell.Unavailable
	})
	if err := ask("/readyz"); cell.CodeOf(err) != cell.Unavailable {
		t.Errorf("/readyz of a follower that refuses reads: %v", err)
	}
	release()
	testkit.Eventually(c, "the follower to be ready again", isReady)
}
