package delivertest

import (
	"encoding/json"
	"fmt"
	"math/big"
	"strings"
	"time"

	cloudevents "github.com/cloudevents/sdk-go/v2/event"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// record is a row, a line or a window in JSON. The checks decode it themselves, as a receiver's author would.
type record struct {
	Start       event.Time        `json:"window_start"`
	Tenant      string            `json:"tenant"`
	Dimensions  map[string]string `json:"dimensions"`
	RunningUS   amount            `json:"running_us"`
	VCPUMilliUS amount            `json:"vcpu_milli_us"`
	MemoryMiBUS amount            `json:"memory_mib_us"`
	Values      map[string]amount `json:"values"`
	SizesUS     map[string]amount `json:"sizes_us"`
	Lines       []record          `json:"lines"`
	Refused     int               `json:"refused"`
}

// amount is a JSON number, or a decimal string.
type amount = json.Number

// account names one amount of one of a tenant's lines.
type account struct {
	tenant     string
	dimensions string // as fmt prints the map
	amount     string // such as running_us, values.tokens or sizes_us.gpu
}

type totals map[account]*big.Int

func (t totals) addLine(tenant string, line record) {
	add := func(name string, n amount) {
		key := account{tenant, fmt.Sprint(line.Dimensions), name}
		sum, ok := new(big.Int).SetString(n.String(), 10)
		if !ok {
			panic(fmt.Sprintf("%v is %q", key, n))
		}
		if t[key] != nil {
			sum.Add(sum, t[key])
		}
		t[key] = sum
	}
	add("running_us", line.RunningUS)
	add("vcpu_milli_us", line.VCPUMilliUS)
	add("memory_mib_us", line.MemoryMiBUS)
	for name, n := range line.Values {
		add("values."+name, n)
	}
	for name, n := range line.SizesUS {
		add("sizes_us."+name, n)
	}
}

// billed is what `plimsoll bills` prints, once the load has stopped.
type billed struct {
	lines    []record
	totals   totals
	windows  []event.Time // their starts
	wentBack bool         // the database lost commits on the way, so rows may have been sent twice
}

// readBills waits until the windows before end are closed.
func (l *lab) readBills(end event.Time) *billed {
	list := func(what string) (records []record) {
		var out string
		testkit.Retry(l, func() (err error) {
			out, err = l.try("bills", "--db", l.db, "--json", "--to", end.String(), what)
			return err
		})
		for line := range strings.Lines(out) {
			var r record
			testkit.Check(l, json.Unmarshal([]byte(line), &r))
			records = append(records, r)
		}
		return records
	}
	b := &billed{lines: list("--lines"), totals: totals{}}
	for _, line := range b.lines {
		b.totals.addLine(line.Tenant, line)
	}
	for _, window := range list("--windows") {
		b.windows = append(b.windows, window.Start)
	}
	return b
}

// soon is the end of a window that comes after everything saved so far.
func soon() event.Time { return event.TimeOf(time.Now()).Window(time.Second).Add(2 * time.Second) }

// ledger charges each id once, as the docs tell a receiver to.
type ledger struct {
	*lab
	totals  totals
	seen    map[string]string // each row's data, by id
	repeats int
}

func (l *lab) newLedger() *ledger {
	return &ledger{lab: l, totals: totals{}, seen: map[string]string{}}
}

// read takes the CloudEvents of one ordered channel: a webhook, or one partition. It fails the test
// if a new row follows its window's marker, and returns an error if one of the windows has no marker yet.
func (g *ledger) read(events []json.RawMessage, windows []event.Time) error {
	closed := map[event.Time]bool{}
	for _, text := range events {
		var e cloudevents.Event
		var data record
		testkit.Check(g, json.Unmarshal(text, &e))
		testkit.Check(g, e.Validate())
		testkit.Check(g, json.Unmarshal(e.Data(), &data))
		switch earlier, repeated := g.seen[e.ID()]; {
		case e.Type() == "plimsoll.window.closed":
			if closed[data.Start] {
				g.repeats++
			}
			closed[data.Start] = closed[data.Start] || data.Refused == 0
		case e.Type() != "plimsoll.bill" || e.Subject() != data.Tenant:
			g.Fatalf("an unexpected event: %.500s", text)
		case repeated && earlier != string(e.Data()):
			g.Fatalf("%s came as %.500s and as %.500s", e.ID(), earlier, e.Data())
		case repeated:
			g.repeats++
		case closed[data.Start]:
			g.Fatalf("a row came after its window's marker: %.500s", text)
		default:
			g.seen[e.ID()] = string(e.Data())
			for _, line := range data.Lines {
				g.totals.addLine(data.Tenant, line)
			}
		}
	}
	for _, start := range windows {
		if !closed[start] {
			return fmt.Errorf("the window at %v has no marker", start)
		}
	}
	return nil
}

// mustEqual fails the test unless each tenant's lines add up to the bills'.
func (g *ledger) mustEqual(want *billed) {
	g.Helper()
	for key, sum := range want.totals {
		if got := g.totals[key]; got == nil || got.Cmp(sum) != 0 {
			g.Fatalf("the receiver has %v for %v, and the bills have %v", got, key, sum)
		}
	}
	if len(g.totals) != len(want.totals) || len(want.totals) == 0 {
		g.Fatalf("the receiver has %d totals, and the bills have %d", len(g.totals), len(want.totals))
	}
	g.Logf("%d rows, %d repeats, %d totals and %d windows", len(g.seen), g.repeats, len(g.totals), len(want.windows))
}
