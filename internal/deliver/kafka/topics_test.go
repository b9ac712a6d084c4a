package kafka

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/larchpoint/plimsoll/internal/deliver/sample"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestATopicThatIsMadeAgainIsAnotherDestination(t *testing.T) {
	c := newCluster(t)
	first := c.resume("").Destination()
	receiver, admin := c.resume(""), kadm.NewClient(c.client())
	if first == "" || receiver.Destination() != first {
		t.Fatalf("one topic is %q and then %q", first, receiver.Destination())
	}
	testkit.Must(admin.DeleteTopic(t.Context(), "bills"))
	testkit.Must(admin.CreateTopic(t.Context(), 3, 1, nil, "bills"))
	if _, err := receiver.SendRows(t.Context(), nil); !strings.Contains(fmt.Sprint(err), "has changed") {
		t.Errorf("sending to the new topic gives %v", err)
	}
	if c.resume("").Destination() == first {
		t.Error("the new topic passes for the old")
	}
}

func TestThePlaceHasAsManyReplicasAsTheRows(t *testing.T) {
	c := newCluster(t)
	testkit.Must(kadm.NewClient(c.client()).CreateTopic(t.Context(), 1, 2, nil, "twice"))
	receiver := c.open("kafka://BROKERS/twice", "")
	testkit.Must(receiver.Resume(t.Context()))
	if got := testkit.Must(receiver.target.describe(t.Context(), c.client(), receiver.target.placeTopic())); got.replicas != 2 {
		t.Errorf("the place's topic is %+v", got)
	}
}

func TestACompactedTopicGetsNoRows(t *testing.T) {
	c := newCluster(t)
	testkit.Must(kadm.NewClient(c.client()).CreateTopic(t.Context(), 1, 1, map[string]*string{"cleanup.policy": new("compact,delete")}, "latest"))
	if _, err := c.open("kafka://BROKERS/latest", "").Resume(t.Context()); !strings.Contains(fmt.Sprint(err), "set it to delete") {
		t.Errorf("a compacted topic gives %v", err)
	}
}

func TestATopicThatBecomesCompactedGetsNoMoreRows(t *testing.T) {
	c := newCluster(t)
	receiver := c.resume("")
	compact := []kadm.AlterConfig{{Name: "cleanup.policy", Value: new("compact")}}
	testkit.Must(kadm.NewClient(c.client()).AlterTopicConfigs(t.Context(), compact, "bills"))
	if _, err := receiver.SendRows(t.Context(), sample.Rows(1, 1)); !strings.Contains(fmt.Sprint(err), "set it to delete") {
		t.Errorf("sending gives %v", err)
	}
}

func TestATopicWhoseSettingsDrawAnErrorGetsNoRows(t *testing.T) {
	c := newCluster(t)
	receiver := c.resume("")
	c.fake.ControlKey(int16(kmsg.DescribeConfigs), func(request kmsg.Request) (kmsg.Response, error, bool) {
		reply := request.ResponseKind().(*kmsg.DescribeConfigsResponse)
		reply.Resources = []kmsg.DescribeConfigsResponseResource{{ResourceName: "bills", ErrorCode: kerr.UnknownServerError.Code}}
		return reply, nil, true
	})
	if _, err := receiver.SendRows(t.Context(), sample.Rows(1, 1)); !errors.Is(err, kerr.UnknownServerError) {
		t.Errorf("sending gives %v", err)
	}
}
