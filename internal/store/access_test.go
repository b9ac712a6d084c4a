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
	for name, role := range map[string]link.Role{"billing": link.Reader, "exporter": link.Reader, "archiver": link.Reader, "ops": link.Operator} {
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

func TestBug3322OnlyItsBillerSpeaksForADatabase(t *testing.T) {
	c := newCell(t, 3, store.Config{})
	for _, step := range []struct {
		why       string
		role      link.Role
		owner, id string
		refused   bool
	}{
		{"a biller of 0.5.0", link.Reader, "db-1", "a", false},
		{"the same after a restore", link.Reader, "db-1.2", "a", false},
		{"a second database's", link.Reader, "db-2", "b", false},
		{"the first once it is renewed", link.Biller, "db-1.2", "a", false},
		{"a dashboard", link.Reader, "db-1.2", "a", true},
		{"a dashboard, under another id", link.Reader, "db-1.2", "b", true},
		{"a dashboard, as an earlier owner", link.Reader, "db-1", "a", true},
		{"a dashboard, as a new database", link.Reader, "db-3", "c", true},
		{"the second database's, which is not yet renewed", link.Reader, "db-2", "b", false},
		{"an operator", link.Operator, "db-1.2", "a", false},
		{"a dashboard after the operator", link.Reader, "db-1.2", "a", true},
	} {
		network := c.net(step.role, "billing")
		for _, addr := range c.addrs { // two of which pass the request on
			call := func(d *cell.Database) (before cell.Testimony, err error) {
				testkit.Eventually(t, "a leader", func() bool {
					err = network.Call(t.Context(), addr, http.MethodPost, "/v1/databases", cell.WitnessRequest{Database: d}, &before)
					return err == nil || cell.CodeOf(err) == cell.Forbidden
				})
				return before, err
			}
			said := cell.Database{Owner: step.owner, ID: step.id, ClosedThrough: 1, Certified: true}
			if step.refused {
				said.ClosedThrough = 2
			}
			if _, err := call(&said); (err != nil) != step.refused {
				t.Fatalf("%s gets %v", step.why, err)
			}
			kept := testkit.Must(call(nil)).Databases
			if slices.ContainsFunc(kept, func(d cell.Database) bool { return d.ClosedThrough != 1 }) {
				t.Fatalf("after %s, the cell has %+v", step.why, kept)
			}
		}
	}
}

func TestBug3760ARunningBillerUsesItsNewRoleOnceItIsRefused(t *testing.T) {
	c := newCell(t, 1, store.Config{})
	leaderDir := c.tlsDir(link.Reader, "billing")
	tell := func(dir string) func() error {
		biller := testkit.Must(reader.Open(reader.Options{Replicas: c.addrs, TLSDir: dir}))
		t.Cleanup(func() { biller.Close() })
		return func() error {
			_, err := biller.Witness(testkit.Context(c), cell.WitnessRequest{Database: &cell.Database{Owner: "db-1", ID: "a"}})
			return err
		}
	}
	leader, standby := tell(leaderDir), tell(c.tlsDir(link.Biller, "billing"))
	c.check(leader())
	c.check(standby())
	if err := leader(); cell.CodeOf(err) != cell.Forbidden {
		t.Fatalf("a reader's certificate gets %v", err)
	}
	c.check(certs.Issue(c.ca, leaderDir, certs.Request{Role: link.Biller, Name: "billing", Valid: time.Hour}))
	testkit.Eventually(t, "the new certificate to be used", func() bool { return leader() == nil })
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
