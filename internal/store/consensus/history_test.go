package consensus

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/store/datadir"
	"github.com/larchpoint/plimsoll/internal/store/peermsg"
	"github.com/larchpoint/plimsoll/internal/store/raftlog"
	"github.com/larchpoint/plimsoll/internal/store/seglog"
	"github.com/larchpoint/plimsoll/internal/testing/memdisk"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// plain is a packed segment whose entries are only cut short of the zeros that they end with.
type plain []seglog.Entry

func unpackPlain(data []byte) (seglog.Unpacked, error) {
	entries, err := raftlog.Decode(data)
	return plain(entries), err
}

func (p plain) Entry(i int) (uint8, []byte, error) {
	return p[i].Type, slices.Concat(p[i].Data, make([]byte, p[i].Term)), nil
}

// packOne packs the newest segment that is due, and leaves every fourth as a backlog would be.
func (n *node) packOne() {
	segments := n.Log().Segments()
	for _, s := range slices.Backward(segments[:len(segments)-1]) {
		if s.Packed || s.Last > n.applied.Index || s.First%4 == 0 {
			continue
		}
		entries, err := n.Log().Read(s.First, s.Last+1, 1<<30)
		if err != nil || entries[len(entries)-1].Index < s.Last {
			return
		}
		var chunks [][]byte
		for _, e := range entries {
			kept := strings.TrimRight(string(e.Data), "\x00")
			e.Term = uint64(len(e.Data) - len(kept))
			chunks = append(chunks, append(raftlog.AppendHead(nil, e, len(kept)), kept...))
		}
		if n.c.binds {
			n.bindOne(s, chunks)
			return
		}
		_ = n.Log().Pack(s, slices.Concat(chunks...)) // the disk may be full or dead
		return
	}
}

func packedCluster(t *testing.T, seed uint64) *cluster {
	c := newCluster(t, seed, 3)
	c.packs = true
	c.runFor(20 * time.Second)
	return c
}

func TestAnEmptiedReplicaNeedsNoMoreDiskThanItsPeers(t *testing.T) {
	c := packedCluster(t, 1)
	leader, emptied, _ := c.roles()
	c.packs = false // so that what is packed on the new disk came that way
	emptied.wipe()
	emptied.start()
	c.converge()
	if got, peer := emptied.Log().Bytes(), leader.Log().Bytes(); got > peer+peer/20 || c.parcels == 0 || !emptied.intact() {
		t.Fatalf("the copy takes %d bytes and its source %d, after %d packed segments", got, peer, c.parcels)
	}
}

func TestAVoterThatWasLongAwayTakesPackedSegments(t *testing.T) {
	c := packedCluster(t, 2)
	_, away, _ := c.roles()
	away.reboot()
	c.runFor(10 * time.Second)
	away.start()
	c.converge()
	if c.parcels == 0 || !away.intact() {
		t.Fatalf("%d packed segments were sent", c.parcels)
	}
}

func TestACopyKeepsToItsBudgetAndGoesOnAfterRetention(t *testing.T) {
	testkit.Slow(t)
	c := packedCluster(t, 3)
	leader, emptied, _ := c.roles()
	emptied.wipe()
	emptied.maxBytes = leader.Log().Bytes() / 2
	emptied.start()
	c.reaches(15*time.Second, func() bool {
		if got := emptied.Log().Bytes(); got > emptied.maxBytes+c.segmentBytes {
			t.Fatalf("the log takes %d bytes of %d", got, emptied.maxBytes)
		}
		return false
	})
	if detail := emptied.View().Status.Detail; !strings.Contains(detail, "--max-bytes") {
		t.Fatalf("the replica says %q", detail)
	}
	c.retain = 100
	c.converge()
}

func TestP3ACopySurvivesACrashAtEveryStep(t *testing.T) {
	testkit.Slow(t)
	c := packedCluster(t, 4)
	for ops := 20; ops < 400; ops += 19 {
		_, emptied, _ := c.roles()
		emptied.wipe()
		emptied.disk.DieAfter(ops)
		emptied.start()
		c.until("the crash", func() bool { return emptied.Core == nil || emptied.disk.Dead() })
		emptied.reboot()
		emptied.disk.SetCapacity(memdisk.DefaultCapacity)
		emptied.start()
		c.converge()
		if !emptied.intact() {
			t.Fatalf("the log is damaged after a crash at operation %d", ops)
		}
	}
}

func TestP3RandomFaultsWithPackedSegments(t *testing.T) {
	testkit.Slow(t)
	for seed := range testkit.Seeds(*seeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c := newClusterWithSegments(t, seed, []int{3, 3, 5}[seed%3], 1<<10)
			c.packs = true
			c.sufferFaults(seed)
		})
	}
}

// A leader of release 0.3 ignores Batch, and the copy must still work with it, at a round trip for each parcel.
func TestACopyAt70msWaitsForFarFewerRoundTripsThanItHasParcels(t *testing.T) {
	testkit.Slow(t)
	const roundTrip = 70 * time.Millisecond
	for _, oldLeader := range []bool{false, true} {
		c := packedCluster(t, 5)
		c.runFor(20 * time.Second)
		_, emptied, _ := c.roles()
		c.delay, c.packs = roundTrip/2, false
		c.alters = func(m *peermsg.Message) {
			if oldLeader && m.Part != nil {
				m.Part.Batch, m.Part.Until = false, datadir.Position{}
			}
		}
		emptied.wipe()
		emptied.start()
		c.until("the fetch", func() bool { return emptied.fetch.stage == fetchingParcels })
		began := c.now
		c.until("the end of the fetch", func() bool { return emptied.fetch.stage == notFetching })
		trips := int((c.now - began) / roundTrip)
		t.Logf("%d packed segments took %d round trips; old leader: %t", c.parcels, trips, oldLeader)
		if c.converge(); c.parcels < 20 || !emptied.intact() || !oldLeader && trips > c.parcels/4 || trips > 2*c.parcels {
			t.Errorf("%d packed segments took %d round trips", c.parcels, trips)
		}
	}
}
