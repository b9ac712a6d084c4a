package host_test

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/host"
	"github.com/larchpoint/plimsoll/host/memjournal"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// sets gives the type, second, sizes and dimensions of each event that is no note. A dash is a set that the event leaves as it is.
func (b *bench) sets() (all []string) {
	for _, e := range b.journal.Events() {
		sizes, dimensions := "-", "-"
		if e.Sizes != nil {
			sizes = fmt.Sprint(e.Sizes)
		}
		if e.Dimensions != nil {
			dimensions = fmt.Sprint(e.Dimensions)
		}
		if e.Type != event.Note {
			all = append(all, fmt.Sprint(e.Type, " ", b.second(e.Time), " ", sizes, " ", dimensions))
		}
	}
	return all
}

func TestEveryTakeAndRenewHasTheTermsOfItsRunAndEveryMeterItsOwnDimensions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := &bench{T: t, journal: memjournal.New(), zero: time.Now()}
		var history []host.Change
		give := func(second int, text string) {
			c := b.change("", second, 1)
			testkit.Check(t, json.Unmarshal([]byte(text), &c))
			b.until(second)
			c.ID = fmt.Sprint(second)
			b.give(c)
			history = append(history, c)
		}
		b.track(0)
		give(0, `{"step": "start", "sizes": {"gpu": 8}, "dimensions": {"region": "eu"}}`)
		give(2, `{"step": "resize", "vcpu_milli": 2}`)
		give(4, `{"step": "resize", "dimensions": {"region": "us"}}`)
		give(3, `{"step": "meter", "meters": {"egress": 1}, "dimensions": {"region": "eu"}}`)
		give(5, `{"step": "meter", "meters": {"tokens": 1}, "dimensions": {"model": "m"}}`)
		give(12, `{"step": "hibernate", "meters": {"egress": 1}, "dimensions": {"region": "us"}}`)
		give(13, `{"step": "wake", "sizes": {}, "meters": {"egress": 1}, "dimensions": {"region": "us"}}`)
		b.stopAt(14)
		b.track(0, history...)
		b.stopAt(15)
		b.track(0) // only the list has the terms now
		give(16, `{"step": "end"}`)
		give(17, `{"step": "meter", "meters": {"egress": 1}, "dimensions": {"region": "us"}}`)
		give(18, `{"step": "start"}`)
		b.stopAt(19)
		want := `claim 0 [{gpu 8}] [{region eu}]
renew 2 [{gpu 8}] [{region eu}]
renew 4 [{gpu 8}] [{region us}]
usage 3 - [{region eu}]
usage 5 - [{model m}]
renew 10 [{gpu 8}] [{region us}]
hibernate 12 - [{region us}]
wake 13 [] [{region us}]
renew 14 [] [{region us}]
renew 15 - [{region us}]
reap 16 - -
usage 17 - [{region us}]
claim 18 [] []`
		if got := strings.Join(b.sets(), "\n"); got != want {
			t.Errorf("it saved\n%s\nand not\n%s", got, want)
		}
	})
}

func TestCheckNamesWhatIsWrongWithAChange(t *testing.T) {
	for text, want := range map[string]string{
		`{"step": "stop"}`: `"step"`,
		`{"step": "meter", "meters": {"m": 1}, "dimensions": {}}`: `"id"`,
		`{"step": "end", "meters": {"m": 1}, "id": "a"}`:          `"dimensions"`,
		`{"step": "start"}`:                             `"vcpu_milli"`,
		`{"step": "end", "sandbox": ""}`:                `"sandbox"`,
		`{"step": "end", "at": "1969-01-01T00:00:00Z"}`: `"at"`,
		`{"step": "meter", "meters": {"lease_ms": 1}}`:  `"meters"`,
		`{"step": "start", "sizes": {"gpu": -1}}`:       `gpu`,
		`{"step": "start", "sizes": {"gpu": 1}, "dimensions": {"d": "` + strings.Repeat("x", 65) + `"}}`: `dimension`,
	} {
		c := host.Change{Name: sandbox}
		c.At, c.Uptime = host.Now()
		testkit.Check(t, json.Unmarshal([]byte(text), &c))
		if err := c.Check(); cell.CodeOf(err) == "" || !strings.Contains(err.Error(), want) {
			t.Errorf("%s gave %v", text, err)
		}
	}
}

func TestAChangeKeepsItsUptimeAsJSON(t *testing.T) {
	var given, kept host.Change
	given.At, given.Uptime = host.Now()
	testkit.Check(t, json.Unmarshal(testkit.Must(json.Marshal(given)), &kept))
	if given.Uptime.BootID == "" || kept.Uptime != given.Uptime || !kept.At.Equal(given.At) || time.Since(given.At).Abs() > time.Minute {
		t.Errorf("%+v is kept as %+v", given, kept)
	}
}
