package link_test

import (
	"strings"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/sys/certs"
	"github.com/larchpoint/plimsoll/internal/sys/link"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestAKeptTimeThatDiffersExcusesOnlyACertificatesDates(t *testing.T) {
	ca, stranger := newCA(t), newCA(t)
	end := func(ca string, role link.Role, name, addr string, valid, keptAgo time.Duration) *link.Net {
		dir := t.TempDir()
		testkit.Check(t, certs.Issue(ca, dir, certs.Request{Role: role, Name: name, Addrs: []string{addr}, Valid: valid}))
		if name == "revoker" {
			put(t, dir, link.RevokedFile, revoke(t, ca, link.Host, "revoked"))
		}
		n := testkit.Must(link.New(link.Options{TLSDir: dir}))
		n.NoteTime(event.TimeOf(time.Now().Add(-keptAgo)))
		return n
	}
	const here, expired, hour, year = "127.0.0.1", time.Nanosecond, time.Hour, 365 * 24 * time.Hour
	replica := func(valid, keptAgo time.Duration) *link.Net { return end(ca, link.Replica, "r", here, valid, keptAgo) }
	host := func(valid, keptAgo time.Duration) *link.Net { return end(ca, link.Host, "h", here, valid, keptAgo) }
	revoked := end(ca, link.Host, "revoked", here, hour, hour)
	for name, c := range map[string]struct{ server, client *link.Net }{
		"in: by the kept times":         {replica(expired, hour), host(expired, hour)},
		"in: by the wall clocks":        {replica(hour, year), host(hour, year)},
		"out: an expired client":        {replica(hour, -hour), host(expired, hour)},
		"out: an expired server":        {replica(expired, hour), host(hour, -hour)},
		"out: a server of another name": {end(ca, link.Replica, "r", "127.0.0.2", hour, hour), host(hour, hour)},
		"out: a server of another role": {host(hour, hour), host(hour, hour)},
		"out: a server of another CA":   {trusting(t, stranger, ca, link.Replica), host(hour, hour)},
		"out: a client of another CA":   {replica(hour, hour), trusting(t, stranger, ca, link.Host)},
		"out: a revoked client":         {end(ca, link.Replica, "revoker", here, hour, hour), revoked},
	} {
		conn, err := c.client.Dial(t.Context(), serve(t, c.server, whoMux()), "echo")
		if (err == nil) != strings.HasPrefix(name, "in") {
			t.Errorf("%s: %v", name, err)
		}
		if err == nil {
			_ = conn.Close()
		}
	}
}

// trusting has a certificate of one CA, and trusts another as well.
func trusting(t *testing.T, own, other string, role link.Role) *link.Net {
	dir := t.TempDir()
	issue(t, own, dir, role, "s")
	put(t, dir, link.CAFile, append(testkit.Must(link.ReadPEM(own+"/"+link.CAFile)), testkit.Must(link.ReadPEM(other+"/"+link.CAFile))...))
	return testkit.Must(link.New(link.Options{TLSDir: dir}))
}
