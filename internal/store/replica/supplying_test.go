package replica

import (
	"bytes"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store/seglog"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func packableEntry(term uint64, text []byte) []byte {
	return testkit.Must(proto.Marshal(&wire.Entry{Version: wire.EntryVersion, Term: term, Notices: []*wire.Notice{{Host: string(text)}}}))
}

func TestTwoReplicasTakeWhatTheThirdHasPacked(t *testing.T) {
	testkit.Slow(t)
	const entryBytes, entries = 1 << 20, seglog.DefaultSegmentBytes >> 20 * 5 / 4
	nodes := found(t, blank(t), blank(t), blank(t))
	testkit.Eventually(t, "every replica to hear from its peers", func() bool {
		for _, n := range nodes {
			if peers := n.suppliers.Load(); peers == nil || len(*peers) < 2 || !(*peers)[0].Willing && !(*peers)[1].Willing {
				return false
			}
		}
		return true
	})
	for _, n := range nodes {
		wrap := func(text []byte) []byte { return packableEntry(n.Status().Term, text) }
		n.Do(func(clock.Now) { n.app.wrap = wrap })
	}
	fill(t, nodes, entries, entryBytes)
	testkit.Eventually(t, "two files to be taken", func() bool {
		return nodes[0].FilesTaken()+nodes[1].FilesTaken()+nodes[2].FilesTaken() == 2
	})
	for _, n := range nodes {
		if first := n.Log().Segments()[0]; !first.Packed {
			t.Fatalf("the log of %s begins with %+v", n.cfg.Addr, first)
		}
		e := testkit.Must(n.Read(20, 21, 1))[0]
		if !bytes.Equal(e.Data, packableEntry(e.Term, bytes.Repeat([]byte{20}, entryBytes))) {
			t.Fatalf("an entry of %s has changed", n.cfg.Addr)
		}
	}
}
