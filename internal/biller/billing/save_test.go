package billing_test

import (
	"errors"
	"reflect"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/billing/history"
	"github.com/larchpoint/plimsoll/internal/biller/core/memdb"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// The input is the content of a saved Book's one page. It must be refused as damaged, or else save and load to the same bill.
func FuzzSavedBook(f *testing.F) {
	a := newAgedBook(2, func(minute int, emit func(int, int, event.Type)) {
		emit(minute/3%2, minute%3, []event.Type{event.Claim, event.Renew, event.Hibernate, event.Wake, event.Adopt}[minute%5])
	})
	a.live(f, 9)
	state, _, err := a.book.Save()
	testkit.Check(f, err)
	_, content, err := testkit.Must(a.pages.Scan(state.File, 0, 1))[0].Open()
	testkit.Check(f, err)
	load := func(pages history.Store, state billing.State) (*billing.Book, error) {
		b := billing.New(billing.Options{Cells: 2, Window: time.Hour, MaxBytes: 640 << 20, MaxDormant: 1 << 18, Pages: pages}, state.File+1)
		return b, b.Load(state)
	}
	testkit.Must(load(&a.pages, state))
	f.Add(content)
	f.Fuzz(func(t *testing.T, content []byte) {
		pages := new(memdb.DB)
		testkit.Check(t, pages.Put([]history.Page{history.NewPage(state.File, 0, history.End, content)}))
		book, err := load(pages, state)
		if errors.Is(err, billing.ErrBadState) {
			return
		}
		testkit.Check(t, err)
		if book.Bytes() > 1<<20+1000*int64(len(content)) {
			t.Fatalf("%d bytes load as %d", len(content), book.Bytes())
		}
		saved, _, err := book.Save()
		testkit.Check(t, err)
		again, err := load(pages, saved)
		testkit.Check(t, err)
		if got, want := testkit.Must(again.Close()), testkit.Must(book.Close()); !reflect.DeepEqual(got, want) {
			t.Fatalf("the bill %+v comes back as %+v", want, got)
		}
	})
}

// A page of finds is loaded, or refused as damaged.
func FuzzFinds(f *testing.F) {
	load := func(page []byte) error {
		return billing.New(billing.Options{Cells: 2, Window: time.Hour, MaxBytes: 640 << 20, Pages: new(memdb.DB)}, 1).LoadFinds(page)
	}
	whole := []byte{1, 1, 'h', 7, 2, 3, 10, 0, 1, 10, 0}
	testkit.Check(f, load(whole))
	for cut := 1; cut < len(whole); cut++ {
		if err := load(whole[:cut]); !errors.Is(err, billing.ErrBadState) {
			f.Errorf("the first %d bytes of a find load with %v", cut, err)
		}
	}
	f.Add(whole)
	f.Fuzz(func(t *testing.T, page []byte) {
		if err := load(page); !errors.Is(err, billing.ErrBadState) {
			testkit.Check(t, err)
		}
	})
}
