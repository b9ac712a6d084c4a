package billingtest

import (
	"bytes"
	"compress/gzip"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
)

// Thaw fills an empty database from a frozen one: name.db.gz for SQLite, or the dump name.sql.gz for
// PostgreSQL. It returns that file's name without .gz.
func Thaw(t testing.TB, name, dsn string) string {
	t.Helper()
	if !strings.HasPrefix(dsn, "postgres:") {
		must(t, os.MkdirAll(filepath.Dir(dsn), 0o700))
		must(t, os.WriteFile(dsn, unzip(t, name+".db.gz"), 0o600))
		return name + ".db"
	}
	conn, err := pgx.Connect(t.Context(), dsn)
	must(t, err)
	defer func() { _ = conn.Close(t.Context()) }()
	_, err = conn.Exec(t.Context(), string(unzip(t, name+".sql.gz")))
	must(t, err)
	return name + ".sql"
}

func unzip(t testing.TB, path string) []byte {
	packed, err := os.ReadFile(path)
	must(t, err)
	r, err := gzip.NewReader(bytes.NewReader(packed))
	must(t, err)
	content, err := io.ReadAll(r)
	must(t, err)
	return content
}
