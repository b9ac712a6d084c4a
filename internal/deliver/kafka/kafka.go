// Package kafka delivers bills to a Kafka topic. One transaction has a page's rows, each of its
// markers in every partition, and the place after the page.
package kafka

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/larchpoint/plimsoll/bills"
	"github.com/larchpoint/plimsoll/internal/deliver"
	"github.com/larchpoint/plimsoll/internal/deliver/envelope"
)

const (
	patience      = 30 * time.Second // for each call of a Receiver's method
	batchOverhead = 192              // at most this much is added to a lone record's key and value, its header included
)

// structured marks a record's value as a whole CloudEvent.
var structured = []kgo.RecordHeader{{Key: "content-type", Value: []byte("application/cloudevents+json")}}

// Receiver is a deliver.Receiver and a deliver.PlaceKeeper for one topic.
type Receiver struct {
	target   *Target
	password string

	producer     *kgo.Client // made anew by each Resume, so that no failed transaction is ever continued
	stopProducer context.CancelFunc
	topic        topicShape
	batchBytes   int
	otherPlaces  map[string]string // by transactional id
}

// Open returns the receiver for a target. It connects to nothing.
func Open(target *Target, options deliver.Options) (deliver.Receiver, error) {
	if options.DryRun != nil {
		return envelope.NewPrinter(options.DryRun), nil
	}
	if _, err := target.connection(options.Secret); err != nil {
		return nil, err
	}
	return &Receiver{target: target, password: options.Secret}, nil
}

// SendRows implements deliver.Receiver. It begins a transaction, and refuses only rows that are too large for the topic.
func (r *Receiver) SendRows(ctx context.Context, rows []bills.Row) (refusals []deliver.Refusal, err error) {
	ctx, done := r.patiently(ctx)
	defer done()
	topic, err := r.target.describe(ctx, r.producer, r.target.topic)
	if err != nil {
		return nil, err
	}
	if topic.id != r.topic.id {
		return nil, fmt.Errorf("the id of the Kafka topic %s has changed", r.target.topic)
	}
	r.topic = topic
	if err := r.target.checkKeepsRows(ctx, r.producer); err != nil {
		return nil, err
	}
	records, refusals := r.recordsOf(rows)
	if len(refusals) > 0 {
		if err := r.checkBatchLimit(ctx); err != nil {
			return nil, err
		}
	}
	if err := r.begin(); err != nil {
		return nil, err
	}
	return refusals, r.produce(ctx, records)
}

// recordsOf keys each row by its tenant, and chooses its partition as Kafka's Java client would.
func (r *Receiver) recordsOf(rows []bills.Row) (records []*kgo.Record, refusals []deliver.Refusal) {
	byKey := kgo.StickyKeyPartitioner(nil).ForTopic(r.target.topic)
	var value []byte
	for i := range rows {
		row := &rows[i]
		value = envelope.AppendRow(value[:0], row)
		if size := len(row.Tenant) + len(value) + batchOverhead; size > r.batchBytes {
			detail := fmt.Sprintf("the row needs max.message.bytes of %d, and the topic has %d", size, r.batchBytes)
			refusals = append(refusals, deliver.Refusal{ID: row.ID, Code: "too_large", Detail: detail})
			continue
		}
		record := &kgo.Record{Topic: r.target.topic, Key: []byte(row.Tenant), Value: bytes.Clone(value), Headers: structured}
		record.Partition = int32(byKey.Partition(record, r.topic.partitions))
		records = append(records, record)
	}
	return records, refusals
}

// checkBatchLimit fails if the topic's limit has changed, since only a new producer can use the new limit.
func (r *Receiver) checkBatchLimit(ctx context.Context) error {
	limit, err := batchLimit(ctx, r.producer, r.target.topic)
	if err == nil && limit != r.batchBytes {
		return fmt.Errorf("max.message.bytes of the Kafka topic %s has changed", r.target.topic)
	}
	return err
}

// Commit implements deliver.Receiver.
func (r *Receiver) Commit(ctx context.Context, markers []deliver.Marker, place string) error {
	ctx, done := r.patiently(ctx)
	defer done()
	records := []*kgo.Record{{Topic: r.target.placeTopic(), Key: []byte(r.target.name), Value: []byte(place)}}
	for _, marker := range markers {
		value, err := envelope.Marker(marker, r.batchBytes-batchOverhead)
		if err != nil {
			return err
		}
		for partition := range int32(r.topic.partitions) {
			records = append(records, &kgo.Record{Topic: r.target.topic, Partition: partition, Value: value, Headers: structured})
		}
	}
	return r.commit(ctx, records)
}

// Close implements deliver.Receiver.
func (r *Receiver) Close() error {
	r.disconnect()
	return nil
}

func (r *Receiver) disconnect() {
	if r.producer != nil {
		r.stopProducer()
		r.producer.Close()
		r.producer = nil
	}
}

// patiently limits a call. The producer ignores a context once a record is in flight, so it is stopped when the time is up.
func (r *Receiver) patiently(ctx context.Context) (_ context.Context, done func()) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	spare := context.AfterFunc(ctx, r.stopProducer)
	return ctx, func() {
		spare()
		cancel()
	}
}

func (r *Receiver) begin() error {
	if err := r.producer.BeginTransaction(); err != nil {
		return fmt.Errorf("beginning a Kafka transaction as %s: %w", r.target.name, err)
	}
	return nil
}

func (r *Receiver) produce(ctx context.Context, records []*kgo.Record) error {
	err := r.producer.ProduceSync(ctx, records...).FirstErr()
	switch {
	case err == nil:
		return nil
	case errors.Is(ctx.Err(), context.DeadlineExceeded):
		return fmt.Errorf("writing to Kafka for %v: %w", patience, deliver.ErrTooSlow)
	}
	return fmt.Errorf("writing to Kafka: %w", explainFencing(cmp.Or(ctx.Err(), err)))
}

func explainFencing(err error) error {
	if errors.Is(err, kerr.InvalidProducerEpoch) || errors.Is(err, kerr.ProducerFenced) || errors.Is(err, kerr.InvalidTxnState) {
		return fmt.Errorf("another `plimsoll deliver` has the same transactional-id, or the transaction timed out: %w", err)
	}
	return err
}

// commit writes the transaction's last records, and ends it.
func (r *Receiver) commit(ctx context.Context, records []*kgo.Record) error {
	if err := r.produce(ctx, records); err != nil {
		return err
	}
	if err := r.producer.EndTransaction(ctx, kgo.TryCommit); err != nil {
		return fmt.Errorf("committing to Kafka: %w", explainFencing(cmp.Or(ctx.Err(), err)))
	}
	return nil
}
