package usage

import (
	"bytes"
	"cmp"
	"context"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/larchpoint/plimsoll/bills"
	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billdb"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/billing/ident"
	"github.com/larchpoint/plimsoll/internal/biller/billing/lines"
	"github.com/larchpoint/plimsoll/internal/biller/meters"
	"github.com/larchpoint/plimsoll/internal/biller/sums"
	"github.com/larchpoint/plimsoll/internal/format/crc"
)

// Checkpoints and the archive are in order of the sandboxes' keys, so pages are too. A page then reads only
// the few shards that it needs, however many sandboxes the tenant has had.

// place is how far a listing of sandboxes has come. It pins the range of time, so that later checkpoints do not lengthen it.
type place struct {
	Tenant   uint64 // a hash of the name
	From, To event.Time
	Billed   event.Time // how far the first page's checkpoint had billed the tenant
	Next     ident.Key  // the lowest key that has yet to be listed
}

var errBadCursor = cell.Errorf(cell.BadCursor, "cursor must be the cursor of a page of this tenant's sandboxes, unchanged, or be left out")

func (p *place) cursor() string {
	data, _ := binary.Append(nil, binary.BigEndian, p) // a place has a fixed size
	return base64.RawURLEncoding.EncodeToString(crc.Seal(data))
}

func parsePlace(cursor, tenant string) (*place, error) {
	sealed, err := base64.RawURLEncoding.DecodeString(cursor)
	data, ok := crc.Open(sealed)
	if err != nil || !ok {
		return nil, errBadCursor
	}
	p := new(place)
	if n, err := binary.Decode(data, binary.BigEndian, p); err != nil || n != len(data) || p.Tenant != xxh3.HashString(tenant) {
		return nil, errBadCursor
	}
	return p, nil
}

// listSandboxes gives a reply its page of sandboxes.
func (s *Server) listSandboxes(ctx context.Context, reply *bills.Usage, q *query) error {
	// A page ends early once it has taken this long, so that others get their turn.
	const longestPage, growth = 500 * time.Millisecond, 2
	if err := s.sandboxTurns.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.sandboxTurns.Release(1)
	at := place{Tenant: xxh3.HashString(q.tenant), From: q.from, To: q.to}
	if q.after != nil {
		at = *q.after
	} else if s.metered != nil && s.metered.omitted != "" {
		s.metered = nil // a new listing tries again
	}
	reply.Sandboxes = []bills.SandboxUsage{}
	for began, count := time.Now(), 1; ; count *= growth {
		shards := ident.ShardRange{First: int(at.Next[0]), End: min(int(at.Next[0])+count, ident.Shards)}
		stays, reached, err := s.db.Load().SavedStays(ctx, q.tenant, shards, at.From, at.To)
		if errors.Is(err, billdb.ErrNoHistory) {
			return cell.Errorf(cell.Invalid, "%s", strings.ReplaceAll(err.Error(), "--from", "from"))
		} else if err != nil {
			return err
		}
		if reached < at.To && (q.after != nil || count > 1) {
			return cell.Errorf(cell.Unavailable, "the database's last checkpoint has gone back to %v since the first page", reached)
		}
		at.To, at.Billed = min(at.To, reached), cmp.Or(at.Billed, reached)
		found, err := s.metersOf(ctx, meters.Query{Tenant: q.tenant, From: at.From, To: at.To, Billed: at.Billed})
		if err != nil {
			return err
		}
		reply.SandboxesAsOf, reply.MetersOmitted = at.To, found.omitted
		if isFull := at.fill(reply, stays, found.in(shards), q.limit); isFull {
			break
		}
		if shards.End == ident.Shards {
			return nil
		}
		if at.Next = (ident.Key{byte(shards.End)}); time.Since(began) > longestPage {
			break
		}
	}
	reply.Cursor = at.cursor()
	return nil
}

// fill adds the sandboxes of some stays and meters to a page, from p.Next on. If one does not fit, it makes that the next and reports true.
func (p *place) fill(page *bills.Usage, stays []billing.Stay, metered []meteredSandbox, limit int) (isFull bool) {
	type sandbox struct {
		name string
		sums.Total
	}
	sandboxes := map[ident.Key]*sandbox{}
	totalOf := func(key ident.Key, name string) *sums.Total {
		if bytes.Compare(key[:], p.Next[:]) < 0 {
			return nil
		}
		if sandboxes[key] == nil {
			sandboxes[key] = &sandbox{name: name}
		}
		return &sandboxes[key].Total
	}
	for i := range stays {
		if stay := &stays[i]; stay.Usage != (billing.Usage{}) {
			row := billing.Line{Usage: stay.Usage}
			for name, amount := range stay.Sizes.All {
				row.Sizes = append(row.Sizes, lines.Named{Name: name, Sum: stay.Running.Times(amount)})
			}
			totalOf(stay.Key, stay.Sandbox).AddRow(&row, false)
		}
	}
	for _, m := range metered {
		totalOf(m.key, m.name).Add(m.total)
	}
	for _, key := range slices.SortedFunc(maps.Keys(sandboxes), func(a, b ident.Key) int { return bytes.Compare(a[:], b[:]) }) {
		if len(page.Sandboxes) == limit {
			p.Next = key
			return true
		}
		page.Sandboxes = append(page.Sandboxes, bills.SandboxUsage{Sandbox: sandboxes[key].name, Amounts: amountsOf(sandboxes[key].Whole())})
	}
	return false
}
