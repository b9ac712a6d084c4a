package relay

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/larchpoint/plimsoll/internal/format/wire"
)

// world is one session, with an orderly direct connection and relays that lose, repeat and reorder messages.
type world struct {
	*rand.Rand
	bug    string
	now    time.Duration
	host   Host
	leader Leader
	offer  Offer

	directUps    []*wire.Up
	relayedUps   []*wire.Relayed
	directDowns  []*wire.Down
	relayedDowns []*wire.Down

	// An Up's Seen and a Down's index count the messages, and a list of replicas has the index of its Down.
	made, taken, told, heard    uint64
	toldReplicas, heardReplicas []string
	takenByRelay                int
	err                         error
}

func decodeUp(data []byte) *wire.Up {
	up := new(wire.Up)
	if err := proto.Unmarshal(data, up); err != nil {
		panic(err)
	}
	return up
}

func (w *world) sendAgain(messages [][]byte) {
	for _, data := range messages {
		w.directUps = append(w.directUps, decodeUp(data))
	}
}

func (w *world) hostSends() {
	w.made++
	up := &wire.Up{Seen: w.made, Batch: &wire.Batch{Count: uint32(w.IntN(8)), Backlog: w.IntN(20) == 0}}
	again, direct := w.host.Send(up, w.now, func(_ string, envelope *wire.Relayed) bool {
		queued := w.IntN(20) > 0
		if queued {
			w.relayedUps = append(w.relayedUps, envelope)
		}
		return queued
	})
	if w.bug != "a direct message overtakes" {
		w.sendAgain(again)
	}
	if direct {
		w.directUps = append(w.directUps, up)
	}
}

func (w *world) leaderGets(up *wire.Up, trunk uint64) {
	if !w.leader.Receive(up, trunk, w.now) && w.bug != "the leader takes all" {
		return
	}
	if w.taken++; up.Seen != w.taken {
		w.err = fmt.Errorf("the leader took message %d as its %dth", up.Seen, w.taken)
	}
	if trunk != Direct {
		w.takenByRelay++
	}
}

func (w *world) leaderSends() {
	w.told++
	down := &wire.Down{Standing: &wire.Standing{Index: w.told}}
	if w.IntN(20) == 0 {
		w.toldReplicas = []string{fmt.Sprint(w.told)}
		down.Replicas = w.toldReplicas
	}
	if w.leader.Send(down, w.offer, w.now) != Direct || down.Replicas != nil && w.bug == "replicas are relayed" {
		w.relayedDowns = append(w.relayedDowns, down)
	} else {
		w.directDowns = append(w.directDowns, down)
	}
}

func (w *world) hostGets(down *wire.Down) {
	if down = proto.CloneOf(down); !w.host.Receive(down) && w.bug != "the host takes all" {
		return
	}
	if down.Standing.Index <= w.heard {
		w.err = fmt.Errorf("the host took message %d after %d", down.Standing.Index, w.heard)
	}
	if w.heard = down.Standing.Index; down.Replicas != nil {
		w.heardReplicas = down.Replicas
	}
}

func inOrder[T any](queue *[]T, deliver func(T)) {
	if len(*queue) > 0 {
		first := (*queue)[0]
		*queue = (*queue)[1:]
		deliver(first)
	}
}

func carelessly[T any](r *rand.Rand, queue *[]T, deliver func(T)) {
	if len(*queue) == 0 {
		return
	}
	i := r.IntN(len(*queue))
	if r.IntN(20) > 0 {
		deliver((*queue)[i])
	}
	if r.IntN(20) > 0 {
		*queue = slices.Delete(*queue, i, i+1)
	}
}

func (w *world) pass(d time.Duration) {
	if w.now += d; w.bug != "the host waits for ever" {
		w.sendAgain(w.host.Overdue(w.now))
	}
}

func (w *world) step() {
	switch n := w.IntN(100); {
	case n < 8:
		w.hostSends()
	case n < 20:
		w.leaderSends()
	case n < 38:
		inOrder(&w.directUps, func(up *wire.Up) { w.leaderGets(up, Direct) })
	case n < 56:
		inOrder(&w.directDowns, w.hostGets)
	case n < 74:
		carelessly(w.Rand, &w.relayedUps, func(e *wire.Relayed) { w.leaderGets(decodeUp(e.Message), e.Trunk) })
	case n < 92:
		carelessly(w.Rand, &w.relayedDowns, w.hostGets)
	case n < 99:
		w.pass(time.Duration(w.Int64N(int64(Patience / 4))))
	default:
		w.offer = []Offer{{}, {"a", 1}, {"a", 2}, {"b", 3}}[w.IntN(4)]
	}
}

func run(seed uint64, bug string) (takenByRelay int, err error) {
	w := &world{Rand: rand.New(rand.NewPCG(seed, 0)), bug: bug, offer: Offer{"a", 1}}
	for range 100 + w.IntN(2000) {
		w.step()
	}
	// The relays deliver nothing more, and the direct connection must make up for them.
	w.pass(Patience)
	for _, up := range w.directUps {
		w.leaderGets(up, Direct)
	}
	w.leaderSends()
	for _, down := range w.directDowns {
		w.hostGets(down)
	}
	if w.taken != w.made || w.heard != w.told || !slices.Equal(w.heardReplicas, w.toldReplicas) {
		err = fmt.Errorf("the leader took %d of %d, and the host heard %d of %d and the replicas %v for %v", w.taken, w.made, w.heard, w.told, w.heardReplicas, w.toldReplicas)
	}
	return w.takenByRelay, errors.Join(w.err, err)
}

const seeds = 500

func TestP2EachMessageIsTakenOnceAndInOrderWhateverARelayDoes(t *testing.T) {
	relayed := 0
	for seed := range uint64(seeds) {
		n, err := run(seed, "")
		if err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		relayed += n
	}
	if relayed < 5*seeds {
		t.Errorf("only %d messages came through a relay", relayed)
	}
}

func TestPlantedBugsAreCaught(t *testing.T) {
	for _, bug := range []string{"a direct message overtakes", "the leader takes all", "the host takes all", "replicas are relayed", "the host waits for ever"} {
		var err error
		for seed := uint64(0); err == nil && seed < seeds; seed++ {
			_, err = run(seed, bug)
		}
		if err == nil {
			t.Errorf("no seed shows that %s", bug)
		}
	}
}
