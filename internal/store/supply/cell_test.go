package supply

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/block"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store/numbered"
	"github.com/larchpoint/plimsoll/internal/store/pack"
	"github.com/larchpoint/plimsoll/internal/store/seglog"
	"github.com/larchpoint/plimsoll/internal/testing/eventtest"
	"github.com/larchpoint/plimsoll/internal/testing/memdisk"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

const segmentBytes = 8 << 10

// testCell is three logs with the same entries, in segments of different sizes. The first leads to begin with.
type testCell struct {
	replicas []*testReplica
	leader   *testReplica
	entries  []seglog.Entry
	sum      event.Sum
	rand     *rand.Rand
	now      time.Duration
	volumes  bool
	room     int64
	onFetch  func(*seglog.Packed) error
}

type testReplica struct {
	*Worker
	addr          string
	files         *memdisk.FS
	log           *seglog.Log
	segmentBytes  int64
	frozen        bool // it still answers, but does no work
	silent        bool
	taken, failed int
}

func newCell(seed uint64, volumes bool) *testCell {
	c := &testCell{rand: rand.New(rand.NewPCG(seed, 1)), volumes: volumes, onFetch: func(*seglog.Packed) error { return nil }}
	for _, addr := range []string{"a", "b", "c"} {
		r := &testReplica{addr: addr, files: memdisk.New(c.rand.Uint64()), segmentBytes: segmentBytes*7/8 + c.rand.Int64N(segmentBytes/4)}
		c.replicas = append(c.replicas, r)
		c.open(r)
	}
	c.leader = c.replicas[0]
	return c
}

func (c *testCell) open(r *testReplica) {
	r.log = testkit.Must(seglog.Open(r.files, "log", seglog.Options{SegmentBytes: r.segmentBytes, Unpack: pack.Unpack, OpenTable: numbered.OpenTable}))
	r.Worker = &Worker{Addr: r.addr, Patience: DefaultPatience, Fetch: c.fetch, Packer: pack.Packer{VolumeBytes: 3 * segmentBytes, OnlyVolumes: c.volumes}}
	r.Ended = func(_ string, _ seglog.Receipt, err error) {
		if err == nil {
			r.taken++
		} else {
			r.failed++
		}
	}
}

func (c *testCell) fetch(addr string, first uint64, parts int) (*seglog.Packed, error) {
	peer := c.replicas[addr[0]-'a']
	if peer.silent {
		return nil, errors.New("no answer")
	}
	packed, _, err := peer.log.Export(first, parts)
	if err != nil || packed == nil {
		return nil, err
	}
	return packed, c.onFetch(packed)
}

// newEntry has one event, whose block is too small to be compressed, and so comes back byte for byte.
func (c *testCell) newEntry(tenant string) seglog.Entry {
	index := uint64(len(c.entries) + 1)
	events := eventtest.Columns([]event.Event{{
		Type: event.Renew, Tenant: tenant, Sandbox: fmt.Sprint("a-sandbox-", index%3), Time: event.Time(1e15 + index),
		Labels: []event.Label{{Name: "k", Text: "v"}},
	}})
	c.sum = c.sum.After(event.Seq(index), events.Fingerprints(nil))
	landing := &wire.Landing{Host: "the-host", Epoch: 1, FirstSeq: index, Count: 1, Sum: uint64(c.sum), Block: block.Append(nil, events)}
	m := &wire.Entry{Version: wire.EntryVersion, Term: 1, Batches: []*wire.Landing{landing}}
	return seglog.Entry{Index: index, Term: 1, Data: testkit.Must(proto.Marshal(m))}
}

// run commits a quarter of a segment each second, and lets the replicas work.
func (c *testCell) run(seconds int) {
	for range seconds {
		c.now += time.Second
		for range 16 {
			c.entries = append(c.entries, c.newEntry("tenant-1"))
		}
		for _, r := range c.replicas {
			if r.log.Append(c.entries[r.log.LastIndex():]) == nil && r.log.Sync() == nil && !r.frozen {
				c.work(r)
			}
		}
	}
}

func (c *testCell) work(r *testReplica) {
	s := Situation{Now: c.now, Through: r.log.LastIndex(), Room: c.room, Shared: true, Follower: r != c.leader}
	for _, peer := range c.replicas {
		if peer != r && !peer.silent && !r.silent {
			s.Peers = append(s.Peers, Peer{peer.addr, peer.Standing(r.Standing(0).Settled)})
		}
	}
	for range 8 {
		if more, err := r.Step(r.log, s); !more || err != nil {
			return
		}
	}
}

func (r *testReplica) made() int { return len(r.receipts) - r.taken }

func (r *testReplica) entries() (all []seglog.Entry) {
	for next := uint64(1); next <= r.log.LastIndex(); next = uint64(len(all) + 1) {
		all = append(all, testkit.Must(r.log.Read(next, math.MaxUint64, 1<<20))...)
	}
	return all
}

// check requires every replica to have every entry, with few segments unpacked.
func (c *testCell) check(t *testing.T) {
	t.Helper()
	for _, r := range c.replicas {
		got := r.entries()
		for i, want := range c.entries {
			if !reflect.DeepEqual(got[i], want) {
				t.Fatalf("%s has %v in place of %v", r.addr, got[i], want)
			}
		}
		if waiting := r.Packer.Waiting(r.log); len(waiting) > 12 && !r.frozen {
			t.Fatalf("%s has not packed %+v", r.addr, waiting)
		}
	}
}

// checkOnlyPacker runs the cell, and requires that one follower makes files and the other replicas take them.
func (c *testCell) checkOnlyPacker(t *testing.T) {
	t.Helper()
	for _, r := range c.replicas {
		r.taken = len(r.receipts)
	}
	c.run(40)
	packers := 0
	for _, r := range c.replicas {
		if r.made() > 0 && !r.silent {
			packers++
		}
	}
	if packers != 1 || c.leader.made() > 0 {
		t.Fatalf("%d replicas pack, and the leader has made %d files", packers, c.leader.made())
	}
	c.check(t)
}

func inBothForms(t *testing.T, test func(*testing.T, *testCell)) {
	t.Run("segments", func(t *testing.T) { test(t, newCell(1, false)) })
	t.Run("volumes", func(t *testing.T) { test(t, newCell(2, true)) })
}
