package reader_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/store/feed/feedtest"
	"github.com/larchpoint/plimsoll/internal/sys/link"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
	"github.com/larchpoint/plimsoll/reader"
)

func TestADeferredStreamHasTheEventsOfABareOne(t *testing.T) {
	client := open(t, reader.Options{Replicas: []string{feedtest.NewLog(3, 500).Serve(t, 1, link.Options{})[0].Addr}})
	var decoder reader.Decoder
	read := func(deferred bool) (events []string, encoded int) {
		testkit.Check(t, client.Stream(t.Context(), reader.StreamOptions{Bare: true, Deferred: deferred}).Each(t.Context(), func(p *reader.Page) error {
			for _, batch := range p.Batches {
				if batch.Columns == nil {
					if _, err := decoder.Decode(reader.Encoded{Block: batch.Encoded.Block, Events: batch.Len() + 1}); err == nil {
						t.Error("a batch that lacks an event was decoded")
					}
					batch.Columns = testkit.Must(decoder.Decode(batch.Encoded))
					encoded++
				}
				for i, e := range batch.All() {
					events = append(events, fmt.Sprint(batch.Producer, batch.FirstSeq+event.Seq(i), *e))
				}
			}
			return nil
		}))
		return events, encoded
	}
	want, _ := read(false)
	if got, encoded := read(true); encoded == 0 || !slices.Equal(got, want) {
		t.Errorf("%d events, of which %d batches were encoded, differ from the bare stream's %d", len(got), encoded, len(want))
	}
}
