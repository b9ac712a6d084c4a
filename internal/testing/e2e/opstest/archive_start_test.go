package opstest

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/host"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
	"github.com/larchpoint/plimsoll/reader"
)

func TestAnUnconfirmedRecoveryLeavesTheArchiveItsLaterEvents(t *testing.T) {
	t.Parallel()
	l := startLab(t, labOptions{replicas: 1, name: "test"})
	d, metrics := &disaster{lab: l, to: l.inDirectory()}, l.freeAddr()
	l.archiver(d.to, "--metrics-listen", metrics)
	l.awaitArchived(d.to, 0)
	d.restore(1) // a survivor that has heard no more
	gone := l.embed("h", 1)[0]
	saved := l.saveNoise(gone, 5, 1)
	testkit.Check(t, gone.WaitLanded(l.ctx))
	before := l.awaitArchived(d.to, saved)
	testkit.Check(t, gone.Close())

	d.destroy(0)
	testkit.Check(t, os.Rename(l.path("replica1"), l.path("replica0")))
	d.replicas[0] = d.startReplica(0)
	d.run(d.recoverArgs("--watermark", rightNow())...)
	l.await("the archive has events that", func() string { return get(metrics, "/readyz") })

	d.destroy(0)
	d.restore(0)
	d.replicas[0] = d.startReplica(0)
	d.run(d.recoverArgs("--watermark", before.To.String())...)
	var landed int64
	for m, err := range l.client.Windows(l.ctx, event.Unset, event.Unset) {
		testkit.Check(t, err)
		landed += int64(m.Events)
	}
	if landed != saved {
		t.Errorf("the restored cell has %d of %d events", landed, saved)
	}
}

// Retention drops events that landed during a stall, but not the entry that ended it. The stall's first windows are empty.
func TestANewArchiveBeginsAfterTheLastWindowThatRetentionHasCut(t *testing.T) {
	t.Parallel()
	l := startLab(t, labOptions{replicas: 1, name: "test", storeFlags: []string{"--max-bytes", "16MiB"}})
	hosts := l.embed("h", 2)
	testkit.Check(t, hosts[1].Close())
	stalled := testkit.Must(l.client.Watermark(l.ctx)).CellClock
	testkit.Eventually(t, "some empty windows", func() bool { return testkit.Must(l.client.Watermark(l.ctx)).CellClock > stalled+3e6 })
	for range 4 {
		l.saveNoise(hosts[0], 120, 200)
		testkit.Check(t, hosts[0].WaitLanded(l.ctx))
	}
	testkit.Check(t, l.client.Register(l.ctx, "pin", testkit.Must(l.client.Watermark(l.ctx)).Cursor))
	back := testkit.Must(host.Open(host.Options{Host: "h-001", Dir: l.path("h-001"), AllowVolatile: true, Cell: l.name, Replicas: l.addrs}))
	defer func() { _ = back.Close() }()
	l.awaitSealed()
	testkit.Check(t, l.replicas[0].end(syscall.SIGTERM))
	l.replicas[0] = l.startReplica(0, "--max-bytes", "16MiB", "--retain", "1s")
	l.awaitSealed()
	testkit.Eventually(t, "retention to cut the windows", func() bool {
		first := testkit.Must(l.client.WindowsPage(l.ctx, event.Unset, event.Unset)).Windows[0]
		stream := l.client.Stream(l.ctx, reader.StreamOptions{From: first.FromCursor})
		defer stream.Close()
		_, err := stream.Next(l.ctx)
		return cell.CodeOf(err) == cell.CursorExpired
	})

	to := l.inDirectory()
	for range 2 { // a restart finds the same windows
		archiver := l.archiver(to)
		now := testkit.Must(l.client.Watermark(l.ctx)).CellClock
		testkit.Eventually(t, "the present window", func() bool { return l.verify(to).To > now })
		testkit.Check(t, archiver.end(syscall.SIGTERM))
		if problems := l.verify(to).Problems; len(problems) > 0 {
			t.Fatal(strings.Join(problems, "\n"))
		}
	}

	// So does a recovered cell that is still behind.
	testkit.Check(t, back.Close())
	d := &disaster{lab: l, to: to}
	d.destroy(0)
	d.restore(0)
	d.replicas[0] = d.startReplica(0)
	d.run(d.recoverArgs("--watermark", rightNow())...)
	d.run(d.recoverArgs("--confirm")...)
	l.archiver(to)
	for range 5 {
		l.awaitCheckpoint(to)
	}
	if problems := l.verify(to).Problems; len(problems) > 0 {
		t.Error(strings.Join(problems, "\n"))
	}
}

func TestMendingAManifestKeepsTheEventsThatARecoveryLost(t *testing.T) {
	t.Parallel()
	l := startLab(t, labOptions{replicas: 1, name: "test"})
	d := &disaster{lab: l, to: l.inDirectory()}
	archiver := l.archiver(d.to)
	l.awaitArchived(d.to, 0)
	d.restore(1)
	gone := l.embed("h", 1)[0]
	saved := l.saveNoise(gone, 5, 1)
	l.awaitArchived(d.to, saved)
	testkit.Check(t, gone.Close())
	testkit.Check(t, archiver.end(syscall.SIGTERM))
	d.destroy(0)
	testkit.Check(t, os.Rename(l.path("replica1"), l.path("replica0")))
	d.replicas[0] = d.startReplica(0)
	d.run(d.recoverArgs("--watermark", rightNow())...)
	d.run(d.recoverArgs("--confirm")...)

	events := testkit.Must(filepath.Glob(l.path("archive/cell=test/*/*.parquet")))[0]
	testkit.Check(t, os.Remove(strings.NewReplacer("/cell=", "/manifests/cell=", ".parquet", ".json").Replace(events)))
	l.archiver(d.to)
	l.awaitArchived(d.to, saved)
}
