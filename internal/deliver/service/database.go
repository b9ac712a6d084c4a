package service

import (
	"context"
	"time"

	"github.com/larchpoint/plimsoll/bills"
	"github.com/larchpoint/plimsoll/internal/biller/billstream"
)

// Database is a deliver.Source that opens the billing database at its first successful read,
// so that a delivery can start before the database or the biller does.
type Database struct {
	// Adjustments is as in billstream.Stream.
	Adjustments bool

	dsn    string
	stream *billstream.Stream
}

// NewDatabase connects to nothing yet.
func NewDatabase(dsn string) *Database { return &Database{dsn: dsn} }

// Wait implements deliver.Source.
func (d *Database) Wait(ctx context.Context, cursor bills.Cursor, limit int, wait time.Duration) (*bills.Page, error) {
	if d.stream == nil {
		stream, err := billstream.Open(ctx, d.dsn)
		if err != nil {
			return nil, err
		}
		stream.Adjustments, d.stream = d.Adjustments, stream
	}
	return d.stream.Wait(ctx, cursor, limit, wait)
}

// Close closes the database, if it was opened.
func (d *Database) Close() error {
	if d.stream == nil {
		return nil
	}
	return d.stream.Close()
}
