package main

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/agent"
	"github.com/larchpoint/plimsoll/internal/agent/decode"
	"github.com/larchpoint/plimsoll/internal/sys/link"
	"github.com/larchpoint/plimsoll/internal/testing/e2e/uptest"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// await runs a shell line until it prints the text.
func await(t *testing.T, line, text string) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(100 * time.Millisecond) {
		if out, _ := exec.Command("sh", "-c", line).CombinedOutput(); bytes.Contains(out, []byte(text)) {
			return
		} else if time.Now().After(deadline) {
			t.Fatalf("%s never printed %s, but: %.2000s", line, text, out)
		}
	}
}

func TestUpPrintsLinesThatWorkSurvivesAKillAndResumes(t *testing.T) {
	dir, port := t.TempDir()+"/it's here", uptest.FreePorts()
	for run := 1; run <= 2; run++ {
		c := testkit.Must(uptest.Start(testkit.Binary(t), dir, port))
		replicas := c.PIDs("store")
		children := append(append(c.PIDs("agent"), c.PIDs("tally")...), replicas...)
		if _, err := uptest.Start(testkit.Binary(t), t.TempDir(), port); len(children) != 5 || err == nil || !strings.Contains(err.Error(), "--port") {
			t.Fatalf("it runs %v, and a second one on its ports gives: %v", children, err)
		}
		wants := []string{fmt.Sprintf(`"seq":%d`, run), fmt.Sprintf(`"seq":%d`, run), `"watermark"`, "acme", "leader"}
		for line := range strings.Lines(c.Guide) {
			if strings.HasPrefix(line, "  ") {
				await(t, line, wants[0])
				wants = wants[1:]
			}
		}
		if len(wants) > 0 {
			t.Fatalf("it printed only:\n%s", c.Guide)
		}
		if run == 2 {
			testkit.Must(0, syscall.Kill(replicas[0], syscall.SIGKILL))
			await(t, "curl "+c.Agent+`/v1/events -d '{"id":"1","type":"claim","tenant":"after","sandbox":"s"}'`, `"seq":3`)
			await(t, fmt.Sprintf("%s bills --db %q", testkit.Binary(t), c.DB), "after")
		}
		testkit.Must(0, c.Stop())
		if uptest.PeakMiB(children...) != 0 {
			t.Fatalf("one of %v is still running", children)
		}
	}
}

func TestTheReadmesLinesWorkAsPasted(t *testing.T) {
	t.Parallel()
	c := testkit.Must(uptest.Start(testkit.Binary(t), t.TempDir(), uptest.FreePorts()))
	defer func() { testkit.Must(0, c.Stop()) }()
	block := strings.Split(string(testkit.Must(os.ReadFile("../../README.md"))), "```")[3]
	script := strings.NewReplacer("127.0.0.1:7400", c.Agent, "127.0.0.1:7401", c.Store, "go run ./cmd/plimsoll", testkit.Binary(t), "plimsoll-data/bills.db", c.DB)
	out, err := exec.Command("sh", "-ec", script.Replace(strings.TrimPrefix(block, "sh"))).CombinedOutput()
	if err != nil || !bytes.Contains(out, []byte(`"tenant":"acme"`)) || !bytes.Contains(out, []byte(",acme,")) {
		t.Fatalf("%v: %s", err, out)
	}
}

func TestTheDemoIgnoresVariablesThatAreMeantForARealCell(t *testing.T) {
	t.Parallel()
	demo := exec.Command(testkit.Binary(t), "demo")
	demo.Env = append(os.Environ(), "PLIMSOLL_TLS_DIR=tls/ops", "PLIMSOLL_TENANT=other", "PLIMSOLL_FROM=/mnt/disk")
	if out, err := demo.CombinedOutput(); err != nil || !bytes.Contains(out, []byte("window_start")) {
		t.Fatalf("%v: %s", err, out)
	}
}

// Each package that comes earlier can map megabytes of the program.
func TestBug4040TheAgentSplitsItsProgramBeforeMostPackagesAreInitialised(t *testing.T) {
	help := exec.Command(testkit.Binary(t), "agent", "--help")
	help.Env = append(os.Environ(), "GODEBUG=inittrace=1")
	before, after, found := strings.Cut(string(testkit.Must(help.CombinedOutput())), "/internal/agent/pages @")
	if early, late := strings.Count(before, "init "), strings.Count(after, "\ninit "); !found || early > late/4 {
		t.Errorf("%d come before it, and %d after:\n%s", early, late, before)
	}
}

