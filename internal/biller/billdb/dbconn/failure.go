package dbconn

import (
	"database/sql/driver"
	"errors"
	"io"
	"net"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"
	sqlitedriver "modernc.org/sqlite"
	sqlitecodes "modernc.org/sqlite/lib"
)

// Interrupted reports whether an attempt to open reached a database that then failed it, as one that is restarting or
// busy does. Any other error may be a mistake in the settings.
func Interrupted(err error) bool {
	if failure, ok := errors.AsType[*pgconn.PgError](err); ok {
		// The classes for a lost connection, a transaction that lost to another, a lack of resources, and a shutdown or start.
		passes := func(class string) bool { return strings.HasPrefix(failure.Code, class) }
		return slices.ContainsFunc([]string{"08006", "40", "53", "55P03", "57"}, passes)
	}
	if failure, ok := errors.AsType[*sqlitedriver.Error](err); ok {
		const primary = 0xff
		return failure.Code()&primary == sqlitecodes.SQLITE_BUSY
	}
	if failure, ok := errors.AsType[*net.OpError](err); ok && (failure.Op == "read" || failure.Op == "write") {
		return true
	}
	if failure, ok := errors.AsType[*net.OpError](err); ok && failure.Op == "dial" {
		return false
	}
	lost := func(target error) bool { return errors.Is(err, target) }
	return pgconn.Timeout(err) || slices.ContainsFunc([]error{io.EOF, io.ErrUnexpectedEOF, driver.ErrBadConn, pgconn.ErrConnClosed, errStandby}, lost)
}
