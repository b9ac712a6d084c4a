package kafka

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"strconv"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
)

const (
	defaultBatchBytes = 1_000_000 // a little under Kafka's default max.message.bytes
	largestBatchBytes = 32 << 20  // far above any row, and within the client's limit on a request
)

// countPartitions asks a broker how many partitions a topic has. Package kadm would answer from a cache, and a new partition would miss markers.
func (t *Target) countPartitions(ctx context.Context, client *kgo.Client, topic string) (int, error) {
	request := kmsg.NewPtrMetadataRequest()
	request.Topics = []kmsg.MetadataRequestTopic{{Topic: &topic}}
	reply, err := request.RequestWith(ctx, client)
	if errors.Is(err, io.EOF) {
		return 0, fmt.Errorf("the Kafka broker closed the connection, as it may for a wrong password or other tls or sasl options: %w", err)
	}
	if err != nil {
		return 0, fmt.Errorf("reaching Kafka: %w", err)
	}
	for _, broker := range reply.Brokers { // the client would only retry a refusal to dial, and not report it
		if err := t.allow(net.JoinHostPort(broker.Host, fmt.Sprint(broker.Port))); err != nil {
			return 0, err
		}
	}
	if len(reply.Topics) == 1 {
		err = kerr.ErrorForCode(reply.Topics[0].ErrorCode)
		if partitions := len(reply.Topics[0].Partitions); err == nil && partitions > 0 {
			return partitions, nil
		}
	}
	return 0, fmt.Errorf("finding the Kafka topic %s: %w", topic, cmp.Or[error](err, kerr.UnknownTopicOrPartition))
}

// topicSetting returns one setting of a topic, or "" if this user may not see it.
func topicSetting(ctx context.Context, client *kgo.Client, topic, name string) (string, error) {
	described, err := kadm.NewClient(client).DescribeTopicConfigs(ctx, topic)
	if errors.Is(err, kerr.TopicAuthorizationFailed) {
		return "", nil
	}
	if err != nil {
		return "", fmt.Errorf("reading the settings of the Kafka topic %s: %w", topic, err)
	}
	for _, resource := range described {
		for _, setting := range resource.Configs {
			if setting.Key == name {
				return setting.MaybeValue(), nil
			}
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

// preparePlaceTopic creates the topic that keeps the place, or checks that Kafka will not expire the place.
func (t *Target) preparePlaceTopic(ctx context.Context, client *kgo.Client) error {
	topic := t.placeTopic()
	_, err := t.countPartitions(ctx, client, topic)
	if errors.Is(err, kerr.UnknownTopicOrPartition) {
		const brokersDefault = -1
		// Kafka compacts only finished segments, and each start reads the whole topic.
		settings := map[string]*string{"cleanup.policy": new("compact"), "segment.ms": new("86400000")}
		if _, err := kadm.NewClient(client).CreateTopic(ctx, 1, brokersDefault, settings, topic); err != nil {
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
