package opstest

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billdb"
	"github.com/larchpoint/plimsoll/internal/sys/link"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// startBiller returns once it has registered, with the name that it chose.
func (l *lab) startBiller(flags ...string) (biller *process, name string) {
	biller = l.start(append([]string{"tally", "--store", l.store, "--db", l.path("bills.db")}, flags...)...)
	testkit.Eventually(l, "the biller to register", func() bool { return len(l.readers()) > 0 })
	return biller, l.readers()[0].Name
}

func (l *lab) call(method, path string, in, out any) error {
	return testkit.Must(link.New(link.Options{})).Call(l.ctx, l.addrs[0], method, path, in, out)
}

func (l *lab) readers() []cell.ReaderStatus {
	var reply struct{ Readers []cell.ReaderStatus }
	_ = l.call(http.MethodGet, "/v1/readers", nil, &reply) // an error shows as no readers
	return reply.Readers
}

// flood saves events that do not compress, until the test ends.
func (m *machine) flood() {
	go func() {
		for ; m.lab.ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
			var body bytes.Buffer
			for range 1000 {
				fmt.Fprintf(&body, `{"type":"reap","tenant":"acme","sandbox":"%x%x"}`, dice.Uint64(), dice.Uint64())
			}
			_, _ = m.agent.Append(m.lab.ctx, body.Bytes(), 0) // the store's size shows a failure
		}
	}()
}

func TestAStoppedBillerThatPinsRetentionIsNamedBeforeAndWhenTheStoreFills(t *testing.T) {
	t.Parallel()
	l := startLab(t, labOptions{replicas: 1, name: "test", storeFlags: []string{"--max-bytes", "8MiB", "--retain", "1s"}})
	m := l.machine("h").boot(l.store, "--max-bytes", "32MiB")
	biller, name := l.startBiller()
	testkit.Eventually(t, "a running biller to be neither behind nor pinning", func() bool { // it may have started late
		r := l.readers()
		return len(r) > 0 && r[0].BehindSeconds == 0 && !r[0].PinsRetention
	})
	testkit.Check(t, biller.end(syscall.SIGTERM))
	l.awaitMetric(l.addrs[0], `plimsoll_store_reader_pins_retention{reader="`+name+`"}`, 1)
	l.awaitMetric(l.addrs[0], `plimsoll_store_reader_behind_seconds{reader="`+name+`"}`, 1)
	l.awaitMetric(l.addrs[0], "plimsoll_store_room_bytes", 4<<20)
	status := func() string { return l.run("status", "--store", l.store) }
	l.await("otherwise restart it, or remove it with DELETE /v1/readers/"+name, status)
	testkit.Check(t, l.call(http.MethodPut, "/v1/readers/"+name, l.readers()[0], nil)) // an item can be sent back

	// One that has closed every window is not behind, however old its cursor.
	testkit.Check(t, l.client.RegisterClosed(l.ctx, "checkpointed", l.readers()[0].Cursor, event.TimeOf(time.Now().Add(time.Minute))))
	if r := l.readers(); r[0].BehindSeconds > 0 || r[0].PinsRetention || r[1].BehindSeconds == 0 {
		t.Errorf("the readers are %+v", r)
	}
	testkit.Check(t, l.client.Unregister(l.ctx, "checkpointed"))

	m.flood()
	l.await("(backlog): the registered reader "+name+" pins retention", status)
	l.await("\nStore ", status)
	testkit.Check(t, l.call(http.MethodDelete, "/v1/readers/"+name, nil, nil))
	testkit.Eventually(t, "its series to go", func() bool { return !strings.Contains(get(l.addrs[0], "/metrics"), name) })
}

// A machine has moved from the second cell to the first, and is still among the second's addresses.
func TestP7AStrayAddressMakesNoBillerCountACellTwice(t *testing.T) {
	a := newLab(t)
	b := startLab(t, labOptions{replicas: 3, name: "b"})
	inA, inB := a.machine("a").boot(a.store), b.machine("b").boot(b.store)
	inA.save("reap")
	inB.save("reap")
	inB.save("reap")
	b.awaitSealed()
	end := a.awaitSealed().End
	for start := range 8 {
		addrs := slices.Insert(slices.Clone(b.addrs[:2]), start%3, a.addrs[0])
		path := a.path(fmt.Sprint("bills", start))
		biller := a.start("tally", "--store", a.store, "--store", "b="+strings.Join(addrs, ","), "--db", path, "--new-db")
		var events uint64
		testkit.Retry(t, func() (err error) {
			events, err = billedThrough(a.ctx, path, end)
			return err
		})
		testkit.Check(t, biller.end(syscall.SIGTERM))
		if events != 2+3 {
			t.Fatalf("with the addresses %v it billed %d events", addrs, events)
		}
	}
}

