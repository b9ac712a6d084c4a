package witness

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/larchpoint/plimsoll/internal/biller/billdb/dbconn"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// SQLite has one lock for all writers, so a delivery that froze while it wrote a mark would stop the bills. It therefore
// leaves the mark in a file beside the database, and the biller that leads writes it. Nothing rests on that file: the
// delivery goes on only once it reads the mark in the database.
const (
	requestInfix = "-mark-"
	pollEvery    = 50 * time.Millisecond
	// If no biller has taken a request for so long, none is closing windows, and the delivery writes the mark itself.
	takeWithin = time.Second
)

// request is the content of such a file.
type request struct {
	Names []string
	Mark  Mark
}

// requestPrefix begins the path of each request to a SQLite database.
func (w Witness) requestPrefix() (string, error) {
	path, err := filepath.EvalSymlinks(w.DSN)
	return path + requestInfix, err
}

// handOver leaves a request, and reports whether a biller has taken it within patience. If not, it withdraws it.
func (w Witness) handOver(ctx context.Context, r request, patience time.Duration) bool {
	prefix, err := w.requestPrefix()
	if err != nil {
		return false
	}
	path := prefix + rand.Text()
	text, _ := json.Marshal(r) // it has only strings and integers
	if os.WriteFile(path, text, 0o640) != nil {
		_ = os.Remove(path) // a full disk leaves an empty file
		return false
	}
	for end := time.Now().Add(patience); time.Now().Before(end) && clock.Sleep(ctx, pollEvery/5); {
		if _, err := os.Stat(path); err != nil {
			break
		}
	}
	return errors.Is(os.Remove(path), fs.ErrNotExist)
}

// await returns once the database has the request's mark, or a later one, under each of its names.
func (w Witness) await(ctx context.Context, r request) error {
	for end := time.Now().Add(timeout / 2); time.Now().Before(end); {
		marks, err := readMarks(ctx, w.DSN)
		if err != nil || !slices.ContainsFunc(r.Names, func(name string) bool { return marks[name].Serial < r.Mark.Serial }) {
			return err
		}
		if !clock.Sleep(ctx, pollEvery/2) {
			return ctx.Err()
		}
	}
	return errors.New("nothing is sent to Stripe until the biller has written the billing database's table `deliveries`: see its log")
}

// Serve writes the marks that deliveries ask for, whenever leads says that this biller is the one that closes windows.
// It returns when ctx ends, or at once if the database is not SQLite.
func (w Witness) Serve(ctx context.Context, leads func() bool, log *slog.Logger) {
	for dbconn.IsFile(w.DSN) && clock.Sleep(ctx, pollEvery) {
		prefix, err := w.requestPrefix()
		if err != nil || !leads() {
			continue
		}
		dir, begins := filepath.Split(prefix)
		entries, _ := os.ReadDir(dir + ".") // after a failure, deliveries write their own marks
		for _, entry := range entries {
			if !strings.HasPrefix(entry.Name(), begins) {
				continue
			}
			var r request
			text, _ := os.ReadFile(dir + entry.Name()) // it may be half written, or withdrawn
			if json.Unmarshal(text, &r) != nil || len(r.Names) == 0 || os.Remove(dir+entry.Name()) != nil {
				continue
			}
			if err := w.write(context.WithoutCancel(ctx), r); err != nil {
				log.Warn("a delivery's serial number was not saved, so it will ask again", "error", err)
			}
		}
	}
}
