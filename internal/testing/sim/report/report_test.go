package report

import (
	"bytes"
	"compress/gzip"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/testing/sim/check"
	"github.com/larchpoint/plimsoll/internal/testing/sim/workload"
)

// clean returns the records of a run with its host on one machine and its readers on another.
// The host returns at 2 s and the leader is down from 10 s to 11 s.
func clean(t testing.TB) (hosts, readers *Record) {
	w, err := workload.Parse([]byte(`{name: a, hosts: 1, duration: 20s, backlog: {hosts: 1, span: 2s, return_at: 2s},
  faults: [{at: 10s, for: 1s, do: kill, target: leader}]}`), "")
	if err != nil {
		t.Fatal(err)
	}
	const origin, s = event.Time(1e15), time.Second
	trail, window := check.Trail{Events: 5, Set: 1, Order: 2}, check.Window{Start: origin, Tally: event.Tally{Events: 5}, Tenants: 7}
	hosts = &Record{Workload: *w, Machines: 2, Origin: origin, Offered: 6, Saved: 5, Trails: map[string]check.Trail{"host-0000": trail}, Append: NewHistogram()}
	hosts.Append.Record(100*time.Microsecond, 5)
	readers = &Record{
		Workload: *w, Machine: 1, Machines: 2, Origin: origin, FaultsDone: []int{0},
		Cells: []Cell{{Hosts: map[string]check.Landed{"host-0000": {Trail: trail}}, Windows: []check.Window{window}, Samples: []Sample{{}, {s, s, 5}}}},
		Billers: []Biller{{
			Billed: []check.Window{window}, BilledUntil: origin.Add(20 * s), BacklogRead: 3 * s,
			Closes: []Close{{-s, 2500 * time.Millisecond}, {s, 4 * s}, {9 * s, 10 * s}, {16 * s, 19 * s}, {17 * s, 17*s + s/2}, {21 * s, 30 * s}},
		}},
	}
	return hosts, readers
}

func TestReportMeasuresWhatItSays(t *testing.T) {
	hosts, readers := clean(t)
	file, err := hosts.Encode()
	if err == nil {
		hosts, err = DecodeRecord(file)
	}
	if err != nil {
		t.Fatal(err)
	}
	r, err := Merge([]*Record{hosts, readers})
	if err != nil || !r.OK || r.Refused != 1 || r.AppendMS != (Latency{5, 0.1, 0.1, 0.1}) || r.Return.Seconds != 2 || r.Return.FirstWindowS != 0.5 {
		t.Fatalf("%v, %+v", err, r)
	}
	// Four windows are live. Of those, the return covers the ones up to 9 s and the fault 10 to 16 s.
	if r.CloseMS.Count != 4 || r.SteadyCloseMS.Count != 1 || int(r.CloseMS.Max/100) != 30 || int(r.SteadyCloseMS.Max/100) != 5 {
		t.Errorf("close %+v, steady %+v", r.CloseMS, r.SteadyCloseMS)
	}
}

func TestMergeCatchesWhatNoOneMachineSees(t *testing.T) {
	seen := func(r *Record, change func(*check.Landed)) {
		landed := r.Cells[0].Hosts["host-0000"]
		change(&landed)
		r.Cells[0].Hosts["host-0000"] = landed
	}
	for want, plant := range map[string]func(*Record){
		"saved 5 events, and 4 landed": func(r *Record) { seen(r, func(l *check.Landed) { l.Events-- }) },
		"were moved":                   func(r *Record) { seen(r, func(l *check.Landed) { l.Moved++ }) },
		"retired=true":                 func(r *Record) { seen(r, func(l *check.Landed) { l.Retired = true }) },
		"lost=true":                    func(r *Record) { seen(r, func(l *check.Landed) { l.Lost = true }) },
		"0 were billed":                func(r *Record) { r.Billers[0].Billed = nil },
		"was not carried out":          func(r *Record) { r.FaultsDone = nil },
		"do not cover":                 func(r *Record) { r.Billers = nil },
	} {
		hosts, readers := clean(t)
		plant(readers)
		if r, err := Merge([]*Record{hosts, readers}); err != nil || r.OK || !strings.Contains(r.Summary(), want) {
			t.Errorf("want %q: %v, %+v", want, err, r)
		}
	}
	hosts, readers := clean(t)
	readers.Workload.Seed++
	for _, records := range [][]*Record{{hosts, hosts}, {hosts, readers}, nil} {
		if _, err := Merge(records); err == nil {
			t.Error("records of different runs, or of one machine twice, were merged")
		}
	}
}

func zipped(text []byte) []byte {
	var file bytes.Buffer
	zip := gzip.NewWriter(&file)
	_, _ = zip.Write(text)
	_ = zip.Close()
	return file.Bytes()
}

func TestDamagedOrNewerRecordsAreRefused(t *testing.T) {
	hosts, _ := clean(t)
	file, _ := hosts.Encode()
	file[len(file)-6]++
	for want, file := range map[string][]byte{"checksum": file, "version 4": zipped([]byte(`{"version":4}`))} {
		if _, err := DecodeRecord(file); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("want %q, got %v", want, err)
		}
	}
}

func FuzzRecord(f *testing.F) {
	hosts, readers := clean(f)
	readers.Machines, readers.Trails, readers.Append = 1, hosts.Trails, hosts.Append
	file, _ := readers.Encode()
	zip, _ := gzip.NewReader(bytes.NewReader(file))
	text, _ := io.ReadAll(zip)
	f.Add(text)
	f.Fuzz(func(t *testing.T, text []byte) {
		record, err := DecodeRecord(zipped(text))
		if err != nil {
			return
		}
		if r, err := Merge([]*Record{record}); err != nil || r.OK != (len(r.Violations) == 0) || len(r.Plot()) == 0 {
			t.Fatalf("%v, %+v", err, r)
		}
	})
}
