package opstest

import (
	"crypto/rand"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/host"
	"github.com/larchpoint/plimsoll/internal/archive"
	"github.com/larchpoint/plimsoll/internal/testing/s3test"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// Commands get the test server's credentials, and never those of whoever runs the tests.
func init() {
	for _, name := range []string{"AWS_SESSION_TOKEN", "AWS_REGION", "AWS_DEFAULT_REGION"} {
		testkit.OK(os.Unsetenv(name))
	}
	for name, value := range s3test.Env {
		testkit.OK(os.Setenv(name, value))
	}
}

// place is where an archive is.
type place struct {
	url            string
	faulty, direct []string // the flags that reach it through the proxy, and around it
}

func (l *lab) inDirectory() place { return place{url: "file://" + l.path("archive")} }

func inBucket(s *s3test.Server) place {
	return place{"s3://" + s3test.Bucket + "/fleet", []string{"--endpoint", s.Endpoint}, []string{"--endpoint", s.Direct}}
}

func (l *lab) archiver(to place, flags ...string) *process {
	return l.start(slices.Concat([]string{"archive", "--store", l.store, "--to", to.url, "--every", "200ms"}, to.faulty, flags)...)
}

// verify returns an empty report if there is no archive yet.
func (l *lab) verify(to place) archive.Report {
	p := l.start(append([]string{"archive", "verify", "--to", to.url, "--json"}, to.direct...)...)
	err := p.wait()
	var out struct{ Cells []archive.Report }
	if json.NewDecoder(strings.NewReader(p.output())).Decode(&out) != nil {
		return archive.Report{}
	}
	if (err != nil) != (len(out.Cells[0].Problems) > 0) {
		l.Fatalf("verify ended with %v, and printed %s", err, p.output())
	}
	return out.Cells[0]
}

// awaitArchived waits for the window that holds the present, and checks that the archive has so many events.
func (l *lab) awaitArchived(to place, events int64) (r archive.Report) {
	l.Helper()
	now := event.TimeOf(time.Now())
	testkit.Retry(l, func() error {
		if r = l.verify(to); r.To <= now || len(r.Problems) > 0 {
			return fmt.Errorf("the archive is %+v", r)
		}
		return nil
	})
	if r.Events != uint64(events) {
		l.Fatalf("%d events were saved, and the archive is %+v", events, r)
	}
	return r
}

// chatter saves events that do not compress, until stop is called, which counts them.
func (l *lab) chatter(j *host.Journal) (stop func() int64) {
	var stopped atomic.Bool
	var running sync.WaitGroup
	var saved int64
	running.Go(func() {
		for ; !stopped.Load(); time.Sleep(20 * time.Millisecond) {
			saved += l.saveNoise(j, 20, 8)
		}
	})
	stop = func() int64 { stopped.Store(true); running.Wait(); return saved }
	l.Cleanup(func() { stop() })
	return stop
}

func noise(letters int) string {
	data := make([]byte, letters*3/4)
	_, _ = rand.Read(data)
	return base64.StdEncoding.EncodeToString(data)
}

func (l *lab) saveNoise(j *host.Journal, n, labels int) int64 {
	events := make([]event.Event, n)
	for i := range events {
		events[i] = event.Event{ID: rand.Text(), Type: event.Renew, Tenant: "acme", Sandbox: fmt.Sprint("sb-", i)}
		for k := range labels {
			events[i].Labels = append(events[i].Labels, event.Label{Name: fmt.Sprint(k), Text: noise(40)})
		}
	}
	return int64(len(testkit.Must(j.Append(l.ctx, events))))
}

func TestAnArchiverIsKilledBeforeAndAfterEachKindOfRequest(t *testing.T) {
	t.Parallel()
	server := s3test.Start(t)
	// The archive keeps its log from the start of the host's generation, which lasts a quarter of the store's --retain, or two minutes.
	l, to := startLab(t, labOptions{replicas: 1, name: "test", storeFlags: []string{"--retain", "20s"}}), inBucket(server)
	j := l.embed("h", 1)[0]
	stop := l.chatter(j)
	var saved int64
	steps := []string{
		`PUT .*/cells/`, `PUT .*/log/`, `PUT .*/checkpoint/`, `PUT .*parquet$`, `PUT .*date.*json`, `DELETE .*/checkpoint/`, `DELETE .*/log/`,
		`POST .*\?uploads`, `PUT .*partNumber=2`, `POST .*uploadId`,
	}
	for _, step := range steps {
		if strings.HasSuffix(step, "uploads") { // a window that takes two parts
			saved += l.saveNoise(j, 3500, 200)
		}
		for _, done := range []bool{false, true} {
			started := make(chan struct{})
			var archiver *process
			var struck atomic.Bool
			server.Inject(func(w http.ResponseWriter, r *http.Request, next http.Handler) {
				if !regexp.MustCompile(step).MatchString(r.Method+" "+r.URL.String()) || struck.Swap(true) {
					next.ServeHTTP(w, r)
					return
				}
				if done {
					next.ServeHTTP(httptest.NewRecorder(), r)
				}
				<-started
				_ = archiver.end(syscall.SIGKILL)
			})
			archiver = l.archiver(to, "--retain", "1s")
			close(started)
			testkit.Eventually(t, step, struck.Load)
			_ = archiver.wait()
			r := l.verify(to)
			r.Problems = slices.DeleteFunc(r.Problems, func(p string) bool {
				return r.To == event.Unset && strings.Contains(p, "no usable checkpoint")
			})
			if len(r.Problems) > 0 {
				t.Fatalf("killed at %s, done %v: %q", step, done, r.Problems)
			}
			l.wantRetainedFrom(r.To)
		}
	}
	saved += stop()
	server.Inject(nil)
	l.archiver(to)
	l.awaitArchived(to, saved)
}

// wantRetainedFrom checks that the archiver holds retention before the events of a window, and of those that follow.
func (l *lab) wantRetainedFrom(start event.Time) {
	l.Helper()
	readers := testkit.Must(l.client.Readers(l.ctx))
	if len(readers) == 0 && start != event.Unset {
		l.Fatal("no reader holds retention")
	}
	for _, r := range readers {
		for at := start; start != event.Unset && at < event.TimeOf(time.Now()); at = at.Add(time.Second) {
			if m := testkit.Must(l.client.Window(l.ctx, at)); m.Events > 0 && r.Cursor.Compare(m.FromCursor) > 0 {
				l.Fatalf("retention may pass the window at %v, which is not archived", at)
			}
		}
	}
}

func TestTwoArchiversOutlastAServerThatFailsAndStalls(t *testing.T) {
	t.Parallel()
	server := s3test.Start(t)
	l := startLab(t, labOptions{replicas: 3, name: "test", storeFlags: []string{"--retain", "1s", "--max-bytes", "16MiB"}})
	to, metrics := inBucket(server), l.freeAddr()
	l.archiver(to, "--s3-timeout", "1s", "--retain", "1s", "--metrics-listen", metrics)
	l.archiver(to, "--s3-timeout", "1s", "--retain", "1s")
	l.awaitArchived(to, 0)
	j := l.embed("h", 1)[0]
	stop := l.chatter(j)
	saved := l.saveNoise(j, 1, 0)
	first := l.awaitSealed()

	for _, fault := range []s3test.Fault{s3test.Refuse, s3test.Stall} {
		l.await("200 OK", func() string { return get(metrics, "/readyz") })
		server.Inject(fault)
		l.await("503", func() string { return get(metrics, "/readyz") })
		l.awaitMetric(metrics, "plimsoll_archive_checkpoint_age_seconds", 4)
		if r := l.verify(to); len(r.Problems) > 0 {
			t.Fatal(r.Problems)
		} else {
			l.wantRetainedFrom(r.To)
		}
		var requests atomic.Int32
		server.Inject(func(w http.ResponseWriter, r *http.Request, next http.Handler) {
			if requests.Add(1)%23 == 0 {
				s3test.BreakOff(w, r, next)
			}
			next.ServeHTTP(w, r)
		})
	}
	saved += stop()
	server.Inject(nil)
	l.awaitArchived(to, saved)
	l.awaitMetric(metrics, `plimsoll_archive_failures_total{task="checkpoints"}`, 2)
	l.chatter(j) // retention drops only whole segments, and a busy machine may not have filled one
	testkit.Eventually(t, "retention go on", func() bool {
		_, err := l.client.Window(l.ctx, first.Start)
		return cell.CodeOf(err) == cell.CursorExpired
	})
}

// duckDB runs the query that docs/operating/archive.md gives, on the lab's archive.
func (l *lab) duckDB() string {
	if _, err := exec.LookPath("duckdb"); err != nil {
		testkit.Lacks(l, "duckdb")
	}
	_, query, _ := strings.Cut(readFile("../../../../docs/operating/archive.md"), "```sql\n")
	query, _, _ = strings.Cut(query, "```")
	query = "SET autoinstall_known_extensions = false;" + strings.ReplaceAll(query, "/mnt/archive", l.path("archive"))
	out, err := exec.Command("duckdb", "-csv", "-noheader", "-init", os.DevNull, "-c", query).Output()
	testkit.Check(l, err)
	return string(out)
}

func TestDuckDBQueriesTheArchiveAsItLies(t *testing.T) {
	t.Parallel()
	l := startLab(t, labOptions{replicas: 1, name: "eu west/1=é"})
	to := l.inDirectory()
	l.archiver(to)
	j := l.embed("h", 1)[0]
	egress := func(tenant, sandbox string, bytes int64) event.Event {
		return event.Event{Type: event.Renew, Tenant: tenant, Sandbox: sandbox, Values: []event.Value{{Name: "egress_bytes", Amount: bytes}}}
	}
	testkit.Must(j.Append(l.ctx, []event.Event{egress("acme", "a", 5), egress("zeta", "a", 1)}))
	l.awaitSealed()
	testkit.Must(j.Append(l.ctx, []event.Event{egress("acme", "a", 7), egress("acme", "b", 30)}))
	l.awaitArchived(to, 4)
	if got, want := strings.ReplaceAll(l.duckDB(), `"`, ""), "eu west/1=é,acme,3,2,42\neu west/1=é,zeta,1,1,1\n"; got != want {
		t.Fatalf("got %q, want %q", got, want)
	}
	// pyarrow and Polars take every file in a dataset's directory.
	for _, file := range testkit.Must(filepath.Glob(l.path("archive/cell=*/*/*"))) {
		if !strings.HasPrefix(readFile(file), "PAR1") {
			t.Errorf("%s is not Parquet", file)
		}
	}
}

func TestAnArchiveIsOfOneCellAndAReaderOfOneArchive(t *testing.T) {
	t.Parallel()
	l := startLab(t, labOptions{replicas: 1, name: "test", tls: true})
	to, tls := l.inDirectory(), []string{"--tls-dir", l.issue("reader", "archive-1")}
	archiver := l.archiver(to, tls...)
	l.awaitArchived(to, 0)
	testkit.Check(t, archiver.end(syscall.SIGTERM))
	l.refused(`reader named "archive-1"`, append([]string{"archive", "--store", l.store, "--to", to.url + "2"}, tls...)...)
	l.refused("has no archive", "archive", "verify", "--to", to.url+"2")
	namesake := startLab(t, labOptions{replicas: 1, name: "test"})
	l.refused("another cell", "archive", "--store", namesake.store, "--to", to.url)

	startLab(t, labOptions{replicas: 1, name: "other"}).archiver(to)
	l.await("Cell other, from", func() string {
		p := l.start("archive", "verify", "--to", to.url)
		_ = p.wait() // it fails until there is a checkpoint
		return p.output()
	})
	restore := []string{"cell", "recover", "--from", to.url, "--dir"}
	l.refused("give --cell", append(restore, l.path("new"))...)
	l.refused("locked", append(restore, l.path("replica0"), "--cell", "test")...)
	testkit.Check(t, l.replicas[0].end(syscall.SIGTERM))
	l.refused("holds a replica's log", append(restore, l.path("replica0"), "--cell", "test")...)
	if len(testkit.Must(filepath.Glob(l.path("replica0/checkpoint.*")))) != 2 {
		t.Fatal("a refusal changed the replica")
	}
}

func TestARestartLeavesNoGapAmongEmptyWindowsAndWritesAgainWhatIsMissing(t *testing.T) {
	l := newLab(t)
	to := l.inDirectory()
	archiver := l.archiver(to)
	l.awaitArchived(to, 0)
	testkit.Check(t, archiver.end(syscall.SIGTERM))
	l.awaitSealed()
	l.awaitSealed()
	saved := l.saveNoise(l.embed("h", 1)[0], 5, 1)
	l.awaitSealed()
	archiver = l.archiver(to)
	l.awaitArchived(to, saved)

	testkit.Check(t, archiver.end(syscall.SIGTERM))
	testkit.Check(t, os.Remove(testkit.Must(filepath.Glob(l.path("archive/cell=test/*/*.parquet")))[0]))
	l.refused("is missing, with 5 events", "archive", "verify", "--to", to.url)
	l.archiver(to)
	l.awaitArchived(to, saved)
}
