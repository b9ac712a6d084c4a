package feed

import (
	"cmp"
	"context"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/format/entry"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/sys/link"
)

const (
	// Registered billers and searches each have their own limit, so that no reader can shut out billing.
	maxStreams, maxBillers, maxSearches = 64, 64, 256
	// Frames that wait to be sent, so that reading the disk overlaps writing the socket.
	framesAhead = 1
	// An idle stream waits a heartbeat for an entry, then gives a majority idleBarrier to
	// answer. Together they are less than the silence at which a reader gives up.
	heartbeat, idleBarrier = 150 * time.Millisecond, 250 * time.Millisecond
	// A replica that needs longer than this to catch up with its cell sends waiting readers elsewhere.
	maxLag = time.Second

	// A request can name a tenant and a sandbox, each nearly as long as an event.
	maxRequestBytes = 256 << 10
	requestTimeout  = 10 * time.Second
	// A reader that takes no frame for this long is dropped, and resumes from its cursor.
	sendTimeout = time.Minute
)

func (s *server) stream(ctx context.Context, conn *link.Conn, peer link.Peer) {
	// A biller reads the whole log on this connection. The replica reports a refusal of BBR for the connections to its peers.
	_ = conn.UseBBR()
	request, err := nextRequest(conn, requestTimeout)
	if cell.CodeOf(err) == cell.Invalid && send(conn, s.refusal(err)) == nil {
		clock.Sleep(ctx, time.Second) // closing with the request unread would reset the connection, refusal and all
	}
	if err != nil {
		return
	}
	if request.Piece {
		s.servePieces(ctx, conn, peer, request)
		return
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() { // the reader sends nothing more, so this returns when it has gone
		_ = conn.SetReadDeadline(time.Time{})
		_, _ = conn.NextSize()
		cancel()
	}()
	frames := make(chan *wire.ReadFrame, framesAhead)
	unsent := &backlog{all: &s.unsent}
	go func() {
		defer close(frames)
		if err := s.produce(ctx, request, peer, frames, unsent); err != nil {
			frames <- s.refusal(err)
		}
	}()
	for frame := range frames {
		bytes := entryBytes(frame)
		if ctx.Err() == nil && send(conn, frame) != nil {
			cancel()
		}
		unsent.add(-bytes)
	}
}

// nextRequest fails if no request comes in time, and with cell.Invalid if it is too large.
func nextRequest(conn *link.Conn, timeout time.Duration) (*wire.ReadRequest, error) {
	if err := conn.SetReadDeadline(time.Now().Add(timeout)); err != nil {
		return nil, err
	}
	size, err := conn.NextSize()
	if err != nil {
		return nil, err
	}
	if size > maxRequestBytes {
		return nil, cell.Errorf(cell.Invalid, "the request has %d bytes, and may have %d: no event has so long a host, tenant or sandbox", size, maxRequestBytes)
	}
	request := new(wire.ReadRequest)
	if err := conn.Recv(request); err != nil {
		return nil, err
	}
	return request, nil
}

func (s *server) refusal(err error) *wire.ReadFrame {
	id, _ := s.src.Identity() // a replica that may not serve still knows its cell
	return &wire.ReadFrame{
		CellId: id.Cell, Replicas: id.Replicas,
		ErrorCode: string(cmp.Or(cell.CodeOf(err), cell.Unavailable)), ErrorMessage: err.Error(),
	}
}

func send(conn *link.Conn, frame *wire.ReadFrame) error {
	entries := frame.Entries
	frame.Entries = nil
	parts, err := entry.FrameParts(frame, entries)
	if err != nil {
		return err
	}
	if err := conn.SetWriteDeadline(time.Now().Add(sendTimeout)); err != nil {
		return err
	}
	return conn.SendBytes(parts...)
}

func permit(request *wire.ReadRequest, peer link.Peer) error {
	switch {
	case request.Version != wire.ReadVersion:
		return cell.Errorf(cell.Invalid, "the reader speaks version %d, and this replica version %d", request.Version, wire.ReadVersion)
	case peer.Role == link.Host && request.Host != peer.Name:
		return cell.Errorf(cell.Forbidden, "host %s may read only its own events", peer.Name)
	}
	return nil
}

// enter takes one of the slots, if any is free.
func enter(slots chan struct{}) (leave func(), err error) {
	select {
	case slots <- struct{}{}:
		return func() { <-slots }, nil
	default:
		return nil, cell.Errorf(cell.Unavailable, "this replica already serves %d such streams", cap(slots))
	}
}

func (s *server) slotsFor(request *wire.ReadRequest, biller bool) chan struct{} {
	if biller {
		return s.billers
	}
	at, _ := cell.ParseCursor(request.Cursor) // Open refuses a bad one
	wanted := entry.WantedBy(request)
	if !wanted.All() || s.src.History().packed(max(at.Index, s.src.FirstIndex())) {
		return s.searches
	}
	return s.streams
}

func (s *server) produce(ctx context.Context, request *wire.ReadRequest, peer link.Peer, frames chan<- *wire.ReadFrame, unsent *backlog) error {
	if err := permit(request, peer); err != nil {
		return err
	}
	standing := s.standingOf(request, peer)
	leave, err := enter(s.slotsFor(request, standing.isBiller()))
	if err != nil {
		return err
	}
	defer leave()
	stream, opening, err := Open(ctx, s.src, request)
	if err != nil {
		return err
	}
	w := stream.walk
	w.readers = min(maxReaders, (cores+1)/2)
	frames <- opening
	lagging := watchLag(ctx, s.src)
	var askedAt time.Time
	for !w.done() && ctx.Err() == nil {
		if stream.caughtUp && w.earlyDue(askedAt) && w.askEarly() {
			askedAt = time.Now()
		}
		if w.at.Index > s.src.Applied() && !w.atEarly() {
			if lagging.Load() {
				return cell.Errorf(cell.Unavailable, "this replica is more than %s behind its cell", maxLag)
			}
			if err := w.await(ctx, heartbeat, idleBarrier); err != nil {
				return err
			}
		}
		w.biller = standing.isBiller()
		if err := unsent.awaitRoom(ctx, w); err != nil {
			return err
		}
		frame, err := s.nextFrame(ctx, stream, frames)
		if err != nil {
			return err
		}
		parts, err := w.splitEarly(frame)
		if err != nil {
			return err
		}
		unsent.add(entryBytes(frame))
		frames <- frame
		for _, part := range parts {
			frames <- part
		}
	}
	return ctx.Err()
}

// watchLag keeps its result current until ctx ends.
func watchLag(ctx context.Context, src Source) *atomic.Bool {
	var lagging atomic.Bool
	go func() {
		for {
			if !clock.Sleep(ctx, maxLag) {
				return
			}
			began := time.Now()
			_, err := barrier(ctx, src, maxLag)
			lagging.Store(err != nil && time.Since(began) >= maxLag) // a quick failure is only an election
		}
	}()
	return &lagging
}

// stamp says in frame where the walk stands.
func stamp(frame *wire.ReadFrame, w *walk) error {
	at, watermark, err := w.position()
	frame.CellId, frame.Life, frame.WindowSeconds = at.Cell, at.Life, uint32(w.id.Window/time.Second)
	frame.NextIndex, frame.NextOffset, frame.Watermark, frame.Done = at.Index, at.Offset, int64(watermark), w.done()
	frame.EndIndex, frame.Level, frame.Cutoff = w.src.Applied()+1, wire.LevelField(w.level), int64(w.cutoff)
	if !w.until.IsZero() {
		frame.EndIndex = min(frame.EndIndex, w.until.Index)
	}
	return err
}

// Stream makes the frames that answer one request of the read service. It keeps no time.
type Stream struct {
	walk      *walk
	members   []string // as last sent
	caughtUp  bool     // the last frame took all that the log had
	definedTo uint64   // as in wire.ReadFrame
}

// Open returns a stream and its first frame, which has no entries.
func Open(ctx context.Context, src Source, request *wire.ReadRequest) (stream *Stream, opening *wire.ReadFrame, err error) {
	err = outlastRetention(ctx, src, request.Cursor == "", func() (err error) {
		stream, opening, err = openOnce(ctx, src, request)
		return err
	})
	return stream, opening, err
}

func openOnce(ctx context.Context, src Source, request *wire.ReadRequest) (*Stream, *wire.ReadFrame, error) {
	if request.Compare && request.Host != "" {
		src = compared{src}
	} else if request.Follow || request.Until != "" {
		src = followed{src}
	}
	w, err := newWalk(ctx, src, request.Cursor, request.Until)
	if err != nil {
		return nil, nil, err
	}
	if !request.Follow && w.until.IsZero() {
		head, err := barrier(ctx, src, barrierTimeout)
		if err != nil {
			return nil, nil, err
		}
		w.until = w.id.Cursor(head + 1)
	}
	w.wanted, w.stated = entry.WantedBy(request), wire.LevelOf(request.Level)
	opening := &wire.ReadFrame{Replicas: w.id.Replicas}
	if request.Compare {
		first, err := Oldest(src)
		if err != nil {
			return nil, nil, err
		}
		var oldest entry.Entry
		if _, found, err := seek(src, first, src.Applied()+1, &oldest); err != nil {
			return nil, nil, err
		} else if found {
			opening.LogBegan = oldest.CellClock
		}
	}
	opening.DefinedTo = min(request.DefinedTo, w.at.Index)
	return &Stream{walk: w, members: w.id.Replicas, definedTo: opening.DefinedTo}, opening, stamp(opening, w)
}

// Next takes what the log has now, up to the limits of a frame. Between reads of the log it asks
// whether the frame is overdue.
func (st *Stream) Next(overdue func() bool) (*wire.ReadFrame, error) {
	w, frame := st.walk, new(wire.ReadFrame)
	var toCut []*wire.Logged
	start := w.at
	found := false // by a search, whose reader may want no more than that
	var size frameSize
	for !size.full() {
		s, ok, err := w.peek()
		if err != nil {
			return nil, err
		}
		if st.caughtUp = !ok; st.caughtUp {
			break
		}
		if err := w.checkBiller(s); err != nil && w.at == start {
			return nil, err
		} else if err != nil || s.RaisesLevel() && len(frame.Entries) > 0 { // a frame's events are all of one level
			break
		}
		ready, err := st.prepare(s, frame, &size)
		if err != nil {
			return nil, err
		}
		if !ready {
			if len(frame.Entries) > 0 || overdue() {
				break
			}
			continue
		}
		logged, err := w.selection(s)
		if err != nil {
			return nil, err
		}
		following := max(w.src.Applied(), s.Index) - s.Index
		newest := following == 0
		if logged != nil {
			frame.Entries = append(frame.Entries, logged)
			found = found || !w.wanted.All() && w.mayHaveAny(s)
			bytes := len(logged.Entry)
			if w.wanted.NoIDs && s.worthCutting() && (w.sendsNumbered() || !s.HasNumbered("")) {
				toCut, bytes = append(toCut, logged), bytes/entry.CutShrinkage
			}
			size.add(w, s, bytes, following)
		}
		if w.pass(s); w.sendsNumbered() && !s.isStandIn() {
			st.definedTo = w.at.Index
		}
		st.caughtUp = newest
		if len(w.ahead) == 0 && (found || overdue()) || newest {
			break
		}
	}
	if err := cutIDs(toCut, w.readers); err != nil {
		return nil, err
	}
	id, err := w.src.Identity()
	if err == nil && !slices.Equal(id.Replicas, st.members) {
		st.members, frame.Replicas = id.Replicas, id.Replicas
	}
	frame.BusyLeader, frame.DefinedTo = id.BusyLeader, st.definedTo
	frame.Early = w.takeEarly()
	return frame, stamp(frame, w)
}

// prepare reports whether the definitions that a span needs are in place. If they are not, it has done some of that work.
func (st *Stream) prepare(s span, frame *wire.ReadFrame, size *frameSize) (ready bool, err error) {
	if !st.walk.sendsNumbered() {
		return st.walk.define(s)
	}
	lacked, err := st.preface(s, frame, size)
	return !lacked, err
}

func (w *walk) mayHaveAny(s span) bool {
	return slices.ContainsFunc(s.Landings, func(l entry.Landing) bool { return len(l.Block) > 0 && w.mayHave(&l) })
}

// cores is taken at the start, since a replica lowers GOMAXPROCS while its load is light.
var cores = runtime.GOMAXPROCS(0)
