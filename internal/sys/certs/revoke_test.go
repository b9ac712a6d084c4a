package certs

import (
	"crypto/x509"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/larchpoint/plimsoll/internal/sys/link"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func signIn(ca, dir string) error {
	if err := WriteRequest(dir, host); err != nil {
		return err
	}
	return Sign(ca, dir, filepath.Join(dir, RequestFile), host)
}

// revokeNew returns the directory of a key that was signed, and then revoked.
func revokeNew(t *testing.T, ca string) string {
	dir := t.TempDir()
	testkit.Check(t, signIn(ca, dir))
	testkit.Check(t, Revoke(ca, []*x509.Certificate{certificateIn(dir)}))
	return dir
}

func copyFile(t *testing.T, from, to, name string) {
	testkit.Check(t, os.WriteFile(filepath.Join(to, name), testkit.Must(os.ReadFile(filepath.Join(from, name))), 0o600))
}

// successor returns a new CA that also trusts the old one.
func successor(t *testing.T, old string) string {
	ca := newCA(t)
	path := filepath.Join(ca, link.CAFile)
	both := append(testkit.Must(os.ReadFile(path)), testkit.Must(os.ReadFile(filepath.Join(old, link.CAFile)))...)
	testkit.Check(t, os.WriteFile(path, both, 0o600))
	return ca
}

func wantRefusal(t *testing.T, err error, says string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), says) {
		t.Errorf("got %v, want a refusal with %q", err, says)
	}
}

// wantIssuedWith checks that both ways to issue hand out a list that has the certificates.
func wantIssuedWith(t *testing.T, ca string, before func(), revoked ...*x509.Certificate) {
	t.Helper()
	for _, issue := range []func(ca, dir string) error{signIn, func(ca, dir string) error { return Issue(ca, dir, host) }} {
		dir := t.TempDir()
		before()
		testkit.Check(t, issue(ca, dir))
		listed := link.RevokedBy(testkit.Must(link.ReadRevocations(dir))...)
		for i, cert := range revoked {
			if !listed.Has(cert) {
				t.Errorf("the new directory lacks revocation %d", i)
			}
		}
	}
}

func TestACAWhoseListIsLostOrOldStillHandsOutEveryRevocation(t *testing.T) {
	ca, backup := newCA(t), t.TempDir()
	first := certificateIn(revokeNew(t, ca))
	copyFile(t, ca, backup, link.RevokedFile)
	second := certificateIn(revokeNew(t, ca))
	wantIssuedWith(t, ca, func() { testkit.Check(t, os.Remove(filepath.Join(ca, link.RevokedFile))) }, first, second)
	wantIssuedWith(t, ca, func() { copyFile(t, backup, ca, link.RevokedFile) }, first, second)
}

func TestACAThatCannotListAnEarlierOnesRevocationIssuesNothing(t *testing.T) {
	old := newCA(t)
	stolen, ca := certificateIn(revokeNew(t, old)), successor(t, old)
	testkit.Check(t, os.CopyFS(filepath.Join(ca, revokedDir), os.DirFS(filepath.Join(old, revokedDir))))
	wantRefusal(t, Issue(ca, t.TempDir(), host), "lacks the revoked certificate")
	wantIssuedWith(t, ca, func() { copyFile(t, old, ca, link.RevokedFile) }, stolen)
}

func TestACAThatReplacesOneOfTheSecondReleaseSignsNoRevokedKey(t *testing.T) {
	old := newCA(t)
	stolen, ca := revokeNew(t, old), successor(t, old)
	cert := certificateIn(stolen)
	testkit.Check(t, os.RemoveAll(filepath.Join(old, revokedDir))) // which that release did not keep
	copyFile(t, old, ca, link.RevokedFile)
	wantRefusal(t, signIn(ca, stolen), "move that CA's directory")
	testkit.Check(t, os.Rename(old, filepath.Join(ca, "previous")))
	wantRefusal(t, signIn(ca, stolen), "revoked certificate")
	wantIssuedWith(t, ca, func() {}, cert)
}

