package hosttest

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

var measure = flag.Duration("measure", 0, "how long each part of TestFootprint runs; zero skips it")

func (p *process) peakMiB() int {
	status := testkit.Must(os.ReadFile(fmt.Sprintf("/proc/%d/status", p.cmd.Process.Pid)))
	return testkit.Must(strconv.Atoi(string(regexp.MustCompile(`VmHWM:\s*(\d+)`).FindSubmatch(status)[1]))) >> 10
}

func (p *process) cpu() (total time.Duration) {
	for _, path := range testkit.Must(filepath.Glob(fmt.Sprintf("/proc/%d/task/*/schedstat", p.cmd.Process.Pid))) {
		total += time.Duration(testkit.Must(strconv.Atoi(strings.Fields(string(testkit.Must(os.ReadFile(path))))[0])))
	}
	return total
}

// flood appends events with ids from four clients, and returns how many were saved.
func (h *host) flood(d time.Duration) int64 {
	var saved atomic.Int64
	var clients sync.WaitGroup
	for range 4 {
		clients.Go(func() {
			var body []byte
			for end := time.Now().Add(d); time.Now().Before(end); saved.Add(1000) {
				body = body[:0]
				for i, first := 0, h.history.name(1000); i < 1000; i++ {
					body = fmt.Appendf(body, `{"id":"00000000-0000-4000-8000-%012x","type":"renew","tenant":"t","sandbox":"sb-%d"}`+"\n", first+i, i%200)
				}
				if _, err := h.agent.Append(h.ctx, body, time.Minute); err != nil {
					h.Error(err)
					return
				}
			}
		})
	}
	clients.Wait()
	return saved.Load()
}

func TestFootprint(t *testing.T) {
	if *measure == 0 {
		t.Skip("needs -measure")
	}
	l := newLab(t)
	l.history.unfollow()
	h := l.newHost("h")
	report := func(what string) {
		if t.Logf("%s: peak of %d MiB", what, h.peakMiB()); h.peakMiB() > 64 {
			t.Error("that is over 64 MiB")
		}
	}
	for _, c := range [][2]string{{"connected", l.store}, {"cut off", l.nowhere}} {
		h.end(syscall.SIGTERM)
		h.up(c[1])
		time.Sleep(3 * time.Second)
		before := h.cpu()
		time.Sleep(*measure)
		report(fmt.Sprintf("idle and %s, on %.2f%% of a core", c[0], 100*float64(h.cpu()-before)/float64(*measure)))
	}
	n := h.flood(*measure)
	report(fmt.Sprintf("cut off, %d ids at %.0f a second", n, float64(n)/measure.Seconds()))
	h.end(syscall.SIGKILL)
	began := time.Now()
	h.up(l.store)
	report(fmt.Sprint("restarted in ", time.Since(began).Round(time.Millisecond)))
	n = h.flood(*measure)
	report(fmt.Sprintf("landing those, and %d more at %.0f a second", n, float64(n)/measure.Seconds()))
}
