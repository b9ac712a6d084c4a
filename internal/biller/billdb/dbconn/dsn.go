// Package dbconn reads the setting that names a billing database, and connects to PostgreSQL as libpq would.
// It knows nothing of the biller's tables.
package dbconn

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"regexp"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/larchpoint/plimsoll/internal/sys/link"
)

// No error in this file quotes a DSN, or a library's error about one: a DSN that does not parse
// may have its password anywhere.

var (
	postgresURL      = regexp.MustCompile(`^postgres(ql)?://`)
	postgresKeywords = regexp.MustCompile(`(^|\s)(host|hostaddr|port|dbname|user|password|service)\s*=`)
	// otherDSN is a mistyped URL or another driver's settings, which must not become a file's name.
	otherDSN = regexp.MustCompile(`(?i)://|^\s*postgres(ql)?(:|;?//)|^[^/]*:.*@|(^|[\s;?&])(host|server|password|pwd)\s*=`)
	// serverAddress is a server and a database with no scheme, such as db:5432/billing, or SQLite's own file: and :memory:.
	serverAddress = regexp.MustCompile(`^[^/]*[:@]|^(localhost|[\w-]+(\.[\w-]+)+)/[^/.]+$|^(localhost|\d+(\.\d+){3})$|\?\w+=`)
	// urlParts are a URL's authority, path, query and fragment.
	urlParts = regexp.MustCompile(`(?s)^\w+://([^/?#]*)([^?#]*)\??([^#]*)(.*)`)
	// mayHoldAt is a parameter whose value can have an @ of its own.
	mayHoldAt    = regexp.MustCompile(`^(user|password|dbname|host|application_name|options|role|search_path|passfile|service\w*|ssl\w+|krb\w+)=`)
	namesSSLMode = regexp.MustCompile(`(^|[\s?&])sslmode\s*=`)
	// otherSeparators is keywords with something other than spaces between them.
	otherSeparators = regexp.MustCompile(`(?i)[;,&]\s*(password|pwd)\s*=`)
)

var errUnparsable = errors.New("the PostgreSQL settings do not parse, and may hold a password, so they are not shown: " +
	"in a URL, percent-encode the password; between keywords put spaces, and quote a value that has one")

func isPostgres(dsn string) bool {
	return postgresURL.MatchString(dsn) || (postgresKeywords.MatchString(dsn) && !strings.Contains(strings.Fields(dsn)[0], "://"))
}

// IsFile reports whether dsn names a SQLite file.
func IsFile(dsn string) bool { return !isPostgres(dsn) }

// CheckDSN refuses what names no database that the biller can use.
func CheckDSN(dsn string) error {
	if isPostgres(dsn) {
		_, err := parsePostgres(dsn)
		return err
	}
	if dsn == "" || otherDSN.MatchString(dsn) {
		return errors.New("the billing database must be a file's path, a postgres:// URL, or PostgreSQL's keywords, as in host=… dbname=…")
	}
	if serverAddress.MatchString(dsn) && !strings.HasPrefix(dsn, "./") {
		return errors.New("the billing database looks like a server or a URL: write postgres://HOST:PORT/NAME, or a file's plain path, with ./ before an odd name")
	}
	return nil
}

// spillsPassword reports whether a URL's password has a bare delimiter, so that the rest of it would pass
// for a host, a name or a setting. The @ that should end it is then somewhere else.
func spillsPassword(dsn string) bool {
	parts := urlParts.FindStringSubmatch(dsn)
	if parts == nil {
		return false
	}
	stray := func(parameter string) bool {
		return strings.Contains(parameter, "@") && !mayHoldAt.MatchString(parameter)
	}
	return strings.Count(parts[1], "@") > 1 || strings.Contains(parts[2]+parts[4], "@") || slices.ContainsFunc(strings.Split(parts[3], "&"), stray)
}

func parsePostgres(dsn string) (*pgx.ConnConfig, error) {
	if spillsPassword(dsn) || (!postgresURL.MatchString(dsn) && otherSeparators.MatchString(dsn)) {
		return nil, errUnparsable
	}
	config, err := pgx.ParseConfig(dsn)
	if unreadable, ok := errors.AsType[*fs.PathError](err); ok {
		return nil, fmt.Errorf("a file in the PostgreSQL settings: %w", unreadable)
	}
	if err != nil {
		return nil, errUnparsable
	}
	for name := range config.RuntimeParams {
		if strings.ContainsAny(name, " \t") { // the second word of a password, which the server would quote back
			return nil, errUnparsable
		}
	}
	return config, applyLibpqSettings(config)
}

// Secured returns dsn such that every server off this machine is reached by verified TLS. It makes
// that the default, and refuses settings that ask for less.
func Secured(dsn string) (string, error) {
	if !isPostgres(dsn) {
		return dsn, CheckDSN(dsn)
	}
	config, err := parsePostgres(dsn)
	if err != nil {
		return "", err
	}
	exposed := exposedServer(config)
	switch {
	case exposed == "":
		return dsn, nil
	case namesSSLMode.MatchString(dsn) || os.Getenv("PGSSLMODE") != "":
		return "", fmt.Errorf("PostgreSQL at %s is not on loopback: set sslmode=verify-full, with sslrootcert for a private authority, or give --insecure", exposed)
	case !postgresURL.MatchString(dsn):
		return "sslmode=verify-full " + dsn, nil
	case strings.Contains(dsn, "?"):
		return strings.Replace(dsn, "?", "?sslmode=verify-full&", 1), nil
	}
	return dsn + "?sslmode=verify-full", nil
}

// exposedServer returns a host off this machine that might be used unverified, or "".
func exposedServer(config *pgx.ConnConfig) string {
	first := &pgconn.FallbackConfig{Host: config.Host, Port: config.Port, TLSConfig: config.TLSConfig}
	for _, server := range append([]*pgconn.FallbackConfig{first}, config.Fallbacks...) {
		network, _ := pgconn.NetworkAddress(server.Host, server.Port)
		if network != "unix" && !link.IsLoopback(server.Host) && !verifies(server.TLSConfig) {
			return server.Host
		}
	}
	return ""
}

// verifies reports whether config is that of verify-full, or of verify-ca with an authority given.
func verifies(config *tls.Config) bool {
	if config == nil {
		return false
	}
	return !config.InsecureSkipVerify || (config.VerifyPeerCertificate != nil && config.RootCAs != nil)
}
