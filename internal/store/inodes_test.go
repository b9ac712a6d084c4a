package store_test

import (
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/producer"
	"github.com/larchpoint/plimsoll/internal/store"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
	"github.com/larchpoint/plimsoll/internal/sys/link"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// fewInodes lets a directory have so many files.
type fewInodes struct {
	disk.FS
	most int
}

func (f fewInodes) Create(path string) (disk.File, error) {
	if names, _ := f.List(filepath.Dir(path)); len(names) >= f.most && !slices.Contains(names, filepath.Base(path)) {
		return nil, syscall.ENOSPC
	}
	return f.FS.Create(path)
}

// The event has no grant, so its segment must be closed and rewritten.
func TestP8ABacklogLandsFromADiskWithNoFreeInode(t *testing.T) {
	c := newCell(t, 1, store.Config{})
	config := producer.Config{Host: "a", Dir: t.TempDir(), Cell: "test", Grants: true, Net: c.net(link.Host, "a")}
	session := func(replicas []string, use func(*producer.Producer)) {
		config.Replicas = replicas
		p := testkit.Must(producer.Open(config))
		defer func() { c.check(p.Close()) }()
		use(p)
	}
	c.host("b", "")
	session(c.addrs, func(p *producer.Producer) {
		c.check(p.WaitEnrolled(testkit.Context(c)))
		c.sealed(event.TimeOf(time.Now()))
	})
	save := func(p *producer.Producer) {
		testkit.Must(p.Append(testkit.Context(c), []event.Event{{Type: event.Reap, Tenant: "acme", Sandbox: "sb"}}))
	}
	session([]string{testkit.FreeAddr(c.ip)}, save)
	saved := event.TimeOf(time.Now())
	testkit.Eventually(c, "the tenant's watermark to pass the event", func() bool {
		var got struct{ Watermark event.Time }
		c.get("/v1/watermark?tenant=acme", &got)
		return got.Watermark > saved
	})
	// Others take those that a start frees.
	config.FS = fewInodes{disk.OS{}, len(testkit.Must(disk.OS{}.List(config.Dir))) - 3}
	for range 20 { // more than there are spares
		session([]string{testkit.FreeAddr(c.ip)}, save)
	}
	session(c.addrs, func(p *producer.Producer) { c.check(p.WaitLanded(testkit.Context(c))) })
}
