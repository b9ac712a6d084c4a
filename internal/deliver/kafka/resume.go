package kafka

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"strings"

	"github.com/twmb/franz-go/pkg/kgo"
)

// tokenSuffix follows the transactional id in the key of a record of fence.
const tokenSuffix = " started"

// Resume implements deliver.PlaceKeeper. It fences every earlier producer before it reads the place,
// so that no transaction can commit a later place afterwards.
func (r *Receiver) Resume(ctx context.Context) (string, error) {
	r.disconnect()
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	connection, err := r.target.connection(r.password) // reads the files again, since certificates are renewed
	if err != nil {
		return "", err
	}
	// Few retries, so that a mistake in the settings is logged soon. The whole of Resume is tried again.
	reader, err := kgo.NewClient(slices.Concat(connection, []kgo.Opt{kgo.FetchIsolationLevel(kgo.ReadCommitted()), kgo.RequestRetries(2)})...)
	if err != nil {
		return "", err
	}
	defer reader.Close()
	if err := r.inspectTopics(ctx, reader); err != nil {
		return "", err
	}
	life, stop := context.WithCancel(context.Background())
	r.stopProducer = stop
	r.producer, err = kgo.NewClient(slices.Concat(connection, []kgo.Opt{
		kgo.WithContext(life),
		kgo.TransactionalID(r.target.name),
		kgo.TransactionTimeout(2 * patience), // SendRows and Commit
		kgo.RecordPartitioner(kgo.ManualPartitioner()),
		kgo.ProducerBatchMaxBytes(int32(r.batchBytes)),
	})...)
	if err != nil {
		return "", err
	}
	token, err := r.fence(ctx)
	if err != nil {
		return "", err
	}
	return r.readPlace(ctx, reader, token)
}

func (r *Receiver) inspectTopics(ctx context.Context, client *kgo.Client) (err error) {
	if r.topic, err = r.target.describe(ctx, client, r.target.topic); err != nil {
		return err
	}
	if r.batchBytes, err = batchLimit(ctx, client, r.target.topic); err != nil {
		return err
	}
	if err := r.target.checkKeepsRows(ctx, client); err != nil {
		return err
	}
	return r.target.preparePlaceTopic(ctx, client, r.topic.replicas)
}

// fence commits a first transaction, which ends any that an earlier producer left open.
// The transaction writes a random token to the place's topic, to show a reader where that topic ends.
func (r *Receiver) fence(ctx context.Context) (token string, err error) {
	ctx, done := r.patiently(ctx)
	defer done()
	if err := r.begin(); err != nil {
		return "", err
	}
	token = rand.Text()
	return token, r.commit(ctx, []*kgo.Record{{Topic: r.target.placeTopic(), Key: []byte(r.target.name + tokenSuffix), Value: []byte(token)}})
}

// readPlace returns the last place that was committed before the token.
func (r *Receiver) readPlace(ctx context.Context, reader *kgo.Client, token string) (place string, err error) {
	r.otherPlaces = map[string]string{}
	reader.AddConsumePartitions(map[string]map[int32]kgo.Offset{r.target.placeTopic(): {0: kgo.NewOffset().AtStart()}})
	for {
		fetches := reader.PollFetches(ctx)
		if err := fetches.Err(); err != nil {
			return "", fmt.Errorf("reading the place from the Kafka topic %s: %w", r.target.placeTopic(), err)
		}
		for record := range fetches.RecordsAll() {
			if string(record.Value) == token {
				return place, nil
			}
			if name := string(record.Key); name == r.target.name {
				place = string(record.Value)
			} else if !strings.HasSuffix(name, tokenSuffix) {
				r.otherPlaces[name] = string(record.Value)
			}
		}
	}
}

// Destination implements deliver.Replaceable.
func (r *Receiver) Destination() string { return r.topic.id }

// OtherPlaces implements deliver.Shared.
func (r *Receiver) OtherPlaces() map[string]string { return r.otherPlaces }
