package rescue

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal"
	"github.com/larchpoint/plimsoll/internal/agent/producer"
	"github.com/larchpoint/plimsoll/internal/store/feed/feedtest"
	"github.com/larchpoint/plimsoll/internal/sys/cellclient"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
	"github.com/larchpoint/plimsoll/internal/sys/httpapi"
	"github.com/larchpoint/plimsoll/internal/sys/link"
	"github.com/larchpoint/plimsoll/internal/sys/roster"
	"github.com/larchpoint/plimsoll/internal/testing/e2e/celltest"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestBug1191ARescueThatTakesEffectAsItsTimeRunsOutIsReportedAsDone(t *testing.T) {
	testkit.Slow(t)
	replica, network := feedtest.NewLog(1, 0).Serve(t, 1, link.Options{})[0], testkit.Must(link.New(link.Options{}))
	dead := target{cell: &watchedCell{client: cellclient.New(network, roster.Target{Addrs: []string{replica.Addr}})}, Producer: event.Producer{Host: "dead", Epoch: 1}}
	var state atomic.Value
	replica.Mux.HandleFunc("GET /v1/hosts", func(w http.ResponseWriter, _ *http.Request) {
		httpapi.Reply(w, cell.HostPage{Hosts: []cell.Host{{Producer: dead.Producer, State: state.Load().(cell.State)}}})
	})
	replica.Mux.HandleFunc("POST /v1/hosts/dead/1/lost", func(_ http.ResponseWriter, r *http.Request) {
		state.Store(cell.StateLost)
		_, _ = io.Copy(io.Discard, r.Body) // so that the server notices when the rescuer gives up
		<-r.Context().Done()
	})
	program := filepath.Join(t.TempDir(), "program")
	testkit.Check(t, os.WriteFile(program, []byte("#!/bin/sh\necho '{\"destroyed\": \"fire\"}'\n"), 0o700))

	timeout := 100 * time.Millisecond // it grows until the steps that do not hang fit in it
	testkit.Retry(t, func() error {
		timeout *= 2
		state.Store(cell.StateLive)
		r := New(Config{Program: program, Timeout: timeout, DeclareLost: true, Net: network}, prometheus.NewRegistry())
		if got, err := r.try(t.Context(), dead, false, slog.New(slog.DiscardHandler)); got != declaredLost || err != nil {
			return fmt.Errorf("the outcome is %s: %w", got, err)
		}
		return nil
	})
}

func TestBug2400AJournalThatNeverEnrolledMustBeTheOneThatTheCellHeardFrom(t *testing.T) {
	testkit.Slow(t)
	ctx, network := testkit.Context(t), testkit.Must(link.New(link.Options{}))
	c := celltest.Start(celltest.Options{})
	defer c.Close()
	open := func(dir string, replicas ...string) *producer.Producer {
		return testkit.Must(producer.Open(producer.Config{Host: "h", Dir: dir, Cell: celltest.Name, Replicas: replicas, Net: network}))
	}
	own, foreign, beforeTheReply := t.TempDir(), t.TempDir(), t.TempDir()
	for _, dir := range []string{own, foreign} {
		testkit.Check(t, open(dir, testkit.FreeAddr(testkit.OwnIP())).Close())
	}
	testkit.Check(t, os.CopyFS(beforeTheReply, os.DirFS(own)))
	p := open(own, c.Addrs...)
	testkit.Check(t, p.WaitEnrolled(ctx))
	testkit.Check(t, p.Close())

	dead := target{cell: &watchedCell{client: cellclient.New(network, roster.Target{Addrs: c.Addrs})}, Producer: event.Producer{Host: "h", Epoch: 1}}
	testkit.Check(t, dead.cell.identify(ctx))
	listed := testkit.Must(dead.look(ctx))
	testkit.Check(t, dead.checkJournal(listed, beforeTheReply))
	if dead.checkJournal(listed, foreign) == nil {
		t.Error("a journal that this cell has never heard from would be sealed")
	}
}

// dyingDisk creates no file once its machine is dead.
type dyingDisk struct {
	disk.OS
	dead func() bool
}

func (d dyingDisk) Create(path string) (disk.File, error) {
	if d.dead() {
		return nil, errors.New("the machine is off")
	}
	return d.OS.Create(path)
}

func TestBug5127AHostThatDiedBeforeItHeardItsFirstEpochIsAdopted(t *testing.T) {
	testkit.Slow(t)
	ctx, network, dir := testkit.Context(t), testkit.Must(link.New(link.Options{})), t.TempDir()
	c := celltest.Start(celltest.Options{})
	defer c.Close()
	dead := target{cell: &watchedCell{client: cellclient.New(network, roster.Target{Addrs: c.Addrs})}, Producer: event.Producer{Host: "h", Epoch: 1}}
	testkit.Check(t, dead.cell.identify(ctx))
	enrolled := func() bool { _, err := dead.look(ctx); return err == nil }
	p := testkit.Must(producer.Open(producer.Config{Host: "h", Dir: dir, Cell: celltest.Name, Replicas: c.Addrs, Net: network, FS: dyingDisk{dead: enrolled}}))
	testkit.Eventually(t, "the cell has enrolled the host", enrolled)
	_ = p.Close() // the disk has failed
	if state := testkit.Must(journal.Inspect(disk.ReadOnly{}, dir)).State(); state.Epoch != 0 {
		t.Fatalf("the journal has heard of epoch %d", state.Epoch)
	}

	r := New(Config{Net: network}, prometheus.NewRegistry())
	if got, err := r.adopt(ctx, dead, testkit.Must(dead.look(ctx)), answer{Dir: dir}, new(atomic.Bool)); got != adopted {
		t.Fatalf("the outcome is %s: %v", got, err)
	}
}

func TestAJournalThatHasLostItsWitnessesIsRefusedWithACommandThatAdoptsIt(t *testing.T) {
	testkit.Slow(t)
	ctx, network, dir := testkit.Context(t), testkit.Must(link.New(link.Options{})), t.TempDir()
	c := celltest.Start(celltest.Options{})
	defer c.Close()
	// A container's default places are not the rescuer's.
	p := testkit.Must(producer.Open(producer.Config{
		Host: "h", Dir: dir, Cell: celltest.Name, Replicas: c.Addrs, Net: network, WitnessDirs: []string{t.TempDir()}, WitnessPlaces: journal.FleetingPlaces,
	}))
	testkit.Check(t, p.WaitEnrolled(ctx))
	testkit.Check(t, p.Close())

	dead := target{cell: &watchedCell{client: cellclient.New(network, roster.Target{Addrs: c.Addrs})}, Producer: event.Producer{Host: "h", Epoch: 1}}
	testkit.Check(t, dead.cell.identify(ctx))
	r := New(Config{Net: network}, prometheus.NewRegistry())
	got, err := r.adopt(ctx, dead, testkit.Must(dead.look(ctx)), answer{Dir: dir}, new(atomic.Bool))
	if got != actionFailed || !strings.Contains(fmt.Sprint(err), "plimsoll host adopt --from "+dir+" --witness-dir") {
		t.Fatalf("the outcome is %s: %v", got, err)
	}
	_, err = producer.Adopt(ctx, producer.Config{Dir: dir, Replicas: c.Addrs, Net: network, WitnessDirs: []string{t.TempDir()}})
	testkit.Check(t, err)
}
