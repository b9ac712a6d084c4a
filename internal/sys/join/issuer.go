package join

import (
	"bytes"
	"crypto/hmac"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/internal/sys/certs"
	"github.com/larchpoint/plimsoll/internal/sys/link"
)

// outcome is what became of a request. It is a label in the signer's metrics.
type outcome string

const (
	joined       outcome = "joined"
	renewed      outcome = "renewed"
	malformed    outcome = "malformed"
	wrongRole    outcome = "wrong_role"
	wrongName    outcome = "wrong_name"
	unknown      outcome = "unknown_credential"
	expiredToken outcome = "expired_token"
	revokedToken outcome = "revoked_token"
	revokedHost  outcome = "revoked_host"
	failed       outcome = "failed" // through the signer's own fault
)

var outcomes = []outcome{joined, renewed, malformed, wrongRole, wrongName, unknown, expiredToken, revokedToken, revokedHost, failed}

// verdict is the decision on one request.
type verdict struct {
	outcome outcome
	refusal error                    // nil if the certificate is to be signed
	asked   *x509.CertificateRequest // set if there is no refusal
	tokenID string                   // set if the outcome is joined
}

func refuse(why outcome, format string, args ...any) verdict {
	return verdict{outcome: why, refusal: fmt.Errorf(format, args...)}
}

// issuer is one reading of a signer's directory. It never changes.
type issuer struct {
	ca       *certs.JoiningCA
	tokenKey []byte
	serving  *tls.Certificate
	trust    grant // without a certificate
	revoked  link.Revoked
}

// loadIssuer reads a signer's directory. Whatever the keeper has seen revoked stays revoked.
func loadIssuer(dir string, keeper *link.RevocationKeeper) (_ *issuer, err error) {
	i := new(issuer)
	if i.ca, err = certs.LoadJoiningCA(dir); err != nil {
		return nil, err
	}
	if i.tokenKey, err = i.ca.TokenKey(); err != nil {
		return nil, err
	}
	if i.serving, err = i.ca.ServerPair(); err != nil {
		return nil, err
	}
	roots, err := link.ReadRoots(dir)
	if err != nil {
		return nil, err
	}
	i.trust.Roots = certs.RawOf(roots)
	lists, err := link.ReadRevocations(dir)
	if err != nil {
		return nil, err
	}
	for _, list := range lists {
		i.trust.Revocations = append(i.trust.Revocations, list.Raw)
	}
	i.revoked = keeper.Keep(lists)
	return i, nil
}

// decide makes every check that a request must pass.
func (i *issuer) decide(req request, now time.Time) verdict {
	asked, err := x509.ParseCertificateRequest(req.Request)
	if err != nil || asked.CheckSignature() != nil {
		return refuse(malformed, "the signing request is damaged, or is not signed by its own key")
	}
	if !slices.Equal(asked.Subject.OrganizationalUnit, []string{string(link.Host)}) {
		return refuse(wrongRole, "a signer gives only the role host")
	}
	var v verdict
	if req.Token != "" {
		v = i.decideJoin(asked, req.Token, now)
	} else {
		v = i.decideRenewal(asked, req.Certificate)
	}
	if name := asked.Subject.CommonName; v.refusal == nil && i.revoked.HasJoined(certs.JoinedSerial(name)) {
		return refuse(revokedHost, "the key of host %q is revoked", name)
	}
	return v
}

func (i *issuer) decideJoin(asked *x509.CertificateRequest, secret string, now time.Time) verdict {
	token, err := parseToken(secret)
	switch {
	case err != nil || !hmac.Equal(token.mac, macOf(i.tokenKey, token.signed)):
		return refuse(unknown, "the join token was not made with this signer's CA, or has been changed")
	case i.revoked.HasJoined(certs.TokenSerial(token.ID)):
		return refuse(revokedToken, "the join %v is revoked: make another with `plimsoll certs token`", token)
	case !now.Before(token.Expires):
		return refuse(expiredToken, "the join %v expired at %s: make another with `plimsoll certs token`", token, token.Expires.Format(time.RFC3339))
	}
	name, err := certs.JoinedName(token.Prefix, asked.PublicKey)
	if err != nil {
		return refuse(malformed, "the signing request's key: %w", err)
	}
	if asked.Subject.CommonName != name {
		return refuse(wrongName, "the join %v has the prefix %q, and gives this key no name but %q", token, token.Prefix, name)
	}
	return verdict{outcome: joined, asked: asked, tokenID: token.ID}
}

// decideRenewal does not look at the dates of the earlier certificate. A host that was off for longer than the
// certificate lasted may have saved events, and can land them only under its own name.
func (i *issuer) decideRenewal(asked *x509.CertificateRequest, der []byte) verdict {
	earlier, err := x509.ParseCertificate(der)
	if err != nil || earlier.CheckSignatureFrom(i.ca.Certificate()) != nil {
		return refuse(unknown, "the request has no join token, and no certificate from this signer's CA")
	}
	peer := link.Peer{Role: link.Host, Name: asked.Subject.CommonName}
	if link.PeerOfCertificate(earlier) != peer || !bytes.Equal(earlier.RawSubjectPublicKeyInfo, asked.RawSubjectPublicKeyInfo) {
		return refuse(wrongName, "a renewal must have the name and the key of its certificate")
	}
	return verdict{outcome: renewed, asked: asked}
}
