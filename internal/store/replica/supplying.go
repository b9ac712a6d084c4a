package replica

import (
	"context"
	"encoding/json"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/larchpoint/plimsoll/internal/store/seglog"
	"github.com/larchpoint/plimsoll/internal/store/supply"
	"github.com/larchpoint/plimsoll/internal/sys/link"
)

// Replicas ask each other about packed files on a stream of their own, which only cells of level 2 use.
// Each supplyRequest gets a supplyReply. Both are JSON, and the bytes of a file follow the reply in pieces.
const (
	supplyService   = "packed"
	askEvery        = time.Second
	catalogPatience = 3 * time.Second
	// Each piece takes at least pieceTime, so that a file takes at most 45 MiB/s from the links that commits use.
	// That is twice the rate at which the largest cell makes packed bytes.
	pieceBytes, pieceTime = 1 << 20, 22 * time.Millisecond
	// A link that takes longer than this for a piece has nothing to spare, so the replica packs for itself.
	pieceTimeout = 2 * time.Second
	// maxPartBytes is above any packed segment, and any slice of a volume.
	maxPartBytes = 4 * seglog.MaxEntryBytes
)

// supplyRequest asks for a part of the file that begins at First. If that is zero, it asks for the standing, with the receipts after an entry.
type supplyRequest struct {
	After, First uint64
	Parts        int
	CatalogOf    *seglog.Receipt `json:",omitempty"` // asks for this file's catalog instead
}

type supplyReply struct {
	Standing supply.Standing
	Packed   *seglog.Packed // nil if the replica cannot give that part
	Bytes    int            // of that part, or of the catalog
	data     []byte
}

// serveSupply answers one peer's requests.
func (r *Replica) serveSupply(_ context.Context, conn *link.Conn, _ link.Peer) {
	for {
		var request supplyRequest
		if recvJSON(conn, &request, idleAfter) != nil {
			return
		}
		reply := r.answerSupply(request)
		reply.Bytes = len(reply.data)
		if sendJSON(conn, reply) != nil || r.sendPieces(conn, reply.data) != nil {
			return
		}
	}
}

func (r *Replica) answerSupply(request supplyRequest) supplyReply {
	if file := request.CatalogOf; file != nil && r.packing.Offers(*file) {
		return supplyReply{data: r.index.Export(file.First, file.Last)}
	}
	if request.First == 0 {
		return supplyReply{Standing: r.packing.Standing(request.After)}
	}
	packed, _, err := r.Log().Export(request.First, request.Parts)
	if r.noteDamage(err); err != nil || packed == nil {
		return supplyReply{}
	}
	return supplyReply{Packed: packed, data: packed.Data}
}

// borrowCatalog is the catalog.Index.Borrow of the replica. It gives the supplier a little time to build the catalog.
func (r *Replica) borrowCatalog(ctx context.Context, client *supplyClient, s seglog.Segment) []byte {
	addr, file, ok := r.packing.Origin(s)
	for began := time.Now(); ok && time.Since(began) < catalogPatience; ok = r.sleep(indexEvery) == nil {
		if reply, err := client.ask(ctx, addr, supplyRequest{CatalogOf: &file}); err != nil || len(reply.data) > 0 {
			return reply.data
		}
	}
	return nil
}

func (r *Replica) sendPieces(conn *link.Conn, data []byte) error {
	for piece := range slices.Chunk(data, pieceBytes) {
		next := time.Now().Add(pieceTime * time.Duration(len(piece)) / pieceBytes)
		_ = conn.WriteWithin(pieceTimeout)
		if err := conn.SendBytes(piece); err != nil {
			return err
		}
		if err := r.sleep(time.Until(next)); err != nil {
			return err
		}
	}
	return nil
}

func sendJSON(conn *link.Conn, message any) error {
	data, err := json.Marshal(message)
	if err != nil {
		return err
	}
	_ = conn.WriteWithin(pieceTimeout)
	return conn.SendBytes(data)
}

func recvJSON(conn *link.Conn, message any, within time.Duration) error {
	_ = conn.ReadWithin(within)
	data, err := conn.RecvBytes(nil)
	if err != nil {
		return err
	}
	return json.Unmarshal(data, message)
}

// supplyClient asks one peer at a time, and keeps its connection between requests.
type supplyClient struct {
	net    *link.Net
	addr   string
	conn   *link.Conn
	usedAt time.Time
}

func (c *supplyClient) close() {
	if c.conn != nil {
		_ = c.conn.Close()
		c.conn = nil
	}
}

func (c *supplyClient) ask(ctx context.Context, addr string, request supplyRequest) (reply supplyReply, err error) {
	if c.conn == nil || c.addr != addr || time.Since(c.usedAt) > idleAfter/2 {
		c.close()
		dialing, cancel := context.WithTimeout(ctx, pieceTimeout)
		defer cancel()
		if c.conn, err = c.net.Dial(dialing, addr, supplyService); err != nil {
			return reply, err
		}
	}
	conn := c.conn
	c.addr, c.usedAt = addr, time.Now()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	if err = sendJSON(conn, request); err == nil {
		reply, err = recvReply(conn)
	}
	if err != nil {
		c.close()
	}
	return reply, err
}

func recvReply(conn *link.Conn) (reply supplyReply, err error) {
	if err := recvJSON(conn, &reply, pieceTimeout); err != nil {
		return reply, err
	}
	if reply.Bytes < 0 || reply.Bytes > maxPartBytes {
		return reply, errors.New("the part of a packed file is too large")
	}
	data := make([]byte, 0, reply.Bytes)
	for len(data) < reply.Bytes {
		_ = conn.ReadWithin(pieceTimeout)
		piece, err := conn.RecvBytes(data[len(data):])
		if err != nil {
			return reply, err
		}
		data = append(data, piece...)
	}
	reply.data = data
	if reply.Packed != nil {
		reply.Packed.Data = data
	}
	return reply, nil
}

// watchSuppliers keeps r.suppliers up to date until ctx ends. It runs apart from packing, so that a dead peer delays none.
func (r *Replica) watchSuppliers(ctx context.Context) {
	clients := map[string]*supplyClient{}
	for r.sleep(r.cfg.Net.Beat().Until(askEvery)) == nil {
		if status := r.Status(); r.sharesPacking(status) {
			others := slices.DeleteFunc(slices.Clone(status.Replicas), func(addr string) bool { return addr == status.Replica })
			r.suppliers.Store(new(r.askStandings(ctx, clients, others)))
		}
	}
	for _, c := range clients {
		c.close()
	}
}

// askStandings asks all the peers at once, and returns those that have answered.
func (r *Replica) askStandings(ctx context.Context, clients map[string]*supplyClient, addrs []string) []supply.Peer {
	request := supplyRequest{After: r.packing.Standing(0).Settled}
	peers := make([]supply.Peer, len(addrs))
	var asking sync.WaitGroup
	for i, addr := range addrs {
		if clients[addr] == nil {
			clients[addr] = &supplyClient{net: r.cfg.Net}
		}
		client := clients[addr]
		asking.Go(func() {
			if reply, err := client.ask(ctx, addr, request); err == nil {
				peers[i] = supply.Peer{Addr: addr, Standing: reply.Standing}
			}
		})
	}
	asking.Wait()
	return slices.DeleteFunc(peers, func(p supply.Peer) bool { return p.Addr == "" })
}
