package cli

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store/feed/feedtest"
	"github.com/larchpoint/plimsoll/internal/sys/link"
)

func TestARangeWithNoStartIsRefusedOnceRetentionHasCutIt(t *testing.T) {
	log := feedtest.NewLog(2, 200)
	r := log.Serve(t, 1, link.Options{})[0]
	early, late := log.WatermarkAt(feedtest.Cursor(50)).String(), log.WatermarkAt(feedtest.Cursor(190)).String()
	askReplica(t, r, 0, "Wrote", "read", "--to", late)
	r.Dropped.Store(100)
	askReplica(t, r, 1, "give --from", "read", "--to", early)
	askReplica(t, r, 1, "give --from", "read", "--to", late)
	askReplica(t, r, 0, "Wrote", "read", "--to", late, "--cursor", feedtest.Cursor(log.OldestAfter(100)).String())
	askReplica(t, r, 0, "Wrote", "read")
}

func TestARangeNamesItsLossesAndDrops(t *testing.T) {
	at := func(second int) int64 { return int64(feedtest.Origin.Add(time.Duration(second) * time.Second)) }
	flag := func(name string, second int) string {
		return fmt.Sprintf(" --%s %s", name, feedtest.Origin.Add(time.Duration(second)*time.Second))
	}
	log := feedtest.NewLog(1, 0)
	lost := &wire.Loss{Host: "burnt", Epoch: 1, From: at(2), To: at(4), By: "ops", Reason: "fire"}
	dropped := &wire.Loss{Host: "spot", Epoch: 1, From: at(6), To: at(7), Dropped: true}
	log.Losses = []*wire.Loss{lost, dropped}
	log.Add(&wire.Entry{Watermark: at(2), Notices: []*wire.Notice{
		{Kind: wire.NoticeKind_NOTICE_LOST, Host: lost.Host, Epoch: 1, Loss: lost},
		{Kind: wire.NoticeKind_NOTICE_DROPPED, Host: dropped.Host, Epoch: 1, Loss: dropped},
	}})
	r := log.Serve(t, 1, link.Options{})[0]
	for _, sealed := range []bool{false, true} {
		if sealed {
			log.Add(&wire.Entry{WatermarkBefore: at(2), Watermark: at(10), Losses: log.Losses})
		}
		for flags, want := range map[string][2]int{
			flag("from", 0) + flag("to", 2): {0, 0},
			flag("from", 3) + flag("to", 5): {1, 0},
			flag("from", 5):                 {0, 1},
			flag("from", 8):                 {0, 0},
			flag("to", 9):                   {1, 1},
			flag("to", 9) + " --tenant t1":  {1, 1},
			flag("to", 9) + " --host burnt": {1, 0},
			flag("to", 9) + " --cursor " + feedtest.Cursor(1).String(): {1, 1},
		} {
			_, said := askReplica(t, r, 0, "Wrote", strings.Fields("read"+flags)...)
			if got := [2]int{strings.Count(said, "lack events of burnt/1"), strings.Count(said, "number 1, and the first is spot/1")}; got != want {
				t.Errorf("read%s, sealed %v, named %v losses and drops, want %v: %s", flags, sealed, got, want, said)
			}
		}
	}
}
