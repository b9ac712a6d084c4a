package certs

import (
	"crypto/x509"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/sys/link"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

var host = Request{Role: link.Host, Name: "h", Valid: time.Hour}

func newCA(t *testing.T) string {
	ca := t.TempDir()
	testkit.Check(t, NewCA(ca, time.Hour))
	return ca
}

func certificateIn(dir string) *x509.Certificate {
	return testkit.Must(Read(filepath.Join(dir, link.CertFile)))
}

func TestARevokedKeyIsNeverSignedAgain(t *testing.T) {
	testkit.Slow(t)
	for _, lost := range []string{"nothing", revokedDir, issuedDir, link.RevokedFile} {
		ca, stolen, fresh := newCA(t), t.TempDir(), t.TempDir()
		sign := func(dir string, req Request) error {
			testkit.Check(t, WriteRequest(dir, req))
			return Sign(ca, dir, filepath.Join(dir, RequestFile), req)
		}
		testkit.Check(t, sign(stolen, host))
		testkit.Check(t, Revoke(ca, []*x509.Certificate{certificateIn(stolen)}))
		testkit.Check(t, os.RemoveAll(filepath.Join(ca, lost)))
		for _, req := range []Request{host, {Role: link.Reader, Name: "other", Valid: time.Hour}} {
			if err := sign(stolen, req); err == nil || !strings.Contains(err.Error(), "revoked certificate") {
				t.Errorf("without %s, signing for %s: %v", lost, req.Name, err)
			}
		}
		testkit.Check(t, sign(fresh, host))
		testkit.Check(t, Revoke(ca, []*x509.Certificate{certificateIn(fresh)}))
		if listed := link.RevokedBy(testkit.Must(link.ReadRevocations(ca))...); len(listed) != 2 {
			t.Errorf("without %s, the next list has %d certificates", lost, len(listed))
		}
	}
}

func TestARenewalThatFailsLeavesTheOldPair(t *testing.T) {
	ca, dir := newCA(t), t.TempDir()
	testkit.Check(t, Issue(ca, dir, host))
	old := certificateIn(dir)
	for _, name := range []string{link.CAFile, link.PreviousKeyFile, link.KeyFile, link.CertFile} {
		obstacle := filepath.Join(dir, name+".tmp")
		testkit.Check(t, os.Mkdir(obstacle, 0o700))
		if Issue(ca, dir, host) == nil {
			t.Fatalf("%s was written all the same", name)
		}
		if pair, err := link.LoadPairFrom(dir, link.CertFile, link.KeyFile); err != nil || !pair.Leaf.Equal(old) {
			t.Errorf("after a failure on %s: %v", name, err)
		}
		testkit.Check(t, os.Remove(obstacle))
	}
}

func TestARenewalThatIsKilledLeavesAPairAndCanBeRepeated(t *testing.T) {
	ca, dir := newCA(t), t.TempDir()
	testkit.Check(t, Issue(ca, dir, host))
	old := certificateIn(dir)
	testkit.Check(t, os.Rename(filepath.Join(dir, link.KeyFile), filepath.Join(dir, link.PreviousKeyFile)))
	testkit.Check(t, writeKey(filepath.Join(dir, link.KeyFile), testkit.Must(newKey())))
	testkit.Must(link.New(link.Options{TLSDir: dir}))
	testkit.Check(t, Issue(ca, dir, host))
	if testkit.Must(link.LoadPairFrom(dir, link.CertFile, link.KeyFile)).Leaf.Equal(old) {
		t.Error("it was not renewed")
	}
	if _, err := os.Stat(filepath.Join(dir, link.PreviousKeyFile)); err == nil {
		t.Error("the old key was left")
	}
}
