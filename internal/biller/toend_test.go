package biller

import (
	"context"
	"errors"
	"io"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
	"github.com/larchpoint/plimsoll/reader"
)

// recoveringCell serves only followers, and its watermark is back once it has given its last page.
type recoveringCell struct {
	last uint64
	back chan struct{}
}

func (c recoveringCell) Watermark(ctx context.Context) (cell.Watermark, error) {
	select {
	case <-c.back:
		return cell.Watermark{Cursor: cell.Cursor{Cell: 1, Life: 2, Index: c.last}}, nil
	case <-ctx.Done():
		return cell.Watermark{}, ctx.Err()
	}
}

func (c recoveringCell) stream(ctx context.Context, options reader.StreamOptions, visit func(*reader.Page) error) error {
	for index := uint64(1); options.Follow && index <= c.last; index++ {
		if index == c.last {
			close(c.back)
		}
		if err := visit(&reader.Page{Cursor: cell.Cursor{Cell: 1, Life: 2, Index: index}}); err != nil {
			return err
		}
	}
	<-ctx.Done()
	return ctx.Err()
}

func TestASecondReadingGoesOnWhileARecoveredCellIsBehind(t *testing.T) {
	t.Parallel()
	const last = 5
	for sought, want := range map[uint64]uint64{3: 3, last + 1: last} {
		var seen uint64
		err := readToEnd(testkit.Context(t), recoveringCell{last, make(chan struct{})}, reader.StreamOptions{}, time.Millisecond, func(page *reader.Page) error {
			if seen++; page.Cursor.Index == sought {
				return io.EOF
			}
			return nil
		})
		if !errors.Is(err, io.EOF) || seen != want {
			t.Errorf("looking for page %d, it saw %d and ended with %v", sought, seen, err)
		}
	}
}
