package billing

import (
	"encoding/binary"
	"fmt"
	"iter"
	"math"
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/history"
	"github.com/larchpoint/plimsoll/internal/biller/billing/rules"
	"github.com/larchpoint/plimsoll/internal/format/crc"
	"github.com/larchpoint/plimsoll/internal/format/varint"
)

// A database of format 2 has only a summary of each sandbox, under a hash of its cell and name. Each
// host's summary becomes one step: its last take, with the terms then in force, and its last event. Those
// that may still run wait in Book.unnamed, in order of key, until an event gives their names. The
// rest are archived under their old keys, which a recall asks for beside the new one.
//
//	shard      version (1) | as of | has archived (1) | count | count × sandbox |
//	           count | count × straggler | records as a text | CRC-32C (4)
//	sandbox    key (16) | tenant text | partial (1) | summaries
//	parcel     version (1) | records | CRC-32C (4)
//	record     key (16) | length | partial (1) | summaries
//	summaries  count | count × summary
//	summary    host | covering, reaped and two more bits (1) | lease in ms | 2 × amount | last rank |
//	           leased rank | 2 × given rank | took over | 2 × (set rank, fixed rank) | count | count × rank
//	host       cell | name text
//	rank       0 if it is the rank before, else one more than its epoch | its place less that rank's
//	straggler  tenant text | host | window | step text
//	step       length (1) | key (16) | tags (8) | 13 fields, little-endian
//	tags       4 bits each, from the lowest: the length of each field | kind | stop | terms given
//	fields     tenant | host | epoch | seq | due | place | until | gap | stop after | events | lease | 2 × size
const releasedVersion = 2

func releasedKey(cell int, tenant, sandbox string) key {
	return hashName(binary.AppendUvarint(make([]byte, 0, 128), uint64(cell)), tenant, sandbox)
}

