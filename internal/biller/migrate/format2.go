package migrate

import (
	"encoding/binary"
	"fmt"
	"iter"
	"math"
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/history"
	"github.com/larchpoint/plimsoll/internal/biller/billing/ident"
	"github.com/larchpoint/plimsoll/internal/biller/billing/rules"
	"github.com/larchpoint/plimsoll/internal/biller/billing/state"
	"github.com/larchpoint/plimsoll/internal/format/crc"
	"github.com/larchpoint/plimsoll/internal/format/varint"
)

// A database of format 2 has only a summary of each sandbox, under a hash of its cell and name. Each
// host's summary becomes one step: its last take, with the terms then in force, and its last event. Those
// that may still run wait in Store.Unnamed, in order of key, until an event gives their names. The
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

// format2 decodes a database of format 2 into a Store.
type format2 struct{ *state.Store }

// readFormat2 fills a new Store from the shards and archived parcels of a database of format 2.
func readFormat2(store *state.Store, states, parcels iter.Seq2[[]byte, error]) error {
	f := format2{store}
	count := 0
	for sealed, err := range states {
		if err == nil {
			err = f.upgradeShard(sealed)
		}
		if err != nil {
			return err
		}
		count++
	}
	if count != ident.Shards {
		return fmt.Errorf("%w: it has %d shards of %d", state.ErrBadState, count, ident.Shards)
	}
	f.joinUnnamed()
	for parcel, err := range parcels {
		if err == nil {
			parcel, err = unseal(parcel)
		}
		if err == nil {
			err = f.upgradeRecords(parcel)
		}
		if err == nil && int64(f.Unnamed.Retired.Room) > f.Budget.MaxBytes/8 {
			err = f.Archive()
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
		return nil, fmt.Errorf("%w: its checksum or version is wrong", state.ErrBadState)
	}
	return body[1:], nil
}

func (f format2) upgradeShard(sealed []byte) error {
	body, err := unseal(sealed)
	if err != nil {
		return err
	}
	r := varint.NewReader(body)
	asOf := event.Time(r.Uint())
	r.Uint()
	add := func(k ident.Key, tenant string, steps []rules.Step) {
		sb := state.Sandbox{Key: k, Tenant: f.TenantNumber(tenant), Whole: true, Claimed: true, Settled: event.MaxTime, Horizon: asOf}
		if r.Check(len(steps) > 0) {
			sb.SetSteps(steps)
		}
		f.Unnamed.Sandboxes = append(f.Unnamed.Sandboxes, sb)
	}
	for range r.UpTo(r.Len()) {
		var k ident.Key
		copy(k[:], r.Take(ident.KeyBytes))
		tenant := string(r.Sized())
		r.Uint()
		add(k, tenant, f.readSummaries(&r))
	}
	for range r.UpTo(r.Len()) {
		tenant := string(r.Sized())
		k, step := f.readStraggler(&r)
		add(k, tenant, []rules.Step{step})
	}
	records := r.Sized()
	if !r.Done() {
		return state.ErrMalformed
	}
	return f.upgradeRecords(records)
}

// joinUnnamed sorts the unnamed sandboxes, and gives each its stragglers.
func (f format2) joinUnnamed() {
	all := f.Unnamed.Sandboxes
	slices.SortStableFunc(all, func(x, y state.Sandbox) int { return slices.Compare(x.Key[:], y.Key[:]) })
	joined := all[:0]
	for _, sb := range all {
		if n := len(joined) - 1; n >= 0 && joined[n].Key == sb.Key {
			joined[n].Others = sb.AppendSteps(joined[n].Others)
		} else {
			joined = append(joined, sb)
		}
	}
	f.Unnamed.Sandboxes = joined
}

func (f format2) upgradeRecords(records []byte) error {
	var room []byte
	for list := varint.NewReader(records); list.Len() > 0; {
		var found state.Record
		copy(found.Key[:], list.Take(ident.KeyBytes))
		r := varint.NewReader(list.Sized())
		r.Uint()
		if found.Steps = f.readSummaries(&r); !r.Done() {
			return state.ErrMalformed
		}
		room = state.AppendRecord(room[:0], &found.Key, "", "", f.EncodeSteps(nil, found.Steps, 0))
		f.Unnamed.Retired.Add(history.AppendRecord(nil, found.Key.Locator(""), room))
	}
	return nil
}

func (f format2) readReleasedHost(r *varint.Reader) uint32 {
	return f.HostNumber(rules.Host{Cell: r.UpTo(f.Cells - 1), Name: ident.Borrow(r.Sized())})
}

// rank is an event of a summary. The zero rank is none.
type rank struct {
	place event.Time
	epoch event.Epoch
}

// readSummaries returns a step for each host. All get the size that any host set last.
func (f format2) readSummaries(r *varint.Reader) []rules.Step {
	steps := make([]rules.Step, r.UpTo(r.Len()))
	var sizes rules.Terms
	var setAt [rules.Dimensions]event.Time
	taken := event.Unset // the last take of any host
	for i := range steps {
		host, flags := f.readReleasedHost(r), r.Uint()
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
func (f format2) readStraggler(r *varint.Reader) (k ident.Key, s rules.Step) {
	s.Host = f.readReleasedHost(r)
	window := event.Time(r.Uint())
	body := varint.NewReader(r.Sized())
	body.Take(1)
	copy(k[:], body.Take(ident.KeyBytes))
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
