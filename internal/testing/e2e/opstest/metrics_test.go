package opstest

import (
	"regexp"
	"testing"
)

// The store's own tests do the same for a replica.
func TestAlertsAndDocsNameOnlyMetricsThatTheOtherServicesHave(t *testing.T) {
	l := newLab(t)
	agent, biller := l.freeAddr(), l.freeAddr()
	l.machine("h").boot(l.store, "--metrics-listen", agent)
	l.startBiller("--metrics-listen", biller)
	servedAt := map[string]string{"agent": agent, "log": agent, "biller": biller, "rescue": l.rescuer("true").metrics}
	name := regexp.MustCompile(`(plimsoll_(agent|log|biller|rescue)_\w+)`)
	for _, path := range []string{"packaging/monitoring/alerts.yml", "packaging/monitoring/dashboard.json", "docs/monitoring.md", "docs/rescue.md"} {
		found := name.FindAllStringSubmatch(readFile("../../../../"+path), -1)
		if len(found) == 0 {
			t.Errorf("%s names none", path)
		}
		for _, metric := range found {
			l.await("\n"+metric[1], func() string { return get(servedAt[metric[2]], "/metrics") })
		}
	}
}
