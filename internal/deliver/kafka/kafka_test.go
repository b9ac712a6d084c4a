package kafka

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/twmb/franz-go/pkg/kversion"

	"github.com/larchpoint/plimsoll/internal/deliver"
	"github.com/larchpoint/plimsoll/internal/deliver/sample"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// cluster is fake brokers with the topic "bills".
type cluster struct {
	*testing.T
	fake    *kfake.Cluster
	brokers string
}

func newCluster(t *testing.T, options ...kfake.Opt) *cluster {
	fake := testkit.Must(kfake.NewCluster(append(options, kfake.SeedTopics(3, "bills"))...))
	t.Cleanup(fake.Close)
	return &cluster{T: t, fake: fake, brokers: strings.Join(fake.ListenAddrs(), ",")}
}

// open takes a URL with the word BROKERS.
func (c *cluster) open(url, password string) *Receiver {
	target := testkit.Must(ParseURL(strings.Replace(url, "BROKERS", c.brokers, 1), false))
	receiver := testkit.Must(Open(target, deliver.Options{Secret: password}))
	c.Cleanup(func() { testkit.Check(c, receiver.Close()) })
	return receiver.(*Receiver)
}

func (c *cluster) resume(wantPlace string) *Receiver {
	c.Helper()
	receiver := c.open("kafka://BROKERS/bills", "")
	if place := testkit.Must(receiver.Resume(c.Context())); place != wantPlace {
		c.Fatalf("the place is %q, want %q", place, wantPlace)
	}
	return receiver
}

func (c *cluster) client(options ...kgo.Opt) *kgo.Client {
	client := testkit.Must(kgo.NewClient(append(options, kgo.SeedBrokers(c.fake.ListenAddrs()...))...))
	c.Cleanup(client.Close)
	return client
}

// committedRows counts the rows that come before a marker has been seen in so many partitions.
func (c *cluster) committedRows(partitions int) (rows int) {
	consumer := c.client(kgo.ConsumeTopics("bills"), kgo.FetchIsolationLevel(kgo.ReadCommitted()))
	for marked := map[int32]bool{}; len(marked) < partitions; {
		fetches := consumer.PollFetches(testkit.Context(c))
		testkit.Check(c, fetches.Err())
		for record := range fetches.RecordsAll() {
			if record.Key == nil {
				marked[record.Partition] = true
			} else {
				rows++
			}
		}
	}
	return rows
}

func TestASecondProducerFencesTheFirstAndSeesOnlyWhatItCommitted(t *testing.T) {
	// Kafka 4 changed how transactions begin and end.
	for _, options := range [][]kfake.Opt{nil, {kfake.MaxVersions(kversion.V3_5_0())}} {
		c := newCluster(t, options...)
		rows := sample.Rows(20, 1)
		first := c.resume("")
		testkit.Must(first.SendRows(t.Context(), rows[:10]))
		testkit.Check(t, first.Commit(t.Context(), nil, "half"))
		testkit.Must(first.SendRows(t.Context(), rows[10:]))
		second := c.resume("half")
		if err := first.Commit(t.Context(), sample.Markers(1), "stale"); err == nil || !strings.Contains(err.Error(), "another `plimsoll deliver`") {
			t.Fatalf("a producer that was fenced in a transaction got %v", err)
		}
		third := c.resume("half")
		if _, err := second.SendRows(t.Context(), rows[10:]); err == nil && second.Commit(t.Context(), sample.Markers(1), "stale") == nil {
			t.Fatal("a producer that was fenced between transactions committed")
		}
		testkit.Must(third.SendRows(t.Context(), rows[10:]))
		testkit.Check(t, third.Commit(t.Context(), sample.Markers(1), "all"))
		c.resume("all")
		if got := c.committedRows(3); got != 20 {
			t.Errorf("%d rows are committed, want 20", got)
		}
	}
}

