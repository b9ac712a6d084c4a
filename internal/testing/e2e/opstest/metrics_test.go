package opstest

import (
	"io"
	"net"
	"regexp"
	"slices"
	"testing"

	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// The store's own tests do the same for a replica.
func TestAlertsAndDocsNameOnlyMetricsThatTheOtherServicesHave(t *testing.T) {
	l := newLab(t)
	agent, biller := l.freeAddr(), l.freeAddr()
	l.machine("h").boot(l.store, "--metrics-listen", agent)
	l.startBiller("--metrics-listen", biller)
	servedAt := map[string]string{"agent": agent, "log": agent, "biller": biller, "rescue": l.rescuer("true").metrics, "archive": l.freeAddr()}
	l.archiver(l.inDirectory(), "--metrics-listen", servedAt["archive"])
	name := regexp.MustCompile(`(plimsoll_(agent|log|biller|rescue|archive)_\w+)`)
	for _, path := range []string{"packaging/monitoring/alerts.yml", "packaging/monitoring/dashboard.json", "docs/operating/monitoring.md"} {
		found := name.FindAllStringSubmatch(readFile("../../../../"+path), -1)
		if len(found) == 0 {
			t.Errorf("%s names none", path)
		}
		for _, metric := range found {
			if metric[1] == "plimsoll_biller_unresolved_by_reason_total" { // a healthy biller has no such series; package monitor tests it
				continue
			}
			l.await("\n"+metric[1], func() string { return get(servedAt[metric[2]], "/metrics") })
		}
	}
}

// That is how HAProxy checks.
func TestEveryServerAnswersAHealthCheckThatHasNoHost(t *testing.T) {
	l := newLab(t)
	agent, biller := l.freeAddr(), l.freeAddr()
	l.machine("h").boot(l.store, "--metrics-listen", agent)
	l.startBiller("--metrics-listen", biller)
	for _, addr := range append(slices.Clone(l.addrs), agent, biller, l.rescuer("true").metrics) {
		l.await("HTTP/1.0 200 OK", func() string {
			conn, err := net.Dial("tcp", addr)
			if err != nil {
				return err.Error()
			}
			defer conn.Close()
			testkit.Must(io.WriteString(conn, "GET /readyz HTTP/1.0\r\n\r\n"))
			return string(testkit.Must(io.ReadAll(conn)))
		})
	}
}
