package reader

import (
	"context"
	"fmt"
	"iter"
	"net/url"
	"runtime"
	"strconv"
	"strings"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"golang.org/x/sync/errgroup"

	"github.com/larchpoint/plimsoll/bills"
	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/sys/ahead"
)

// BillsPage returns the page of bills after a cursor, with at most limit rows. A limit of 0 means bills.DefaultLimit.
// The biller waits up to wait for a page that is not empty. It may refuse with bills.ErrDiverged or bills.ErrBadCursor.
func (b *Biller) BillsPage(ctx context.Context, cursor bills.Cursor, limit int, wait time.Duration) (*bills.Page, error) {
	fetched, err := b.fetchBills(ctx, cursor, limit, wait)
	if err != nil {
		return nil, err
	}
	return fetched.decode()
}

// Bills yields each page after a cursor that is not empty, and waits for more. Charge each row's ID once, and
// save the page's Cursor. An error is the last thing that it yields, and the end of ctx is such an error.
func (b *Biller) Bills(ctx context.Context, from bills.Cursor) iter.Seq2[*bills.Page, error] {
	const wait = 10 * time.Second
	return func(yield func(*bills.Page, error) bool) {
		cursor := from
		next := func(ctx context.Context) (*fetchedBills, error) {
			fetched, err := b.fetchBills(ctx, cursor, bills.MaxLimit, wait)
			if err == nil {
				cursor = fetched.Cursor
			}
			return fetched, err
		}
		ahead.Pages(ctx, next, (*fetchedBills).decode)(yield)
	}
}

// fetchedBills is a page whose rows are still JSON.
type fetchedBills struct {
	bills.Page
	Texts []jsontext.Value `json:"rows"`
}

func (b *Biller) fetchBills(ctx context.Context, cursor bills.Cursor, limit int, wait time.Duration) (*fetchedBills, error) {
	query := url.Values{"cursor": {string(cursor)}, "wait": {wait.String()}}
	if limit != 0 {
		query.Set("limit", strconv.Itoa(limit))
	}
	fetched := new(fetchedBills)
	err := b.get(ctx, "/v1/bills?"+query.Encode(), wait, fetched)
	for _, refusal := range []error{bills.ErrDiverged, bills.ErrBadCursor} {
		if cell.CodeOf(err) == cell.CodeOf(refusal) { // so that errors.Is knows it
			return nil, fmt.Errorf("%w%s", refusal, strings.TrimPrefix(err.Error(), refusal.Error()))
		}
	}
	return fetched, err
}

// decode uses several cores.
func (f *fetchedBills) decode() (*bills.Page, error) {
	page := f.Page
	for i := range page.Windows {
		page.Windows[i].FillProof()
	}
	page.Rows = make([]bills.Row, len(f.Texts))
	shares := min(runtime.GOMAXPROCS(0), defaultDecoders, len(f.Texts))
	var decoding errgroup.Group
	for share := range shares {
		decoding.Go(func() (err error) {
			for i := share; i < len(f.Texts) && err == nil; i += shares {
				err = json.Unmarshal(f.Texts[i], &page.Rows[i], trustNames)
			}
			return err
		})
	}
	if err := decoding.Wait(); err != nil {
		return nil, err
	}
	return &page, nil
}
