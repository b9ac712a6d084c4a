package opstest

import (
	"os"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// fullPipe returns both ends of a pipe that takes no more.
func fullPipe(t *testing.T) (r, w *os.File) {
	r, w, err := os.Pipe()
	testkit.Check(t, err)
	t.Cleanup(func() { r.Close(); w.Close() })
	size := testkit.Must(unix.FcntlInt(w.Fd(), unix.F_GETPIPE_SZ, 0))
	testkit.Must(w.Write(make([]byte, size)))
	return r, w
}

func TestServicesWorkAndStopWhenNothingReadsTheirLogs(t *testing.T) {
	for _, reader := range []string{"stuck", "gone"} {
		t.Run(reader, func(t *testing.T) {
			l := newLab(t)
			r, unread := fullPipe(t)
			if reader == "gone" {
				r.Close()
			}
			testkit.Check(t, l.replicas[0].end(syscall.SIGTERM))
			m, dir := l.machine("h"), l.path("replica0")
			services := []*process{
				l.startWith(unread, "tally", "--store", l.store, "--db", l.path("bills.db")),
				l.startWith(unread, m.args(l.store)...),
				l.startWith(unread, "store", "--dir", dir, "--listen", l.addrs[0], "--witness-dir", dir+".witness"),
			}
			m.save("claim")
			l.await("acme", func() string {
				bills := l.start("bills", "--db", l.path("bills.db"))
				_ = bills.wait() // the database may not exist yet
				return bills.output()
			})
			l.await("plimsoll_log_lines_dropped_total", func() string { return get(l.addrs[0], "/metrics") })
			for _, p := range services {
				testkit.Check(t, p.end(syscall.SIGTERM))
			}
		})
	}
}
