package fault

import (
	"errors"
	"io"
	"net"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func pair(t *testing.T) (n *Net, faulty, plain net.Conn) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	n = NewNet()
	faulty, err = n.Dial(t.Context(), l.Addr().String())
	must(t, err)
	plain, err = l.Accept()
	must(t, err)
	t.Cleanup(func() { _, _, _ = l.Close(), faulty.Close(), plain.Close() })
	return n, faulty, plain
}

func send(t *testing.T, c net.Conn, text string) {
	t.Helper()
	_, err := io.WriteString(c, text)
	must(t, err)
}

func silent(t *testing.T, c net.Conn) {
	t.Helper()
	must(t, c.SetReadDeadline(time.Now().Add(50*time.Millisecond)))
	if n, err := c.Read(make([]byte, 8)); n > 0 || !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("read %d bytes through a cut: %v", n, err)
	}
	must(t, c.SetReadDeadline(time.Now().Add(time.Minute)))
}

func TestCutIsSilentAndLosesNothing(t *testing.T) {
	n, faulty, plain := pair(t)
	n.Set(true, 0)
	send(t, plain, "in")
	silent(t, faulty)
	n.Set(false, 0)
	got := make([]byte, 2)
	if _, err := io.ReadFull(faulty, got); err != nil || string(got) != "in" {
		t.Fatalf("after the cut: %q, %v", got, err)
	}
	n.Set(true, 0)
	send(t, faulty, "out")
	must(t, faulty.Close())
	silent(t, plain)
	n.Set(false, 0)
	if got, err := io.ReadAll(plain); err != nil || string(got) != "out" {
		t.Fatalf("after the cut: %q, %v", got, err)
	}
}

func TestDelayKeepsOrder(t *testing.T) {
	n, faulty, plain := pair(t)
	const delay = 100 * time.Millisecond
	began := time.Now()
	n.Set(false, delay)
	send(t, faulty, "a")
	n.Set(false, 0)
	send(t, faulty, "b")
	must(t, faulty.Close())
	if got, err := io.ReadAll(plain); err != nil || string(got) != "ab" || time.Since(began) < delay {
		t.Fatalf("%q, %v after %s", got, err, time.Since(began))
	}
}

func TestFullDiskRefusesOnlyGrowth(t *testing.T) {
	var d Disk
	f, err := d.Create(filepath.Join(t.TempDir(), "f"))
	must(t, err)
	defer f.Close()
	_, err = f.WriteAt([]byte("abc"), 0)
	must(t, err)
	d.Full.Store(true)
	_, err = f.WriteAt([]byte("x"), 2)
	must(t, err)
	if _, err := f.WriteAt([]byte("xy"), 2); !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("growing a file gave %v", err)
	}
}

func TestClockRunsAheadWithoutEverJumpingBack(t *testing.T) {
	var clocks Clocks
	line := Timeline{Origin: Real(), PastShift: -7 * time.Hour}
	clocks.Set(line, 0)
	c := clocks.New(time.Second)
	last := c.Now()
	step := func(what string) {
		t.Helper()
		now := c.Now()
		if now.Boot < last.Boot-time.Millisecond || (now.Wall.Sub(last.Wall)-(now.Boot-last.Boot)).Abs() > time.Second {
			t.Fatalf("%s: from %+v to %+v", what, last, now)
		}
		last = now
	}
	c.Advance(line.Origin.Add(-time.Hour))
	step("ahead")
	c.Advance(line.Origin.Add(-2 * time.Hour))
	step("to a time that it has passed")
	c.Advance(line.Origin)
	step("to the origin")
	line.JumpAt, line.Start = Real(), Real().Add(time.Hour)
	clocks.Set(line, 0)
	if step("after the others' jump"); last.Wall.Sub(line.Origin.Add(time.Second)).Abs() > 100*time.Millisecond {
		t.Errorf("it reads %s while it waits at %s", last.Wall, line.Origin)
	}
}
