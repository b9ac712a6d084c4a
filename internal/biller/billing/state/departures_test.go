package state

import (
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/history"
	"github.com/larchpoint/plimsoll/internal/biller/billing/ident"
	"github.com/larchpoint/plimsoll/internal/format/varint"
)

// Tables fill, overflow the memory, and are trimmed and saved. A copy must go on answering for the time at which it was made.
func TestNoNameLeftLaterThanItsDeparturesSay(t *testing.T) {
	for seed := range uint64(50) {
		r, st := rand.New(rand.NewPCG(seed, 0)), new(Store)
		st.RememberDepartures(ident.Shards*4<<r.IntN(10), event.Unset)
		d, left := &st.Departures[0], map[int64]event.Time{}
		var copied Departures
		var hadLeft map[int64]event.Time
		spared := 0
		for now := event.Time(1); now < 500; now++ {
			for range r.IntN(4) {
				locator := r.Int64N(1000)
				at := max(now-event.Time(r.IntN(2)*r.IntN(100)), 1)
				d.Add(locator, at, now)
				left[locator] = max(left[locator], at)
			}
			switch r.IntN(40) {
			case 0:
				st.TrimDepartures(now - event.Time(r.IntN(100)))
			case 1:
				copied, hadLeft = d.clone(), maps.Clone(left)
			case 2: // a restart, with more or less memory
				saved, floor := varint.NewReader(d.append(nil)), d.floor
				st.Runs = []history.Run{{}}
				st.ForgetDepartures()
				st.RememberDepartures(ident.Shards*4<<r.IntN(10), floor)
				if d.read(&saved); !saved.Done() {
					t.Fatalf("seed %d: they cannot be read", seed)
				}
			}
			for range 20 {
				locator := r.Int64N(1000)
				at := left[locator]
				if d.LeftBy(locator) < at || copied.LeftBy(locator) < hadLeft[locator] {
					t.Fatalf("seed %d: %d left at %d, and not by %d or %d", seed, locator, at, d.LeftBy(locator), copied.LeftBy(locator))
				}
				if d.LeftBy(locator) < now {
					spared++
				}
			}
		}
		if spared < 4000 { // about half of the names never leave
			t.Errorf("seed %d: only %d of 10,000 names are spared the archive", seed, spared)
		}
	}
}

func FuzzDepartures(f *testing.F) {
	f.Add([]byte{7, 8, 1, 2, 3, 4, 0, 0, 0, 0})
	f.Fuzz(func(_ *testing.T, saved []byte) {
		d := Departures{slots: 4, mostTables: 2}
		d.read(new(varint.NewReader(saved))) // it must neither panic nor hang
		d.LeftBy(0)
	})
}
