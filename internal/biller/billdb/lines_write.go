package billdb

import (
	"runtime"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billdb/billtext"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/spread"
)

// piecePlan says which lines of one window go in which piece. It needs only their numbers, so the
// pieces can be encoded a few at a time, while the database takes those before them.
type piecePlan struct {
	start, end   event.Time
	commitNumber int64
	batch        int64
	first        int // the number of its first piece
	rows         []*billing.Line
	pieces       []plannedPiece
	room         int // for more lines in the last piece
}

type plannedPiece struct {
	adjusted    event.Time // its for_window_start
	sheet       int32
	first, last int // of the plan's rows
	part        int // of its row, if that has several
}

// add plans a row's lines, and returns the number of their first piece.
func (p *piecePlan) add(row *billing.Line, adjusted event.Time, sheet int32) int32 {
	count, last := row.Lines.Len(), len(p.pieces)-1
	if count == 0 {
		return 0
	}
	at := len(p.rows)
	p.rows = append(p.rows, row)
	if count <= p.room && p.pieces[last].adjusted == adjusted && p.pieces[last].sheet == sheet {
		p.pieces[last].last = at
		p.room -= count
		return int32(p.first + last)
	}
	for part := 0; part*LinesPerPart < count; part++ {
		p.pieces = append(p.pieces, plannedPiece{adjusted, sheet, at, at, part})
	}
	p.room = LinesPerPart - count
	return int32(p.first + last + 1)
}

// pieceTable returns the rows of line_pieces for some plans, which are encoded as they are inserted.
func pieceTable(plans ...*piecePlan) *table {
	const atOnce = 32
	t := &table{name: "line_pieces"}
	encoders := make([]billtext.PieceEncoder, min(runtime.GOMAXPROCS(0), atOnce))
	for _, plan := range plans {
		for first := 0; first < len(plan.pieces); first += atOnce {
			end := min(first+atOnce, len(plan.pieces))
			t.batches = append(t.batches, func() ([][]any, error) { return plan.encode(first, end, encoders) })
		}
	}
	return t
}

// encode returns the rows of some pieces. It uses a core for each encoder.
func (p *piecePlan) encode(first, end int, encoders []billtext.PieceEncoder) ([][]any, error) {
	rows := make([][]any, end-first)
	err := spread.Tasks(len(encoders), len(rows), func(worker, i int) error {
		piece := &p.pieces[first+i]
		words, text, err := encoders[worker].Encode(p.rows[piece.first:piece.last+1], piece.part)
		rows[i] = []any{int64(p.start), p.batch, int64(p.first + first + i), int64(p.end), int64(piece.adjusted), int64(piece.sheet), words, text}
		return err
	})
	return rows, err
}
