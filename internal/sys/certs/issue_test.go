package certs

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/larchpoint/plimsoll/internal/sys/link"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func issueAtOnce(caDir string, count int, dirOf func(int) string) error {
	var issuers errgroup.Group
	issuers.SetLimit(64)
	for i := range count {
		issuers.Go(func() error {
			return Issue(caDir, dirOf(i), Request{Role: link.Host, Name: fmt.Sprint("h", i), Valid: time.Hour})
		})
	}
	return issuers.Wait()
}

func TestIssuingDoesNotWaitForTheCAsLock(t *testing.T) {
	caDir, out := t.TempDir(), t.TempDir()
	testkit.Check(t, NewCA(caDir, time.Hour))
	defer testkit.Must(awaitLock(caDir)).Close()
	done := make(chan error, 1)
	go func() { done <- issueAtOnce(caDir, 4, func(i int) string { return filepath.Join(out, fmt.Sprint(i)) }) }()
	select {
	case err := <-done:
		testkit.Check(t, err)
	case <-time.After(testkit.Patience):
		t.Fatal("the issuers are waiting")
	}
}

func TestIssuersOfOneDirectoryLeaveAPairThatMatches(t *testing.T) {
	caDir, dir := t.TempDir(), t.TempDir()
	testkit.Check(t, NewCA(caDir, time.Hour))
	testkit.Check(t, issueAtOnce(caDir, 16, func(int) string { return dir }))
	testkit.Must(link.LoadPairFrom(dir, link.CertFile, link.KeyFile))
	if files, issued := testkit.Must(os.ReadDir(dir)), testkit.Must(records([]string{caDir}, issuedDir)); len(files) != 3 || len(issued) != 16 {
		t.Fatalf("%d certificates are on record, and the directory has %v", len(issued), files)
	}
}

// Run it with -benchtime 12000x for a large fleet.
func BenchmarkIssueAtOnce(b *testing.B) {
	caDir, out := b.TempDir(), b.TempDir()
	testkit.Check(b, NewCA(caDir, time.Hour))
	b.ResetTimer()
	testkit.Check(b, issueAtOnce(caDir, b.N, func(i int) string { return filepath.Join(out, fmt.Sprint(i)) }))
}

func TestABillersCertificateIsAlsoThatOfTheReaderOfItsName(t *testing.T) {
	ca, old, renewed := t.TempDir(), t.TempDir(), t.TempDir()
	reader, biller := Request{Role: link.Reader, Name: "billing", Valid: time.Hour}, Request{Role: link.Biller, Name: "billing", Valid: time.Hour}
	testkit.Check(t, NewCA(ca, time.Hour))
	testkit.Check(t, Issue(ca, old, reader))
	testkit.Check(t, WriteRequest(renewed, biller))
	if Sign(ca, renewed, filepath.Join(renewed, RequestFile), reader) == nil {
		t.Error("a biller's request was signed for a reader")
	}
	testkit.Check(t, Sign(ca, renewed, filepath.Join(renewed, RequestFile), biller))
	for dir, bills := range map[string]bool{old: false, renewed: true} {
		peer := link.PeerOfCertificate(testkit.Must(Read(filepath.Join(dir, link.CertFile))))
		if peer.Role != link.Reader || peer.Is(link.Biller) != bills {
			t.Errorf("the certificate is for %+v", peer)
		}
		if revocable := testkit.Must(IssuedTo(ca, peer)); len(revocable) != 2 {
			t.Errorf("revoking %v would revoke %d certificates", peer, len(revocable))
		}
	}
}
