package feed_test

import (
	"fmt"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/entry"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store/feed"
	"github.com/larchpoint/plimsoll/internal/store/feed/feedtest"
	"github.com/larchpoint/plimsoll/internal/sys/link"
	"github.com/larchpoint/plimsoll/internal/testing/memdisk"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// A request is refused with a code that blames it, or else gets just the events that it asks for.
// Its cursors are given as numbers, as a search would never get past their checksums.
func FuzzReadRequest(f *testing.F) {
	log := feedtest.NewLog(1, 0)
	log.Drift, log.Numbering = 40, 30
	log.Grow(200)
	index := log.Store(f, memdisk.New(1), 4<<10).Index
	for testkit.Must(index.Step(log.Head(), feedtest.Window, func() error { return nil })) {
	}
	replica, like := log.Serve(f, 1, link.Options{})[0], log.Rows[len(log.Rows)/2]
	for _, w := range []entry.Wanted{{}, {Host: "h1"}, {Tenant: like.Tenant, Sandbox: like.Sandbox}, {From: like.Time, To: like.Time + 5e6}, {NoIDs: true}} {
		request := testkit.Must(proto.Marshal(w.Request()))
		f.Add(request, uint8(0), uint8(0), uint8(0), uint8(0))
		f.Add(request, uint8(log.Rows[9].At.Index), uint8(log.Rows[9].At.Offset), uint8(170), uint8(0))
	}
	f.Fuzz(func(t *testing.T, data []byte, fromIndex, fromOffset, untilIndex, untilOffset uint8) {
		var request wire.ReadRequest
		if proto.Unmarshal(data, &request) != nil {
			return
		}
		place := func(text *string, index, offset uint8) cell.Cursor {
			if at := feedtest.Cursor(uint64(index)); index > 0 && at.Index <= log.Head() {
				at.Offset = uint32(offset)
				*text = at.String()
			}
			at, _ := cell.ParseCursor(*text)
			return at
		}
		from, until := place(&request.Cursor, fromIndex, fromOffset), place(&request.Until, untilIndex, untilOffset)
		request.Follow = false
		s := search{Wanted: entry.WantedBy(&request)}
		got, err := readAll(t, replica, &request)
		if code := cell.CodeOf(err); err != nil {
			if code == "" || code == cell.Internal || code == cell.Unavailable {
				t.Fatalf("%v gets %v", &request, err)
			}
			return
		}
		before := func(a, b cell.Cursor) bool { return a.Index < b.Index || a.Index == b.Index && a.Offset < b.Offset }
		want := s.names(slices.DeleteFunc(slices.Clone(log.Rows), func(r feedtest.Row) bool { return before(r.At, from) || !until.IsZero() && !before(r.At, until) }))
		names := s.names(got)
		if !slices.Equal(names, want) {
			t.Fatalf("%v from %+v until %+v gets\n%v, want\n%v", &request, from, until, names, want)
		}
	})
}

// readAll returns the events that a stream's frames hold between its cursors.
func readAll(t *testing.T, src feed.Source, request *wire.ReadRequest) (rows []feedtest.Row, err error) {
	stream, frame, err := feed.Open(t.Context(), src, request)
	var following entry.Tables
	for frames := uint64(0); err == nil && !frame.Done; frames++ {
		if frames > 2*src.Applied() {
			return nil, fmt.Errorf("the stream has not ended after %d frames", frames)
		}
		if frame, err = stream.Next(func() bool { return false }); err != nil {
			break
		}
		var e entry.Entry
		tables := testkit.Must(following.FollowFrame(frame, &e, nil))
		for _, logged := range frame.Entries {
			testkit.Check(t, e.Parse(logged.Entry))
			tables = e.TakeTables(tables)
			for run := range e.Runs(logged.Skip, e.Events-logged.Beyond) {
				var c event.Columns
				if len(run.Block) == 0 {
					continue
				}
				testkit.Check(t, run.Whole().DecodeBare(&c))
				for i, e := range c.All() {
					if run.From <= i && i < run.To {
						p := event.Producer{Host: string(run.Host), Epoch: run.Epoch}
						rows = append(rows, feedtest.Row{Producer: p, Seq: run.FirstSeq + event.Seq(i), Event: e.Clone()})
					}
				}
			}
		}
	}
	return rows, err
}
