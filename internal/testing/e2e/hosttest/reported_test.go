package hosttest

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
	"github.com/larchpoint/plimsoll/reader"
)

// These follow faults that other systems have reported. internal/testing/reported-faults.md has the list.

func (l *lab) leader() (i int) {
	l.eventually("a leader", func() bool {
		status, _ := l.client.Status(l.ctx) // an error names no leader
		i = slices.Index(l.addrs, status.Leader)
		return i >= 0
	})
	return i
}

// The hosts cannot tell which of their batches committed, and the new leader has heard from nobody.
func TestP1P4P5LeadersDieWithBatchesInFlightAndAHostAway(t *testing.T) {
	l := newLab(t)
	h := l.newHost("h")
	first := h.goAway(10)
	for range 3 {
		i := l.leader()
		l.replicas[i].end(syscall.SIGKILL)
		l.wantHeldBy("h/1 unreachable", first)
		l.replicas[i] = l.startReplica(i)
	}
	h.up(l.store)
	l.finish()
}

func TestP4ALeaderThatWakesGivesNoStaleWatermark(t *testing.T) {
	l := newLab(t)
	i := l.leader()
	direct := testkit.Must(reader.Open(reader.Options{Replicas: l.addrs[i : i+1]}))
	defer direct.Close()
	l.replicas[i].signal(syscall.SIGSTOP)
	l.waitPast(event.TimeOf(time.Now()))
	published := l.history.watermark()
	time.AfterFunc(100*time.Millisecond, func() { l.replicas[i].signal(syscall.SIGCONT) }) // with the query waiting for it
	ctx, cancel := context.WithTimeout(l.ctx, 30*time.Second)
	defer cancel()
	if w, err := direct.Watermark(ctx); err != nil || w.Watermark < published {
		t.Fatalf("got %v and %v, after %v was published", w.Watermark, err, published)
	}
	l.finish()
}

func TestP3ALeaderDiesWhileTheOthersArePaused(t *testing.T) {
	l := newLab(t)
	i := l.leader()
	others := []*process{l.replicas[(i+1)%3], l.replicas[(i+2)%3]}
	for _, p := range others {
		p.signal(syscall.SIGSTOP)
	}
	l.steady[0].save(100)
	time.Sleep(200 * time.Millisecond) // for the leader to take entries that it cannot commit
	l.replicas[i].end(syscall.SIGKILL)
	for _, p := range others {
		p.signal(syscall.SIGCONT)
	}
	l.waitPast(event.TimeOf(time.Now()))
	l.replicas[i] = l.startReplica(i)
	l.finish()
	l.history.unfollow()
	for _, addr := range l.addrs {
		l.history.forget()
		direct := testkit.Must(reader.Open(reader.Options{Replicas: []string{addr}}))
		stream := direct.Stream(l.ctx, reader.StreamOptions{})
		l.check(stream.Each(l.ctx, l.history.take))
		stream.Close()
		direct.Close()
		l.check(l.history.complete())
	}
}

func TestAHostThatNeverSavesHoldsNothingUpAndIsStillWaitedFor(t *testing.T) {
	l := newLab(t)
	h := l.hostAt("h")
	h.process = l.start("agent", "--host", "h", "--dir", h.dir, "--store", l.store)
	l.wantStates("h", "live")
	l.waitPast(event.TimeOf(time.Now()))
	h.end(syscall.SIGTERM)
	l.wantHeldBy("h/1 unreachable", h.up(l.nowhere).save(1))
	h.end(syscall.SIGTERM)
	h.up(l.store)
	l.finish()
}

// Each start finds several segments and a tail of rubbish, and has forgotten what had landed or
// has lost one of its state files. Landed segments are deleted all the while.
func TestP1UncleanRestartsNeitherResendNorKeepTheAgentDown(t *testing.T) {
	l := newLab(t)
	h := l.hostAt("h")
	for _, victim := range []string{"mark", "state", "state.copy"} {
		h.up(l.store, "--max-bytes", "16KiB")
		for range 150 {
			l.eventually("room", func() bool { _, err := h.try(5); return cell.CodeOf(err) != cell.JournalFull })
		}
		l.waitPast(h.history.latest())
		h.end(syscall.SIGKILL)
		segments := testkit.Must(filepath.Glob(filepath.Join(h.dir, "*.seg")))
		last := segments[len(segments)-1]
		l.check(os.WriteFile(last, append(testkit.Must(os.ReadFile(last)), "PLJ\x01rubbish"...), 0o600))
		l.check(os.WriteFile(filepath.Join(h.dir, victim), []byte("rubbish"), 0o600))
	}
	h.up(l.store)
	if l.finish(); l.states("h") != "live" {
		t.Fatalf("the epochs are %s", l.states("h"))
	}
}
