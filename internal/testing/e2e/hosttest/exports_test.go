package hosttest

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// Each life of the cell enrols a new journal of one host, and is then forgotten: both recoveries
// start from the same backup. A consumer that drops repeated ids must lose nothing.
func TestP1AnExportedIDNamesOneEventInEveryLifeOfTheCell(t *testing.T) {
	l := newLab(t)
	l.waitPast(l.steady[0].save(1))
	l.unload()
	for _, h := range l.steady {
		l.run("host", "retire", "--force", h.name, "--store", l.store)
	}
	l.waitPast(l.history.latest().Add(2 * time.Second))
	l.replicas[0].end(syscall.SIGTERM)
	backup := filepath.Join(l.dir, "backup")
	l.check(os.CopyFS(backup, os.DirFS(l.replicaDir(0))))

	named := map[string]string{}
	enrolAndExport := func() {
		h := l.newHost("h")
		l.waitPast(h.save(5))
		h.end(syscall.SIGKILL)
		l.export(named)
	}
	enrolAndExport()
	for range 2 {
		l.replicas[0].end(syscall.SIGKILL)
		l.check(os.RemoveAll(l.replicaDir(0)))
		l.check(os.CopyFS(l.replicaDir(0), os.DirFS(backup)))
		l.recoverFromFirst()
		l.run("cell", "recover", "--store", l.store, "--replica", l.addrs[0], "--confirm")
		l.follow()
		before := len(named)
		enrolAndExport()
		if len(named) < before+6 {
			t.Fatalf("six new events were exported under %d new ids", len(named)-before)
		}
	}
}

// export adds the cell's CloudEvents to a table of sandboxes by source and id, in which none may change.
func (l *lab) export(named map[string]string) {
	l.Helper()
	file := filepath.Join(l.dir, "export")
	l.run("read", "--store", l.store, "--format", "cloudevents", "-o", file)
	for line := range strings.Lines(string(testkit.Must(os.ReadFile(file)))) {
		var e struct {
			Source, ID string
			Data       struct{ Sandbox string }
		}
		l.check(json.Unmarshal([]byte(line), &e))
		id := e.Source + " " + e.ID
		if was, seen := named[id]; seen && was != e.Data.Sandbox {
			l.Fatalf("%s named the event of sandbox %s, and now names that of %s", id, was, e.Data.Sandbox)
		}
		named[id] = e.Data.Sandbox
	}
}
