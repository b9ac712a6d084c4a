// Package sample makes rows and markers for the tests of receivers.
package sample

import (
	"fmt"
	"math/big"
	"time"

	"github.com/larchpoint/plimsoll/bills"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/deliver"
)

func hour(n int) event.Time { return event.TimeOf(time.Date(2027, 1, 1, n, 0, 0, 0, time.UTC)) }

// Rows returns a row for each of "tenant-0", "tenant-1" and so on, in each of some hourly windows.
func Rows(tenants, windows int) (rows []bills.Row) {
	amounts := bills.Amounts{RunningUS: big.NewInt(1e6), VCPUMilliUS: big.NewInt(2e9), MemoryMiBUS: big.NewInt(512e6)}
	for w := range windows {
		for n := range tenants {
			tenant := fmt.Sprint("tenant-", n)
			rows = append(rows, bills.Row{ID: bills.ID(hour(w), tenant, 0), Start: hour(w), End: hour(w + 1), Tenant: tenant,
				Parts: 1, Amounts: amounts, Lines: []bills.Line{{Amounts: amounts}}})
		}
	}
	return rows
}

// Markers returns the markers of the windows of Rows.
func Markers(windows int) (markers []deliver.Marker) {
	for w := range windows {
		markers = append(markers, deliver.Marker{Window: bills.Window{Start: hour(w), End: hour(w + 1)}})
	}
	return markers
}

// Unproven returns the window as the stream gives it, had it been closed without so many hosts.
func Unproven(w bills.Window, hosts int) bills.Window {
	w.CompleteThrough, w.PassedOmitted = w.Start, max(0, hosts-bills.MaxPassed)
	w.Passed = make([]bills.Passed, hosts-w.PassedOmitted)
	for i := range w.Passed {
		p := &w.Passed[i]
		p.Cell, p.Host, p.Epoch, p.Bound = "eu-1", fmt.Sprintf("%016x.eu-west-1.compute.internal", uint64(i)*0x9e3779b97f4a7c15), 1, w.Start
	}
	return w
}
