package lines_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/larchpoint/plimsoll/internal/biller/billing/history"
	"github.com/larchpoint/plimsoll/internal/biller/billing/ident"
	"github.com/larchpoint/plimsoll/internal/biller/billing/lines"
	"github.com/larchpoint/plimsoll/internal/biller/billing/wide"
	"github.com/larchpoint/plimsoll/internal/biller/core/memdb"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// printedRows implements lines.Rows.
type printedRows struct {
	names *ident.Names
	texts []string
}

func (*printedRows) Adjust(lines.Account, *lines.Time) {}

func (*printedRows) Time(lines.Account) lines.Time { return lines.Time{} }

func (p *printedRows) Complete(a lines.Account, sizes, meters []lines.Named, list lines.List) {
	p.texts = append(p.texts, fmt.Sprint(a.Window, p.names.Tenants.Value(a.Tenant), sizes, meters, list.Len()))
}

func finished(ledger *lines.Ledger, names *ident.Names) []string {
	rows, closing := printedRows{names: names}, ledger.Close()
	for stripe := range lines.Stripes {
		testkit.OK(closing.Finish(stripe, &rows))
	}
	return rows.texts
}

// The input is the content of a saved Ledger's one page. It must be refused as damaged, or else save and load to the same rows.
func FuzzSavedLedger(f *testing.F) {
	var room lines.Room
	names, pages, clerk := new(ident.Names), new(memdb.DB), lines.Clerk{Ledger: room.NewLedger()}
	account := lines.Account{Window: 5, Tenant: names.TenantNumber("acme")}
	clerk.AddMeter(account, `{"region":"eu"}`, "tokens", wide.Sum{7, 1})
	clerk.AddTime(account, "", "\x03gpu\x10", &lines.Time{{1}, {2}, {3}})
	clerk.Flush()
	testkit.Must(testkit.Must(clerk.Ledger.Snapshot()).Write(room.Pool, pages, 1, names))
	_, content, err := testkit.Must(pages.Scan(1, 0, 1))[0].Open()
	testkit.Check(f, err)
	f.Add(content)
	f.Fuzz(func(t *testing.T, content []byte) {
		names, pages, ledger, again := new(ident.Names), new(memdb.DB), room.NewLedger(), room.NewLedger()
		testkit.Check(t, pages.Put([]history.Page{history.NewPage(1, 0, history.End, content)}))
		err := ledger.Load(pages, 1, names)
		if errors.Is(err, history.ErrBadState) {
			return
		}
		testkit.Check(t, err)
		testkit.Must(testkit.Must(ledger.Snapshot()).Write(room.Pool, pages, 2, names))
		testkit.Check(t, again.Load(pages, 2, names))
		if got, want := finished(again, names), finished(ledger, names); !slices.Equal(got, want) {
			t.Fatalf("the rows %q come back as %q", want, got)
		}
	})
}
