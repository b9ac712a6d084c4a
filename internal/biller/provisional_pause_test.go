package biller

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/core"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// The biller has read nothing, so ErrUnread shows that a preview has begun.
func TestAPreviewWaitsForABacklogAndForAClose(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		options := billing.Options{Window: time.Hour, MaxBytes: DefaultMemory}
		intake, closer, err := core.New(core.Config{Names: []string{"c"}, Options: options}, core.Saved{})
		testkit.Check(t, err)
		d := &drafting{pass: new(pass), intake: intake, book: closer.Book()}
		for _, c := range []struct {
			backlogged, closing bool
			want                error
		}{
			{backlogged: true, want: context.DeadlineExceeded},
			{closing: true, want: context.DeadlineExceeded},
			{want: core.ErrUnread},
		} {
			d.backlogged.Store(c.backlogged)
			d.atLeisure.Store(!c.closing)
			ctx, stop := context.WithTimeout(t.Context(), time.Minute)
			_, _, err := d.draft(ctx)
			stop()
			if !errors.Is(err, c.want) {
				t.Errorf("%+v gives %v", c, err)
			}
		}
	})
}
