package storetest

import (
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/producer"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// While two hosts are away, the others save events in every window. One then returns with half as
// much again as the store holds, and the other with one small block that spans the whole absence.
func TestAReturnLargerThanTheStoreDrains(t *testing.T) {
	const storeMiB, backlogMiB, windows = 8, 12, 12
	c := newCell(t, 3, "--max-bytes", fmt.Sprint(storeMiB<<20), "--retain", "1s")
	l := c.startLoad()
	busy, quiet := l.leave("busy"), l.leave("quiet")

	const appends, eventBytes = 10 * windows, 17 // the random part of a name, which cannot be compressed
	tick := time.NewTicker(windows * time.Second / appends)
	defer tick.Stop()
	for range appends {
		<-tick.C
		busy.save(backlogMiB << 20 / appends / eventBytes / 8)
		quiet.save(1)
	}
	c.check(quiet.Compact(testkit.Context(c)))
	quiet.open(c.addrs())
	busy.open(c.addrs())
	l.verify()
}

// absentee is an enrolled host that cannot reach the cell.
type absentee struct {
	*producer.Producer
	load      *load
	name, dir string
}

func (l *load) leave(name string) *absentee {
	a := &absentee{load: l, name: name, dir: l.TempDir()}
	a.open(l.addrs())
	l.Cleanup(func() { _ = a.Close() })
	l.check(a.WaitEnrolled(testkit.Context(l)))
	a.open([]string{testkit.FreeAddr(l.ip)})
	return a
}

func (a *absentee) open(addrs []string) {
	if a.Producer != nil {
		a.load.check(a.Close())
		a.load.check(os.RemoveAll(filepath.Join(a.dir, "replicas"))) // or it would find the cell by them
	}
	a.Producer = testkit.Must(producer.Open(producer.Config{Host: a.name, Dir: a.dir, Cell: "test", Replicas: addrs, Net: a.load.net}))
}

func (a *absentee) save(count int) {
	events := make([]event.Event, count)
	for i := range events {
		events[i] = event.Event{Type: event.Reap, Tenant: "acme"}
		for range 8 {
			events[i].Sandbox += rand.Text()
		}
	}
	saved, err := a.Append(testkit.Context(a.load), events)
	a.load.check(err)
	a.load.note(a.name, saved)
}
