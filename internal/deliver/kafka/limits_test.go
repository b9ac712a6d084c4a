package kafka

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/larchpoint/plimsoll/bills"
	"github.com/larchpoint/plimsoll/internal/deliver"
	"github.com/larchpoint/plimsoll/internal/deliver/sample"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestABrokerThatTheClusterNamesNeedsTLSToo(t *testing.T) {
	c := newCluster(t)
	// This address does not count as loopback, and yet it leads to the test's own broker.
	elsewhere := strings.Replace(c.fake.ListenAddrs()[0], "127.0.0.1", "0.0.0.0", 1)
	for _, insecure := range []bool{false, true} {
		options := testkit.Must(testkit.Must(ParseURL("kafka://"+c.brokers+"/bills", insecure)).connection(""))
		client := testkit.Must(kgo.NewClient(append(options, kgo.SeedBrokers(elsewhere))...))
		if err := client.Ping(t.Context()); (err == nil) != insecure {
			t.Errorf("with insecure %v, dialling gives %v", insecure, err)
		}
		client.Close()
	}
	c.fake.ControlKey(int16(kmsg.Metadata), func(request kmsg.Request) (kmsg.Response, error, bool) {
		c.fake.KeepControl()
		reply := request.ResponseKind().(*kmsg.MetadataResponse)
		reply.Brokers = []kmsg.MetadataResponseBroker{{Host: "0.0.0.0"}}
		testkit.Must(fmt.Sscanf(elsewhere, "0.0.0.0:%d", &reply.Brokers[0].Port))
		return reply, nil, true
	})
	if _, err := c.open("kafka://BROKERS/bills", "").Resume(t.Context()); !strings.Contains(fmt.Sprint(err), "a broker at "+elsewhere) {
		t.Error(err)
	}
}

func TestAMarkerWithManyLossesAndPassedHostsFitsTheTopic(t *testing.T) {
	c := newCluster(t)
	testkit.Must(kadm.NewClient(c.client()).AlterTopicConfigs(t.Context(), []kadm.AlterConfig{{Name: "max.message.bytes", Value: new("5000")}}, "bills"))
	markers := sample.Markers(1)
	markers[0].Window = sample.Unproven(markers[0].Window, 5000)
	for range 1000 {
		markers[0].Losses = append(markers[0].Losses, bills.Loss{Cell: rand.Text()})
	}
	receiver := c.resume("")
	testkit.Must(receiver.SendRows(t.Context(), nil))
	testkit.Check(t, receiver.Commit(t.Context(), markers, "place"))
	c.committedRows(3) // fails unless all three partitions have the marker
}

func TestAWriteThatRunsOutOfTimeAsksForASmallerPage(t *testing.T) {
	receiver := newCluster(t).resume("")
	testkit.Check(t, receiver.begin())
	ctx, cancel := context.WithDeadline(t.Context(), time.Now())
	defer cancel()
	receiver.stopProducer() // as patiently does when the time is up
	records, _ := receiver.recordsOf(sample.Rows(1, 1))
	if err := receiver.produce(ctx, records); !errors.Is(err, deliver.ErrTooSlow) {
		t.Error(err)
	}
}

func TestADeliverySeesTheOtherPlacesOfItsTopic(t *testing.T) {
	c := newCluster(t)
	first := c.resume("")
	testkit.Must(first.SendRows(t.Context(), nil))
	testkit.Check(t, first.Commit(t.Context(), nil, "place"))
	second := c.open("kafka://BROKERS/bills?transactional-id=second", "")
	if own := testkit.Must(second.Resume(t.Context())); own != "" || !maps.Equal(second.OtherPlaces(), map[string]string{"plimsoll-deliver-bills": "place"}) {
		t.Errorf("its own place is %q, and the others are %v", own, second.OtherPlaces())
	}
}
