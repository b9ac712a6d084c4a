package reader_test

import (
	"testing"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/store/feed/feedtest"
	"github.com/larchpoint/plimsoll/internal/sys/link"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
	"github.com/larchpoint/plimsoll/reader"
)

func TestWhatOneReplicaStillRetainsIsServed(t *testing.T) {
	testkit.Slow(t)
	log := feedtest.NewLog(1, 60)
	replicas := log.Serve(t, 3, link.Options{})
	client := open(t, reader.Options{Replicas: []string{replicas[0].Addr, replicas[1].Addr, replicas[2].Addr}})
	whole := reader.StreamOptions{From: feedtest.Cursor(1)}
	for round := range 9 {
		for _, r := range replicas {
			r.Dropped.Store(40)
		}
		replicas[round%3].Dropped.Store(0)
		if got, err := readAll(t, log, client, whole); err != nil || len(got.rows) != len(log.Rows) {
			t.Fatalf("a stream gave %d of %d events, and %v", len(got.rows), len(log.Rows), err)
		}
		if _, err := client.Window(t.Context(), feedtest.Origin); err != nil {
			t.Fatalf("a manifest gave %v", err)
		}
	}

	replicas[2].Stop() // the last that had it
	if _, err := readAll(t, log, client, whole); cell.CodeOf(err) != cell.CursorExpired {
		t.Errorf("with its only holder down, a cursor gave %v", err)
	}
	if _, err := client.Window(t.Context(), feedtest.Origin); cell.CodeOf(err) != cell.CursorExpired {
		t.Errorf("with its only holder down, a manifest gave %v", err)
	}
}