func TestAnAddedPartitionGetsMarkers(t *testing.T) {
	c := newCluster(t)
	receiver := c.resume("")
	send := func() error {
		if _, err := receiver.SendRows(t.Context(), nil); err != nil {
			return err
		}
		return receiver.Commit(t.Context(), sample.Markers(1), "place")
	}
	testkit.Check(t, send())
	testkit.Must(kadm.NewClient(c.client()).UpdatePartitions(t.Context(), 5, "bills"))
	if send() != nil {
		testkit.Must(receiver.Resume(t.Context()))
		testkit.Check(t, send())
	}
	c.committedRows(5) // fails unless all five have a marker
}

func TestARowThatIsTooLargeIsRefusedUntilTheTopicTakesIt(t *testing.T) {
	c := newCluster(t)
	setLimit := func(limit string) {
		testkit.Must(kadm.NewClient(c.client()).AlterTopicConfigs(t.Context(), []kadm.AlterConfig{{Name: "max.message.bytes", Value: &limit}}, "bills"))
	}
	setLimit("1200")
	rows := sample.Rows(1000, 1)
	for i := range rows { // every size around the limit
		rows[i].Lines[0].Dimensions = map[string]string{"padding": strings.Repeat("x", i)}
	}
	receiver := c.resume("")
	refusals := testkit.Must(receiver.SendRows(t.Context(), rows))
	testkit.Check(t, receiver.Commit(t.Context(), sample.Markers(1), "place"))
	if taken := c.committedRows(3); taken == 0 || len(refusals) == 0 || taken+len(refusals) != len(rows) {
		t.Fatalf("%d rows were taken, and %d refused", taken, len(refusals))
	}
	setLimit("100000")
	if _, err := receiver.SendRows(t.Context(), rows); err == nil {
		t.Fatal("the new limit was not noticed")
	}
	if refusals := testkit.Must(c.resume("place").SendRows(t.Context(), rows)); len(refusals) > 0 {
		t.Errorf("still refused: %v", refusals[0])
	}
}

func TestAMissingTopicAndAPlaceThatWouldExpireAreNamed(t *testing.T) {
	c := newCluster(t, kfake.SeedTopics(1, "bills.plimsoll-place"))
	for topic, want := range map[string]string{"typo": "finding the Kafka topic typo", "bills": "cleanup.policy=delete"} {
		if _, err := c.open("kafka://BROKERS/"+topic, "").Resume(t.Context()); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("%s gave %v", topic, err)
		}
	}
}

func TestACallEndsThoughTheBrokerNeverAnswers(t *testing.T) {
	c := newCluster(t)
	receiver := c.resume("")
	ctx, cancel := context.WithCancel(t.Context())
	c.fake.ControlKey(int16(kmsg.Produce), func(kmsg.Request) (kmsg.Response, error, bool) {
		c.fake.KeepControl()
		cancel()
		return nil, nil, true
	})
	began := time.Now()
	if _, err := receiver.SendRows(ctx, sample.Rows(1, 1)); err == nil || time.Since(began) > patience/2 {
		t.Errorf("after %v: %v", time.Since(began), err)
	}
}

func TestTLSWithAClientCertificateAndEachSASLMechanism(t *testing.T) {
	testkit.Slow(t)
	lender := httptest.NewTLSServer(nil) // of a certificate for loopback
	lender.Close()
	pair := lender.TLS.Certificates[0]
	write := func(kind string, der []byte) string {
		path := filepath.Join(t.TempDir(), "file.pem")
		testkit.Check(t, os.WriteFile(path, pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der}), 0o600))
		return path
	}
	cert, key := write("CERTIFICATE", pair.Certificate[0]), write("PRIVATE KEY", testkit.Must(x509.MarshalPKCS8PrivateKey(pair.PrivateKey)))
	for mechanism := range mechanisms {
		t.Run(mechanism, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, kfake.EnableSASL(), kfake.Superuser(strings.ToUpper(mechanism), "a@b", "hidden"),
				kfake.TLS(&tls.Config{Certificates: []tls.Certificate{pair}, ClientAuth: tls.RequireAnyClientCert}))
			url := fmt.Sprintf("kafka://a%%40b@BROKERS/bills?sasl=%s&cert=%s&key=%s", mechanism, cert, key)
			testkit.Must(c.open(url+"&ca="+cert, "hidden").Resume(t.Context()))
			if _, err := c.open(url, "hidden").Resume(t.Context()); !strings.Contains(fmt.Sprint(err), "unknown authority") {
				t.Errorf("with no CA: %v", err)
			}
			_, err := c.open(url+"&ca="+cert, "hidden, but wrong").Resume(t.Context())
			if t.Log(err); err == nil || strings.Contains(err.Error(), "hidden") {
				t.Errorf("with a wrong password: %v", err)
			}
		})
	}
}

