package cli

import (
	"encoding/json"
	"fmt"
	"maps"
	"math/big"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billdb"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/biller/core"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// billMarch has an hour of acme's in each window from 27 February to 3 April 2027. A host is away from 20 March to 2 April.
// Its return adds 7 µs for 25 March, and a window of March has 100 µs for February.
func billMarch(t *testing.T) string {
	at := func(month time.Month, day int) event.Time {
		return event.TimeOf(time.Date(2027, month, day, 0, 0, 0, 0, time.UTC))
	}
	row := func(micros uint64) billing.Line {
		return billing.Line{Tenant: "acme", Usage: billing.Usage{Running: billing.Sum{micros}}}
	}
	adjustments := map[event.Time]billing.Adjustment{at(3, 5): {For: at(2, 27), Line: row(100)}, at(4, 2): {For: at(3, 25), Line: row(7)}}
	write := billdb.Write{Checkpoint: &core.Checkpoint{State: billing.State{AsOf: at(2, 27)}}}
	for start := at(2, 27); start < at(4, 3); start = start.Add(time.Hour) {
		w := &core.Window{Start: start, End: start.Add(time.Hour), Bill: billing.Bill{Lines: []billing.Line{row(3600e6)}}}
		if a, has := adjustments[start]; has {
			w.Adjustments = []billing.Adjustment{a}
			w.Lines[0].Running.Add(a.Running)
		}
		if at(3, 20) <= start && start < at(4, 2) {
			w.CompleteThrough = at(3, 20)
		}
		write.Windows = append(write.Windows, w)
	}
	path := filepath.Join(t.TempDir(), "bills.db")
	db := testkit.Must(billdb.Open(t.Context(), path))
	defer db.Close()
	testkit.Must(db.Pin(t.Context(), billdb.Pin{WindowSeconds: 3600}))
	testkit.Check(t, testkit.Must(db.Load(t.Context())).Write(t.Context(), &write))
	return path
}

func TestBillsSumsAPeriod(t *testing.T) {
	const header = "period_start,period_end,tenant,events,running_us,vcpu_milli_us,memory_mib_us,values,complete_through\n"
	path, shorten := billMarch(t), strings.NewReplacer("2027-", "", ":00:00.000000Z", "")
	for args, want := range map[string]string{
		"--period 2027-03":                                  fmt.Sprint("03-01T00,04-01T00,acme,0,", 744*int64(3600e6)+100, ",0,0,{},03-20T00"),
		"--period 2027-03 --as-used":                        fmt.Sprint("03-01T00,04-01T00,acme,0,", 744*int64(3600e6)+7, ",0,0,{},04-01T00"),
		"--period 2027-03 --tz Europe/Berlin --tenant acme": fmt.Sprint("02-28T23,03-31T22,acme,0,", 743*int64(3600e6)+100, ",0,0,{},03-20T00"),
		"--period 2027-03-14 --tz America/New_York":         fmt.Sprint("03-14T05,03-15T04,acme,0,", 23*int64(3600e6), ",0,0,{},03-15T04"),
		"--from 2027-04-01":                                 fmt.Sprint("04-01T00,04-03T00,acme,0,", 48*int64(3600e6)+7, ",0,0,{},04-03T00"),
		"--to 2027-03-01 --as-used":                         fmt.Sprint(",03-01T00,acme,0,", 48*int64(3600e6)+100, ",0,0,{},03-01T00"),
	} {
		if got := shorten.Replace(printBills(t, 0, append(strings.Fields(args), "--sum", "--db", path)...)); got != header+want+"\n" {
			t.Errorf("bills --sum %s:\ngot  %swant %s", args, got, want)
		}
	}
	for _, c := range []struct {
		status     int
		args, want string
	}{
		{1, "--sum --period 2027-04", "closed only through 2027-04-03"},
		{1, "--sum --period 2027-03 --tz Asia/Kolkata", "2027-02-28T18:30:00.000000Z, inside a window of 1h"},
		{1, "--sum --from 2027-03-01T00:10:00Z", "inside a window"},
		{1, "--sum --from 2027-05-01", "no window of the range is closed"},
		{2, "--sum --period 2027-13", `"2027-13" is no period`},
		{2, "--sum --period=", "is empty"},
		{2, "--sum --period 2027-03 --tz Berlin", `"Berlin" is no time zone`},
		{2, "--sum --period 2027-03 --tz Local", `"Local" is no time zone`},
		{2, "--sum --period 2027-03 --tz=", "is empty"},
		{2, "--sum --from 2027-03-01 --tz UTC", "--tz needs --period"},
		{2, "--sum --period 2027-03 --to 2027-03-05", "either --period"},
		{2, "--as-used", "needs --sum"},
		{2, "--sum --provisional", "together"},
		{2, "--sum --follow", "--sum"},
	} {
		if got := printBills(t, c.status, append(strings.Fields(c.args), "--db", path)...); !strings.Contains(got, c.want) {
			t.Errorf("bills %s says %s", c.args, got)
		}
	}
}

// addedUp adds the numbers in some records of JSON, by tenant and dimensions.
func addedUp(t *testing.T, records string) map[string]string {
	totals := map[string]string{}
	var add func(key string, value any)
	add = func(key string, value any) {
		if named, isObject := value.(map[string]any); isObject {
			for name, value := range named {
				add(key+" "+name, value)
			}
			return
		}
		sum, _ := new(big.Int).SetString("0"+strings.TrimPrefix(totals[key], "-"), 10)
		if strings.HasPrefix(totals[key], "-") {
			sum.Neg(sum)
		}
		if n, isNumber := new(big.Int).SetString(fmt.Sprint(value), 10); isNumber {
			totals[key] = sum.Add(sum, n).String()
		}
	}
	decoder := json.NewDecoder(strings.NewReader(records))
	for decoder.UseNumber(); decoder.More(); {
		var record map[string]any
		testkit.Check(t, decoder.Decode(&record))
		for _, name := range []string{"events", "running_us", "vcpu_milli_us", "memory_mib_us", "values", "sizes_us"} {
			add(fmt.Sprint(record["tenant"], record["dimensions"], name), record[name])
		}
	}
	maps.DeleteFunc(totals, func(_, sum string) bool { return sum == "0" })
	return totals
}

func TestSumsOfFrozenDatabasesEqualTheirRows(t *testing.T) {
	billingtest.Databases(t, func(t *testing.T, fresh func() string) {
		for _, name := range []string{"bills-v3-binary", "bills-v3-from-v2", "bills-v6-resumed", "bills-v6-dropped"} {
			dsn := fresh()
			if strings.Contains(name, "v6") && strings.HasPrefix(dsn, "postgres:") { // those were frozen only as files
				continue
			}
			billingtest.Thaw(t, frozenBills+name, dsn)
			for _, when := range []string{"before", "after"} {
				windows := strings.Fields(printBills(t, 0, "--db", dsn, "--windows"))
				args := []string{"--db", dsn, "--json", "--to", strings.Split(windows[len(windows)-1], ",")[1], "--lines"}
				for _, args := range [][]string{args, args[:len(args)-1]} {
					got, want := addedUp(t, printBills(t, 0, append([]string{"--sum"}, args...)...)), addedUp(t, printBills(t, 0, args...))
					if !maps.Equal(got, want) || len(want) == 0 {
						t.Errorf("%s %s its upgrade, %v:\ngot  %v\nwant %v", name, when, args, got, want)
					}
				}
				testkit.Check(t, testkit.Must(billdb.Open(t.Context(), dsn)).Close())
			}
		}
	})
}
