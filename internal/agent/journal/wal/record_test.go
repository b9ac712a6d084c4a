package wal

import (
	"fmt"
	"os"
	"testing"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/block"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
	"github.com/larchpoint/plimsoll/internal/testing/eventtest"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

const start = event.Time(1_800_000_000_000_000)

func renews(n int) []event.Event {
	events := make([]event.Event, n)
	for i := range events {
		events[i] = event.Event{Type: event.Renew, Tenant: "acme", Sandbox: fmt.Sprint("sb-", i), Time: start}
	}
	return events
}

// The file is one record with local ids. Every release must read it, so it never changes.
func TestAFrozenRecordWithLocalIDsKeepsItsSums(t *testing.T) {
	const path, salt = "../testdata/local-ids.seg", 7
	events := renews(3)
	for i := range events {
		events[i].ID = fmt.Sprint("id-", i)
	}
	r, body, ok := parseRecord(testkit.Must(os.ReadFile(path)), salt)
	var stored, shipped event.Columns
	testkit.Check(t, block.Decode(body, &stored))
	testkit.Check(t, block.Decode(testkit.Must(withoutIDs(&r, body)), &shipped))
	if !ok || !r.LocalIDs() || fmt.Sprint(eventtest.Events(&stored)) != fmt.Sprint(events) || r.Before.After(1, shipped.Fingerprints(nil)) != r.Sum {
		t.Errorf("%+v holds %+v", r, eventtest.Events(&stored))
	}
}

// A record that ends with zeros just inside a sector must not pass for torn.
func TestP1ZerosThatWereWrittenAreNoSignOfATear(t *testing.T) {
	body := append([]byte{1}, make([]byte, 2*disk.SectorBytes)...)
	e := Encoded{Record{First: 1, Count: 1, length: int32(len(body))}, append(make([]byte, HeaderBytes), body...)}
	e.frame(7, 0, Origin{Flags: flagBegin | flagEnd | blanks(body, HeaderBytes)<<blanksShift})
	e.data[HeaderBytes] ^= 2
	if end := damagedTail(e.data, 7, 0, 0, Position{}, Origin{}); end.Seq != 1 {
		t.Fatal("a flipped bit was taken for a tear")
	}
}

func FuzzScan(f *testing.F) {
	events := renews(2)
	data, r := appendRecord(nil, 1, Position{}, eventtest.Columns(events), Origin{SavedAt: start, Flags: flagBegin})
	data, _ = appendRecord(data, 1, r.End(), eventtest.Columns(events), Origin{SavedAt: start, Flags: flagEnd})
	f.Add(data)
	f.Fuzz(func(t *testing.T, data []byte) {
		damagedTail(data, 1, 0, 0, Position{}, Origin{})
		next := event.Seq(1)
		records, _ := scan(data, 1, Position{})
		for _, r := range cutTorn(records, 0) {
			if r.First != next || !r.IsHole() && r.endOffset() > int64(len(data)) {
				t.Fatalf("record %+v, where %d was next", r, next)
			}
			next = r.Last() + 1
		}
	})
}
