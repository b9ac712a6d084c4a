package clocktest

import (
	"context"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/producer"
	"github.com/larchpoint/plimsoll/internal/store"
	"github.com/larchpoint/plimsoll/internal/store/replica"
	"github.com/larchpoint/plimsoll/internal/sys/certs"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/sys/link"
	"github.com/larchpoint/plimsoll/internal/testing/memdisk"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// hourAgo is a time that has been kept. The TLS library reads the real wall clock, which so seems to have stepped ahead.
type hourAgo struct{ clock.System }

func (c hourAgo) Now() clock.Now {
	now := c.System.Now()
	now.Wall = now.Wall.Add(-time.Hour)
	return now
}

func TestAWallClockThatStepsPastTheCertificatesCutsNobodyOff(t *testing.T) {
	testkit.Slow(t)
	ca, replicaDir := t.TempDir(), t.TempDir()
	testkit.Check(t, certs.NewCA(ca, time.Hour))
	issue := func(dir string, role link.Role, valid time.Duration) *link.Net {
		testkit.Check(t, certs.Issue(ca, dir, certs.Request{Role: role, Name: "n", Addrs: []string{"127.0.0.1"}, Valid: valid}))
		return testkit.Must(link.New(link.Options{TLSDir: dir}))
	}
	addrs, files := []string{testkit.FreeAddr("127.0.0.1")}, memdisk.New(1)
	start := func(valid time.Duration) (stop func()) {
		config := store.Config{Dir: "/s", Listen: addrs[0], Net: issue(replicaDir, link.Replica, valid), FS: files, Clock: hourAgo{}}
		return testkit.Background(t, func(ctx context.Context) error { return store.Run(ctx, config) })
	}
	stop := start(time.Hour)
	testkit.Check(t, replica.Found(testkit.Context(t), issue(t.TempDir(), link.Operator, time.Hour), addrs, "test", time.Second))
	stop()
	start(time.Nanosecond)

	host := testkit.Must(producer.Open(producer.Config{
		Host: "n", Dir: "/j", Cell: "test", Replicas: addrs, Net: issue(t.TempDir(), link.Host, time.Nanosecond), FS: memdisk.New(2), Clock: hourAgo{},
	}))
	defer func() { testkit.Check(t, host.Close()) }()
	testkit.Check(t, host.WaitEnrolled(testkit.Context(t)))
	testkit.Must(host.Append(t.Context(), []event.Event{{Type: event.Renew, Tenant: "t", Sandbox: "s"}}))
	testkit.Check(t, host.WaitLanded(testkit.Context(t)))
}
