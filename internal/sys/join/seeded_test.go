package join

import (
	"crypto"
	"crypto/x509"
	"fmt"
	"math/big"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/sys/certs"
	"github.com/larchpoint/plimsoll/internal/sys/link"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// given is a certificate that a history has signed.
type given struct {
	name string
	key  crypto.Signer
	der  []byte
}

// runHistory sends random requests to an issuer while time passes and keys and tokens are revoked. It compares each
// decision with its own record of who is entitled to what. A planted bug signs the requests that should get that refusal.
func runHistory(r *rig, tokens []Token, seed uint64, planted outcome) error {
	random := rand.New(rand.NewPCG(seed, 0))
	i := testkit.Must(loadIssuer(r.path("signer"), link.NewRevocationKeeper("")))
	keys := []crypto.Signer{newKey(), newKey(), newKey(), newKey()}
	now := time.Now()
	issued, owners, revoked := []given{{}}, map[string]crypto.Signer{}, map[any]bool{}
	list := &x509.RevocationList{Issuer: i.ca.Certificate().Subject}
	revoke := func(serial *big.Int) {
		list.RevokedCertificateEntries = append(list.RevokedCertificateEntries, x509.RevocationListEntry{SerialNumber: serial})
		i.revoked = link.RevokedBy(list)
	}
	for step := range 100 {
		now = now.Add(time.Minute)
		key, token, earlier := pick(random, keys), pick(random, tokens), pick(random, issued)
		switch random.IntN(50) {
		case 0:
			revoked[key] = true
			revoke(certs.JoinedSerial(nameOf(token.Prefix, key)))
		case 1:
			revoked[token.ID] = true
			revoke(certs.TokenSerial(token.ID))
		}
		own := nameOf(token.Prefix, key)
		name := pick(random, []string{own, own, earlier.name, earlier.name, nameOf(pick(random, tokens).Prefix, pick(random, keys))})
		role := pick(random, []string{"host", "host", "host", "host", "operator", "replica"})
		req := request{Request: ask(key, name, role), Certificate: earlier.der}
		entitled := earlier.key == key && earlier.name == name
		if random.IntN(2) == 0 {
			req.Token = token.Secret()
			entitled = name == own && now.Before(token.Expires) && !revoked[token.ID] && token.Prefix != "foreign"
		}
		entitled = entitled && role == "host" && !revoked[key]

		v := i.decide(req, now)
		signs := v.refusal == nil || v.outcome == planted
		if owner := owners[name]; signs && owner != nil && owner != key {
			return fmt.Errorf("seed %d, step %d: %s went to a second key", seed, step, name)
		}
		if signs != entitled {
			return fmt.Errorf("seed %d, step %d: the outcome is %s, and entitled is %v", seed, step, v.outcome, entitled)
		}
		if signs {
			asked := testkit.Must(x509.ParseCertificateRequest(req.Request))
			owners[name] = key
			issued = append(issued, given{name, key, testkit.Must(i.ca.SignHost(name, asked.PublicKey, time.Nanosecond))})
		}
	}
	return nil
}

func pick[T any](random *rand.Rand, from []T) T { return from[random.IntN(len(from))] }

func TestSeededRequestsGetOnlyWhatTheyAreEntitledTo(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	tokens := []Token{r.token, r.newToken("web", 2*time.Hour), r.newToken("db-", 2*time.Hour), newRig(t).newToken("foreign", 2*time.Hour)}
	for seed := range testkit.Seeds(uint64(100)) {
		testkit.Check(t, runHistory(r, tokens, seed, ""))
	}
	for _, planted := range []outcome{wrongRole, wrongName, unknown, expiredToken, revokedToken, revokedHost} {
		caught := false
		for seed := uint64(0); seed < 20 && !caught; seed++ {
			caught = runHistory(r, tokens, seed, planted) != nil
		}
		if !caught {
			t.Errorf("no seed catches a signer that never answers %s", planted)
		}
	}
}