var badURLs = []string{
	"kafka://u:hidden@localhost:1/t?sasl=plain", "kafka://u:hid/den@localhost:1/t", "kafka://u:hidden/t", "kafka://localhost:1/t?password=hidden",
	"kafka://localhost:1", "kafka://localhost/t", "kafka://localhost:1,/t", "kafka://localhost:1/a/b", "kafka://broker.invalid:1/t",
	"kafka://u@localhost:1/t", "kafka://localhost:1/t?sasl=plain", "kafka://localhost:1/t?tls=hidden", "kafka://localhost:1/t?tls",
	"kafka://localhost:1/t?cert=a", "kafka://localhost:1/t?ca=a&tls=false",
}

func TestABadURLIsRefusedWithoutBeingShown(t *testing.T) {
	for _, text := range badURLs {
		if _, err := ParseURL(text, false); err == nil || strings.Contains(err.Error(), "hid") {
			t.Errorf("%s gave %v", text, err)
		}
	}
	testkit.Must(ParseURL("kafka://[::1]:1,[::1]:2/t", false))
	testkit.Must(ParseURL("kafka://broker.invalid:1/t?tls=true", false))
	testkit.Must(ParseURL("kafka://broker.invalid:1/t", true))
}

func FuzzParseURL(f *testing.F) {
	for _, text := range badURLs {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if target, err := ParseURL(text, true); err == nil && (target.topic == "" || target.user != "" && mechanisms[target.mechanism] == nil) {
			t.Errorf("%q gave %+v", text, target)
		}
	})
}

func TestTheRightsThatTheDocsListAreEnough(t *testing.T) {
	var rights []kfake.ACL
	allow := func(resource kmsg.ACLResourceType, name string, operations ...kmsg.ACLOperation) {
		for _, operation := range operations {
			rights = append(rights, kfake.ACL{Resource: resource, Name: name, Pattern: kmsg.ACLResourcePatternTypeLiteral, Operation: operation, Allow: true})
		}
	}
	allow(kmsg.ACLResourceTypeTransactionalId, "ours", kmsg.ACLOperationWrite)
	allow(kmsg.ACLResourceTypeTopic, "bills", kmsg.ACLOperationWrite, kmsg.ACLOperationDescribeConfigs)
	allow(kmsg.ACLResourceTypeTopic, "bills.plimsoll-place", kmsg.ACLOperationWrite, kmsg.ACLOperationDescribeConfigs, kmsg.ACLOperationRead, kmsg.ACLOperationCreate)
	c := newCluster(t, kfake.EnableSASL(), kfake.EnableACLs(), kfake.User("PLAIN", "u", "p", rights...))
	receiver := c.open("kafka://u@BROKERS/bills?sasl=plain&transactional-id=ours", "p")
	testkit.Must(receiver.Resume(t.Context()))
	testkit.Must(receiver.SendRows(t.Context(), sample.Rows(5, 1)))
	testkit.Check(t, receiver.Commit(t.Context(), sample.Markers(1), "place"))
	if place := testkit.Must(receiver.Resume(t.Context())); place != "place" {
		t.Errorf("the place is %q", place)
	}
}
