package usage

import (
	"bytes"
	"context"
	"encoding/base64"
	"encoding/binary"
	"errors"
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
	"github.com/larchpoint/plimsoll/internal/biller/sums"
	"github.com/larchpoint/plimsoll/internal/format/crc"
)

// Checkpoints and the archive are in order of the sandboxes' keys, so pages are too. A page then reads only
// the few shards that it needs, however many sandboxes the tenant has had.

// place is how far a listing of sandboxes has come. It pins the range of time, so that later checkpoints do not lengthen it.
type place struct {
	Tenant   uint64 // a hash of the name
	From, To event.Time
	Next     ident.Key // the lowest key that has yet to be listed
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
func (s *Server) listSandboxes(ctx context.Context, reply *bills.Usage, q *query, from event.Time) error {
	// A page ends early once it has taken this long, so that others get their turn.
	const longestPage, growth = 500 * time.Millisecond, 2
	at := place{Tenant: xxh3.HashString(q.tenant), From: from, To: q.to}
	if q.after != nil {
		at = *q.after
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
		at.To = min(at.To, reached)
		reply.SandboxesAsOf = at.To
		if isFull := at.fill(reply, stays, q.limit); isFull {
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

// fill adds the sandboxes of some stays to a page, from p.Next on. If one does not fit, it makes that the next and reports true.
func (p *place) fill(page *bills.Usage, stays []billing.Stay, limit int) (isFull bool) {
	stays = slices.DeleteFunc(stays, func(s billing.Stay) bool { return s.Usage == billing.Usage{} || bytes.Compare(s.Key[:], p.Next[:]) < 0 })
	slices.SortFunc(stays, func(a, b billing.Stay) int { return bytes.Compare(a.Key[:], b.Key[:]) })
	for len(stays) > 0 {
		first := &stays[0]
		if len(page.Sandboxes) == limit {
			p.Next = first.Key
			return true
		}
		var total sums.Total
		for ; len(stays) > 0 && stays[0].Key == first.Key; stays = stays[1:] {
			row := billing.Line{Usage: stays[0].Usage}
			for name, amount := range stays[0].Sizes.All {
				row.Sizes = append(row.Sizes, lines.Named{Name: name, Sum: row.Running.Times(amount)})
			}
			total.AddRow(&row, false)
		}
		page.Sandboxes = append(page.Sandboxes, bills.SandboxUsage{Sandbox: first.Sandbox, Amounts: amountsOf(total.Whole())})
	}
	return false
}
