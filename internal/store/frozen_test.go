package store_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"flag"
	"fmt"
	"hash/crc32"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/producer"
	"github.com/larchpoint/plimsoll/internal/store"
	"github.com/larchpoint/plimsoll/internal/store/replica"
	"github.com/larchpoint/plimsoll/internal/sys/cellclient"
	"github.com/larchpoint/plimsoll/internal/sys/link"
	"github.com/larchpoint/plimsoll/internal/sys/roster"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

var freeze = flag.Bool("freeze", false, "write testdata/v1; a released format must never be written again")

const (
	frozenDir     = "testdata/v1/replica"
	frozenAnswers = "testdata/v1/answers.json" // by path
	frozenAddr    = "localhost:7400"           // only a name: every connection goes to the test's own port
)

// loneCell is one replica, not yet started, on a copy of a directory or on an empty one.
func loneCell(t *testing.T, image string) *testCell {
	c := &testCell{T: t, addrs: []string{frozenAddr}, stops: make([]func(), 1)}
	listen := testkit.FreeAddr(testkit.OwnIP())
	network, err := link.New(link.Options{Dial: func(ctx context.Context, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "tcp", listen)
	}})
	c.check(err)
	c.operator = cellclient.New(network, roster.Target{Addrs: c.addrs})
	c.configs = []store.Config{{Dir: t.TempDir(), Listen: listen, Advertise: frozenAddr, MaxBytes: 256 << 10, Retain: 1e6 * time.Hour, Net: network}}
	if image != "" {
		c.check(os.CopyFS(c.configs[0].Dir, os.DirFS(image)))
	}
	return c
}

func TestAFrozenReplicaGivesTheSameAnswers(t *testing.T) {
	testkit.Slow(t)
	if *freeze {
		writeFrozen(loneCell(t, ""))
	}
	t.Parallel()
	checkAnswers(t, frozenDir, frozenAnswers, frozenAddr)
}

// Its make.sh says what release 0.2.0 left there.
func TestAFrozenReplicaWithGrantsAndCatalogsGivesTheSameAnswers(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	checkAnswers(t, "testdata/v2/replica", "testdata/v2/answers.json", "127.0.0.1:14900")
}

func checkAnswers(t *testing.T, image, answersFile, addr string) {
	for _, replay := range []bool{false, true} {
		c := loneCell(t, image)
		c.addrs[0], c.configs[0].Advertise = addr, addr
		if replay { // every entry must still apply, and give the state that the checkpoint has
			c.check(os.Remove(c.configs[0].Dir + "/checkpoint.a"))
			c.check(os.Remove(c.configs[0].Dir + "/checkpoint.b"))
		}
		c.start(0)
		text, err := os.ReadFile(answersFile)
		c.check(err)
		var answers map[string]any
		c.check(json.Unmarshal(text, &answers))
		for path, want := range answers {
			if got := c.answer(path, want); !includes(got, want) {
				t.Errorf("%s gives %.500v", path, fmt.Sprint(got))
			}
		}
	}
}

// answer gets a path. A search that is slow ends its page early, so it is followed until it has as many events as wanted.
func (c *testCell) answer(path string, want any) (got any) {
	events := func(answer any) []any {
		page, _ := answer.(map[string]any)
		list, _ := page["events"].([]any)
		return list
	}
	c.get(path, &got)
	if !strings.HasPrefix(path, "/v1/events?") {
		return got
	}
	for deadline := time.Now().Add(testkit.Patience); len(events(got)) < len(events(want)) && time.Now().Before(deadline); {
		var next map[string]any
		c.get(fmt.Sprint(path, "&cursor=", got.(map[string]any)["cursor"]), &next)
		next["events"] = append(events(got), events(next)...)
		got = next
	}
	return got
}

// includes lets a later release add fields.
func includes(got, want any) bool {
	switch want := want.(type) {
	case map[string]any:
		got, ok := got.(map[string]any)
		for key := range want {
			ok = ok && includes(got[key], want[key])
		}
		return ok
	case []any:
		got, ok := got.([]any)
		ok = ok && len(got) == len(want)
		for i := range want {
			ok = ok && includes(got[i], want[i])
		}
		return ok
	}
	return reflect.DeepEqual(got, want)
}

