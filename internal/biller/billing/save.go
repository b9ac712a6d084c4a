package billing

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/varint"
)

// A saved shard has this form, in which numbers are varints and a text is a length and bytes:
//
//	shard      version (1) | as of | has archived (1) | count | count × sandbox |
//	           count | count × straggler | retired records as a text | CRC-32C (4)
//	sandbox    key (16) | tenant text | partial (1) | histories
//	straggler  tenant text | host | window | a step's record as a text, in which tenant and host are 0
//	histories  count | count × history
//	history    host | covering, reaped and 2 × vague (1) | lease in ms | 2 × amount | last rank |
//	           leased rank | 2 × given rank | took over | 2 × (set rank, fixed rank) | count | count × rank
//	host       cell | name text
//	rank       0 if it is the rank before, else one more than its epoch | its place less that rank's
//
// Took over is written as a rank with the last one's epoch.
const formatVersion = 2

// ErrBadState marks saved state that is damaged, or of an unknown version.
var ErrBadState = errors.New("the saved billing state cannot be read")

// Saved is part of a Book, to be stored all or none.
type Saved struct {
	Shards map[int][]byte // each replaces the shard's earlier state
	// Parcels, by shard, are to be added to the archive for Options.Recall.
	Parcels map[int][]byte
	// From is the oldest state of any shard. To resume, load the shards, fold everything from the
	// first event with a time of From or later, and close the windows from From on again.
	From event.Time
}

// Crowded reports whether so many sandboxes wait to be archived that Save should come before
// another Close.
func (b *Book) Crowded() bool {
	total := 0
	for i := range b.shards {
		total += len(b.shards[i].retired)
	}
	return int64(total) > b.MaxBytes/16
}

// Save encodes the shards that were saved longest ago: enough of them that all get their turn
// once in each period of event time. The first time, it saves them all.
func (b *Book) Save(period time.Duration) Saved {
	last := event.Unset
	for i := range b.shards {
		last = max(last, b.shards[i].saved)
	}
	since := min(event.Time(b.billed.Load()).Sub(last), period)
	return b.save(int((Shards*since+period-1)/period), true)
}

// Refresh encodes a few of the shards that were saved longest ago, so that Saved.From catches up
// while no window closes. It archives nothing, so a rival that has loaded the same windows and is
// folding them again will not recall a state from their end.
func (b *Book) Refresh() Saved { return b.save(Shards/16, false) }

func (b *Book) save(count int, archive bool) Saved {
	order := make([]int, Shards)
	for i := range order {
		order[i] = i
	}
	slices.SortStableFunc(order, func(i, j int) int { return cmp.Compare(b.shards[i].saved, b.shards[j].saved) })
	due, saved := order[:count], Saved{Shards: map[int][]byte{}, Parcels: map[int][]byte{}, From: event.Time(b.billed.Load())}
	if count < Shards {
		saved.From = b.shards[order[count]].saved
	}
	states, parcels := make([][]byte, count), make([][]byte, count)
	_ = parallel(b.closers, count, count*int(b.Bytes()/Shards), func(c *closer, i int) error {
		sh := &b.shards[due[i]]
		if archive && len(sh.retired) > 0 {
			parcels[i] = seal(append(append(make([]byte, 0, 1+len(sh.retired)+crc32.Size), formatVersion), sh.retired...))
			sh.retired, sh.archived = nil, true
		}
		c.room = c.encode(c.room[:0], &sh.shardState)
		states[i], sh.saved = slices.Clone(c.room), sh.asOf
		return nil
	})
	for i, number := range due {
		if saved.Shards[number] = states[i]; parcels[i] != nil {
			saved.Parcels[number] = parcels[i]
		}
	}
	b.measure()
	return saved
}

func (c *closer) encode(dst []byte, sh *shardState) []byte {
	b := c.book
	dst = appendBool(binary.AppendUvarint(append(dst, formatVersion), uint64(sh.asOf)), sh.archived)
	dst = binary.AppendUvarint(dst, uint64(len(sh.heads)))
	for i := range sh.heads {
		key, sb := &sh.heads[i].key, &sh.sandboxes[i]
		dst = appendBool(varint.AppendSized(append(dst, key[:]...), b.tenants.value(sb.tenant)), sb.partial)
		c.hosts = sh.histories(c.hosts[:0], *key, sb)
		dst = b.appendHistories(dst, c.hosts)
	}
	dst = binary.AppendUvarint(dst, uint64(len(sh.stragglers)))
	for _, s := range sh.stragglers {
		dst = b.appendHost(varint.AppendSized(dst, b.tenants.value(s.tenant)), s.host)
		s.tenant, s.host = 0, 0
		dst = varint.AppendSized(binary.AppendUvarint(dst, uint64(s.window)), s.append(make([]byte, 0, mostStepBytes), b.length))
	}
	return seal(varint.AppendSized(dst, sh.retired))
}

func (b *Book) appendHost(dst []byte, number uint32) []byte {
	host := b.hosts.value(number)
	return varint.AppendSized(binary.AppendUvarint(dst, uint64(host.Cell)), host.Name)
}

