package opstest

import (
	"net/http"
	"strings"
	"syscall"
	"testing"

	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// reopen lets hosts enrol in a cell that was dropped.
func (l *lab) reopen() {
	request := testkit.Must(http.NewRequestWithContext(l.ctx, http.MethodDelete, "http://"+l.addrs[0]+"/v1/cell/dropped", nil))
	reply, err := http.DefaultClient.Do(request)
	testkit.Check(l, err)
	defer reply.Body.Close()
	if reply.StatusCode != http.StatusNoContent {
		l.Fatal(reply.Status)
	}
}

func TestP7ADroppedCellRefusesNewHostsAndReturningDisks(t *testing.T) {
	t.Parallel()
	l, old := startLab(t, labOptions{replicas: 1, name: "kept"}), startLab(t, labOptions{replicas: 1, name: "old"})
	lost := old.deadMachine("lost")
	testkit.Eventually(t, "the loss", func() bool {
		return old.start("host", "declare-lost", "lost", "--epoch", "1", "--store", old.store, "--reason", "fire", "--yes").wait() == nil
	})
	biller := l.start("tally", "--db", l.path("bills.db"), "--store", l.store, "--store", old.store, "--drop-cell", "old")
	l.await("dropped a cell", biller.output)
	_ = biller.end(syscall.SIGKILL)
	_ = old.replicas[0].end(syscall.SIGTERM)
	old.replicas[0] = old.startReplica(0)

	fresh := old.machine("fresh")
	fresh.process = old.start(fresh.args(old.store)...)
	old.await("has dropped cell", fresh.output)
	if err := fresh.try("claim"); err == nil {
		t.Error("a new host's event was saved")
	}
	adopt := []string{"host", "adopt", "--from", lost.dir, "--store", old.store}
	old.refused("has dropped cell", adopt...)
	landed := func() int { return strings.Count(old.run("read", "--store", old.store, "--host", "lost"), `"sb-lost"`) }
	if n := landed(); n != 1 {
		t.Errorf("%d of its events have landed", n)
	}

	old.reopen()
	fresh.save("claim")
	if old.run(adopt...); landed() != 2 {
		t.Error("the returning disk has not landed")
	}
}
