package opstest

import (
	"syscall"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestABillerWhoseCertificateExpiresBeforeItsFirstReadWaitsForTheRenewal(t *testing.T) {
	l := newTLSLab(t)
	dir := l.issue("biller", "billing", "--valid", "1s")
	time.Sleep(2 * time.Second)
	biller := l.start("tally", "--store", l.store, "--db", l.path("bills.db"), "--tls-dir", dir)
	l.await("waits for its certificate to be renewed", biller.output)
	l.issue("biller", "billing")
	l.await("msg=billing", biller.output)
	testkit.Check(t, biller.end(syscall.SIGTERM))
}
