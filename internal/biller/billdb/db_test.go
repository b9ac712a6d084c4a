package billdb

import (
	"context"
	"database/sql"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"iter"
	"math/big"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func openNew(t *testing.T, dsn string) *DB {
	db, err := Open(t.Context(), dsn)
	testkit.Check(t, err)
	t.Cleanup(func() { _ = db.Close() })
	return db
}

// day is the closing of the nth day, which is one window.
func day(n int) Closing {
	start := billingtest.Start.Add(time.Duration(n) * 24 * time.Hour)
	end := start.Add(24 * time.Hour)
	c := Closing{Windows: []Window{{Start: start, End: end}}, Saved: billing.Saved{From: end}}
	if n > 0 {
		c.After = start
	}
	return c
}

func TestANewFileIsClosedToOtherUsers(t *testing.T) {
	path := filepath.Join(t.TempDir(), "bills.db")
	openNew(t, path)
	for _, name := range []string{path, path + "-wal"} {
		if mode := testkit.Must(os.Stat(name)).Mode().Perm(); mode != 0o600 {
			t.Errorf("%s has mode %o", name, mode)
		}
	}
}

// A copy made by VACUUM INTO or .dump has a rollback journal, whose commits a power cut can undo.
func TestARestoredFileGetsItsLogBack(t *testing.T) {
	dir := t.TempDir()
	testkit.Must(openNew(t, filepath.Join(dir, "bills.db")).sql.ExecContext(t.Context(), "VACUUM INTO $1", filepath.Join(dir, "copy.db")))
	testDurability(t, filepath.Join(dir, "copy.db"))
}

func TestDatabases(t *testing.T) {
	billingtest.Databases(t, func(t *testing.T, fresh func() string) {
		t.Run("archived sandboxes come back in order, and few others with them", func(t *testing.T) { testArchive(t, openNew(t, fresh())) })
		t.Run("a newer version is refused", func(t *testing.T) {
			dsn := fresh()
			_, err := openNew(t, dsn).sql.ExecContext(t.Context(), "UPDATE biller SET version = 99")
			testkit.Check(t, err)
			if _, err := Open(t.Context(), dsn); err == nil || !strings.Contains(err.Error(), "format version 99") {
				t.Fatal(err)
			}
		})
		t.Run("rows come back, also through the view", func(t *testing.T) { testRows(t, openNew(t, fresh())) })
		t.Run("commits are durable", func(t *testing.T) { testDurability(t, fresh()) })
		if db := openNew(t, fresh()); db.dialect == postgres {
			t.Run("a frozen biller does not block its standby", func(t *testing.T) { testFrozenBiller(t, db) })
			t.Run("another encoding is refused", func(t *testing.T) {
				testkit.Must(db.sql.ExecContext(t.Context(), "CREATE DATABASE latin ENCODING 'LATIN1' TEMPLATE template0"))
				if _, err := Open(t.Context(), strings.Replace(fresh(), "/postgres?", "/latin?", 1)); err == nil || !strings.Contains(err.Error(), "LATIN1") {
					t.Fatal(err)
				}
			})
		}
	})
}

func testRows(t *testing.T, db *DB) {
	c, huge := day(0), new(big.Int).Lsh(big.NewInt(-3), 150)
	for i := range 12_000 { // more than one sheet
		row := billing.Row{
			Start: c.Windows[0].Start, End: c.Windows[0].End, Tenant: fmt.Sprintf("%05d \"\x00\\0é\n\x01\u2028😀\\u0000", i), Events: uint64(i),
			RunningUS: big.NewInt(int64(i)), VCPUMilliUS: huge, MemoryMiBUS: new(big.Int),
		}
		if i%3 == 0 {
			row.Values = map[string]*big.Int{"a\x00\"": huge, "b": big.NewInt(-1)}
		}
		c.Rows = append(c.Rows, row)
	}
	testkit.Check(t, db.Commit(t.Context(), c))
	testkit.Check(t, db.SetProvisional(t.Context(), c.Rows[:7]))
	testkit.Check(t, db.SetProvisional(t.Context(), c.Rows[5:]))
	same := func(name string, want []billing.Row, got iter.Seq2[billing.Row, error]) {
		for row, err := range got {
			if err != nil || len(want) == 0 || billingtest.Text([]billing.Row{row}) != billingtest.Text(want[:1]) {
				t.Fatalf("%s: with %d rows to go, got %+v: %v", name, len(want), row, err)
			}
			want = want[1:]
		}
		if len(want) > 0 {
			t.Errorf("%s: %d rows are missing", name, len(want))
		}
	}
	same("all", c.Rows, db.Rows(t.Context(), 0, 0))
	same("one tenant", c.Rows[11_111:11_112], db.TenantRows(t.Context(), c.Rows[11_111].Tenant, 0, 0))
	if open := testkit.Must(db.Provisional(t.Context())); len(open) != len(c.Rows)-5 || open[0].Tenant != c.Rows[5].Tenant {
		t.Errorf("%d provisional rows", len(open))
	}
	same("view", c.Rows, each(t.Context(), db.sql, "SELECT * FROM bills ORDER BY line", nil, func(rows *sql.Rows) (billing.Row, error) {
		r, line := billing.Row{RunningUS: new(big.Int), VCPUMilliUS: new(big.Int), MemoryMiBUS: new(big.Int)}, uint64(0)
		err := rows.Scan(&r.Start, &line, &r.End, &r.Tenant, &r.Events, asJSON{r.RunningUS}, asJSON{r.VCPUMilliUS}, asJSON{r.MemoryMiBUS}, asJSON{&r.Values})
		if r.Tenant = tenantUnescaper.Replace(r.Tenant); line != r.Events+1 {
			t.Fatalf("row %d is on line %d", r.Events, line)
		}
		return r, err
	}))
}

// Each day adds a record for some of the keys, which are all in one shard.
func testArchive(t *testing.T, db *DB) {
	const days, recordBytes = 30, 16 + 1 + 100
	r, keys, want := rand.New(rand.NewPCG(1, 1)), make([]billing.Key, 5000), map[billing.Key][]byte{}
	for i := range keys {
		binary.BigEndian.PutUint64(keys[i][1:], r.Uint64())
	}
	for n := range days {
		parcel := []byte{2}
		for _, i := range r.Perm(len(keys))[:1+r.IntN(1+n%3*2000)] {
			parcel = append(append(append(parcel, keys[i][:]...), 100, 1, byte(n)), make([]byte, 98)...)
			want[keys[i]] = append(want[keys[i]], byte(n))
		}
		c := day(n)
		c.Saved.Parcels = map[int][]byte{0: binary.BigEndian.AppendUint32(parcel, crc32.Checksum(parcel, crc32.MakeTable(crc32.Castagnoli)))}
		testkit.Check(t, db.Commit(t.Context(), c))
	}
	for _, some := range [][]billing.Key{keys, keys[:1], keys[1:2]} {
		got, read := map[billing.Key][]byte{}, 0
		testkit.Check(t, db.Recall(t.Context(), some, func(parcel []byte) error {
			for record := range slices.Chunk(parcel[1:len(parcel)-4], recordBytes) {
				got[billing.Key(record)] = append(got[billing.Key(record)], record[18])
			}
			read += len(parcel)
			return nil
		}))
		for _, key := range some {
			if !slices.Equal(got[key], want[key]) {
				t.Fatalf("key %x has records of days %v, want %v", key, got[key], want[key])
			}
		}
		if len(some) == 1 && read > 6*nodeBytes || len(some) > 1 && read < 32*nodeBytes {
			t.Errorf("%d keys took %d bytes", len(some), read)
		}
	}
}

func testDurability(t *testing.T, dsn string) {
	query, want := "SELECT journal_mode || synchronous FROM pragma_journal_mode, pragma_synchronous", "wal2"
	if strings.HasPrefix(dsn, "postgres:") {
		dsn, query, want = dsn+"&synchronous_commit=off", "SHOW synchronous_commit", "on"
	}
	var got string
	testkit.Check(t, openNew(t, dsn).transact(t.Context(), nil, func(tx *sql.Tx) error { return tx.QueryRow(query).Scan(&got) }))
	if got != want {
		t.Fatalf("%s: got %q, want %q", query, got, want)
	}
}

func testFrozenBiller(t *testing.T, standby *DB) {
	hasty := *postgres
	hasty.beginWrite = strings.Replace(hasty.beginWrite, "30s", "1s", 1)
	frozen := &DB{sql: standby.sql, dialect: &hasty}
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	err := frozen.transact(ctx, nil, func(tx *sql.Tx) error {
		_, err := tx.ExecContext(ctx, "UPDATE biller SET closed_through = 1")
		testkit.Check(t, err)
		testkit.Check(t, standby.Commit(ctx, day(0)))
		return nil
	})
	if err == nil {
		t.Fatal("the frozen biller committed too")
	}
}
