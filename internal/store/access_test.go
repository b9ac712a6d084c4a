package store_test

import (
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/store"
	"github.com/larchpoint/plimsoll/internal/sys/certs"
	"github.com/larchpoint/plimsoll/internal/sys/link"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
	"github.com/larchpoint/plimsoll/reader"
)

func TestBug2093OnlyAnOperatorOrItsOnlyBillerClosesACellToHosts(t *testing.T) {
	c := newCell(t, 1, store.Config{})
	ctx, as := testkit.Context(c), map[string]*reader.Client{}
	for name, role := range map[string]link.Role{"billing": link.Biller, "exporter": link.Biller, "archiver": link.Biller, "ops": link.Operator} {
		as[name] = testkit.Must(reader.Open(reader.Options{Replicas: c.addrs, TLSDir: c.tlsDir(role, name)}))
		defer as[name].Close()
	}
	refused := func(name, why string) {
		t.Helper()
		if err := as[name].MarkDropped(ctx, name); cell.CodeOf(err) != cell.Forbidden || !strings.Contains(err.Error(), why) {
			t.Fatalf("%s gets %v, want a refusal with %q", name, err, why)
		}
	}
	const closed = event.Time(1_000_000)
	refused("exporter", "no closed window")
	c.check(as["archiver"].RegisterClosed(ctx, cell.OwnedName("archiver", cell.ArchiveOwner), cell.Cursor{}, closed))
	refused("archiver", "no closed window")
	c.check(as["billing"].Register(ctx, "billing", cell.Cursor{}))
	refused("billing", "no closed window")
	c.check(as["exporter"].RegisterClosed(ctx, "exporter", cell.Cursor{}, closed))
	refused("exporter", "billing may still bill")

	c.check(as["billing"].RegisterClosed(ctx, "billing", cell.Cursor{}, closed))
	refused("billing", "exporter may still bill")
	c.check(as["ops"].MarkDropped(ctx, "billing"))
	c.check(as["billing"].MarkDropped(ctx, "billing"))

	c.check(c.operator.Call(ctx, http.MethodDelete, "/v1/cell/dropped", nil, nil))
	c.check(as["exporter"].Unregister(ctx, "exporter"))
	refused("billing", "never had a host")
	c.check(c.host("h", "").Retire(ctx))
	c.check(as["billing"].MarkDropped(ctx, "billing"))
}

// Bug 5051 is the same, in a cell that has yet to hear its biller.
func TestBug3322OnlyABillerOrAnOperatorSpeaksForADatabase(t *testing.T) {
	c := newCell(t, 3, store.Config{})
	operator := c.net(link.Operator, "ops")
	for _, role := range []link.Role{link.Reader, link.Biller, link.Reader, link.Operator, link.Reader} {
		network, refused := c.net(role, "billing"), role == link.Reader
		for _, addr := range c.addrs { // two of which pass the request on
			call := func(as *link.Net, d *cell.Database) (before cell.Testimony, err error) {
				testkit.Eventually(t, "a leader", func() bool {
					err = as.Call(t.Context(), addr, http.MethodPost, "/v1/databases", cell.WitnessRequest{Database: d}, &before)
					return err == nil || cell.CodeOf(err) == cell.Forbidden
				})
				return before, err
			}
			said := cell.Database{Owner: "db-0123abcd", ID: "a", ClosedThrough: 1}
			if refused {
				said.ClosedThrough = 2
			}
			if _, err := call(network, &said); (err != nil) != refused {
				t.Fatalf("a %s gets %v", role, err)
			}
			kept := testkit.Must(call(operator, nil)).Databases
			if slices.ContainsFunc(kept, func(d cell.Database) bool { return d.ClosedThrough != 1 }) {
				t.Fatalf("after a %s, the cell has %+v", role, kept)
			}
		}
	}
}

