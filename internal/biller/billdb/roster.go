package billdb

import (
	"context"
	"database/sql"
	"encoding/json"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"time"
)

// Each running biller keeps an entry in a roster, and renews it several times a second. A standby learns
// from the roster that the biller which commits has stopped, and that biller learns which files a standby needs.
// The roster guards nothing: only the swap of the head, in Session.commit, keeps two billers from both committing.

// Presence is a biller's entry in the roster.
type Presence struct {
	Name      string        // of its Session
	RenewedAt time.Time     // by the database's clock
	Age       time.Duration // since then, by the same clock
	Files     []int64       // that it needs kept
}

// AtWork follows a biller's name in a second entry, which package vigil describes.
const AtWork = " works"

// Roster lists the billers of a database. No method waits for a biller that has frozen.
type Roster interface {
	Renew(ctx context.Context, name string, files []int64) error
	Remove(ctx context.Context, name string) error
	List(ctx context.Context) ([]Presence, error)
}

// Roster returns the database's.
func (db *DB) Roster() Roster {
	if db.dialect == postgres {
		return tableRoster{db.sql}
	}
	return fileRoster(db.file.Beside("biller-"))
}

// tableRoster is PostgreSQL's. A biller that freezes in a request can hold a lock only on one entry, and nobody waits for that.
type tableRoster struct{ pool *sql.DB }

// Renew does not wait for the server's disk, which a checkpoint may keep busy.
func (r tableRoster) Renew(ctx context.Context, name string, files []int64) error {
	const renew = `INSERT INTO running_billers SELECT $1, clock_timestamp(), $2 FROM set_config('synchronous_commit', 'off', true)
		ON CONFLICT (name) DO UPDATE SET renewed_at = excluded.renewed_at, files = excluded.files`
	_, err := r.pool.ExecContext(ctx, renew, name, jsonText(files))
	return err
}

func (r tableRoster) Remove(ctx context.Context, name string) error {
	const remove = "DELETE FROM running_billers WHERE name IN (SELECT name FROM running_billers WHERE name = $1 FOR UPDATE SKIP LOCKED)"
	_, err := r.pool.ExecContext(ctx, remove, name)
	return err
}

func (r tableRoster) List(ctx context.Context) ([]Presence, error) {
	const list = "SELECT name, renewed_at, CAST(extract(epoch FROM clock_timestamp() - renewed_at) * 1e9 AS BIGINT), files FROM running_billers"
	return all(ctx, r.pool, list, nil, func(rows *sql.Rows) (p Presence, err error) {
		err = rows.Scan(&p.Name, &p.RenewedAt, &p.Age, asJSON{&p.Files})
		return p, err
	})
}

// fileRoster is SQLite's: a small file for each biller, whose path has this prefix. SQLite has one lock for all
// writers, so a standby that froze while it wrote to a table would stop the bills.
type fileRoster string

// writerInPath matches what newWriter returns, with or without AtWork, as it is in a path.
var writerInPath = regexp.MustCompile(`^\d+-[A-Z2-7]{26,}(-works)?$`)

func (r fileRoster) path(name string) string { return string(r) + strings.ReplaceAll(name, " ", "-") }

// Renew touches the file if it has the same list, since rewriting a file can wait for the disk.
func (r fileRoster) Renew(_ context.Context, name string, files []int64) error {
	if old, err := os.ReadFile(r.path(name)); err == nil && string(old) == jsonText(files) {
		return os.Chtimes(r.path(name), time.Time{}, time.Now())
	}
	return os.WriteFile(r.path(name), []byte(jsonText(files)), 0o640)
}

func (r fileRoster) Remove(_ context.Context, name string) error { return os.Remove(r.path(name)) }

func (r fileRoster) List(context.Context) (present []Presence, err error) {
	dir, prefix := filepath.Split(string(r))
	entries, err := os.ReadDir(dir)
	for _, entry := range entries {
		name, isBiller := strings.CutPrefix(entry.Name(), prefix)
		if !isBiller || !writerInPath.MatchString(name) {
			continue
		}
		info, err := entry.Info()
		if err != nil {
			continue // its biller has just left
		}
		p := Presence{Name: strings.ReplaceAll(name, "-", " "), RenewedAt: info.ModTime(), Age: time.Since(info.ModTime())}
		text, _ := os.ReadFile(dir + entry.Name())
		_ = json.Unmarshal(text, &p.Files) // it may be being rewritten, and Session.Follow notices a file that is swept for that
		present = append(present, p)
	}
	return present, err
}
