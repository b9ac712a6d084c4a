package feed_test

import (
	"fmt"
	"maps"
	"testing"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/store/feed/feedtest"
	"github.com/larchpoint/plimsoll/internal/sys/link"
	"github.com/larchpoint/plimsoll/internal/testing/memdisk"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
	"github.com/larchpoint/plimsoll/reader"
)

func TestEveryWayOfReadingGivesTheSameDueTimesAndCuts(t *testing.T) {
	for seed := range 2 {
		log := feedtest.NewLog(uint64(seed), 0)
		log.Drift, log.Passing, log.Numbering = 70, true, 50*seed
		log.Grow(900)
		index := log.Store(t, memdisk.New(1), 12<<10).Index
		for testkit.Must(index.Step(log.Head(), feedtest.Window, func() error { return nil })) {
		}
		client := testkit.Must(reader.Open(reader.Options{Replicas: []string{log.Serve(t, 1, link.Options{})[0].Addr}}))
		defer client.Close()
		like := log.Rows[len(log.Rows)/2]
		for name, options := range map[string]reader.StreamOptions{
			"whole": {}, "bare": {Bare: true}, "sandbox": {Sandbox: like.Sandbox}, "no tenant": {Tenant: "nobody"}, "host": {Host: like.Host},
		} {
			t.Run(fmt.Sprint(name, seed), func(t *testing.T) { checkDueTimesAndCuts(t, log, client, options) })
		}
	}
}

func checkDueTimesAndCuts(t *testing.T, log *feedtest.Log, client *reader.Client, options reader.StreamOptions) {
	rows, due := map[string]feedtest.Row{}, map[event.Time]event.Tally{}
	for _, r := range log.Rows {
		rows[fmt.Sprint(r.Producer, r.Seq)] = r
		sum := due[r.Due.Window(feedtest.Window)]
		sum.Events, sum.Digest = sum.Events+1, sum.Digest+r.DigestKey().Term(r.Seq, r.Time)
		due[r.Due.Window(feedtest.Window)] = sum
	}
	cut, cutoff, late := map[event.Time]event.Tally{}, event.Unset, 0
	testkit.Check(t, client.Stream(t.Context(), options).Each(t.Context(), func(page *reader.Page) error {
		for _, b := range page.Batches {
			for i := range b.Len() {
				r := rows[fmt.Sprint(b.Producer, b.FirstSeq+event.Seq(i))]
				if b.Due(i) != r.Due || r.Due < cutoff || (b.Resent != nil) != r.Resent {
					return fmt.Errorf("after the cutoff %v, %+v is due at %v, and resent as %v", cutoff, r, b.Due(i), b.Resent)
				}
				late += int(min(r.Due-r.Time, 1))
			}
		}
		for _, c := range page.Cuts {
			if c.End <= cutoff || c.End > page.Cutoff {
				return fmt.Errorf("a page that takes the cutoff from %v to %v has %+v", cutoff, page.Cutoff, c)
			}
			if c.Add(c.Late); c.Events > 0 {
				cut[c.Start] = event.Tally{Events: c.Events, Digest: c.Digest}
			}
		}
		cutoff = page.Cutoff
		return nil
	}))
	maps.DeleteFunc(due, func(start event.Time, _ event.Tally) bool { return start.Add(feedtest.Window) > cutoff })
	if options.Host == "" && (len(due) < 100 || !maps.Equal(cut, due)) {
		t.Errorf("the cuts have %v, and the events that are due are %v", cut, due)
	}
	if late == 0 && options.Tenant == "" {
		t.Error("no event was late")
	}
}
