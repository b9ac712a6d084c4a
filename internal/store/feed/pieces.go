package feed

import (
	"context"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/format/entry"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/sys/link"
)

// maxPieceReaders is how many readers may ask for pieces at once. The limit is apart from that of
// streams, since such a reader takes a place on every replica, and can do without.
const maxPieceReaders = 16

// servePieces answers request, and each that follows it on conn, with one frame. It makes up to
// maxReaders frames at once, and sends them in order.
func (s *server) servePieces(ctx context.Context, conn *link.Conn, peer link.Peer, request *wire.ReadRequest) {
	standing, slots := s.standingOf(request, peer), s.pieceReaders
	if standing.isBiller() {
		slots = s.billers
	}
	leave, err := enter(slots)
	if err != nil {
		_ = send(conn, s.refusal(err)) // the connection ends either way
		return
	}
	defer leave()
	answers := make(chan chan *wire.ReadFrame, maxReaders-1)
	go func() {
		defer close(answers)
		for request != nil {
			answer := make(chan *wire.ReadFrame, 1)
			answers <- answer
			go s.answerPiece(ctx, request, peer, standing, answer)
			request, _ = nextRequest(conn, sendTimeout) // none ends the connection
		}
	}()
	for answer := range answers {
		frame := <-answer
		bytes := entryBytes(frame)
		if send(conn, frame) != nil {
			_ = conn.Close() // which ends the requests
		}
		s.unsent.Add(-bytes)
	}
}

func (s *server) answerPiece(ctx context.Context, request *wire.ReadRequest, peer link.Peer, standing *standing, answer chan<- *wire.ReadFrame) {
	frame, err := s.piece(ctx, request, peer, standing.isBiller())
	if err != nil {
		frame = s.refusal(err)
	}
	s.unsent.Add(entryBytes(frame))
	answer <- frame
}

// piece makes the frame that begins at the request's cursor. Its reader has the definitions from before that.
func (s *server) piece(ctx context.Context, request *wire.ReadRequest, peer link.Peer, biller bool) (*wire.ReadFrame, error) {
	if err := permit(request, peer); err != nil {
		return nil, err
	}
	if request.Cursor == "" || request.Until == "" {
		return nil, cell.Errorf(cell.Invalid, "a piece needs both of its cursors")
	}
	w, err := newWalk(ctx, followed{s.src}, request.Cursor, request.Until)
	if err != nil {
		return nil, err
	}
	w.wanted, w.stated = entry.WantedBy(request), wire.LevelOf(request.Level)
	w.readBytes, w.biller = maxReadBytes, biller
	frame, err := s.nextFrame(ctx, &Stream{walk: w, definedTo: w.at.Index}, nil)
	if err != nil {
		return nil, err
	}
	frame.EndIndex = s.src.Applied() + 1 // the reader knows where its stream ends
	return frame, nil
}
