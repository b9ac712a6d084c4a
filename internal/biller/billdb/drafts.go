package billdb

import (
	"context"
	"database/sql"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/zeebo/xxh3"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billdb/billtext"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
)

// A draft is all the provisional lines of an open window, as one sheet in a Zstandard frame.

// MaxDrafts is how many of the open windows, from the first on, have provisional rows.
const MaxDrafts = 64

// Neither can fail with these options.
var (
	compressor, _   = zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithWindowSize(1<<20))
	decompressor, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(1))
)

// Draft is the bill of an open window so far, ready to be stored.
type Draft struct {
	start event.Time
	sum   uint64 // of the lines, in any order
	Data  []byte
}

// maxDraftLines is the most lines by dimension that a draft has. Its further rows have none.
const maxDraftLines = 100_000

// DraftBuilder gathers the rows of a Draft. The zero value is ready.
type DraftBuilder struct {
	encoder      billtext.PieceEncoder
	text, pieces []byte
	sum          uint64
	lines        int
}

// Add encodes a tenant's row.
func (b *DraftBuilder) Add(row *billing.Line) (err error) {
	b.pieces = b.pieces[:0]
	if b.lines += row.Lines.Len(); b.lines <= maxDraftLines {
		if b.pieces, err = b.encoder.AppendDraftLines(b.pieces, row); err != nil {
			return err
		}
	}
	at := len(b.text) + 1
	b.text = billtext.AppendLine(b.text, row, b.pieces)
	b.sum += xxh3.Hash(b.text[at:])
	return nil
}

// Pack returns the rows as the draft of the window that starts at a time.
func (b *DraftBuilder) Pack(start event.Time) Draft {
	if len(b.text) == 0 {
		b.text = billtext.BeginLine(b.text)
	}
	return Draft{start: start, sum: b.sum, Data: compressor.EncodeAll(append(b.text, ']'), nil)}
}

// Drafter stores provisional rows. It takes no lock that a Session needs in PostgreSQL, so it delays no commit.
type Drafter struct {
	lead   *Lead
	window time.Duration
	stored map[event.Time]uint64 // the sums of the drafts that the database has; nil if that is not known
}

// Drafter returns one whose method may overlap with the Session's.
func (s *Session) Drafter() *Drafter { return &Drafter{lead: s.Lead(), window: s.pin.Window()} }

// Set replaces the rows of the open windows, unless another Session leads. It writes only the windows that have
// changed, and returns how many bytes those took.
func (d *Drafter) Set(ctx context.Context, drafts []Draft) (written int64, err error) {
	changed := table{name: "drafts", onConflict: " ON CONFLICT (window_start) DO UPDATE SET lines = excluded.lines"}
	sums := map[event.Time]uint64{}
	first, last := event.MaxTime, event.Unset
	for _, draft := range drafts {
		sums[draft.start] = draft.sum
		first, last = min(first, draft.start), max(last, draft.start)
		if sum, stored := d.stored[draft.start]; !stored || sum != draft.sum {
			changed.add(int64(draft.start), int64(draft.start.Add(d.window)), draft.Data)
			written += int64(len(draft.Data))
		}
	}
	if len(changed.rows) == 0 && len(sums) == len(d.stored) {
		return 0, nil
	}
	d.stored = nil
	err = d.lead.db.transact(ctx, nil, func(tx *transaction) error {
		if _, err := tx.ExecContext(ctx, "DELETE FROM drafts WHERE window_start < $1 OR window_start > $2", int64(first), int64(last)); err != nil {
			return err
		}
		if err := d.lead.db.insert(ctx, tx, &changed); err != nil {
			return err
		}
		return d.lead.verify(ctx, tx) // last, so that a later leader's rows must wait for these, and then replace them
	})
	if err == nil {
		d.stored = sums
	}
	return written, err
}

// Provisional returns the rows that a Drafter last stored. Some windows may have closed since.
func (db *DB) Provisional(ctx context.Context) (rows []billing.Row, err error) {
	sheets := db.sheetQuery("provisional", "window_end", "").sheets(ctx, db.reading(ctx), event.Unset, event.Unset)
	if !db.released {
		sheets = each(ctx, db.sql, "SELECT window_start, window_end, lines FROM drafts ORDER BY window_start", nil, scanDraft)
	}
	for row, err := range db.rows(sheets) {
		if err != nil {
			return nil, err
		}
		rows = append(rows, row)
	}
	return rows, nil
}

// ProvisionalThrough returns the end of the last window that has provisional rows, or Unset.
func (db *DB) ProvisionalThrough(ctx context.Context) (through event.Time, err error) {
	table := "drafts"
	if db.released {
		table = "provisional"
	}
	err = db.reading(ctx)(func(q querier) error {
		return q.QueryRowContext(ctx, "SELECT coalesce(max(window_end), 0) FROM "+table).Scan(&through)
	})
	return through, err
}

func scanDraft(rows *sql.Rows) (s sheet, err error) {
	var data []byte
	if err := rows.Scan(&s.start, &s.other, &data); err != nil {
		return s, err
	}
	if data, err = decompressor.DecodeAll(data, nil); err != nil {
		return s, err
	}
	s.rows, err = storedRows(data, 0, 0, "")
	return s, err
}
