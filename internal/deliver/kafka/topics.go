package kafka

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"strconv"
	"strings"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
)

const (
	defaultBatchBytes = 1_000_000 // a little under Kafka's default max.message.bytes
	largestBatchBytes = 32 << 20  // far above any row, and within the client's limit on a request
)

// topicShape is what the brokers say of a topic.
type topicShape struct {
	id                   string // "" before Kafka 2.8
	partitions, replicas int
}

// describe asks a broker about a topic. Package kadm would answer from a cache, and a new partition would miss markers.
func (t *Target) describe(ctx context.Context, client *kgo.Client, topic string) (shape topicShape, err error) {
	request := kmsg.NewPtrMetadataRequest()
	request.Topics = []kmsg.MetadataRequestTopic{{Topic: &topic}}
	reply, err := request.RequestWith(ctx, client)
	if errors.Is(err, io.EOF) {
		return shape, fmt.Errorf("the Kafka broker closed the connection, as it may for a wrong password or other tls or sasl options: %w", err)
	}
	if err != nil {
		return shape, fmt.Errorf("reaching Kafka: %w", err)
	}
	for _, broker := range reply.Brokers { // the client would only retry a refusal to dial, and not report it
		if err := t.allow(net.JoinHostPort(broker.Host, fmt.Sprint(broker.Port))); err != nil {
			return shape, err
		}
	}
	if len(reply.Topics) == 1 {
		err = kerr.ErrorForCode(reply.Topics[0].ErrorCode)
		if found := reply.Topics[0]; err == nil && len(found.Partitions) > 0 {
			shape.partitions, shape.replicas = len(found.Partitions), len(found.Partitions[0].Replicas)
			if found.TopicID != [16]byte{} {
				shape.id = fmt.Sprintf("%x", found.TopicID)
			}
			return shape, nil
		}
	}
	return shape, fmt.Errorf("finding the Kafka topic %s: %w", topic, cmp.Or[error](err, kerr.UnknownTopicOrPartition))
}

// topicSetting returns one setting of a topic, or "" if this user may not see it.
func topicSetting(ctx context.Context, client *kgo.Client, topic, name string) (string, error) {
	described, err := kadm.NewClient(client).DescribeTopicConfigs(ctx, topic)
	var resource kadm.ResourceConfig
	if err == nil {
		resource, err = described.On(topic, func(found *kadm.ResourceConfig) error { return found.Err })
	}
	if errors.Is(err, kerr.TopicAuthorizationFailed) {
		return "", nil
	}
	if err != nil {
		return "", fmt.Errorf("reading the settings of the Kafka topic %s: %w", topic, err)
	}
	for _, setting := range resource.Configs {
		if setting.Key == name {
			return setting.MaybeValue(), nil
		}
	}
	return "", nil
}

// batchLimit returns the most bytes that a topic takes in one batch of records.
func batchLimit(ctx context.Context, client *kgo.Client, topic string) (int, error) {
	setting, err := topicSetting(ctx, client, topic, "max.message.bytes")
	if err != nil || setting == "" {
		return defaultBatchBytes, err
	}
	limit, err := strconv.Atoi(setting)
	return min(limit, largestBatchBytes), err
}

// checkKeepsRows refuses a topic that would keep only each tenant's last row.
func (t *Target) checkKeepsRows(ctx context.Context, client *kgo.Client) error {
	policy, err := topicSetting(ctx, client, t.topic, "cleanup.policy")
	if strings.Contains(policy, "compact") {
		return fmt.Errorf("the Kafka topic %s has cleanup.policy=%s, so it would keep only each tenant's last row: set it to delete", t.topic, policy)
	}
	return err
}

// preparePlaceTopic creates the topic that keeps the place, or checks that Kafka will not expire the place.
func (t *Target) preparePlaceTopic(ctx context.Context, client *kgo.Client, replicas int) error {
	topic := t.placeTopic()
	_, err := t.describe(ctx, client, topic)
	if errors.Is(err, kerr.UnknownTopicOrPartition) {
		// Kafka compacts only finished segments, and each start reads the whole topic.
		settings := map[string]*string{"cleanup.policy": new("compact"), "segment.ms": new("86400000")}
		if _, err := kadm.NewClient(client).CreateTopic(ctx, 1, int16(replicas), settings, topic); err != nil {
			return fmt.Errorf("creating the Kafka topic %s, with one partition and cleanup.policy=compact: %w", topic, err)
		}
		return nil
	}
	if err != nil {
		return err
	}
	policy, err := topicSetting(ctx, client, topic, "cleanup.policy")
	if err == nil && policy != "" && policy != "compact" {
		return fmt.Errorf("the Kafka topic %s has cleanup.policy=%s, so the place would expire and every row be sent again: set it to compact", topic, policy)
	}
	return err
}
