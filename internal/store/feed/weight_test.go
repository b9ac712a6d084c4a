package feed_test

import (
	"strings"
	"testing"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/block"
	"github.com/larchpoint/plimsoll/internal/format/wire"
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
