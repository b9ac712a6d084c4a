package billdb

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/biller/billing/history"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// streamer is a biller that only stores pages and commits.
type streamer struct {
	*Session
	stored []int64 // the files that it has been told are stored
}

// Two billers store pages and take over from each other, while answers and the latest transactions are lost.
func TestACommitVouchesForEveryPageThatItsSessionHasStored(t *testing.T) {
	billingtest.Databases(t, func(t *testing.T, fresh func() string) {
		db, ctx := openNew(t, fresh()), t.Context()
		billers := []*streamer{{Session: load(t, db)}, {Session: load(t, db)}}
		random, commits := rand.New(rand.NewPCG(1, 1)), 0
		for file := int64(2); file < 600; file++ {
			b, stream := billers[random.IntN(len(billers))], random.IntN(3)
			var err error
			switch step := random.IntN(8); {
			case step < 2 || b.Streams() == nil:
				if err = b.Touch(ctx); err == nil {
					b.checkFiles(t)
					commits++
				}
			default:
				err = b.put(t, stream, file, step == 2)
				if err == nil && step == 3 { // a failover loses it
					testkit.Must(db.sql.ExecContext(ctx, "DELETE FROM pages WHERE file = $1", file))
					testkit.Must(db.sql.ExecContext(ctx, "UPDATE page_streams SET sent = sent - 1 WHERE stream = $1", stream))
					if err := b.Verify(ctx); !errors.Is(err, ErrOvertaken) {
						t.Fatalf("after the loss of file %d, Verify gives %v", file, err)
					}
				}
			}
			if errors.Is(err, ErrOvertaken) {
				*b = streamer{Session: testkit.Must(db.Load(ctx))}
			} else {
				testkit.Check(t, err)
			}
		}
		if commits < 50 {
			t.Errorf("only %d commits were made", commits)
		}
	})
}

// put stores a file of one page. If the answer is to be lost, it does so twice.
func (b *streamer) put(t *testing.T, stream int, file int64, losesAnswer bool) error {
	pages, streams := []history.Page{history.NewPage(file, 0, history.End, nil)}, b.Streams()
	before := streams.sent
	err := streams.Put(t.Context(), stream, pages, nil)
	if err == nil && losesAnswer {
		streams.sent, streams.doubtful[stream] = before, true
		testkit.Check(t, streams.Put(t.Context(), stream, pages, nil))
	}
	if err == nil {
		b.stored = append(b.stored, file)
	}
	return err
}

// checkFiles wants the database to have all that the biller has stored, and the biller to know all that the database has.
func (b *streamer) checkFiles(t *testing.T) {
	t.Helper()
	found := testkit.Must(all(t.Context(), b.db.sql, "SELECT file FROM pages ORDER BY file", nil, scanOne[int64]))
	if i := slices.IndexFunc(b.stored, func(file int64) bool { return !slices.Contains(found, file) }); i >= 0 {
		t.Fatalf("a commit has followed the loss of file %d", b.stored[i])
	}
	b.Garbage()
	if known := slices.Sorted(slices.Values(b.files)); !slices.Equal(known, found) {
		t.Fatalf("the leader knows files %v, and the database has %v", known, found)
	}
}