func TestARevocationDuringAReplacementHoldsOnBothCAs(t *testing.T) {
	old := newCA(t)
	ca := successor(t, old)
	previous := filepath.Join(ca, "previous")
	testkit.Check(t, os.Rename(old, previous))
	testkit.Check(t, signIn(ca, t.TempDir()))

	stolen := revokeNew(t, previous)
	first := certificateIn(stolen)
	wantRefusal(t, signIn(ca, stolen), "revoked certificate")
	wantIssuedWith(t, ca, func() {}, first)

	renewed := t.TempDir() // one key, which both have signed
	testkit.Check(t, signIn(previous, renewed))
	byOld := certificateIn(renewed)
	testkit.Check(t, signIn(ca, renewed))
	testkit.Check(t, Revoke(ca, testkit.Must(IssuedTo(ca, link.Peer{Role: host.Role, Name: host.Name}))))
	wantIssuedWith(t, ca, func() {}, first, byOld, certificateIn(renewed))
}

func TestCommandsOnOneCARunSideBySide(t *testing.T) {
	testkit.Slow(t)
	ca := newCA(t)
	var revoked []*x509.Certificate
	for range 10 {
		revoked = append(revoked, certificateIn(revokeNew(t, ca)))
	}
	for range 8 {
		dir := t.TempDir()
		testkit.Check(t, Issue(ca, dir, host))
		revoked = append(revoked, certificateIn(dir))
	}
	testkit.Check(t, os.RemoveAll(filepath.Join(ca, revokedDir))) // as release 0.2 left it
	var running sync.WaitGroup
	for _, cert := range revoked[10:] {
		dir := t.TempDir()
		for _, command := range []func() error{func() error { return signIn(ca, dir) }, func() error { return Revoke(ca, []*x509.Certificate{cert}) }} {
			running.Go(func() {
				if err := command(); err != nil {
					t.Error(err)
				}
			})
		}
	}
	running.Wait()
	wantIssuedWith(t, ca, func() {}, revoked...)
}

func TestBug2090OnlyKeysAreClosedToOtherUsers(t *testing.T) {
	ca, dir := newCA(t), t.TempDir()
	testkit.Must(AddJoiningCA(ca))
	testkit.Check(t, os.Chmod(filepath.Join(ca, link.HostCAFile), 0o600)) // as release 0.4.0 left it
	signed := revokeNew(t, ca)
	testkit.Check(t, IssueSigner(ca, dir, nil))
	for _, dir := range []string{ca, signed, dir} {
		for _, path := range testkit.Must(filepath.Glob(dir + "/*.pem")) {
			want := os.FileMode(0o644)
			if strings.HasSuffix(path, "key.pem") {
				want = 0o600
			}
			if mode := testkit.Must(os.Stat(path)).Mode(); mode != want {
				t.Errorf("%s has the mode %v", path, mode)
			}
		}
	}
}

func TestBug2092ARebuiltListHasWhatEarlierJoiningCAsRevoked(t *testing.T) {
	for _, outside := range []bool{false, true} {
		ca := newCA(t)
		remove := func(name string) { testkit.Check(t, os.Remove(filepath.Join(ca, name))) }
		if outside {
			remove(CAKeyFile)
		}
		ids := []string{"first", "second"}
		for _, id := range ids {
			testkit.Must(AddJoiningCA(ca))
			testkit.Check(t, RevokeJoined(ca, id, TokenSerial(id)))
			remove(HostCAKeyFile)
		}
		remove(link.RevokedFile)
		if !outside {
			wantRefusal(t, Issue(ca, t.TempDir(), host), "only a joining CA can list")
		}
		signer := t.TempDir()
		testkit.Must(AddJoiningCA(ca))
		testkit.Check(t, IssueSigner(ca, signer, nil))
		for _, id := range ids {
			if !link.RevokedBy(testkit.Must(link.ReadRevocations(signer))...).HasJoined(TokenSerial(id)) {
				t.Errorf("with an outside CA: %v; the signer's list lacks the %s revocation", outside, id)
			}
		}
	}
}
