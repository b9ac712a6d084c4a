package opstest

import (
	"net/http"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/sys/link"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestAHostWithAHoldIsNotSaidToKeepOnlyItsOwnTenantsWaiting(t *testing.T) {
	l := newLab(t)
	addr := l.freeAddr()
	agent := l.start(l.machine("h").args(l.store, "--grants", "--listen", addr)...)
	l.await(`"all_tenants":false`, func() string { return get(addr, "/v1/grants") })
	hold := map[string]string{"tenant": "acme", "ttl": "5m"}
	testkit.Check(t, testkit.Must(link.New(link.Options{})).Call(l.ctx, addr, http.MethodPost, "/v1/holds", hold, nil))
	holder := func(reason cell.Reason) cell.Holder {
		var holders cell.Holders
		testkit.Eventually(t, string(reason), func() bool {
			holders = cell.Holders{}
			return l.call(http.MethodGet, "/v1/holders", nil, &holders) == nil && holders.HeldBy[0].Reason == reason
		})
		return holders.HeldBy[0]
	}
	if h := holder(cell.Hold); h.Tenants != nil {
		t.Errorf("the frontier waits for it, and it is said to hold only %+v", h.Tenants)
	}
	_ = agent.end(syscall.SIGKILL)
	testkit.Eventually(t, "its tenants, once it is passed", func() bool { return holder(cell.Unreachable).Tenants != nil })
}

func TestEveryCommandThatStatusGivesToConfirmARecoveryRuns(t *testing.T) {
	t.Parallel()
	l := startLab(t, labOptions{replicas: 3, name: "test"})
	l.machine("h").boot(l.store)
	l.awaitSealed()
	for _, p := range l.replicas[1:] {
		_ = p.end(syscall.SIGKILL)
	}
	l.await(`"role":"recovering"`, func() string { return get(l.addrs[0], "/v1/status") })
	l.run("cell", "recover", "--store", l.addrs[0], "--replica", l.addrs[0], "--watermark", time.Now().UTC().Format(time.RFC3339Nano))
	l.await("recovery_unconfirmed", func() string { return get(l.addrs[0], "/v1/holders") })
	said := get(l.addrs[0], "/v1/holders") + get(l.addrs[0], "/v1/status") + get(l.addrs[0], "/v1/watermark")
	commands := regexp.MustCompile("`plimsoll (cell recover [^`]*)`").FindAllStringSubmatch(said, -1)
	if len(commands) < 3 {
		t.Errorf("the replies are %s", said)
	}
	for _, command := range commands {
		l.run(strings.Fields(command[1])...)
	}
}
