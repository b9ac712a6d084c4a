package consensus

import (
	"fmt"
	"iter"
	"slices"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/store/parcels"
	"github.com/larchpoint/plimsoll/internal/store/peermsg"
	"github.com/larchpoint/plimsoll/internal/store/seglog"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// plainTable is that of a volume whose chunks are in the form plain.
type plainTable struct{}

func (plainTable) Open(chunk []byte) (seglog.Unpacked, error) { return unpackPlain(chunk) }

func openPlainTable(pages iter.Seq2[[]byte, error]) (seglog.Table, error) {
	var text []byte
	for page, err := range pages {
		if err != nil {
			return nil, err
		}
		text = append(text, page...)
	}
	if string(text) != "two pages" {
		return nil, fmt.Errorf("the table is %q", text)
	}
	return plainTable{}, nil
}

// bindOne puts a volume with a chunk for each entry in the place of a segment, unless the disk is full or dead.
func (n *node) bindOne(s seglog.Segment, chunks [][]byte) {
	b, err := n.Log().Bind(s.First)
	if err != nil {
		return
	}
	defer b.Close()
	for _, chunk := range chunks {
		if b.Add(chunk, 1) != nil {
			return
		}
	}
	_ = b.Finish([][]byte{[]byte("two "), []byte("pages")}, []seglog.Segment{s})
}

func TestAnEmptiedReplicaTakesVolumesInSlices(t *testing.T) {
	c := newCluster(t, 1, 3)
	c.packs, c.binds = true, true
	c.runFor(20 * time.Second)
	leader, emptied, _ := c.roles()
	laterSlices := 0
	c.packs = false
	c.alters = func(m *peermsg.Message) {
		if m.Parcel() && m.Part.AfterParts > 0 {
			laterSlices++
		}
	}
	emptied.wipe()
	emptied.start()
	c.converge()
	hasVolume := slices.ContainsFunc(emptied.Log().Segments(), func(s seglog.Segment) bool { return s.Volume })
	if got, peer := emptied.Log().Bytes(), leader.Log().Bytes(); got > peer+peer/20 || laterSlices < parcels.BatchParcels || !hasVolume || !emptied.intact() {
		t.Fatalf("the copy takes %d bytes and its source %d, after %d slices that continued a volume", got, peer, laterSlices)
	}
}

func TestP3RandomFaultsWithVolumes(t *testing.T) {
	testkit.Slow(t)
	for seed := range testkit.Seeds(*seeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c := newClusterWithSegments(t, seed, []int{3, 3, 5}[seed%3], 1<<10)
			c.packs, c.binds = true, true
			c.sufferFaults(seed)
		})
	}
}
