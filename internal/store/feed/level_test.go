package feed_test

import (
	"fmt"
	"math/rand/v2"
	"net/url"
	"slices"
	"strconv"
	"testing"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/entry"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store/feed"
	"github.com/larchpoint/plimsoll/internal/store/feed/feedtest"
	"github.com/larchpoint/plimsoll/internal/sys/link"
	"github.com/larchpoint/plimsoll/internal/testing/memdisk"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
	"github.com/larchpoint/plimsoll/reader"
)

// eachUpgradedHistory gives logs whose level rises half way, in a segment that has a catalog or not.
func eachUpgradedHistory(t *testing.T, test func(*history)) {
	seeds := testkit.Seeds(uint64(8))
	for seed := range seeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			h := &history{T: t, Log: feedtest.NewLog(seed, 0), rand: rand.New(rand.NewPCG(seed, 2))}
			h.Drift, h.Numbering = 70, 0
			h.Grow(300)
			h.Raise()
			h.Numbering = int(seed%2) * 50
			h.Grow(300)
			h.Store(t, memdisk.New(seed), 12<<10)
			h.replica = h.Serve(t, 1, link.Options{})[0]
			h.client = testkit.Must(reader.Open(reader.Options{Replicas: []string{h.replica.Addr}}))
			t.Cleanup(func() { _ = h.client.Close() })
			if seed%4 < 2 {
				h.indexAll()
			}
			test(h)
		})
	}
}

type eventName struct {
	event.Producer
	Seq event.Seq
}

func (h *history) firstUpgraded() int {
	return slices.IndexFunc(h.Rows, func(r feedtest.Row) bool { return r.Level == cell.HighestLevel })
}

// anyStart is the number of a row, which is often close to the upgrade.
func (h *history) anyStart() int {
	if h.rand.IntN(2) == 0 {
		return h.firstUpgraded() - 8 + h.rand.IntN(16)
	}
	return h.rand.IntN(len(h.Rows))
}

func TestAStreamGivesEachEventTheLevelAtWhichItLanded(t *testing.T) {
	eachUpgradedHistory(t, func(h *history) {
		levels := map[eventName]int{}
		for _, r := range h.Rows {
			levels[eventName{r.Producer, r.Seq}] = r.Level
		}
		for range 30 {
			start := h.anyStart()
			options := reader.StreamOptions{From: h.Rows[start].At, Bare: h.rand.IntN(2) == 0}
			switch h.rand.IntN(4) {
			case 0:
				options.Tenant = h.Rows[max(start, h.anyStart())].Tenant
			case 1:
				options.Host = h.Rows[start].Host
			}
			level, events := cell.FirstLevel, 0
			testkit.Check(h.T, h.client.Stream(h.Context(), options).Each(h.Context(), func(page *reader.Page) error {
				if page.Level < level || page.Cursor.Compare(h.Rows[h.firstUpgraded()-1].At) <= 0 && page.Level != 1 {
					return fmt.Errorf("%+v: a page of level %d at %+v follows one of level %d", options, page.Level, page.Cursor, level)
				}
				level = page.Level
				for _, b := range page.Batches {
					for i := range b.Len() {
						if name := (eventName{b.Producer, b.FirstSeq + event.Seq(i)}); levels[name] != level {
							return fmt.Errorf("%+v: %v landed at level %d, and is on a page of level %d", options, name, levels[name], level)
						}
						events++
					}
				}
				return nil
			}))
			if level != cell.HighestLevel || events == 0 {
				h.Errorf("%+v: the stream ends at level %d, with %d events", options, level, events)
			}
		}
	})
}

// readJSON pages up to the end of the log, or to an error.
func (h *history) readJSON(query url.Values) (names []eventName, levels []int, err error) {
	query.Set("until", feedtest.Cursor(h.Head()+1).String())
	for done := false; !done; {
		p, err := get[struct {
			page
			Level int
		}](h.T, h.replica, "/v1/events?"+query.Encode())
		if err != nil {
			return names, levels, err
		}
		for _, e := range p.Events {
			names, levels = append(names, eventName{e.Producer, e.Seq}), append(levels, p.Level)
		}
		query.Set("cursor", p.Cursor.String())
		done = p.Done
	}
	return names, levels, nil
}

