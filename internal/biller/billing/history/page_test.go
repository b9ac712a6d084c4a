package history_test

import (
	"bytes"
	"errors"
	"testing"

	"github.com/larchpoint/plimsoll/internal/biller/billing/history"
)

func FuzzPage(f *testing.F) {
	f.Add(history.AppendRecord(history.AppendRecord(nil, 5, []byte("one")), history.End, nil), int64(0), uint(300))
	f.Fuzz(func(t *testing.T, content []byte, first int64, bit uint) {
		page := history.NewPage(3, first, history.End, content)
		if from, got, err := page.Open(); err != nil || from != first || !bytes.Equal(got, content) {
			t.Fatalf("it comes back from %d as %x: %v", from, got, err)
		}
		var again []byte
		err := history.EachRecord(content, func(locator int64, body []byte) error {
			again = history.AppendRecord(again, locator, body)
			return nil
		})
		// A length can be written in more bytes than it needs.
		if err != nil && !errors.Is(err, history.ErrBadState) || len(again) > len(content) || err == nil && len(again) == len(content) && !bytes.Equal(again, content) {
			t.Fatalf("its records are %x: %v", again, err)
		}
		flipped := bytes.Clone(page.Data)
		flipped[bit/8%uint(len(flipped))] ^= 1 << (bit % 8)
		for _, bad := range []history.Page{
			{File: 3, Last: history.End, Data: flipped},
			{File: 3, Last: history.End, Data: page.Data[:bit%uint(len(page.Data))]},
			{File: 4, Last: history.End, Data: page.Data},
			{File: 3, Last: 9, Data: page.Data},
		} {
			if _, _, err := bad.Open(); !errors.Is(err, history.ErrBadState) {
				t.Fatalf("%+v gives %v", bad, err)
			}
		}
	})
}
