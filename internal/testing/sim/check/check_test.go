package check

import (
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/reader"
)

const origin = event.Time(1_800_000_000_000_000)

var host = event.Producer{Host: "h", Epoch: 1}

// saved returns twelve events, four to a one-second window.
func saved() []event.Event {
	events := make([]event.Event, 12)
	for i := range events {
		events[i] = event.Event{
			ID: fmt.Sprint("id-", i), Type: event.Renew, Tenant: fmt.Sprint("t", i%2), Sandbox: "s",
			Time:   origin.Add(time.Duration(i) * 250 * time.Millisecond),
			Values: []event.Value{{Name: "egress", Amount: int64(i)}, {Name: event.LeaseMS, Amount: 30000}},
			Labels: []event.Label{{Name: "plan", Text: "pro"}},
		}
	}
	return events
}

func columns(events []event.Event) *event.Columns {
	var b event.Builder
	for i := range events {
		b.Add(&events[i])
	}
	return &b.Columns
}

// pages is what a store would serve if these were the events it had: four to a page, with
// gapless seqs, and manifests that agree with them.
func pages(events []event.Event) (out []*reader.Page) {
	tallies := map[event.Time]*event.Tally{}
	for start, tally := range columns(events).Tallies(host.DigestKey(), 1, time.Second) {
		entry(tallies, start).Add(tally)
	}
	for i := 0; i < len(events); i += 4 {
		batch := reader.Batch{Producer: host, FirstSeq: event.Seq(i + 1), Columns: columns(events[i:min(i+4, len(events))])}
		out = append(out, &reader.Page{Batches: []reader.Batch{batch}, Cursor: cell.Cursor{Index: uint64(i + 1)}, Watermark: origin})
	}
	last := &reader.Page{Cursor: cell.Cursor{Index: 100}, Watermark: origin.Add(3 * time.Second)}
	for _, start := range slices.Sorted(maps.Keys(tallies)) {
		last.Sealed = append(last.Sealed, cell.Manifest{Start: start, End: start.Add(time.Second), Sealed: true, Tally: *tallies[start]})
	}
	return append(out, last)
}

func broken(v *Violations) string {
	var promises []string
	for _, violation := range v.List() {
		promises = append(promises, violation.Promise)
	}
	slices.Sort(promises)
	return strings.Join(slices.Compact(promises), " ")
}

func TestCheckerCatchesPlantedFaults(t *testing.T) {
	type events = []event.Event
	type served = []*reader.Page
	for _, c := range []struct {
		name   string
		events func(events) events // planted below the store's own bookkeeping, which hides it
		pages  func(served) served
		want   string
	}{
		{name: "nothing"},
		{name: "a move, which is allowed", events: func(e events) events { e[1].ReportedTime, e[1].Time = e[1].Time, e[2].Time; return e }},
		{name: "loss", events: func(e events) events { return slices.Delete(e, 5, 6) }, want: "P1"},
		{name: "loss of the tail", events: func(e events) events { return e[:11] }, want: "P1"},
		{name: "duplicate", events: func(e events) events { return slices.Insert(e, 5, e[5]) }, want: "P1"},
		{name: "a loss that a duplicate hides", events: func(e events) events { e[5] = e[4]; return e }, want: "P1"},
		{name: "changed time", events: func(e events) events { e[5].Time++; return e }, want: "P1"},
		{name: "changed type", events: func(e events) events { e[5].Type = event.Reap; return e }, want: "P1"},
		{name: "changed id", events: func(e events) events { e[5].ID = ""; return e }, want: "P1"},
		{name: "changed meter", events: func(e events) events { e[5].Values[0].Amount++; return e }, want: "P1"},
		{name: "changed label", events: func(e events) events { e[5].Labels[0].Text = "free"; return e }, want: "P1"},
		{name: "reordering", events: func(e events) events { e[5], e[6] = e[6], e[5]; return e }, want: "P2"},
		{name: "reordered pages", pages: func(p served) served { p[0].Batches, p[1].Batches = p[1].Batches, p[0].Batches; return p }, want: "P2 P3"},
		{name: "repeated page", pages: func(p served) served { return slices.Insert(p, 1, p[1]) }, want: "P1 P2 P7"},
		{name: "skipped row", pages: func(p served) served { p[0].Batches[0].Truncate(3); return p }, want: "P1 P3 P7"},
		{name: "backward cursor", pages: func(p served) served { p[2].Cursor.Index = 1; return p }, want: "P3"},
		{name: "backward watermark", pages: func(p served) served { p[1].Watermark--; return p }, want: "P4"},
		{name: "late event", pages: func(p served) served {
			p[0].Watermark = origin.Add(time.Second + time.Microsecond)
			p[1].Watermark, p[2].Watermark = p[0].Watermark, p[0].Watermark
			p[0].Sealed, p[3].Sealed = p[3].Sealed[:1], p[3].Sealed[1:]
			return p
		}, want: "P5"},
		{name: "an event at the watermark, which is allowed", pages: func(p served) served {
			p[0].Watermark = origin.Add(time.Second)
			p[1].Watermark, p[2].Watermark = p[0].Watermark, p[0].Watermark
			p[0].Sealed, p[3].Sealed = p[3].Sealed[:1], p[3].Sealed[1:]
			return p
		}},
		{name: "event after retirement", pages: func(p served) served {
			p[1].Notices = []cell.Notice{{Kind: cell.NoticeRetired, Producer: host}}
			return p
		}, want: "P6"},
		{name: "wrong digest", pages: func(p served) served { p[3].Sealed[1].Digest++; return p }, want: "P7"},
		{name: "missing manifest", pages: func(p served) served { p[3].Sealed = p[3].Sealed[1:]; return p }, want: "P7"},
	} {
		t.Run(c.name, func(t *testing.T) {
			var appended Trail
			landed := saved()
			for i, e := range landed {
				appended.Add(event.Seq(i+1), Receipt{Content(&e), e.Time})
			}
			if c.events != nil {
				landed = c.events(landed)
			}
			read := pages(landed)
			if c.pages != nil {
				read = c.pages(read)
			}
			var v Violations
			stream := NewStream(&v, time.Second)
			for _, page := range read {
				stream.Page(Summarize(page, time.Second))
			}
			hosts, _ := stream.Result()
			if CompareTrails(&v, "h", appended, hosts["h"].Trail); broken(&v) != c.want {
				t.Errorf("want %q broken, got %v", c.want, v.List())
			}
		})
	}
}

