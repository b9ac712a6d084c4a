package delivertest

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net"
	"os/exec"

	"github.com/twmb/franz-go/pkg/kfake"

	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

const partitions = 4

// kafkaReceiver is franz-go's fake broker, with its log on disk. It is read back by kcat, which shares no code with the producer.
type kafkaReceiver struct{}

func (kafkaReceiver) serve(s site) error {
	listen := func(network, _ string) (net.Listener, error) { return net.Listen(network, s.addr) }
	_, err := kfake.NewCluster(kfake.NumBrokers(1), kfake.ListenFn(listen), kfake.SeedTopics(partitions, "bills"), kfake.DataDir(s.dir), kfake.SyncWrites())
	if err != nil {
		return err
	}
	select {}
}

func (kafkaReceiver) flags(l *lab, s site) []string {
	if _, err := exec.LookPath("kcat"); err != nil {
		l.Skip("kcat is not on PATH")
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
