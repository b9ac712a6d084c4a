package dst

import (
	"errors"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/format/crc"
	"github.com/larchpoint/plimsoll/internal/store/seglog"
	"github.com/larchpoint/plimsoll/internal/store/supply"
)

// startPacking packs and indexes the log for as long as the process runs. With shareFiles, replicas also take each other's files.
func (r *replica) startPacking() {
	w := &supply.Worker{Addr: r.name, Patience: 500 * ms, Fetch: r.fetchPacked, Ended: r.noteTaking}
	r.packing, r.index.Borrow = w, r.borrowCatalog
	every := time.Second
	var peers []supply.Peer
	if r.plan.volumes {
		every = 100 * ms // a volume takes several steps
	}
	if r.plan.shareFiles {
		every = 50 * ms // a peer's copy takes more steps
		r.process.every(200*ms, func() { peers = r.askStandings() })
	}
	r.process.every(every, func() {
		log, v := r.core.Log(), r.core.View()
		volumes := r.plan.volumes && v.Status.Level > cell.FirstLevel
		shared := volumes && r.plan.shareFiles
		if volumes {
			w.Packer.VolumeBytes, w.Packer.OnlyVolumes = 3*r.plan.segmentBytes, !r.oneIn(4)
		}
		if s, _ := log.Holder(log.FirstIndex()); s.Volume {
			r.reached["log begins with a volume"]++
		}
		now := supply.Situation{Now: r.now, Through: v.Stored, Room: 12 * r.plan.segmentBytes, Shared: shared, Follower: v.Status.Role == cell.Follower, Peers: peers}
		packed, err := w.Step(log, now)
		for shared && packed && err == nil && !r.oneIn(8) {
			packed, err = w.Step(log, now)
		}
		if r.noteDamage(err); packed && err == nil {
			r.reached["segment packed"]++
		}
		indexed, err := r.index.Step(w.Final(), window, func() error { return nil })
		if r.noteDamage(err); indexed && err == nil {
			r.reached["segment indexed"]++
		}
	})
}

// answers reports whether a request to a peer gets its reply.
func (r *replica) answers(peer *replica) bool {
	cut := r.cut[route{r.machine, peer.machine}] || r.cut[route{peer.machine, r.machine}]
	return peer.process.alive() && r.now >= peer.pausedUntil && !cut
}

// askStandings also asks replicas that have left the cell, or that are of another life, whose files must then be refused.
func (r *replica) askStandings() (peers []supply.Peer) {
	for _, peer := range r.replicas {
		if peer != r && r.answers(peer) && !r.lost() {
			peers = append(peers, supply.Peer{Addr: peer.name, Standing: peer.packing.Standing(r.packing.Standing(0).Settled)})
		}
	}
	return peers
}

// fetchPacked now and then changes a byte under a good checksum, as a peer with bad memory might.
func (r *replica) fetchPacked(addr string, first uint64, parts int) (*seglog.Packed, error) {
	peer := r.replicaAt(addr)
	if !r.answers(peer) {
		return nil, errors.New("no answer")
	}
	var packed *seglog.Packed
	var err error
	peer.process.run(func() {
		packed, _, err = peer.core.Log().Export(first, parts)
		peer.noteDamage(err)
	})
	if err != nil || packed == nil || !r.stormy || !r.oneIn(100) {
		return packed, err
	}
	packed.Data = slices.Clone(packed.Data)
	part := packed.Data
	if packed.Slice != nil {
		part = part[:packed.Slice.Parts[0].Bytes]
	}
	part[len(part)-1]++
	if packed.Slice != nil {
		packed.Slice.Parts[0].Sum = crc.Of(part)
	}
	return packed, nil
}

func (r *replica) borrowCatalog(s seglog.Segment) (data []byte) {
	addr, file, ok := r.packing.Origin(s)
	if !ok {
		return nil
	}
	if peer := r.replicaAt(addr); r.answers(peer) && peer.packing.Offers(file) {
		peer.process.run(func() { data = peer.index.Export(file.First, file.Last) })
	}
	if len(data) > 0 {
		r.reached["catalog taken from a peer"]++
	}
	return data
}

func (r *replica) noteTaking(_ string, file seglog.Receipt, err error) {
	s, _ := r.core.Log().Holder(file.First)
	switch {
	case err != nil:
		r.reached["packed file not taken"]++
		r.tell("%s does not take entries %d to %d packed: %v", r.name, file.First, file.Last, err)
	case s.Volume:
		r.reached["volume taken from a peer"]++
	default:
		r.reached["packed segment taken from a peer"]++
	}
}