// Upgrade fills a new Book from the shards and archived parcels of a database of format 2, whose
// oldest shard is as of one time and whose windows are closed through another.
func (b *Book) Upgrade(asOf, closedThrough event.Time, states, parcels iter.Seq2[[]byte, error]) error {
	b.State = State{AsOf: asOf, Since: closedThrough, Edition: edition, FormerUntil: closedThrough, UpgradedCells: b.Cells}
	count := 0
	for state, err := range states {
		if err == nil {
			err = b.upgradeShard(state)
		}
		if err != nil {
			return err
		}
		count++
	}
	if count != shards {
		return fmt.Errorf("%w: it has %d shards of %d", ErrBadState, count, shards)
	}
	b.joinUnnamed()
	for parcel, err := range parcels {
		if err == nil {
			parcel, err = unseal(parcel)
		}
		if err == nil {
			err = b.upgradeRecords(parcel)
		}
		if err == nil && int64(b.unnamed.retired.room) > b.MaxBytes/8 {
			err = b.archive()
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func unseal(sealed []byte) ([]byte, error) {
	body, intact := crc.Open(sealed)
	if !intact || len(body) == 0 || body[0] != releasedVersion {
		return nil, fmt.Errorf("%w: its checksum or version is wrong", ErrBadState)
	}
	return body[1:], nil
}

func (b *Book) upgradeShard(state []byte) error {
	body, err := unseal(state)
	if err != nil {
		return err
	}
	r := varint.NewReader(body)
	asOf := event.Time(r.Uint())
	r.Uint()
	add := func(k key, tenant string, steps []rules.Step) {
		sb := sandbox{key: k, tenant: b.tenantNumber(tenant), whole: true, claimed: true, settled: event.MaxTime, horizon: asOf}
		if r.Check(len(steps) > 0) {
			sb.setSteps(steps)
		}
		b.unnamed.sandboxes = append(b.unnamed.sandboxes, sb)
	}
	for range r.UpTo(r.Len()) {
		var k key
		copy(k[:], r.Take(keyBytes))
		tenant := string(r.Sized())
		r.Uint()
		add(k, tenant, b.readSummaries(&r))
	}
	for range r.UpTo(r.Len()) {
		tenant := string(r.Sized())
		k, step := b.readStraggler(&r)
		add(k, tenant, []rules.Step{step})
	}
	records := r.Sized()
	if !r.Done() {
		return errMalformed
	}
	return b.upgradeRecords(records)
}

// joinUnnamed sorts the unnamed sandboxes, and gives each its stragglers.
func (b *Book) joinUnnamed() {
	all := b.unnamed.sandboxes
	slices.SortStableFunc(all, func(x, y sandbox) int { return slices.Compare(x.key[:], y.key[:]) })
	joined := all[:0]
	for _, sb := range all {
		if n := len(joined) - 1; n >= 0 && joined[n].key == sb.key {
			joined[n].others = sb.appendSteps(joined[n].others)
		} else {
			joined = append(joined, sb)
		}
	}
	b.unnamed.sandboxes = joined
}

func (b *Book) upgradeRecords(records []byte) error {
	var room []byte
	for list := varint.NewReader(records); list.Len() > 0; {
		var found record
		copy(found.key[:], list.Take(keyBytes))
		r := varint.NewReader(list.Sized())
		r.Uint()
		if found.steps = b.readSummaries(&r); !r.Done() {
			return errMalformed
		}
		room = appendRecord(room[:0], &found.key, "", "", b.encodeSteps(nil, found.steps, 0))
		b.unnamed.retired.add(history.AppendRecord(nil, found.key.locator(""), room))
	}
	return nil
}

func (b *Book) readReleasedHost(r *varint.Reader) uint32 {
	return b.hostNumber(rules.Host{Cell: r.UpTo(b.Cells - 1), Name: borrow(r.Sized())})
}

// rank is an event of a summary. The zero rank is none.
type rank struct {
	place event.Time
	epoch event.Epoch
}

// readSummaries returns a step for each host. All get the size that any host set last.
func (b *Book) readSummaries(r *varint.Reader) []rules.Step {
	steps := make([]rules.Step, r.UpTo(r.Len()))
	var sizes rules.Terms
	var setAt [rules.Dimensions]event.Time
	taken := event.Unset // the last take of any host
	for i := range steps {
		host, flags := b.readReleasedHost(r), r.Uint()
		lease := event.Time(r.UpTo(math.MaxInt/1000)) * 1000
		amounts := [rules.Dimensions]int64{r.Int(), r.Int()}
		var before rank
		next := func() rank {
			if epoch := r.Uint(); epoch != 0 {
				before = rank{before.place + event.Time(r.Int()), event.Epoch(epoch - 1)}
			}
			return before
		}
		last, leased := next(), next()
		next()
		next()
		tookOver := next().place
		for d := range amounts {
			if set := next(); set != (rank{}) && set.place >= setAt[d] {
				setAt[d], sizes.Size[d] = set.place, amounts[d]
				sizes.Given |= 1 << d
			}
			next()
		}
		for range r.UpTo(r.Len()) {
			next()
		}
		s := summaryStep(tookOver, last.place, flags)
		s.Host, s.Epoch = host, last.epoch
		if leased != (rank{}) {
			s.Lease, s.Given = lease, rules.LeaseBit
			if leased.place < tookOver {
				s.Flags |= rules.Borrowed
			}
		}
		steps[i], taken = s, max(taken, tookOver)
	}
	for i := range steps {
		s := &steps[i]
		s.Update(&sizes)
		if slices.ContainsFunc(setAt[:], func(at event.Time) bool { return at != event.Unset && at < taken }) {
			s.Flags |= rules.Borrowed
		}
		if s.Kind == event.Claim && slices.ContainsFunc(steps, func(other rules.Step) bool { return other.Place < s.Place }) {
			s.Kind = event.Adopt // it took over from that host
		}
	}
	r.Check(len(steps) > 0)
	return steps
}

// summaryStep returns the step of a host's last take, which may be Unset, and its last event.
func summaryStep(take, last event.Time, flags uint64) rules.Step {
	const covering, wasReaped = 1, 2
	kind := event.Hibernate
	if flags&covering != 0 {
		kind = event.Renew
	} else if flags&wasReaped != 0 {
		kind = event.Reap
	}
	if take == event.Unset {
		return rules.Step{Place: last, Before: last, Until: last, Kind: kind, Flags: rules.Summary}
	}
	s := rules.Step{Place: take, Before: take, Until: take, Kind: event.Claim, Flags: rules.Summary}
	if kind != event.Renew {
		s.Stop, s.StopAt = kind, last
	} else if last > take {
		s.Until, s.Renews = last, 1
	}
	return s
}

// readStraggler returns a step that was not yet in its summary. It has one event, and perhaps a stop.
func (b *Book) readStraggler(r *varint.Reader) (k key, s rules.Step) {
	s.Host = b.readReleasedHost(r)
	window := event.Time(r.Uint())
	body := varint.NewReader(r.Sized())
	body.Take(1)
	copy(k[:], body.Take(keyBytes))
	word := func(n int) uint64 {
		var bytes [8]byte
		copy(bytes[:], body.Take(n))
		return binary.LittleEndian.Uint64(bytes[:])
	}
	tags := word(8)
	var fields [13]uint64
	for i := range fields {
		fields[i] = word(int(tags & 15))
		tags >>= 4
	}
	s.Kind, s.Stop = event.Type(tags&15), event.Type(tags>>4&15)
	s.Epoch, s.Seq, s.LastSeq = event.Epoch(fields[2]), event.Seq(fields[3]), event.Seq(fields[3])
	s.Place = window + event.Time(fields[5])
	s.Before, s.Until, s.StopAt = s.Place, s.Place, s.Place+event.Time(fields[8])
	if !rules.IsStop(s.Kind) {
		s.Terms = rules.Terms{Lease: event.Time(fields[10]), Size: [rules.Dimensions]int64{int64(fields[11]), int64(fields[12])}, Given: uint8(tags >> 8)}
	}
	r.Check(body.Done() && s.Kind.IsLifecycle())
	return k, s
}

// findUnnamed returns the indices of the unnamed sandboxes that have a name's old keys.
func (b *Book) findUnnamed(tenant, name string) (indices []int) {
	for cell := range b.UpgradedCells {
		old := releasedKey(cell, tenant, name)
		i, found := slices.BinarySearchFunc(b.unnamed.sandboxes, &old, func(sb sandbox, k *key) int { return slices.Compare(sb.key[:], k[:]) })
		if found {
			indices = append(indices, i)
		}
	}
	return indices
}

// takeUnnamed gives a sandbox that has just arrived the steps that were left under its old keys.
func (w *worker) takeUnnamed(sb *sandbox) {
	for _, i := range w.book.findUnnamed(w.book.tenants.value(sb.tenant), nameOf(sb, w.arrivals)) {
		if !w.named[i] {
			w.named[i] = true
			sb.setSteps(w.book.unnamed.sandboxes[i].appendSteps(sb.appendSteps(nil)))
			sb.claimed = true
		}
	}
}

// billUnnamed bills the sandboxes that still have no name, and archives those that have come to rest.
func (b *Book) billUnnamed(r *round, unnamed *shard) error {
	if len(unnamed.sandboxes) == 0 {
		return nil
	}
	return b.work(r, 1, 0, func(w *worker, _ int) error {
		w.shard, w.arrivals = unnamed, w.arrivals[:0]
		i := -1
		unnamed.keep(func(sb *sandbox) bool {
			i++
			return !r.named[i] && (!r.bills(sb.tenant) || w.bill(sb))
		})
		w.retireDormant(0)
		return nil
	})
}
