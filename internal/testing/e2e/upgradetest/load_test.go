package upgradetest

import (
	"context"
	"encoding/json"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
	"github.com/larchpoint/plimsoll/reader"
)

const (
	appendEvery      = 250 * time.Millisecond
	sandboxesPerHost = 200
	tenants          = 5000
)

// load appends numbered renews on some hosts, each with the meter "n" at 1, and repeats a batch until it is confirmed.
type load struct {
	lab   *Lab
	hosts []*Host
	saved []int // by host; not to be read before stop
	stop  func()
}

func startLoad(l *Lab, hosts []*Host, eventsPerSecond int) *load {
	ctx, cancel := context.WithCancel(l.Ctx)
	var running sync.WaitGroup
	ld := &load{lab: l, hosts: hosts, saved: make([]int, len(hosts)), stop: func() { cancel(); running.Wait() }}
	l.Cleanup(ld.stop)
	began, perHost := time.Now(), float64(eventsPerSecond)/float64(len(hosts))
	for i := range hosts {
		running.Go(func() {
			for pause := appendEvery * time.Duration(i+1) / time.Duration(len(hosts)); clock.Sleep(ctx, pause); pause = appendEvery {
				if due := min(int(time.Since(began).Seconds()*perHost)-ld.saved[i], 5000); due > 0 {
					ld.append(i, due)
				}
			}
		})
	}
	return ld
}

func (ld *load) append(host, count int) {
	var body []byte
	for n := ld.saved[host]; n < ld.saved[host]+count; n++ {
		sandbox := host*sandboxesPerHost + n%sandboxesPerHost
		body = fmt.Appendf(body, `{"id":"%08x-0000-4000-8000-%012x","type":"renew","tenant":"t%d","sandbox":"sb-%d","values":{"vcpu_milli":1000,"n":1},`+
			`"labels":{"image":"base","plan":"pro","zone":"a"}}`+"\n", host, n, sandbox%tenants, sandbox)
	}
	for deadline := time.Now().Add(testkit.Patience); ; time.Sleep(20 * time.Millisecond) {
		if _, err := ld.hosts[host].Agent.Load(ld.lab.Ctx, body, 0); err == nil {
			break
		} else if time.Now().After(deadline) {
			ld.lab.Errorf("%s takes no events: %v", ld.hosts[host].Name, err)
			return
		}
	}
	ld.saved[host] += count
}

// total stops the load, and returns how many events were confirmed.
func (ld *load) total() (total int) {
	ld.stop()
	for _, saved := range ld.saved {
		total += saved
	}
	return total
}

// checkLanded reads the whole cell. Each confirmed event must be there once and in order, and levels must not fall.
// It returns how many events landed at each level.
func (ld *load) checkLanded() map[int]int {
	l, next, byLevel, level := ld.lab, map[string]int{}, map[int]int{}, cell.FirstLevel
	err := l.reader().Stream(l.Ctx, reader.StreamOptions{}).Each(l.Ctx, func(page *reader.Page) error {
		if page.Level < level {
			return fmt.Errorf("the level falls from %d to %d", level, page.Level)
		}
		level = page.Level
		for _, b := range page.Batches {
			for _, e := range b.All() {
				if e.Type != event.Renew {
					continue
				}
				if n, err := strconv.ParseInt(e.ID[len(e.ID)-12:], 16, 64); err != nil || int(n) != next[b.Host] {
					return fmt.Errorf("%v has the event %s where number %d belongs", b.Producer, e.ID, next[b.Host])
				}
				next[b.Host]++
				byLevel[level]++
			}
		}
		return nil
	})
	testkit.Check(l, err)
	for i, h := range ld.hosts {
		if next[h.Name] != ld.saved[i] {
			l.Errorf("%s confirmed %d events, and %d have landed", h.Name, ld.saved[i], next[h.Name])
		}
	}
	return byLevel
}

func (l *Lab) reader() *reader.Client {
	client := testkit.Must(reader.Open(reader.Options{Replicas: l.Addrs, TLSDir: l.operator}))
	l.Cleanup(func() { _ = client.Close() })
	return client
}

// save appends one event, and waits for an agent that is starting.
func (h *Host) save(text string) {
	h.lab.Helper()
	testkit.Retry(h.lab, func() error {
		_, err := h.Agent.Append(h.lab.Ctx, []byte(text), 0)
		return err
	})
}

// closing is when a biller closed the windows from the one that ends at firstEnd up to through.
type closing struct{ at, firstEnd, through time.Time }

var closedLine = regexp.MustCompile(`time=(\S+) level=INFO msg=closed from=(\S+) to=(\S+)`)

func closings(biller *Service) (all []closing) {
	parse := func(text string) time.Time { return testkit.Must(time.Parse(time.RFC3339Nano, text)) }
	for _, m := range closedLine.FindAllStringSubmatch(biller.Output(), -1) {
		all = append(all, closing{parse(m[1]), parse(m[2]).Add(time.Second), parse(m[3])})
	}
	return all
}

// awaitClose waits until a biller has closed the window that holds the present.
func (l *Lab) awaitClose(biller *Service) {
	l.Helper()
	now := time.Now()
	testkit.Eventually(l, "a close", func() bool {
		all := closings(biller)
		return len(all) > 0 && all[len(all)-1].through.After(now)
	})
}

// awaitProof waits until a database has billed all the events so far, even those of hosts that were passed.
func (l *Lab) awaitProof(db string) {
	l.Helper()
	now := event.TimeOf(time.Now())
	testkit.Eventually(l, "proven bills", func() bool {
		var last struct {
			CompleteThrough event.Time `json:"complete_through"`
		}
		for line := range strings.Lines(l.Run(l.New, "bills", "--json", "--windows", "--db", l.Path(db))) {
			testkit.Check(l, json.Unmarshal([]byte(line), &last))
		}
		return last.CompleteThrough > now
	})
}

// billed adds up the meter "n" in a database.
func (l *Lab) billed(binary, db string) (total int) {
	for line := range strings.Lines(l.Run(binary, "bills", "--json", "--db", l.Path(db))) {
		var row struct{ Values map[string]int }
		testkit.Check(l, json.Unmarshal([]byte(line), &row))
		total += row.Values["n"]
	}
	return total
}
