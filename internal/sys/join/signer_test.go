package join

import (
	"bytes"
	"crypto/x509"
	"fmt"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/sys/certs"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestASignerRefusesWhatATokenOrAKeyDoesNotGive(t *testing.T) {
	r, other := newRig(t), newRig(t)
	neighbour, thief, stranger := r.join("neighbour"), r.join("thief"), other.join("stranger")
	expired, revoked := r.newToken("web", -time.Second), r.newToken("web", time.Hour)
	r.revokeToken(revoked)
	r.revokeHost(thief.name)
	r.restart(time.Hour) // the signer remembers nothing of the names that it gave

	key, good := newKey(), r.token.Secret()
	own := ask(key, nameOf("web", key), "host")
	edited := r.token
	edited.signed = bytes.Replace(edited.signed, []byte(`"web"`), []byte(`"db"`), 1)
	unproven := ask(neighbour.key, neighbour.name, "host")
	unproven[len(unproven)-1] ^= 1
	for name, c := range map[string]struct {
		request
		words string
	}{
		"an expired token":               {request{own, expired.Secret(), nil}, "expired at"},
		"a revoked token":                {request{own, revoked.Secret(), nil}, revoked.ID + " is revoked"},
		"another CA's token":             {request{own, other.token.Secret(), nil}, "not made with this signer's CA"},
		"no credential":                  {request{own, "", nil}, "no join token"},
		"another prefix":                 {request{ask(key, nameOf("db", key), "host"), good, nil}, "no name but"},
		"a longer prefix":                {request{ask(key, nameOf("web-eu", key), "host"), good, nil}, "no name but"},
		"a token with an edited prefix":  {request{ask(key, nameOf("db", key), "host"), edited.Secret(), nil}, "has been changed"},
		"a taken name":                   {request{ask(key, neighbour.name, "host"), good, nil}, "no name but"},
		"a name that an operator gave":   {request{ask(key, "web-0001", "host"), good, nil}, "no name but"},
		"an operator":                    {request{ask(key, nameOf("web", key), "operator"), good, nil}, "only the role host"},
		"two roles":                      {request{ask(key, nameOf("web", key), "host", "replica"), good, nil}, "only the role host"},
		"a renewal as a reader":          {request{ask(neighbour.key, neighbour.name, "reader"), "", neighbour.cert.Raw}, "only the role host"},
		"a renewal with another key":     {request{ask(key, neighbour.name, "host"), "", neighbour.cert.Raw}, "the name and the key"},
		"a renewal with another name":    {request{ask(neighbour.key, thief.name, "host"), "", neighbour.cert.Raw}, "the name and the key"},
		"a renewal with no proof":        {request{unproven, "", neighbour.cert.Raw}, "not signed by its own key"},
		"a renewal from another CA":      {request{ask(stranger.key, stranger.name, "host"), "", stranger.cert.Raw}, "no certificate from this signer's CA"},
		"a revoked host's renewal":       {request{ask(thief.key, thief.name, "host"), "", thief.cert.Raw}, "is revoked"},
		"a revoked host with a token":    {request{ask(thief.key, thief.name, "host"), good, nil}, "is revoked"},
		"a revoked key under a new name": {request{ask(thief.key, nameOf("db", thief.key), "host"), r.newToken("db", time.Hour).Secret(), nil}, "is revoked"},
	} {
		_, err := call(t.Context(), neighbour.endpoint, r.token.Pins, c.request)
		if cell.CodeOf(err) != cell.Forbidden || !strings.Contains(err.Error(), c.words) {
			t.Errorf("%s: got %v, want a refusal with %q", name, err, c.words)
		}
	}
	log := r.read("log") // which has every refusal
	for _, token := range []Token{r.token, expired, revoked, other.token} {
		if strings.Contains(log, secretPart(token)) || !strings.Contains(log, revoked.ID) {
			t.Errorf("the log has the secret of %v, or lacks the refusals:\n%s", token, log)
		}
	}

	granted := testkit.Must(call(t.Context(), neighbour.endpoint, r.token.Pins, request{own, good, nil}))
	chain := []*x509.Certificate{testkit.Must(x509.ParseCertificate(granted.Certificate)), testkit.Must(certs.LoadJoiningCA(r.path("ca"))).Certificate()}
	r.wantError(verifySigner(chain, r.token.Pins), "not a signer") // though its request asked for the signer's name
}

func TestARunningSignerFollowsItsRevocationListAndForgetsNothing(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	r := newRig(t)
	m := r.join("h")
	awaitRenewal := func(want cell.Code) {
		t.Helper()
		testkit.Eventually(t, "the code "+string(want), func() bool { return cell.CodeOf(m.obtain(t.Context())) == want })
	}
	r.revokeHost(m.name)
	r.write("signer/crl.pem", r.read("ca/crl.pem"))
	awaitRenewal(cell.Forbidden)
	r.write("signer/crl.pem", r.read("ca/crl.pem")[:100])
	awaitRenewal(cell.Unavailable)
	testkit.Check(t, os.Remove(r.path("signer/crl.pem")))
	testkit.Retry(t, r.signer.Ready)
	r.wantError(m.obtain(t.Context()), "is revoked")

	testkit.Check(t, os.Remove(r.path("ca/crl.pem"))) // the CA rebuilds a list that it has lost
	r.restart(time.Hour)
	r.wantError(m.obtain(t.Context()), "is revoked")
}

func TestHostsJoinAndAreRevokedWithoutTheKeyOfTheFleetsCA(t *testing.T) {
	r := newRig(t)
	if _, err := os.Stat(r.path("signer/" + certs.CAKeyFile)); err == nil {
		t.Fatal("the signer has the key of the fleet's CA")
	}
	for _, name := range []string{"signer", "ca/ca-key.pem", "ca/host-ca.pem", "ca/host-ca-key.pem"} {
		testkit.Check(t, os.RemoveAll(r.path(name)))
	}
	testkit.Must(certs.AddJoiningCA(r.path("ca")))
	r.renewToken()
	r.restart(time.Hour)
	m := r.join("h")
	r.revokeHost(m.name)
	r.restart(time.Hour)
	r.wantError(m.obtain(t.Context()), "is revoked")
}

// BenchmarkAThousandHostsJoin starts them all at once. Each makes a key, connects, and syncs its files.
func BenchmarkAThousandHostsJoin(b *testing.B) {
	r := newRig(b)
	for round := 0; b.Loop(); round++ {
		var joining sync.WaitGroup
		var names sync.Map
		for i := range 1000 {
			joining.Go(func() {
				if _, taken := names.LoadOrStore(r.join(fmt.Sprint(round, "-", i)).name, true); taken {
					b.Error("two hosts have one name")
				}
			})
		}
		joining.Wait()
	}
}

func TestBug1088ARestartedSignerRemembersWhatItsListHasLost(t *testing.T) {
	r := newRig(t)
	m := r.join("h")
	r.revokeHost(m.name)
	r.revokeToken(r.token)
	r.restart(time.Hour)
	testkit.Check(t, os.Remove(r.path("signer/crl.pem")))
	r.serve(time.Hour)
	r.wantError(m.obtain(t.Context()), "is revoked")
	_, err := Join(testkit.Context(t), r.config("thief"))
	r.wantError(err, r.token.ID+" is revoked")
}

func TestBug2407ASignerWithNowhereToKeepItsRevocationsDoesNotStart(t *testing.T) {
	r := newRig(t)
	_, err := NewSigner(r.path("signer"), r.path("token/state"), time.Hour, r.log)
	r.wantError(err, "--state-dir")
}