func TestCheckerHoldsQueriesToTheirWord(t *testing.T) {
	var v Violations
	stream, read := NewStream(&v, time.Second), pages(saved())
	ask := func(w event.Time) {
		t.Helper()
		if _, err := stream.Query(func() (cell.Watermark, error) { return cell.Watermark{Watermark: w, Cursor: read[1].Cursor}, nil }); err != nil {
			t.Fatal(err)
		}
	}
	ask(origin.Add(2500 * time.Millisecond))
	stream.Page(Summarize(read[0], time.Second))
	if stream.Page(Summarize(read[1], time.Second)); broken(&v) != "" {
		t.Fatalf("events before the answer's cursor are not late: %v", v.List())
	}
	if stream.Page(Summarize(read[2], time.Second)); broken(&v) != "P5" {
		t.Fatalf("an earlier event after the answer's cursor gave %v", v.List())
	}
	if ask(origin.Add(2 * time.Second)); broken(&v) != "P4 P5" {
		t.Fatalf("a lower answer gave %v", v.List())
	}
}

func TestCheckerCatchesWrongBills(t *testing.T) {
	window := func(second int, events uint64, tenant string) Window {
		return Window{origin.Add(time.Duration(second) * time.Second), event.Tally{Events: events}, events * TenantHash(tenant)}
	}
	twoCells := []Window{window(0, 2, "a"), window(0, 3, "a"), window(1, 1, "b"), window(2, 9, "open")}
	for name, c := range map[string]struct {
		billed []Window
		want   string
	}{
		"right":          {[]Window{window(0, 5, "a"), window(1, 1, "b")}, ""},
		"one cell short": {[]Window{window(0, 3, "a"), window(1, 1, "b")}, "P7"},
		"billed twice":   {[]Window{window(0, 5, "a"), window(1, 1, "b"), window(1, 1, "b")}, "P7"},
		"not billed":     {[]Window{window(0, 5, "a")}, "P7"},
		"wrong tenant":   {[]Window{window(0, 5, "a"), window(1, 1, "a")}, "P7"},
	} {
		var v Violations
		if CompareBills(&v, twoCells, c.billed, origin.Add(2*time.Second)); broken(&v) != c.want {
			t.Errorf("%s: got %v", name, v.List())
		}
	}
}

// In a history a letter is a saved event, a capital one whose append never returned, '!' follows
// a refused one, and a digit is a destroyed disk whose copy covers so many entries.
func TestAuditExcusesOnlyWhatADiskOrADeathExplains(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	for _, c := range []struct {
		history, landed string
		ok              bool
		saved, gone     uint64
	}{
		{"abc", "abc", true, 3, 0},
		{"aBc", "abc", true, 3, 0},
		{"aBc", "ac", true, 2, 0},
		{"aBCbc", "abc", true, 3, 0},
		{"aBbb", "ab", false, 0, 0},
		{"aB!c", "ac", true, 2, 0},
		{"abc0d", "ad", true, 4, 2},
		{"abc2d", "abd", true, 4, 1},
		{"abc2d", "ad", false, 0, 0},
		{"abc0d", "acd", false, 0, 0},
		{"a0bc", "ab", false, 0, 0},
		{"aB!c", "abc", false, 0, 0},
		{"abc", "ab", false, 0, 0},
		{"abc", "acb", false, 0, 0},
		{"abc", "abbc", false, 0, 0},
		{"abc0", "abb", false, 0, 0},
	} {
		receipts, err := OpenReceipts(filepath.Join(t.TempDir(), "receipts"))
		must(err)
		of := func(letter rune) *event.Event { return &saved()[letter|0x20-'a'] }
		for _, step := range c.history {
			switch {
			case step == '!':
				must(receipts.Refused())
			case step <= '9':
				must(receipts.Destroyed(uint64(step - '0')))
			default:
				must(receipts.Begin([]Receipt{{Content: Content(of(step))}}))
				if step >= 'a' {
					must(receipts.Saved([]Receipt{{Content(of(step)), of(step).Time}}))
				}
			}
		}
		spool := Spool{Path: filepath.Join(t.TempDir(), "landed")}
		for i, letter := range c.landed {
			must(spool.Batch(event.Seq(i+1), columns([]event.Event{*of(letter)})))
		}
		must(spool.Flush())
		landed, err := OpenReceipts(spool.Path)
		must(err)
		var v Violations
		n, gone := Audit(&v, "h", receipts, landed)
		if ok := broken(&v) == ""; ok != c.ok || ok && (n != c.saved || gone != c.gone) {
			t.Errorf("%s landing as %s: %d saved, %d destroyed, %v", c.history, c.landed, n, gone, v.List())
		}
		must(receipts.Close())
		must(landed.Close())
	}
}
