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

// packableEntry takes a filler's entry, which repeats one byte. A name must be UTF-8, so only seven bits of that are kept.
func packableEntry(term uint64, text []byte) []byte {
	text = bytes.Repeat([]byte{text[0] & 0x7f}, len(text))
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
	for range 5 { // an election repeats a fill, and twice the whole would end a second segment
		fill(t, nodes, entries/5, entryBytes)
	}
	testkit.Eventually(t, "two files to be taken", func() bool {
		return nodes[0].FilesTaken()+nodes[1].FilesTaken()+nodes[2].FilesTaken() == 2
	})
	for _, n := range nodes {
		if first := n.Log().Segments()[0]; !first.Packed {
			t.Fatalf("the log of %s begins with %+v", n.cfg.Addr, first)
		}
		e := testkit.Must(n.Read(20, 21, 1))[0]
		for len(e.Data) == 0 { // a new leader's first entry
			e = testkit.Must(n.Read(e.Index+1, e.Index+2, 1))[0]
		}
		if !bytes.Equal(e.Data, packableEntry(e.Term, bytes.Repeat([]byte{byte(e.Index)}, entryBytes))) {
			t.Fatalf("an entry of %s has changed", n.cfg.Addr)
		}
	}
}
