package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/store/feed/feedtest"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
	"github.com/larchpoint/plimsoll/internal/sys/link"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestGoingOnAsAReadAdvisesGivesEachEventOnce(t *testing.T) {
	for _, ahead := range []time.Duration{-10 * time.Second, 100 * time.Millisecond} { // of the watermark
		for seed := range uint64(4) {
			log := feedtest.NewLog(seed, 100)
			r := log.Serve(t, 1, link.Options{})[0]
			to := log.WatermarkAt(feedtest.Cursor(log.Head() + 1)).Add(ahead)
			var got string
			for flags, ended := []string{"--to", to.String()}, false; !ended; {
				ended = !slices.Contains(flags, "--to")
				out, errs := askReplica(t, r, 0, "To go on: ", append([]string{"read"}, flags...)...)
				_, advice, _ := strings.Cut(errs, "To go on: ")
				if got, flags = got+out, strings.Fields(advice); !ended {
					log.Grow(30)
				}
			}
			all, _ := askReplica(t, r, 0, "", "read")
			if !slices.Equal(slices.Sorted(strings.Lines(got)), slices.Sorted(strings.Lines(all))) {
				t.Errorf("seed %d, %v ahead: the reads gave %d events of %d", seed, ahead, strings.Count(got, "\n"), len(log.Rows))
			}
		}
	}
}

func TestGoingOnAsAReadAdvisesGivesNothingFromBeforeItsRange(t *testing.T) {
	for _, bounded := range []bool{false, true} {
		log := feedtest.NewLog(1, 100)
		r := log.Serve(t, 1, link.Options{})[0]
		from := log.WatermarkAt(feedtest.Cursor(log.Head() + 1)).Add(time.Second)
		flags := []string{"read", "--from", from.String()}
		if bounded {
			flags = append(flags, "--to", from.Add(time.Hour).String())
		}
		first, errs := askReplica(t, r, 0, "To go on: --cursor", flags...)
		_, advice, _ := strings.Cut(errs, "To go on: ")
		log.Grow(100)
		rest, _ := askReplica(t, r, 0, "", append([]string{"read"}, strings.Fields(advice)...)...)
		if all, _ := askReplica(t, r, 0, "", flags...); first+rest != all || rest == "" {
			t.Errorf("%v and then %s gave %d events, and the range has %d", flags, advice, strings.Count(first+rest, "\n"), strings.Count(all, "\n"))
		}
	}
}

const olderExport = "an older export\n"

func wantContent(t *testing.T, path, want string) {
	t.Helper()
	if got, err := os.ReadFile(path); err != nil || string(got) != want {
		t.Errorf("%s has %.80q, %v; want %.80q", path, got, err, want)
	}
}

func TestAFollowerThatIsStoppedShortOfItsEndFailsAndKeepsTheOldFile(t *testing.T) {
	r := feedtest.NewLog(1, 30).Serve(t, 1, link.Options{})[0]
	all, _ := askReplica(t, r, 0, "", "read")
	for _, c := range []struct {
		flags, want string
		status      int
	}{{"--to " + event.MaxTime.String(), olderExport, 1}, {"", all, 0}} {
		path := filepath.Join(t.TempDir(), "out.jsonl")
		testkit.Check(t, os.WriteFile(path, []byte(olderExport), 0o600))
		ctx, stop := context.WithCancel(t.Context())
		status := make(chan int, 1)
		go func() {
			status <- Main(ctx, append([]string{"read", "--follow", "-o", path, "--store", r.Addr}, strings.Fields(c.flags)...), nil, io.Discard, io.Discard)
		}()
		testkit.Eventually(t, "the events to be written", func() bool {
			text, _ := os.ReadFile(fmt.Sprintf("%s.%d.partial", path, os.Getpid()))
			return string(text) == all
		})
		if stop(); <-status != c.status {
			t.Errorf("with %q, the exit status is not %d", c.flags, c.status)
		}
		wantContent(t, path, c.want)
	}
}

func writing(text string, outcome error) func(io.Writer) error {
	return func(w io.Writer) error {
		_, err := io.WriteString(w, text)
		return errors.Join(err, outcome)
	}
}

func TestAnExportThroughALinkIsAllOrNothing(t *testing.T) {
	t.Chdir(t.TempDir())
	testkit.Check(t, errors.Join(
		os.MkdirAll("exports/links", 0o700), os.WriteFile("exports/old", []byte(olderExport), 0o600),
		os.Symlink("exports/links", "short"), os.Symlink("../old", "short/second"), os.Symlink("short/second", "latest"),
		os.Symlink("exports/new", "dangling"), os.Symlink("loop", "loop"),
	))
	syncDir := disk.OS{}.SyncDir
	for _, name := range []string{"latest", "dangling", "loop"} {
		if toFileOr(nil, name, syncDir, writing("a part", io.ErrUnexpectedEOF)) == nil {
			t.Errorf("a failed export to %s succeeded", name)
		}
	}
	wantContent(t, "exports/old", olderExport)
	if files := testkit.Must(os.ReadDir("exports")); len(files) != 2 {
		t.Errorf("failed exports left %v", files)
	}
	for name, target := range map[string]string{"latest": "exports/old", "dangling": "exports/new"} {
		testkit.Check(t, toFileOr(nil, name, syncDir, writing("whole", nil)))
		wantContent(t, target, "whole")
		testkit.Must(os.Readlink(name))
	}

	redirected := testkit.Must(os.Open("exports/new"))
	defer func() { _ = redirected.Close() }()
	testkit.Check(t, toFileOr(nil, fmt.Sprint("/dev/fd/", redirected.Fd()), syncDir, writing(" and more", nil)))
	if got := testkit.Must(io.ReadAll(redirected)); string(got) != "whole and more" {
		t.Errorf("an open file has %q", got)
	}
}

func TestAnExportSucceedsOnlyOnceItsNameIsSynced(t *testing.T) {
	dir := testkit.Must(filepath.EvalSymlinks(t.TempDir()))
	path, link := filepath.Join(dir, "out"), filepath.Join(t.TempDir(), "link")
	testkit.Check(t, os.Symlink(path, link))
	err := toFileOr(nil, link, func(synced string) error {
		if wantContent(t, path, "whole"); synced != dir {
			t.Errorf("%s is synced, and the file is in %s", synced, dir)
		}
		return fs.ErrInvalid
	}, writing("whole", nil))
	if !errors.Is(err, fs.ErrInvalid) {
		t.Errorf("with a failed sync, the export gave %v", err)
	}
}

func TestAnExportSucceedsOnAFileSystemThatSyncsNoDirectory(t *testing.T) {
	const dir = "/proc"
	if err := (disk.OS{}).SyncDir(dir); !errors.Is(err, syscall.EINVAL) {
		t.Skipf("the sync of %s gives %v", dir, err)
	}
	testkit.Check(t, syncNames(dir))
}
