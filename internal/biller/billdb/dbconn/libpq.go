package dbconn

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"strconv"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sys/unix"
)

// The driver knows only some of libpq's settings. It sends the others to the server, which refuses
// them, and it ignores their variables. Each of those is honoured here, or refused by name.

// libpqSettings takes settings out of those that the driver would send to the server.
type libpqSettings map[string]string

// take returns a setting, or else its variable, if it has one.
func (s libpqSettings) take(name, variable string) string {
	value, given := s[name]
	delete(s, name)
	if given {
		return value
	}
	return os.Getenv(variable)
}

// unsupportedSettings are accepted only with values that ask for what the driver does anyway.
var unsupportedSettings = []struct {
	name, variable string
	harmless       []string
	instead        string
}{
	{"hostaddr", "PGHOSTADDR", nil, "give the address as host"},
	{"gssencmode", "PGGSSENCMODE", []string{"disable", "prefer"}, "use TLS"},
	{"gssdelegation", "PGGSSDELEGATION", []string{"0"}, "leave it out"},
	{"gsslib", "PGGSSLIB", []string{"gssapi"}, "leave it out"},
	{"requiressl", "PGREQUIRESSL", []string{"0"}, "use sslmode"},
	{"ssl", "", nil, "use sslmode"},
	{"sslcompression", "PGSSLCOMPRESSION", []string{"0"}, "leave it out"},
	{"sslkeylogfile", "", nil, "leave it out"},
	{"requirepeer", "PGREQUIREPEER", nil, "keep the socket in a directory that only the server can write"},
	{"load_balance_hosts", "PGLOADBALANCEHOSTS", []string{"disable"}, "leave it out, and the hosts are tried in order"},
	{"replication", "", []string{"0", "false", "no", "off"}, "leave it out"},
	{"scram_client_key", "", nil, "use a password"},
	{"scram_server_key", "", nil, "use a password"},
	{"oauth_issuer", "", nil, "use a password or a certificate"},
	{"oauth_client_id", "", nil, "use a password or a certificate"},
	{"oauth_client_secret", "", nil, "use a password or a certificate"},
	{"oauth_scope", "", nil, "use a password or a certificate"},
}

// applyLibpqSettings completes a configuration that the driver has parsed. No error quotes a value.
func applyLibpqSettings(config *pgx.ConnConfig) error {
	settings := libpqSettings(config.RuntimeParams)
	for _, s := range unsupportedSettings {
		_, inDSN := settings[s.name]
		if value := settings.take(s.name, s.variable); value == "" || slices.Contains(s.harmless, value) {
			continue
		}
		if inDSN {
			return fmt.Errorf("the PostgreSQL setting %s is not supported as given: %s", s.name, s.instead)
		}
		return fmt.Errorf("the variable %s, for the PostgreSQL setting %s, is not supported as given: %s", s.variable, s.name, s.instead)
	}
	if name := settings.take("fallback_application_name", ""); name != "" && settings["application_name"] == "" {
		settings["application_name"] = name
	}
	dialer, err := settings.dialer()
	if err != nil {
		return err
	}
	config.DialFunc = dialer.DialContext // the driver limits each attempt by connect_timeout
	return settings.applyToTLS(config)
}

// dialer honours the settings of TCP. As in libpq, zero leaves a setting at its default.
func (s libpqSettings) dialer() (*net.Dialer, error) {
	var failures []error
	number := func(name string, otherwise int) int {
		text := s.take(name, "")
		if text == "" {
			return otherwise
		}
		n, err := strconv.ParseInt(text, 10, 32)
		if err != nil {
			failures = append(failures, fmt.Errorf("the PostgreSQL setting %s must be a whole number", name))
		}
		return int(n)
	}
	dialer := &net.Dialer{KeepAlive: -1, KeepAliveConfig: net.KeepAliveConfig{
		Enable:   number("keepalives", 1) != 0,
		Idle:     time.Duration(number("keepalives_idle", 0)) * time.Second,
		Interval: time.Duration(number("keepalives_interval", 0)) * time.Second,
		Count:    number("keepalives_count", 0),
	}}
	milliseconds := number("tcp_user_timeout", 0)
	dialer.Control = func(network, _ string, raw syscall.RawConn) (err error) {
		if milliseconds <= 0 || network == "unix" {
			return nil
		}
		controlErr := raw.Control(func(fd uintptr) {
			err = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, milliseconds)
		})
		return errors.Join(controlErr, err)
	}
	return dialer, errors.Join(failures...)
}

var tlsVersions = map[string]uint16{"": 0, "TLSv1": tls.VersionTLS10, "TLSv1.1": tls.VersionTLS11, "TLSv1.2": tls.VersionTLS12, "TLSv1.3": tls.VersionTLS13}

func (s libpqSettings) tlsVersion(name, variable string) (uint16, error) {
	version, known := tlsVersions[s.take(name, variable)]
	if !known {
		return 0, fmt.Errorf("the PostgreSQL setting %s (%s) must be TLSv1.2 or TLSv1.3", name, variable)
	}
	return version, nil
}

// applyToTLS honours the versions of TLS and the revocation lists, for every server.
func (s libpqSettings) applyToTLS(config *pgx.ConnConfig) error {
	least, err := s.tlsVersion("ssl_min_protocol_version", "PGSSLMINPROTOCOLVERSION")
	if err != nil {
		return err
	}
	most, err := s.tlsVersion("ssl_max_protocol_version", "PGSSLMAXPROTOCOLVERSION")
	if err != nil {
		return err
	}
	lists := revocationLists{file: s.take("sslcrl", "PGSSLCRL"), dir: s.take("sslcrldir", "PGSSLCRLDIR")}
	configs := []*tls.Config{config.TLSConfig}
	for _, fallback := range config.Fallbacks {
		configs = append(configs, fallback.TLSConfig)
	}
	configs = slices.DeleteFunc(configs, func(c *tls.Config) bool { return c == nil })
	if len(configs) == 0 {
		return nil
	}
	for _, c := range configs {
		c.MinVersion, c.MaxVersion, c.VerifyConnection = least, most, lists.verify
	}
	_, err = lists.read()
	return err
}
