package delivertest

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net"
	"os"
	"os/exec"
	"os/signal"
	"syscall"

	"github.com/twmb/franz-go/pkg/kfake"

	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

const partitions = 4

// kafkaReceiver is franz-go's fake broker, with its log on disk. It is read back by kcat, which shares no code with the producer.
type kafkaReceiver struct{}

// killSignal is not SIGKILL, since kfake does not recover an open transaction from its log as Kafka does. It writes
// no abort marker, so consumers miss all that the producer commits later, and a second crash commits the aborted records.
func (kafkaReceiver) killSignal() os.Signal { return syscall.SIGTERM }

// serve dies as a broker does for its clients: connections are cut with their replies unsent, and open transactions stay open.
func (k kafkaReceiver) serve(s site) error {
	killed, stop := signal.NotifyContext(context.Background(), k.killSignal())
	defer stop()
	listen := func(network, _ string) (net.Listener, error) {
		listener, err := net.Listen(network, s.addr)
		return cutListener{listener, killed}, err
	}
	broker, err := kfake.NewCluster(kfake.NumBrokers(1), kfake.ListenFn(listen), kfake.SeedTopics(partitions, "bills"), kfake.DataDir(s.dir), kfake.SyncWrites())
	if err != nil {
		return err
	}
	<-killed.Done()
	broker.Close()
	return syscall.Kill(os.Getpid(), syscall.SIGKILL)
}

// cutListener closes all its connections when a context ends.
type cutListener struct {
	net.Listener
	until context.Context
}

func (l cutListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err == nil {
		context.AfterFunc(l.until, func() { _ = conn.Close() })
	}
	return conn, err
}

func (kafkaReceiver) flags(l *lab, s site) []string {
	if _, err := exec.LookPath("kcat"); err != nil {
		testkit.Lacks(l, "kcat")
	}
	return []string{"--to", "kafka://" + s.addr + "/bills"}
}

func (kafkaReceiver) check(l *lab, s site, want *billed) error {
	ledger := l.newLedger()
	for partition := range partitions {
		out, err := exec.CommandContext(testkit.Context(l), "kcat", "-C", "-b", s.addr, "-t", "bills", "-p", fmt.Sprint(partition),
			"-e", "-q", "-X", "isolation.level=read_committed", "-X", "fetch.wait.max.ms=20").Output()
		if err != nil {
			return fmt.Errorf("kcat: %w", err)
		}
		var events []json.RawMessage
		for line := range bytes.Lines(out) {
			events = append(events, line)
		}
		if err := ledger.read(events, want.windows); err != nil {
			return fmt.Errorf("partition %d: %w", partition, err)
		}
	}
	ledger.mustEqual(want)
	if ledger.repeats > 0 && !want.wentBack {
		l.Fatalf("Kafka has %d rows or markers twice, though the database never went back", ledger.repeats)
	}
	return nil
}