func TestAReplicaOfANewerFormatIsRefused(t *testing.T) {
	t.Parallel()
	castagnoli := crc32.MakeTable(crc32.Castagnoli)
	for _, name := range []string{"state.a", "checkpoint.a", "log/manifest.a"} {
		c := loneCell(t, frozenDir)
		path := filepath.Join(c.configs[0].Dir, name)
		data, err := os.ReadFile(path)
		c.check(err)
		if name == "log/manifest.a" {
			data[4] = 2
			data = binary.LittleEndian.AppendUint32(data[:len(data)-4], crc32.Checksum(data[:len(data)-4], castagnoli))
		} else {
			data[0] = 2
			end := 10 + binary.BigEndian.Uint32(data[2:]) + binary.BigEndian.Uint32(data[6:])
			binary.BigEndian.PutUint32(data[end:], crc32.Checksum(data[:end], castagnoli))
		}
		c.check(os.WriteFile(path, data, 0o600))
		err = store.Run(testkit.Context(c), c.configs[0])
		if after, _ := os.ReadFile(path); err == nil || !strings.Contains(err.Error(), "version 2, and this release reads version 1") || !bytes.Equal(after, data) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

// writeFrozen makes a cell with a packed segment, a moved event, a reader, sealed and open windows,
// and a live, a retired and a lost producer.
func writeFrozen(c *testCell) {
	c.start(0)
	network := c.configs[0].Net
	c.check(replica.Found(testkit.Context(c), network, c.addrs, "frozen", time.Second))
	call := func(method, path string, in any) { c.check(c.operator.Call(testkit.Context(c), method, path, in, nil)) }
	call(http.MethodPut, "/v1/readers/biller", cell.Reader{})
	var hosts []*producer.Producer
	for _, name := range []string{"live", "retired", "lost"} {
		p, err := producer.Open(producer.Config{Host: name, Dir: c.TempDir(), Cell: "frozen", Replicas: c.addrs, Net: network})
		c.check(err)
		c.check(p.WaitEnrolled(testkit.Context(c)))
		hosts = append(hosts, p)
	}
	starts := map[event.Time]bool{}
	save := func(p *producer.Producer, e event.Event) {
		saved, err := p.Append(testkit.Context(c), []event.Event{e})
		c.check(err)
		c.check(p.WaitLanded(testkit.Context(c)))
		starts[saved[0].Time.Window(time.Second)] = true
	}
	for i := range 90 {
		e := event.Event{ID: fmt.Sprint("id-", i), Type: event.Renew, Tenant: "acme", Sandbox: fmt.Sprint("sb-", i%3)}
		e.Values, e.Labels = []event.Value{{Name: "egress", Amount: int64(i)}, {Name: "vcpu_milli", Amount: 2000}}, []event.Label{{Name: "template", Text: "py"}}
		save(hosts[i%3], e)
	}
	call(http.MethodPost, store.HostPath(event.Producer{Host: "retired", Epoch: 1}, "fence"), store.HostChange{})
	c.check(hosts[2].Close())
	testkit.Eventually(c, "the loss", func() bool {
		return c.operator.Call(testkit.Context(c), http.MethodPost, store.HostPath(event.Producer{Host: "lost", Epoch: 1}, "lost"), store.HostChange{Reason: "fire"}, nil) == nil
	})
	time.Sleep(time.Second)
	save(hosts[0], event.Event{Type: event.Reap, Tenant: "acme", Sandbox: "sb-0", Time: event.TimeOf(time.Now().Add(-time.Hour))})
	c.check(hosts[0].Close())
	c.check(hosts[1].Close())
	time.Sleep(6 * time.Second) // for a checkpoint
	paths := []string{"/v1/hosts", "/v1/readers", "/v1/events?limit=1000&until=" + c.watermark().Cursor.String()}
	for start := range starts {
		paths = append(paths, "/v1/windows/"+start.String())
	}
	answers := map[string]map[string]any{}
	for _, path := range paths {
		var answer map[string]any
		if c.get(path, &answer); answer["sealed"] == false {
			delete(answer, "to_cursor") // it follows the log
		}
		answers[path] = answer
	}
	c.stops[0]()
	text, err := json.Marshal(answers)
	c.check(err)
	c.check(os.RemoveAll(frozenDir))
	c.check(os.CopyFS(frozenDir, os.DirFS(c.configs[0].Dir)))
	c.check(os.WriteFile(frozenAnswers, text, 0o600))
}
