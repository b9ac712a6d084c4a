// Standin runs a fake receiver of bills on loopback, for the black-box check.
//
//	standin kafka ADDRESS DIR
//	standin stripe ADDRESS LOG METERS CUSTOMERS FAULTS_UNTIL
package main

import (
	"context"
	"errors"
	"log"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"time"

	"github.com/twmb/franz-go/pkg/kfake"

	"github.com/larchpoint/plimsoll/internal/testing/stripefake"
)

func main() {
	if err := run(os.Args[1:]); err != nil {
		log.Fatal(err)
	}
}

func run(args []string) error {
	switch {
	case len(args) == 3 && args[0] == "kafka":
		return serveKafka(args[1], args[2])
	case len(args) == 6 && args[0] == "stripe":
		return serveStripe(args[1], args[2], args[3], args[4], args[5])
	}
	return errors.New("usage: standin kafka ADDRESS DIR | standin stripe ADDRESS LOG METERS CUSTOMERS FAULTS_UNTIL")
}

// serveKafka serves the topic "bills", with three partitions. End it with SIGTERM,
// because kfake recovers open transactions only after a clean stop.
func serveKafka(address, dir string) error {
	ended, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	defer stop()
	listen := func(network, _ string) (net.Listener, error) { return net.Listen(network, address) }
	broker, err := kfake.NewCluster(kfake.NumBrokers(1), kfake.ListenFn(listen), kfake.SeedTopics(3, "bills"), kfake.DataDir(dir), kfake.SyncWrites())
	if err != nil {
		return err
	}
	<-ended.Done()
	broker.Close()
	return nil
}

// serveStripe writes each meter event that it accepts to a new file. Until the time faultsUntil,
// one call in 250 is lost or fails, before or after its event is recorded.
func serveStripe(address, logPath, meters, customers, faultsUntil string) error {
	calmFrom, err := time.Parse(time.RFC3339, faultsUntil)
	if err != nil {
		return err
	}
	fake := stripefake.New(strings.Split(meters, ",")...)
	if fake.Log, err = os.OpenFile(logPath, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644); err != nil {
		return err
	}
	for id := range strings.SplitSeq(customers, ",") {
		fake.AddCustomer(stripefake.Customer{ID: id, Began: time.Unix(0, 0)})
	}
	faults := []stripefake.Fault{stripefake.LoseRequest, stripefake.LoseReply, stripefake.FailBefore, stripefake.FailAfter}
	fake.Inject = func(string) stripefake.Fault {
		if drawn := rand.N(1000); drawn < len(faults) && time.Now().Before(calmFrom) {
			return faults[drawn]
		}
		return stripefake.NoFault
	}
	return http.ListenAndServe(address, fake)
}
