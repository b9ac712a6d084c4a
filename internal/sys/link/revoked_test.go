package link_test

import (
	"bytes"
	"crypto/tls"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/sys/certs"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
	"github.com/larchpoint/plimsoll/internal/sys/link"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// revoke returns the CA's list.
func revoke(t *testing.T, ca string, role link.Role, name string) []byte {
	testkit.Check(t, certs.Revoke(ca, testkit.Must(certs.IssuedTo(ca, link.Peer{Role: role, Name: name}))))
	return testkit.Must(os.ReadFile(filepath.Join(ca, link.RevokedFile)))
}

// put removes the file if text is nil.
func put(t *testing.T, dir, name string, text []byte) {
	if text == nil {
		testkit.Check(t, os.Remove(filepath.Join(dir, name)))
	} else {
		testkit.Check(t, disk.Replace(disk.OS{}, filepath.Join(dir, name), text))
	}
}

func awaitClose(t *testing.T, what string, conn *link.Conn) {
	_ = conn.SetReadDeadline(time.Now().Add(15 * time.Second)) // which fails if it has closed already
	if _, err := conn.RecvBytes(nil); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("%s is still open", what)
	}
}

func TestARevokedClientLosesEveryConnection(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	ca, dir, own := newCA(t), t.TempDir(), t.TempDir()
	addr := serve(t, issue(t, ca, dir, link.Replica, "a"), whoMux())
	issue(t, ca, own, link.Operator, "former")
	config := &tls.Config{Certificates: []tls.Certificate{testkit.Must(link.LoadPair(own))}, InsecureSkipVerify: true}
	silent, offering := testkit.Must(tls.Dial("tcp", addr, config)), testkit.Must(tls.Dial("tcp", addr, config))
	defer silent.Close()
	defer offering.Close()
	const request = "GET /who HTTP/1.1\r\nHost: a\r\nUpgrade: h2c\r\n\r\n"
	testkit.Must(fmt.Fprint(offering, request))
	testkit.Must(offering.Read(make([]byte, 1)))
	put(t, dir, link.KeyFile, []byte("a renewal that is half made"))
	put(t, dir, link.RevokedFile, revoke(t, ca, link.Operator, "former"))

	testkit.Check(t, offering.SetDeadline(time.Now().Add(15*time.Second)))
	if _, err := io.ReadAll(offering); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Error("a connection that offered an upgrade is still open")
	}
	time.Sleep(time.Second) // for the rest of that review
	_, _ = fmt.Fprint(silent, request)
	if n, _ := silent.Read(make([]byte, 1)); n > 0 {
		t.Error("a connection that had kept silent was answered")
	}
}

func TestAClientLeavesAServerThatItNoLongerTrusts(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	ca, dir := newCA(t), t.TempDir()
	host := issue(t, ca, dir, link.Host, "h")
	a, b := serve(t, issue(t, ca, t.TempDir(), link.Replica, "a"), whoMux()), serve(t, issue(t, ca, t.TempDir(), link.Replica, "b"), whoMux())
	plain, wide := testkit.Must(host.Dial(t.Context(), a, "echo")), testkit.Must(link.DialStriped(host, t.Context(), a, "echo"))
	other := testkit.Must(host.Dial(t.Context(), b, "echo"))
	if status := statusOf(t, host, a, "/who", http.Header{}); status == 0 {
		t.Fatal("no reply")
	}
	put(t, dir, link.RevokedFile, revoke(t, ca, link.Replica, "a"))
	awaitClose(t, "a stream to a revoked replica", plain)
	awaitClose(t, "a wide stream to a revoked replica", wide)
	testkit.Eventually(t, "the idle connection to close", func() bool { return statusOf(t, host, a, "/who", http.Header{}) == 0 })

	testkit.Check(t, other.SendBytes([]byte("still")))
	testkit.Must(other.RecvBytes(nil))
	put(t, dir, link.CAFile, testkit.Must(os.ReadFile(filepath.Join(newCA(t), link.CAFile))))
	awaitClose(t, "a stream to a replica whose CA was dropped", other)
}

func TestARevocationOutlastsItsFileAndItsProcess(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	for name, harm := range map[string]func(list, other []byte) []byte{
		"removed":   func(_, _ []byte) []byte { return nil },
		"emptied":   func(_, _ []byte) []byte { return []byte{} },
		"replaced":  func(_, other []byte) []byte { return other },
		"cut short": func(list, other []byte) []byte { return slices.Concat(list[:len(list)/2], []byte("\n"), other) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ca, otherCA, dir, data := newCA(t), newCA(t), t.TempDir(), t.TempDir()
			server := issue(t, ca, dir, link.Replica, "a")
			server.KeepRevocations(data)
			addr := serve(t, server, whoMux())
			former, present := issue(t, ca, t.TempDir(), link.Operator, "former"), issue(t, ca, t.TempDir(), link.Operator, "present")
			issue(t, otherCA, t.TempDir(), link.Reader, "other")
			list, other := revoke(t, ca, link.Operator, "former"), revoke(t, otherCA, link.Reader, "other")
			put(t, dir, link.RevokedFile, list)
			testkit.Eventually(t, "an idle server to keep the list", func() bool {
				kept, _ := os.ReadFile(filepath.Join(data, disk.KeptRevocations))
				return bytes.Equal(kept, list)
			})
			check := func(addr string) {
				testkit.Check(t, present.Call(t.Context(), addr, "GET", "/who", nil, nil))
				if err := former.Call(t.Context(), addr, "GET", "/who", nil, nil); err == nil {
					t.Error("the revoked certificate is back in")
				}
			}
			put(t, dir, link.RevokedFile, harm(list, other))
			time.Sleep(1100 * time.Millisecond)
			check(addr)

			put(t, dir, link.RevokedFile, other)
			restarted := testkit.Must(link.New(link.Options{TLSDir: dir}))
			restarted.KeepRevocations(data)
			check(serve(t, restarted, whoMux()))
		})
	}
}

