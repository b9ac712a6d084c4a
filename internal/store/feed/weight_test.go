package feed_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/block"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store/feed"
	"github.com/larchpoint/plimsoll/internal/store/feed/feedtest"
	"github.com/larchpoint/plimsoll/internal/sys/link"
	"github.com/larchpoint/plimsoll/internal/testing/eventtest"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
	"github.com/larchpoint/plimsoll/reader"
)

func readerOf(t *testing.T, log *feedtest.Log) *reader.Client {
	client := testkit.Must(reader.Open(reader.Options{Replicas: []string{log.Serve(t, 1, link.Options{})[0].Addr}}))
	t.Cleanup(func() { _ = client.Close() })
	return client
}

func TestAFrameOfWideEventsIsLimitedByWhatItDecodesTo(t *testing.T) {
	const entries, each = 40, 300
	log, data := feedtest.NewLog(1, 0), block.Append(nil, eventtest.Columns(eventtest.Wide(0, each, 1)))
	for i := range uint64(entries) {
		log.Add(&wire.Entry{Batches: []*wire.Landing{{Host: "h", Epoch: 1, FirstSeq: 1 + i*each, Count: each, Block: data}}})
	}
	batches, ctx := 0, testkit.Context(t)
	testkit.Check(t, readerOf(t, log).Stream(ctx, reader.StreamOptions{}).Each(ctx, func(p *reader.Page) error {
		if batches += len(p.Batches); len(p.Batches)*block.Weight(data) > 24<<20 {
			t.Errorf("a page has %d batches of %d bytes each", len(p.Batches), block.Weight(data))
		}
		return nil
	}))
	if batches != entries {
		t.Fatalf("%d batches of %d came", batches, entries)
	}
}

func TestAStreamTakesTheLongestNamesAndRefusesLongerOnes(t *testing.T) {
	client, ctx := readerOf(t, feedtest.NewLog(1, 10)), testkit.Context(t)
	for length, want := range map[int]cell.Code{event.MaxBytes: "", 3 * event.MaxBytes: cell.Invalid} {
		name := strings.Repeat("x", length)
		err := client.Stream(ctx, reader.StreamOptions{Tenant: name, Sandbox: name}).Each(ctx, func(*reader.Page) error { return nil })
		if cell.CodeOf(err) != want || want == "" && err != nil {
			t.Errorf("names of %d bytes gave %.200v", length, err)
		}
	}
}

// busyLog has entries with one batch from each of 200 hosts.
func busyLog(entries uint64, events []event.Event) *feedtest.Log {
	log, data := feedtest.NewLog(1, 0), block.Append(nil, eventtest.Columns(events))
	for i := range entries {
		e := new(wire.Entry)
		for host := range 200 {
			e.Batches = append(e.Batches, &wire.Landing{Host: fmt.Sprint("h", host), Epoch: 1, FirstSeq: 1 + i*uint64(len(events)), Count: uint32(len(events)), Block: data})
		}
		log.Add(e)
	}
	return log
}

// entriesPerFrame reads a replica's log to its end.
func entriesPerFrame(t testing.TB, replica *feedtest.Replica) (counts []int) {
	stream, frame, err := feed.Open(t.Context(), replica, &wire.ReadRequest{})
	testkit.Check(t, err)
	for !frame.Done {
		frame = testkit.Must(stream.Next(func() bool { return false }))
		counts = append(counts, len(frame.Entries))
	}
	return counts
}

func TestEntriesOfManyBatchesKeepToTheLimitNearTheEndOfTheLogToo(t *testing.T) {
	events := eventtest.Wide(0, 2, 1)
	entryWeight := 200 * block.Weight(block.Append(nil, eventtest.Columns(events)))
	counts := entriesPerFrame(t, busyLog(60, events).Serve(t, 1, link.Options{})[0])
	if counts[0] < 2 || (slices.Max(counts)-1)*entryWeight >= 16<<20 {
		t.Errorf("the frames have %v entries of %d bytes each", counts, entryWeight)
	}
}

func BenchmarkFramesForAReaderThatIsSlightlyBehind(b *testing.B) {
	var events []event.Event
	for i := range 100 {
		events = append(events, event.Event{Time: event.Time(1 + i), Tenant: fmt.Sprint("t", i%7), Sandbox: fmt.Sprint("s", i%40), Type: event.Renew})
	}
	replica := busyLog(16, events).Serve(b, 1, link.Options{})[0]
	for b.Loop() {
		entriesPerFrame(b, replica)
	}
}
