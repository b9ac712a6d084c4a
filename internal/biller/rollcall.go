package biller

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/biller/billdb"
	"github.com/larchpoint/plimsoll/internal/biller/witness"
)

// named is a source that has said which cell it is, or has refused to.
type named struct {
	source
	status cell.Status
	err    error
}

func (n *named) cell() billdb.Cell { return billdb.Cell{ID: n.status.CellID, Name: n.status.Cell} }

// rollCall finds out which cell each source is.
type rollCall struct {
	answers chan named // has room for all
	heard   []named
	silent  []string // the names of the others
	began   time.Time
}

func (r *rollCall) find(id uint64) int {
	return slices.IndexFunc(r.heard, func(n named) bool { return n.status.CellID == id })
}

func (r *rollCall) hasHeard(name string) bool {
	return slices.ContainsFunc(r.heard, func(n named) bool { return n.status.Cell == name })
}

// take notes an answer, unless it cannot be billed beside the others.
func (r *rollCall) take(n named) error {
	switch {
	case n.err != nil:
		return n.err
	case r.hasHeard(n.status.Cell):
		return fmt.Errorf("cell %q is named twice: give one --store for each cell, with commas between its replicas", n.status.Cell)
	case len(r.heard) > 0 && n.status.WindowSeconds != r.heard[0].status.WindowSeconds:
		other := r.heard[0].status
		return fmt.Errorf("cell %q has windows of %ds and cell %q of %ds; they must be the same", n.status.Cell, n.status.WindowSeconds, other.Cell, other.WindowSeconds)
	}
	at := slices.Index(r.silent, n.Cell())
	r.heard, r.silent = append(r.heard, n), slices.Delete(r.silent, at, at+1)
	return nil
}

// awaitCell returns a source's answer.
func (b *biller) awaitCell(ctx context.Context, s source) named {
	for warnedAt := (time.Time{}); ; {
		attempt, cancel := context.WithTimeout(ctx, cellPatience)
		status, err := s.Status(attempt)
		cancel()
		if cell.CodeOf(err) != cell.Unavailable || ctx.Err() != nil {
			return named{s, status, err}
		}
		if time.Since(warnedAt) > time.Minute {
			warnedAt = time.Now()
			b.Log.Warn("waiting for a cell", "cell", s.Cell(), "error", err)
		}
	}
}

// hear waits for every source that the database may need.
func (b *biller) hear(ctx context.Context) error {
	for warnedAt := (time.Time{}); len(b.roll.silent) > 0; {
		select {
		case n := <-b.roll.answers:
			if err := b.roll.take(n); err != nil {
				return err
			}
		case <-time.After(min(pinInterval, b.silence)):
		case <-ctx.Done():
			return ctx.Err()
		}
		if len(b.roll.answers) > 0 || len(b.roll.silent) == 0 || len(b.roll.heard) == 0 || time.Since(b.roll.began) <= b.silence {
			continue
		}
		pin, err := query(ctx, b, b.db.Pinned)
		if err != nil {
			return err
		}
		needed := slices.DeleteFunc(slices.Clone(b.roll.silent), func(name string) bool { return b.isExcused(ctx, pin, name) })
		if len(needed) == 0 || b.mayStartWithout(pin) {
			break
		}
		if time.Since(warnedAt) > time.Minute {
			warnedAt = time.Now()
			b.Log.Warn("no window closes while a --store is silent; take out that of a cell which was dropped", "cells", strings.Join(needed, ","))
		}
	}
	return nil
}

// isExcused reports whether windows may close while the source with some name is silent.
func (b *biller) isExcused(ctx context.Context, pin billdb.Pin, name string) bool {
	slot := pin.Named(name)
	switch {
	case slices.Contains(b.LostCells, name):
		return true
	case slot < 0 || !pin.Cells[slot].Dropped():
		return false
	case pin.Cells[slot].Lost || slices.Contains(b.DropCells, name):
		return true
	}
	// Release 0.5 could undo a drop, and a backup may be from before that. A cell that has the list of cells would show it.
	return slices.ContainsFunc(b.roll.heard, func(n named) bool {
		t, err := testify(ctx, n, cell.WitnessRequest{})
		return err == nil && !pin.HasDropped(n.status.CellID) && witness.Knows(t, pin.Reader)
	})
}
