package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/host"
	"github.com/larchpoint/plimsoll/internal/testing/e2e/uptest"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
	"github.com/larchpoint/plimsoll/reader"
)

// archiveOptions time the archive in place of the other interfaces.
type archiveOptions struct {
	Archive bool   `help:"Time only the archive, on one window of --events."`
	Hosts   int    `default:"8" help:"With --archive, the hosts that save them."`
	Batch   int    `default:"5000" help:"With --archive, the events in each append. A host waits until each has landed."`
	To      string `help:"With --archive, an s3:// URL to use in place of a directory. Set AWS_ENDPOINT_URL and the keys."`
}

const archiveWindow = 10 * time.Second

// archiveTrial is one replica whose log is one window, which a reader has yet to read.
type archiveTrial struct {
	*options
	binary, dir, store string
	kind               kind
}

func (t *archiveTrial) run(ctx context.Context) error {
	t.store = testkit.FreeAddr("127.0.0.1")
	replica := t.command(ctx, "store", "--dir", t.dir+"/store", "--listen", t.store, "--witness-dir", t.dir+"/witness")
	if err := replica.Start(); err != nil {
		return err
	}
	defer func() { _, _ = replica.Process.Signal(syscall.SIGTERM), replica.Wait() }()
	if err := t.command(ctx, "cell", "init", "--store", t.store, "--name", t.kind.name, "--window", archiveWindow.String()).Run(); err != nil {
		return err
	}
	client, err := reader.Open(reader.Options{Replicas: []string{t.store}})
	if err != nil {
		return err
	}
	defer client.Close()
	if err := client.Register(ctx, "biller", cell.Cursor{}); err != nil {
		return err
	}
	start := event.TimeOf(time.Now()).Window(archiveWindow).Add(2 * archiveWindow)
	if err := t.fill(ctx, start); err != nil {
		return err
	}
	for m := (cell.Manifest{}); !m.Sealed; time.Sleep(100 * time.Millisecond) {
		if m, err = client.Window(ctx, start); err != nil {
			return err
		}
	}

	url := cmp.Or(t.To, "file://"+t.dir+"/archive")
	written := fmt.Sprintf("start=%v events=%d", start, t.Events)
	matched := fmt.Sprintf("with %d events match", t.Events)
	err = t.time(ctx, "archive", written, "archive", "--store", t.store, "--to", url, "--every", "1s")
	if err == nil {
		err = t.time(ctx, "archive verify", matched, "archive", "verify", "--to", url, "--cell", t.kind.name)
	}
	if err == nil {
		err = t.time(ctx, "cell recover --from", "holds cell", "cell", "recover", "--from", url, "--cell", t.kind.name, "--dir", t.dir+"/restored")
	}
	for _, part := range []string{"cell=" + t.kind.name, "recovery"} {
		if bytes := sizeOf(filepath.Join(t.dir, "archive", part)); bytes > 0 {
			fmt.Printf("  %-20s %.1f bytes an event\n", part, float64(bytes)/float64(t.Events))
		}
	}
	return err
}

func (t *archiveTrial) command(ctx context.Context, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, t.binary, args...)
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return cmd
}

// fill gives every event a time in one window, which a long grace keeps open until the hosts retire.
func (t *archiveTrial) fill(ctx context.Context, start event.Time) error {
	group, ctx := errgroup.WithContext(ctx)
	for h := range t.Hosts {
		group.Go(func() error {
			name := fmt.Sprint("host-", h)
			journal, err := host.Open(host.Options{
				Host: name, Dir: filepath.Join(t.dir, name), Cell: t.kind.name, Replicas: []string{t.store}, WitnessDir: t.dir + "/witness", Grace: time.Hour, Keep: -1,
			})
			if err != nil {
				return err
			}
			defer journal.Close()
			err = journal.WaitEnrolled(ctx)
			time.Sleep(start.Add(archiveWindow).Sub(event.TimeOf(time.Now())))
			random, events := rand.New(rand.NewPCG(t.Seed, uint64(h))), make([]event.Event, 0, t.Batch)
			first, end := h*t.Events/t.Hosts, (h+1)*t.Events/t.Hosts
			for n := first; n < end && err == nil; n++ {
				e := t.kind.make(random, n)
				e.Type, e.Time = event.Reap, start+event.Time(int64(n-first)*archiveWindow.Microseconds()/int64(end-first))
				if events = append(events, e); len(events) == t.Batch || n == end-1 {
					if _, err = journal.Append(ctx, events); err == nil {
						err = journal.WaitLanded(ctx)
					}
					events = events[:0]
				}
			}
			if err != nil {
				return err
			}
			return journal.Retire(ctx)
		})
	}
	return group.Wait()
}

// time runs a command until it has printed some words.
func (t *archiveTrial) time(ctx context.Context, name, words string, args ...string) error {
	log, err := os.Create(filepath.Join(t.dir, "log"))
	if err != nil {
		return err
	}
	defer log.Close()
	cmd, began := t.command(ctx, args...), time.Now()
	cmd.Stdout, cmd.Stderr = log, log
	if err := cmd.Start(); err != nil {
		return err
	}
	var text []byte
	var mib int
	for running := true; running && !strings.Contains(string(text), words); time.Sleep(10 * time.Millisecond) {
		peak := uptest.PeakMiB(cmd.Process.Pid)
		running, mib = peak > 0 || mib == 0 && len(text) == 0, max(mib, peak) // it has no memory at first, and once it has ended
		text, _ = os.ReadFile(log.Name())
	}
	took := time.Since(began)
	_, _ = cmd.Process.Signal(syscall.SIGTERM), cmd.Wait()
	if !strings.Contains(string(text), words) {
		return errors.New(name + ": " + string(text))
	}
	cpu := cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime()
	fmt.Printf("  %-20s %v, %.2f s, %.2f CPU-s a million\n", name, result{count: t.Events, took: took, mib: mib}, took.Seconds(), cpu.Seconds()*1e6/float64(t.Events))
	return nil
}

func sizeOf(dir string) (bytes int64) {
	_ = filepath.Walk(dir, func(_ string, info fs.FileInfo, err error) error { // one that is missing is empty
		if err == nil && !info.IsDir() {
			bytes += info.Size()
		}
		return err
	})
	return bytes
}