func (b *Book) readHost(r *varint.Reader) uint32 {
	return b.hostNumber(Host{r.UpTo(b.Cells - 1), string(r.Sized())})
}

// ranks lists a history's ranks in their saved order, in which most equal the one before.
func (h *summary) ranks(tookOver *rank) [9]*rank {
	c, m := &h.sizes[vcpu], &h.sizes[memory]
	return [...]*rank{&h.last, &h.leased, &c.given, &m.given, tookOver, &c.set, &c.fixed, &m.set, &m.fixed}
}

func (h *summary) flags() [4]*bool {
	return [...]*bool{&h.covering, &h.reaped, &h.vague[vcpu], &h.vague[memory]}
}

func (b *Book) appendHistories(dst []byte, hosts []history) []byte {
	dst = binary.AppendUvarint(dst, uint64(len(hosts)))
	for i := range hosts {
		h, flags, before := &hosts[i], byte(0), rank{}
		for bit, flag := range h.flags() {
			if *flag {
				flags |= 1 << bit
			}
		}
		dst = binary.AppendUvarint(append(b.appendHost(dst, h.host), flags), uint64(h.lease/1000))
		dst = binary.AppendVarint(binary.AppendVarint(dst, h.sizes[vcpu].amount), h.sizes[memory].amount)
		for _, r := range h.ranks(&rank{h.tookOver, h.last.epoch}) {
			dst, before = r.append(dst, before), *r
		}
		dst = binary.AppendUvarint(dst, uint64(len(h.others)))
		for _, r := range h.others {
			dst, before = r.append(dst, before), r
		}
	}
	return dst
}

func (r rank) append(dst []byte, before rank) []byte {
	if r == before {
		return append(dst, 0)
	}
	return binary.AppendVarint(binary.AppendUvarint(dst, uint64(r.epoch)+1), int64(r.place-before.place))
}

func readRank(r *varint.Reader, before rank) rank {
	if epoch := r.Uint(); epoch != 0 {
		return rank{before.place + event.Time(r.Int()), event.Epoch(epoch - 1)}
	}
	return before
}

func (b *Book) readHistories(r *varint.Reader, hosts []history) []history {
	for n := r.Uint(); n > 0 && !r.Bad(); n-- {
		var h history
		var before, tookOver rank
		h.host = b.readHost(r)
		flags := r.UpTo(1<<len(h.flags()) - 1)
		for bit, flag := range h.flags() {
			*flag = flags>>bit&1 == 1
		}
		h.lease, h.sizes[vcpu].amount, h.sizes[memory].amount = event.Time(r.UpTo(math.MaxInt/1000))*1000, r.Int(), r.Int()
		for _, to := range h.ranks(&tookOver) {
			before = readRank(r, before)
			*to = before
		}
		for others := r.Uint(); others > 0 && !r.Bad(); others-- {
			before = readRank(r, before)
			h.others = append(h.others, before)
		}
		h.tookOver = tookOver.place
		hosts = append(hosts, h)
	}
	r.Check(len(hosts) > 0)
	return hosts
}

func appendBool(dst []byte, v bool) []byte {
	if v {
		return append(dst, 1)
	}
	return append(dst, 0)
}

// Load fills a new Book with the latest state of every shard.
func (b *Book) Load(states map[int][]byte) error {
	defer b.measure()
	return parallel(b.closers, Shards, Shards*len(states[0])*5, func(c *closer, i int) error {
		sh := &b.shards[i]
		if err := c.decode(&sh.shardState, states[i]); err != nil {
			return fmt.Errorf("shard %d: %w", i, err)
		}
		sh.saved = sh.asOf
		return nil
	})
}

func (c *closer) decode(sh *shardState, state []byte) error {
	body, err := unseal(state)
	if err != nil {
		return err
	}
	b, r := c.book, varint.NewReader(body)
	sh.asOf, sh.archived = event.Time(r.Uint()), r.UpTo(1) == 1
	for n := r.Uint(); n > 0 && !r.Bad(); n-- {
		key, tenant, partial := r.Take(keyBytes), b.tenantNumber(string(r.Sized())), r.UpTo(1) == 1
		if c.hosts = b.readHistories(&r, c.hosts[:0]); !r.Bad() && r.Check(!partial || len(c.hosts) == 1 && len(c.hosts[0].others) == 0) {
			sh.add(Key(key), tenant, partial, c.hosts)
		}
	}
	for n := r.Uint(); n > 0 && !r.Bad(); n-- {
		var s step
		tenant, host := b.tenantNumber(string(r.Sized())), b.readHost(&r)
		window, record := event.Time(r.Uint()), r.Sized()
		r.Check(len(record) > 0 && s.read(record, window, b.length) == len(record))
		s.tenant, s.host = tenant, host
		sh.stragglers = append(sh.stragglers, s)
	}
	if sh.retired = slices.Clone(r.Sized()); !r.Done() {
		return fmt.Errorf("%w: it is malformed", ErrBadState)
	}
	return nil
}
