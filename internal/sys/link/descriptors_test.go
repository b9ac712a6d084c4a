package link_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchpoint/plimsoll/internal/sys/link"
	"github.com/larchpoint/plimsoll/internal/sys/stamps"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// The limit on descriptors is the whole process's, so the test runs in one of its own.
func TestBug3720OnlyAChangedDirectoryNeedsADescriptor(t *testing.T) {
	const alone = "LINK_TEST_ALONE"
	if os.Getenv(alone) == "" {
		child := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), alone+"=1")
		if out, err := child.CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, out)
		}
		return
	}
	dir := t.TempDir()
	issue(t, newCA(t), dir, link.Operator, "ops")
	var limit syscall.Rlimit
	testkit.OK(syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit))
	allow := func(files uint64) {
		testkit.OK(syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: files, Max: limit.Max}))
	}
	defer allow(limit.Cur)
	now := time.Now()
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(now)) // when the certificate is valid
		n := testkit.Must(link.New(link.Options{TLSDir: dir}))
		faultWithin := func(span time.Duration) (fault error) {
			for end := time.Now().Add(span); fault == nil && time.Now().Before(end); fault = n.TLSFault() {
				time.Sleep(time.Second)
			}
			return fault
		}
		testkit.Check(t, faultWithin(2*stamps.Settle))
		allow(0)
		testkit.Check(t, faultWithin(3*stamps.Longest))

		allow(limit.Cur)
		testkit.Check(t, os.WriteFile(filepath.Join(dir, link.RevokedFile), nil, 0o600))
		allow(0)
		if faultWithin(2*time.Second) == nil {
			t.Error("a new revocation list was not read, and that is no fault")
		}
	})
}