// billedThrough counts the events in a database that has closed the windows up to end.
func billedThrough(ctx context.Context, path string, end event.Time) (events uint64, err error) {
	db, err := billdb.OpenExisting(ctx, path)
	if err != nil {
		return 0, err
	}
	defer db.Close()
	for w, err := range db.Windows(ctx, 0, 0) {
		if events += w.Events; err != nil || w.End >= end {
			return events, err
		}
	}
	return 0, errors.New("the last window is still open")
}

func TestTheBillerServesItsHealthAndProgress(t *testing.T) {
	l := newLab(t)
	metrics := l.freeAddr()
	l.replicas[0].signal(syscall.SIGSTOP)
	l.start("tally", "--store", l.store, "--db", l.path("bills.db"), "--metrics-listen", metrics)
	l.await("200", func() string { return get(metrics, "/healthz") })
	l.await("has yet to", func() string { return get(metrics, "/readyz") })
	l.replicas[0].signal(syscall.SIGCONT)
	m := l.machine("h").boot(l.store)
	m.save("claim")
	l.awaitMetric(metrics, "plimsoll_biller_closed_through_timestamp_seconds", float64(time.Now().Unix()))
	l.awaitMetric(metrics, "plimsoll_biller_closed_windows_total", 1)
	l.await("200", func() string { return get(metrics, "/readyz") })

	// A reap whose true time is in a closed window takes back what was billed since.
	reaped := time.Now()
	l.awaitMetric(metrics, "plimsoll_biller_closed_through_timestamp_seconds", float64(reaped.Unix()+2))
	testkit.Must(m.agent.Append(l.ctx, fmt.Appendf(nil, `{"type":"reap","tenant":"acme","sandbox":"sb-h","time":%q}`, reaped.Format(time.RFC3339Nano)), 0))
	l.awaitMetric(metrics, "plimsoll_biller_adjustments_total", 1)
	testkit.Eventually(t, "the cell to hear what is closed", func() bool {
		r := l.readers()
		return len(r) == 1 && r[0].ClosedThrough > event.TimeOf(reaped)
	})
}

func TestTheBillerOutlastsItsCertificate(t *testing.T) {
	l := newTLSLab(t)
	m, metrics := l.machine("h").boot(l.store, "--tls-dir", l.issue("host", "h")), l.freeAddr()
	tally := func(dir string, flags ...string) []string {
		return append([]string{"tally", "--store", l.store, "--db", l.path("bills.db"), "--tls-dir", dir}, flags...)
	}
	l.refused("issue it again with --addr", tally(l.issue("biller", "billing"), "--metrics-listen", metrics)...)
	l.refused("needs the role biller", tally(l.issue("host", "h"), "--check-config")...)

	// No port is served with a certificate that has already expired, and a busy machine can start the biller that late.
	var biller *process
	for valid := 3 * time.Second; biller == nil || strings.Contains(biller.output(), "cert.pem: it, or a certificate that signed it, expired"); valid *= 2 {
		biller = l.start(tally(l.issue("biller", "billing", "--valid", valid.String(), "--addr", l.ip), "--metrics-listen", metrics)...)
		l.await("expired", biller.output)
	}
	m.save("claim")
	l.issue("biller", "billing", "--addr", l.ip)
	renewed := time.Now()
	testkit.Eventually(t, "a window that ends after the renewal", func() bool {
		return strings.Contains(l.run("bills", "--db", l.path("bills.db"), "--from", renewed.UTC().Truncate(time.Second).Add(time.Second).Format(time.RFC3339)), "acme")
	})
	if left := time.Until(l.scrapeExpiry(metrics, l.path("tls-operator-operator"), link.Reader)); left < 24*time.Hour {
		t.Errorf("the metric gives its certificate %v", left)
	}
	testkit.Check(t, biller.end(syscall.SIGTERM))
}
