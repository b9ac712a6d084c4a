package opstest

import (
	"fmt"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// After a failover, the first server in the biller's --db is a standby.
func TestP7ARecoveryTakesNoBillsFromAStandbyThatLags(t *testing.T) {
	t.Parallel()
	primary, url := billingtest.Postgres(t)
	l := startLab(t, labOptions{replicas: 1, name: "test"})
	d := &disaster{lab: l, to: l.inDirectory(), db: url}
	d.startReaders()
	h := d.machine("h").boot(d.store)
	d.bills()
	d.freezeArchive()
	standby := billingtest.Standby(t, primary)
	h.meter("t", 100)
	d.bills()
	d.destroy(0)
	_ = d.biller.end(syscall.SIGTERM)
	d.restore(0)
	d.replicas[0] = d.startReplica(0)
	d.run(d.recoverArgs("--watermark", rightNow())...)

	d.refused("standby", d.recoverArgs("--bills", "user=test dbname=postgres port=5432 host="+standby)...)
	both := fmt.Sprintf("user=test dbname=postgres port=5432 host=%s,%s", standby, primary.Config().Host)
	for _, db := range []string{both, both + " target_session_attrs=prefer-standby"} {
		if said := d.run(d.recoverArgs("--bills", db)...); !strings.Contains(said, "the 101 events") { // with the one from its boot
			t.Error(said)
		}
	}
}

func TestBug2408ARecoveryOfABilledCellIsNotConfirmedWithoutItsBillsByMistake(t *testing.T) {
	l := newLab(t)
	d := &disaster{lab: l, to: l.inDirectory(), db: l.path("bills.db")}
	d.startReaders()
	testkit.Eventually(t, "the biller to report a window", func() bool {
		return regexp.MustCompile(`"name":"tally[^}]*closed_through`).MatchString(get(l.addrs[0], "/v1/readers"))
	})
	d.freezeArchive()
	_ = d.biller.end(syscall.SIGKILL)
	for _, step := range [][]string{{"--bills", d.db}, {"--confirm", "--no-bills"}} {
		d.destroy(0)
		d.restore(0)
		d.replicas[0] = d.startReplica(0)
		d.run(d.recoverArgs("--watermark", rightNow())...)
		d.refused("with --bills first", d.recoverArgs("--confirm")...)
		d.run(d.recoverArgs(step...)...)
		d.run(d.recoverArgs("--confirm")...)
	}
}
