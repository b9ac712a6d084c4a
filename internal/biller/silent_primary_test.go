package biller

import (
	"net/url"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// The primary freezes in the middle of a commit, which would wait for an hour. Its copy is promoted while the biller is looking for one.
func TestBug3022ASilentPrimaryIsLeftOnceAnotherIsPromoted(t *testing.T) {
	t.Parallel()
	for _, addresses := range []string{"two addresses", "one address"} {
		t.Run(addresses, func(t *testing.T) {
			t.Parallel()
			admin, dsn := billingtest.Postgres(t)
			f := &freezer{statement: "INSERT INTO windows", midway: true, thaw: make(chan struct{})}
			defer close(f.thaw)
			first := testkit.Must(url.Parse(sendingBy(t, dsn, f.newSender)))
			var second atomic.Pointer[string] // the copy's socket
			var promoted atomic.Bool
			both := *first
			if addresses == "two addresses" {
				both.Host += "," + forward(t, nil, func() (string, string) { return "unix", *second.Load() })
			} else {
				both.Host = forward(t, nil, func() (string, string) {
					if promoted.Load() {
						return "unix", *second.Load()
					}
					return "tcp", first.Host
				})
			}
			second.Store(new(t.TempDir() + "/nothing"))
			h := shortLives()
			m := startMember(t, Config{DB: both.String(), patience: time.Hour}, h, minute(3))
			m.await(t, minute(3))
			f.armed.Store(true)
			m.allow(minute(4))
			testkit.Eventually(t, "the freeze", f.frozen.Load)

			host := billingtest.Standby(t, admin)
			second.Store(new(host + "/.s.PGSQL.5432"))
			testkit.Eventually(t, "a warning", func() bool { return m.hasLogged("has not answered") })
			copied := "postgres:///postgres?user=test&port=5432&host=" + host
			promoter := testkit.Must(pgx.Connect(t.Context(), copied))
			testkit.Must(promoter.Exec(t.Context(), "SELECT pg_promote()"))
			promoted.Store(true)
			began := time.Now()
			m.await(t, minute(4))
			t.Log("closing went on after", time.Since(began))
			m.allow(h.End)
			m.await(t, h.End)
			m.stop()
			checkBills(t, copied, h, billingtest.Start)
		})
	}
}
