package opstest

import (
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/testing/s3test"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

const checkpointFailures = `plimsoll_archive_failures_total{task="checkpoints"}`

func (l *lab) awaitCheckpoint(to place) {
	l.Helper()
	now := event.TimeOf(time.Now())
	testkit.Eventually(l, "a checkpoint", func() bool { return l.verify(to).Checkpoint > now })
}

func TestAnArchiverStopsWhileItsVolumeIsUnmounted(t *testing.T) {
	t.Parallel()
	l := startLab(t, labOptions{replicas: 1, name: "test"})
	to, metrics := l.inDirectory(), l.freeAddr()
	mount := func(dir string) {
		testkit.Check(t, os.MkdirAll(l.path(dir), 0o700))
		testkit.Check(t, os.Symlink(dir, l.path("link")))
		testkit.Check(t, os.Rename(l.path("link"), l.path("archive")))
	}
	mount("volume")
	l.archiver(to, "--metrics-listen", metrics)
	j := l.embed("h", 1)[0]
	saved := l.saveNoise(j, 5, 1)
	l.awaitArchived(to, saved)

	mount("underneath")
	saved += l.saveNoise(j, 5, 1)
	l.await("mount that again", func() string { return get(metrics, "/readyz") })
	l.awaitSealed()
	l.awaitMetric(metrics, checkpointFailures, 4)
	l.wantRetainedFrom(l.verify(place{url: "file://" + l.path("volume")}).To)

	mount("volume")
	l.awaitArchived(to, saved)
}

func TestAnArchiverThatStartsInAnOutageWaitsAndSaysSo(t *testing.T) {
	t.Parallel()
	server := s3test.Start(t)
	l, to := startLab(t, labOptions{replicas: 1, name: "test"}), inBucket(server)
	first := l.archiver(to)
	l.awaitArchived(to, 0)
	testkit.Check(t, first.end(syscall.SIGTERM))

	server.Inject(s3test.Stall)
	metrics := l.freeAddr()
	second := l.archiver(to, "--s3-timeout", "200ms", "--metrics-listen", metrics)
	l.awaitMetric(metrics, checkpointFailures, 2)
	l.await("the bucket is unavailable", func() string { return get(metrics, "/readyz") })
	testkit.Check(t, second.end(syscall.SIGTERM))

	server.Inject(func(w http.ResponseWriter, r *http.Request, next http.Handler) {
		if r.Method == http.MethodGet {
			next.ServeHTTP(w, r)
		} else {
			s3test.Refuse(w, r, next)
		}
	})
	restarted := time.Now()
	l.archiver(to, "--metrics-listen", metrics)
	l.awaitMetric(metrics, checkpointFailures, 1)
	age := regexp.MustCompile(`(?m)^plimsoll_archive_checkpoint_age_seconds (\S+)`).FindStringSubmatch(get(metrics, "/metrics"))[1]
	if own := time.Since(restarted).Seconds(); testkit.Must(strconv.ParseFloat(age, 64)) <= own {
		t.Errorf("the age is %s, and the archiver's own %v", age, own)
	}
	server.Inject(nil)
	l.awaitMetric(metrics, "plimsoll_archive_checkpoints_total", 1)
}

func TestVerifyMissesNoFileOfTheLogAndARestartMendsIt(t *testing.T) {
	t.Parallel()
	l := startLab(t, labOptions{replicas: 1, name: "test"})
	to := l.inDirectory()
	archiver := l.archiver(to)
	stop := l.chatter(l.embed("h", 1)[0])
	log := func() []string { return testkit.Must(filepath.Glob(l.path("archive/recovery/*/log/*"))) }
	testkit.Eventually(t, "a long log", func() bool { return len(log()) > 12 })
	saved := stop()
	l.awaitArchived(to, saved)
	testkit.Check(t, archiver.end(syscall.SIGTERM))
	for _, file := range log()[:6] {
		testkit.Check(t, os.Rename(file, l.path("aside")))
		l.refused("the archive lacks entries", "archive", "verify", "--to", to.url)
		testkit.Check(t, os.Rename(l.path("aside"), file))
	}
	testkit.Check(t, os.Remove(log()[0]))
	l.archiver(to)
	l.awaitArchived(to, saved)
}

// The second recovery is given an earlier time, so its checkpoints' names come first.
func TestARestoreGivesThePresentLifeAfterARecoveryIsDoneAgain(t *testing.T) {
	t.Parallel()
	l := startLab(t, labOptions{replicas: 1, name: "test"})
	d := &disaster{lab: l, to: l.inDirectory()}
	l.archiver(d.to)
	l.awaitArchived(d.to, 0)
	d.destroy(0)
	died := event.TimeOf(time.Now())
	d.restore(0)
	testkit.Check(t, os.CopyFS(l.path("copy"), os.DirFS(l.path("replica0"))))

	d.replicas[0] = d.startReplica(0)
	d.run(d.recoverArgs("--watermark", (died + 1).String())...)
	for range 5 {
		l.awaitCheckpoint(d.to)
	}
	d.destroy(0)
	testkit.Check(t, os.Rename(l.path("copy"), l.path("replica0")))
	d.replicas[0] = d.startReplica(0)
	d.run(d.recoverArgs("--watermark", died.String())...)
	d.run(d.recoverArgs("--confirm")...)
	for range 5 {
		l.awaitCheckpoint(d.to)
	}
	l.awaitArchived(d.to, 0)
}

func TestP6TheExampleProgramGivesUpOnlyTheEpochWhoseDiskIsDestroyed(t *testing.T) {
	l := newLab(t)
	testkit.Check(t, os.Rename(l.deadMachine("h").dir, l.path("shelf")))
	second := l.machine("h").boot(l.store)
	l.awaitState("h", "live 1, live 1")
	_ = second.end(syscall.SIGKILL)
	l.writeProgram("machines", `[ "$1 $3" = "disk-state 1" ] && echo elsewhere || echo destroyed`)
	example := testkit.Must(filepath.Abs("../../../../examples/rescue.sh"))
	r := l.rescuer(l.writeProgram("program", `PATH=$PWD:$PATH exec `+strconv.Quote(example)+` "$@"`), "--declare-lost")
	r.awaitOutcome("declared_lost", 1)
	r.awaitOutcome("no_answer", 1)
	l.awaitState("h", "live 1, lost 1")
}

// The archiver's first checkpoints have sealed a window that it has yet to write when the cell is destroyed.
func TestARestoredCellHasTheWindowsThatTheArchiveStillLacks(t *testing.T) {
	t.Parallel()
	server := s3test.Start(t)
	l := startLab(t, labOptions{replicas: 1, name: "test"})
	d := &disaster{lab: l, to: inBucket(server)}
	h := l.machine("h").boot(l.store)
	l.awaitSealed()
	h.meter("t", 100)
	l.awaitSealed()
	l.awaitSealed()
	var manifests atomic.Int32
	server.Inject(func(w http.ResponseWriter, r *http.Request, next http.Handler) {
		if r.Method == http.MethodPut && strings.Contains(r.URL.Path, "/date=") && strings.HasSuffix(r.URL.Path, ".json") && manifests.Add(1) > 1 {
			s3test.Refuse(w, r, next)
			return
		}
		next.ServeHTTP(w, r)
	})
	archiver := l.archiver(d.to)
	testkit.Eventually(t, "a second window", func() bool { return manifests.Load() > 1 })
	_ = archiver.end(syscall.SIGKILL)
	server.Inject(nil)
	d.destroy(0)

	d.restore(0)
	d.replicas[0] = d.startReplica(0)
	d.run(d.recoverArgs("--watermark", rightNow())...)
	d.run(d.recoverArgs("--confirm")...)
	l.archiver(d.to)
	l.awaitArchived(d.to, 101) // with the one from its boot
}

func TestBug2427RetiringAHostWaitsUntilTheArchiveHasItsEvents(t *testing.T) {
	t.Parallel()
	l := startLab(t, labOptions{replicas: 1, name: "test"})
	to := l.inDirectory()
	archiver := l.archiver(to)
	l.awaitArchived(to, 0)
	testkit.Check(t, archiver.end(syscall.SIGTERM))

	l.deadMachine("away") // no window seals from here on, and the wait must not need one
	j := l.embed("h", 1)[0]
	l.saveNoise(j, 5, 1)
	retire := []string{"host", "retire", "--store", l.store, "h-000", "--force"}
	l.run(append(retire, "--no-archive")...)
	l.refused("has yet to save its events", append(retire, "--timeout", "500ms")...)

	l.archiver(to)
	l.run(retire...)
}