func TestAPageThatStatesNoLevelEndsExactlyAtTheFirstEventThatNeedsOne(t *testing.T) {
	testkit.Slow(t)
	eachUpgradedHistory(t, func(h *history) {
		for range 20 {
			start, tenant := h.anyStart(), ""
			query := url.Values{"cursor": {h.Rows[start].At.String()}, "limit": {strconv.Itoa(3 + h.rand.IntN(2)*h.rand.IntN(500))}}
			if h.rand.IntN(2) == 0 {
				tenant = h.Rows[max(start, h.anyStart())].Tenant
				query.Set("tenant", tenant)
			}
			var want []eventName
			var wantLevels []int
			plain := -1 // how many wanted events come before the first that needs level 2
			for _, r := range h.Rows[start:] {
				if tenant == "" || r.Tenant == tenant {
					if plain < 0 && r.NeedsLevel2() {
						plain = len(want)
					}
					want, wantLevels = append(want, eventName{r.Producer, r.Seq}), append(wantLevels, r.Level)
				}
			}
			got, levels, err := h.readJSON(query)
			if plain >= 0 {
				if cell.CodeOf(err) != cell.Level || len(got) != plain {
					h.Fatalf("%v: %d events and %v, want %d and 409 level", query, len(got), err, plain)
				}
				query.Set("level", "2") // from the same cursor
				rest, restLevels, restErr := h.readJSON(query)
				got, levels, err = append(got, rest...), append(levels, restLevels...), restErr
			}
			if err != nil || !slices.Equal(got, want) || !slices.Equal(levels, wantLevels) {
				h.Fatalf("%v: %v at the levels %v and %v, want %v at %v", query, got, levels, err, want, wantLevels)
			}
		}
	})
}

func TestAnOldBillersStreamEndsWhereTheLevelRises(t *testing.T) {
	eachUpgradedHistory(t, func(h *history) {
		stream, _, err := feed.Open(h.Context(), h.replica, &wire.ReadRequest{NoIds: true, Follow: true})
		events := 0
		for err == nil && events <= h.firstUpgraded() {
			var frame *wire.ReadFrame
			frame, err = stream.Next(func() bool { return false })
			for _, logged := range frame.GetEntries() {
				var e entry.Entry
				testkit.Check(h.T, e.Parse(logged.Entry))
				events += int(e.Events)
			}
		}
		if cell.CodeOf(err) != cell.Level || events != h.firstUpgraded() {
			h.Errorf("%d events and %v, want %d and the code level", events, err, h.firstUpgraded())
		}
	})
}

func TestAClientThatUnderstandsLevel1StopsWhereTheLevelRises(t *testing.T) {
	eachUpgradedHistory(t, func(h *history) {
		client := testkit.Must(reader.Open(reader.Options{Replicas: []string{h.replica.Addr}, Level: 1}))
		defer client.Close()
		events := 0
		err := client.Stream(h.Context(), reader.StreamOptions{}).Each(h.Context(), func(page *reader.Page) error {
			for _, b := range page.Batches {
				events += b.Len()
			}
			return nil
		})
		if cell.CodeOf(err) != cell.Level || events != h.firstUpgraded() {
			h.Errorf("%d events and %v, want %d and the code level", events, err, h.firstUpgraded())
		}
	})
}

func TestALevelThatIsNoNumberIsRefused(t *testing.T) {
	r := feedtest.NewLog(1, 10).Serve(t, 1, link.Options{})[0]
	for _, level := range []string{"", "0", "-1", "two", "2.0", "2&level=2"} {
		if _, err := get[page](t, r, "/v1/events?level="+level); cell.CodeOf(err) != cell.Invalid {
			t.Errorf("level=%s gives %v", level, err)
		}
	}
	if _, err := get[cell.Windows](t, r, "/v1/windows?level=2"); err != nil {
		t.Error(err)
	}
}