func TestListsAreReadAsTheyAreSavedOrRefused(t *testing.T) {
	testkit.Slow(t)
	ca, otherCA, dir := newCA(t), newCA(t), t.TempDir()
	issue(t, ca, dir, link.Reader, "gone")
	issue(t, otherCA, t.TempDir(), link.Reader, "other")
	list, other := revoke(t, ca, link.Reader, "gone"), revoke(t, otherCA, link.Reader, "other")
	cert, mark := testkit.Must(certs.Read(filepath.Join(dir, link.CertFile))), []byte("\uFEFF")
	read := func(text []byte) (revoked bool, err error) {
		testkit.Check(t, os.WriteFile(filepath.Join(dir, link.RevokedFile), text, 0o600))
		lists, err := link.ReadRevocations(dir)
		return link.RevokedBy(lists...).Has(cert), err
	}
	for name, text := range map[string][]byte{
		"a mark first":     slices.Concat(mark, list, other),
		"a mark on each":   slices.Concat(mark, other, mark, list),
		"Windows' lines":   bytes.ReplaceAll(list, []byte("\n"), []byte("\r\n")),
		"a comment before": slices.Concat([]byte("Certificate Revocation List (CRL):\n"), list),
	} {
		if revoked, err := read(text); !revoked || err != nil {
			t.Errorf("%s: revoked is %v: %v", name, revoked, err)
		}
	}
	for i := 1; i < len(list)-1; i++ {
		for _, part := range [][]byte{list[:i], list[i:]} {
			// What is left of a first or last line alone is as good as a comment.
			if revoked, err := read(slices.Concat(part, []byte("\n"), other)); !revoked && err == nil && len(part) >= len("-----END X509 CRL-----\n") {
				t.Fatalf("a list that was cut to %q passes", part)
			}
		}
	}
	block, _ := pem.Decode(list)
	for i := range block.Bytes {
		block.Bytes[i] ^= 1
		if revoked, err := read(pem.EncodeToMemory(block)); !revoked && err == nil {
			t.Errorf("a flipped bit in byte %d passes", i)
		}
		block.Bytes[i] ^= 1
	}
}

func TestEveryFileMayHaveAByteOrderMark(t *testing.T) {
	ca, dir := newCA(t), t.TempDir()
	addr := serve(t, issue(t, ca, t.TempDir(), link.Replica, "a"), whoMux())
	issue(t, ca, dir, link.Operator, "ops")
	for _, name := range []string{link.CAFile, link.CertFile, link.KeyFile} {
		put(t, dir, name, append([]byte("\uFEFF"), testkit.Must(os.ReadFile(filepath.Join(dir, name)))...))
	}
	if err := testkit.Must(link.New(link.Options{TLSDir: dir})).Call(t.Context(), addr, "GET", "/who", nil, nil); cell.CodeOf(err) != "" {
		t.Error(err)
	}
}

// FuzzRevocations puts other bytes around a good list. That list takes effect, or the file is refused.
func FuzzRevocations(f *testing.F) {
	ca, dir := f.TempDir(), f.TempDir()
	testkit.Check(f, certs.NewCA(ca, time.Hour))
	testkit.Check(f, certs.Issue(ca, dir, certs.Request{Role: link.Reader, Name: "gone", Valid: time.Hour}))
	issued := testkit.Must(certs.IssuedTo(ca, link.Peer{Role: link.Reader, Name: "gone"}))
	testkit.Check(f, certs.Revoke(ca, issued))
	list := testkit.Must(os.ReadFile(filepath.Join(ca, link.RevokedFile)))
	block, _ := pem.Decode(list)
	f.Add([]byte{}, block.Bytes, []byte{})
	f.Add([]byte("\uFEFF"), []byte{}, list)
	f.Add(list[:len(list)/2], block.Bytes[:40], list[20:])
	f.Fuzz(func(t *testing.T, before, der, after []byte) {
		made := pem.EncodeToMemory(&pem.Block{Type: link.RevocationBlock, Bytes: der})
		testkit.Check(t, os.WriteFile(filepath.Join(dir, link.RevokedFile), slices.Concat(before, list, made, after), 0o600))
		lists, err := link.ReadRevocations(dir)
		if err == nil && (len(lists) < 2 || !link.RevokedBy(lists...).Has(issued[0])) {
			t.Fatalf("a list was passed over with no error; %d were read", len(lists))
		}
		n, refusal := link.New(link.Options{TLSDir: dir})
		if (refusal == nil) != (err == nil) || refusal == nil && n.CheckCertificate(link.Use{}) == nil {
			t.Fatalf("reading gave %v, and starting gave %v", err, refusal)
		}
	})
}