func TestBug5052AReaderNeitherDropsACellNorTouchesADatabasesPosition(t *testing.T) {
	c := newCell(t, 1, store.Config{})
	ctx, position := testkit.Context(c), cell.OwnedName("billing", "db-0123abcd")
	open := func(role link.Role) *reader.Client {
		client := testkit.Must(reader.Open(reader.Options{Replicas: c.addrs, TLSDir: c.tlsDir(role, "billing")}))
		t.Cleanup(func() { client.Close() })
		return client
	}
	namesake, biller := open(link.Reader), open(link.Biller)
	refused := func(what string, err error) {
		t.Helper()
		if cell.CodeOf(err) != cell.Forbidden {
			t.Errorf("a reader that %s gets %v", what, err)
		}
	}
	c.check(c.host("h", "").Retire(ctx))
	refused("registers as a database", namesake.RegisterClosed(ctx, position, cell.Cursor{}, 1))
	c.check(biller.RegisterClosed(ctx, position, cell.Cursor{}, 1))
	refused("drops the cell", namesake.MarkDropped(ctx, "billing"))
	refused("moves the position", namesake.RegisterClosed(ctx, position, c.watermark().Cursor, 2))
	refused("removes the position", namesake.Unregister(ctx, position))
	c.check(biller.MarkDropped(ctx, "billing"))
}

func TestBug3760ARunningBillerUsesItsNewRoleOnceItIsRefused(t *testing.T) {
	c := newCell(t, 1, store.Config{})
	dir := c.tlsDir(link.Reader, "billing")
	biller := testkit.Must(reader.Open(reader.Options{Replicas: c.addrs, TLSDir: dir}))
	defer biller.Close()
	tell := func() error {
		_, err := biller.Witness(testkit.Context(c), cell.WitnessRequest{Database: &cell.Database{Owner: "db-1", ID: "a"}})
		return err
	}
	if err := tell(); cell.CodeOf(err) != cell.Forbidden {
		t.Fatalf("a reader's certificate gets %v", err)
	}
	c.check(certs.Issue(c.ca, dir, certs.Request{Role: link.Biller, Name: "billing", Valid: time.Hour}))
	testkit.Eventually(t, "the new certificate to be used", func() bool { return tell() == nil })
}

func TestBug2090AReplicaWhoseRevocationsDoNotLoadSaysSo(t *testing.T) {
	c := newCell(t, 1, store.Config{})
	dir := c.tlsDir(link.Replica, "replica")
	c.stops[0]()
	c.configs[0].Net = testkit.Must(link.New(link.Options{TLSDir: dir}))
	c.start(0)
	operator, list := c.net(link.Operator, "ops"), filepath.Join(dir, link.RevokedFile)
	ready := func() error { return operator.Call(t.Context(), c.addrs[0], http.MethodGet, "/readyz", nil, nil) }
	testkit.Retry(t, ready)

	c.check(os.WriteFile(list, []byte("-----BEGIN X509 CRL-----\nMIH"), 0o600))
	testkit.Eventually(t, "/readyz to name the list", func() bool {
		err := ready()
		return err != nil && strings.Contains(err.Error(), "crl.pem is cut short")
	})
	var status cell.Status
	if c.get("/v1/status", &status); !strings.Contains(status.Detail, "crl.pem is cut short") {
		t.Errorf("the status says %q", status.Detail)
	}
	c.check(os.Remove(list))
	testkit.Retry(t, ready)
}

func TestBug2090ALeaderWhoseRevocationsDoNotLoadServesNobodyAndTheCellGoesOn(t *testing.T) {
	c := newCell(t, 3, store.Config{})
	host, revoked := c.host("h", ""), c.net(link.Reader, "leaver")
	var status cell.Status
	testkit.Eventually(t, "a leader", func() bool {
		c.get("/v1/status", &status)
		return status.Leader != ""
	})
	read := func() error {
		return revoked.Call(t.Context(), status.Leader, http.MethodGet, "/v1/watermark", nil, nil)
	}
	testkit.Retry(t, read)

	list := filepath.Join(c.tlsDirs[slices.Index(c.addrs, status.Leader)], link.RevokedFile)
	c.check(os.WriteFile(list, []byte("-----BEGIN X509 CRL-----\nMIH"), 0o600))
	testkit.Eventually(t, "a refusal that names the list", func() bool {
		err := read()
		return cell.CodeOf(err) == cell.Unavailable && strings.Contains(err.Error(), "crl.pem is cut short")
	})
	c.sealed(c.save(c.host("new", ""), 1, 1))
	c.sealed(c.save(host, 1, 1))

	c.check(os.Remove(list))
	testkit.Retry(t, read)
}