// largest repeats events for as long as a request has room.
func largest(event func(i int) string) []byte {
	var body []byte
	for i := 0; ; i++ {
		line := event(i)
		if len(body)+len(line) > decode.MaxRequestBytes {
			return body
		}
		body = append(body, line...)
	}
}

// postAtOnce sends the body from two clients, which try again while the agent is busy.
func postAtOnce(t *testing.T, addr string, body []byte) {
	var clients sync.WaitGroup
	for range 2 {
		clients.Go(func() {
			if _, err := agent.NewClient(testkit.Must(link.New(link.Options{})), addr).Append(t.Context(), body, time.Minute); err != nil {
				t.Error(err)
			}
		})
	}
	clients.Wait()
}

func TestTheAgentStaysIn64MiBAtEveryLimit(t *testing.T) {
	testkit.Slow(t)
	random := rand.New(rand.NewPCG(1, 2))
	noise := func(n int) string {
		text := make([]byte, n)
		for i := range text {
			text[i] = byte('#' + random.IntN('['-'#'))
		}
		return string(text)
	}
	var names []string
	for i := range 256 {
		names = append(names, fmt.Sprintf(`"%x":""`, i))
	}
	labels := strings.Join(names, ",")
	const head = `{"type":"reap","tenant":"t","sandbox":"`
	for name, event := range map[string]func(i int) string{
		"smallest events": func(int) string { return head + `s"}` },
		"a sandbox each":  func(i int) string { return head + strconv.FormatInt(int64(i), 36) + `"}` },
		"an id each":      func(i int) string { return head + `s","id":"` + strconv.FormatInt(int64(i), 36) + `"}` },
		"most labels":     func(i int) string { return head + strconv.Itoa(i) + `","labels":{` + labels + `}}` },
		"most values": func(i int) string {
			return head + strconv.Itoa(i) + `","values":{` + strings.ReplaceAll(labels, `""`, "1") + `}}`
		},
		"largest events": func(int) string { return head + noise(65535) + `"}` },
	} {
		body := largest(event)
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := testkit.Must(uptest.Start(testkit.Binary(t), t.TempDir(), uptest.FreePorts()))
			defer func() { testkit.Must(0, c.Stop()) }()
			for range agent.MaxConnections - 16 { // these have sent most of a large header, and wait
				conn := testkit.Must(net.Dial("tcp", c.Agent))
				defer conn.Close()
				testkit.Must(fmt.Fprintf(conn, "GET /healthz HTTP/1.1\r\nHost: localhost\r\nX: %s\r\n", strings.Repeat("x", 4<<10)))
			}
			signal := func(signal syscall.Signal) {
				for _, pid := range c.PIDs("store") {
					testkit.Must(0, syscall.Kill(pid, signal))
				}
			}
			postAtOnce(t, c.Agent, body)
			signal(syscall.SIGSTOP)
			postAtOnce(t, c.Agent, body)
			time.Sleep(4 * time.Second) // it compacts while it is cut off
			signal(syscall.SIGCONT)
			await(t, "curl "+c.Agent+"/metrics", "unlanded_events 0\n")
			peak, replica := uptest.PeakMiB(c.PIDs("agent")...), uptest.PeakMiB(c.PIDs("store")...)
			if t.Logf("the agent took %d MiB, and a replica %d", peak, replica); peak == 0 || peak > 64 || replica > 1024 {
				t.Fail()
			}
		})
	}
}

func TestTheAgentStaysIn64MiBWithManyHeaderLinesOnEveryConnection(t *testing.T) {
	c := testkit.Must(uptest.Start(testkit.Binary(t), t.TempDir(), uptest.FreePorts()))
	defer func() { testkit.Must(0, c.Stop()) }()
	request := "POST /v1/events HTTP/1.1\r\nHost: localhost\r\nContent-Length: 10\r\n"
	for i := 0; len(request) < 8000; i++ {
		request += strconv.FormatInt(int64(i), 36) + ":\n"
	}
	for range agent.MaxConnections - 16 { // left to itself, net/http keeps 250 KiB for each
		conn := testkit.Must(net.Dial("tcp", c.Agent))
		defer conn.Close()
		_, _ = fmt.Fprint(conn, request, "\r\n{") // most are refused
	}
	await(t, "curl "+c.Agent+`/v1/events -d '{"type":"claim","tenant":"t","sandbox":"s"}'`, `"seq":1`)
	await(t, "curl "+c.Agent+"/metrics", "unlanded_events 0\n")
	if peak := uptest.PeakMiB(c.PIDs("agent")...); peak == 0 || peak > 64 {
		t.Errorf("the agent took %d MiB", peak)
	}
}
