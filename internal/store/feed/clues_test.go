package feed_test

import (
	"testing"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/block"
	"github.com/larchpoint/plimsoll/internal/format/clue"
	"github.com/larchpoint/plimsoll/internal/format/entry"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store/feed"
	"github.com/larchpoint/plimsoll/internal/store/feed/feedtest"
	"github.com/larchpoint/plimsoll/internal/sys/link"
	"github.com/larchpoint/plimsoll/internal/testing/eventtest"
	"github.com/larchpoint/plimsoll/internal/testing/memdisk"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestAHostReadsItsOwnClues(t *testing.T) {
	log, sum := feedtest.NewLog(1, 0), event.Sum(0)
	for seq := uint64(1); seq <= 200; seq++ {
		c := eventtest.Columns([]event.Event{{Type: event.Renew, Tenant: "t", Sandbox: "s", Time: event.Time(seq)}})
		sum = sum.After(event.Seq(seq), c.Fingerprints(nil))
		e := new(wire.Entry)
		for _, host := range []string{"other", "h"} {
			e.Batches = append(e.Batches, &wire.Landing{Host: host, Epoch: 1, FirstSeq: seq, Count: 1, Sum: uint64(sum), Block: block.Append(nil, c)})
			e.Clues = append(e.Clues, &wire.LandingClues{Host: host, Epoch: 1, FirstSeq: seq, Clues: &wire.Clues{Keyed: []uint32{0}, Keys: []uint64{seq}}})
		}
		log.Add(e)
	}
	log.Store(t, memdisk.New(1), 2<<10)
	stream, frame, err := feed.Open(t.Context(), log.Serve(t, 1, link.Options{})[0], &wire.ReadRequest{Host: "h", Compare: true})
	testkit.Check(t, err)
	var seq event.Seq
	for !frame.Done {
		frame = testkit.Must(stream.Next(func() bool { return false }))
		for _, logged := range frame.Entries {
			var e entry.Entry
			testkit.Check(t, e.Parse(logged.Entry))
			seq++
			key, _ := testkit.Must(clue.In(&e.Entry, event.Producer{Host: "h", Epoch: 1}, seq, 1)).Key(seq)
			if key != uint64(seq) || len(e.Clues) != 1 {
				t.Fatalf("event %d comes with %v", seq, e.Clues)
			}
		}
	}
	if seq != 200 {
		t.Errorf("%d events came", seq)
	}
}
