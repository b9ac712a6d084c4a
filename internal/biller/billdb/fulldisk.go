package billdb

import (
	"context"
	"errors"
	"slices"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/larchpoint/plimsoll/internal/biller/billdb/schema"
)

// EmptyGarbageBins frees the room that a Write or a Put may be failing for. Unlike Sweep it leaves the head alone, so it may come
// between the tries of a commit whose outcome is unknown, or within Write.Await. Such a commit could only make more Garbage.
func (s *Session) EmptyGarbageBins(ctx context.Context) error {
	const diskFull = "53100"
	for _, file := range s.Garbage() {
		if !s.streams.hasBin(file) {
			continue
		}
		var emptied bool
		err := s.whileLeading(ctx, func(tx *transaction) (err error) {
			emptied, err = s.streams.emptyBins(ctx, tx, file)
			return err
		})
		if refusal, ok := errors.AsType[*pgconn.PgError](err); ok && refusal.Code == diskFull {
			emptied, err = false, s.dropBins(ctx, file)
		}
		if err != nil {
			return err
		}
		if emptied {
			s.streams.free([]int64{file})
		}
	}
	return nil
}

// dropBins is for a disk that has no block left, since TRUNCATE makes its new files before it frees the old.
// The bins stay doomed until emptyBins has made them again.
func (s *Session) dropBins(ctx context.Context, file int64) error {
	const drop = "IF has_schema_privilege(current_schema(), 'CREATE') THEN DROP TABLE IF EXISTS "
	numbers, _ := s.streams.doom(file)
	return s.whileLeading(ctx, func(tx *transaction) error {
		for _, number := range numbers {
			if err := tx.send(ctx, unlessRead("passing_pages", drop+schema.Bin(number)+"; END IF")); err != nil {
				return err
			}
		}
		return nil
	})
}

// whileLeading does work in a transaction that leaves the head as it is, and that EndFrozenCommit can find.
func (s *Session) whileLeading(ctx context.Context, work func(*transaction) error) error {
	const leads = "UPDATE biller SET pin = pin WHERE writer = $1 AND commit_number >= $2 RETURNING id"
	return s.db.transact(ctx, nil, func(tx *transaction) error {
		if err := tx.require(ctx, 1, errSwap, leads, s.name, s.commitNumber); err != nil {
			return err
		}
		return work(tx)
	})
}

// hasBin is false for nil.
func (s *Streams) hasBin(file int64) bool {
	if s == nil {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.ContainsFunc(s.bins[:], func(b bin) bool { return b.file == file })
}
