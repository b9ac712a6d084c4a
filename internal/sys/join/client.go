package join

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/sys/certs"
	"github.com/larchpoint/plimsoll/internal/sys/httpapi"
	"github.com/larchpoint/plimsoll/internal/sys/link"
)

// maxGrantBytes leaves room for about 300,000 revocations.
const maxGrantBytes = 16 << 20

// endpointOf takes a signer's URL, or its host:port. The error does not quote the text, which may hold a secret.
func endpointOf(signer string) (string, error) {
	if !strings.Contains(signer, "://") {
		signer = "https://" + signer
	}
	u, err := url.Parse(signer)
	if err != nil || u.Hostname() == "" || strings.TrimSuffix(signer, "/") != "https://"+u.Host || CheckTokenPath(signer) != nil {
		return "", errors.New("the signer's URL must be https://HOST:PORT, with nothing more")
	}
	return u.JoinPath(signPath).String(), nil
}

// call sends one request, and only to a signer whose joining CA is among the pins.
func call(ctx context.Context, endpoint string, pins []string, req request) (granted grant, err error) {
	body, err := json.Marshal(req)
	if err != nil {
		return granted, err
	}
	ctx, cancel := context.WithTimeout(ctx, exchangeTimeout)
	defer cancel()
	post, err := http.NewRequestWithContext(ctx, http.MethodPost, endpoint, bytes.NewReader(body))
	if err != nil {
		return granted, err
	}
	transport := &http.Transport{DisableKeepAlives: true, TLSHandshakeTimeout: exchangeTimeout, TLSClientConfig: &tls.Config{
		MinVersion: tls.VersionTLS13, InsecureSkipVerify: true, // verifySigner takes the place of the library's check
		VerifyConnection: func(state tls.ConnectionState) error { return verifySigner(state.PeerCertificates, pins) },
	}}
	defer transport.CloseIdleConnections() // which ends a dial that is still under way
	resp, err := transport.RoundTrip(post) // which follows no redirect
	if err != nil {
		return granted, err
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK {
		return granted, httpapi.Refusal(resp)
	}
	err = json.NewDecoder(io.LimitReader(resp.Body, maxGrantBytes)).Decode(&granted)
	return granted, err
}

// verifySigner looks at no dates, since a new host's clock may not have been set. A joined host cannot pose as a signer,
// because no host's certificate has certs.SignerName.
func verifySigner(chain []*x509.Certificate, pins []string) error {
	leaf, ca := chain[0], chain[len(chain)-1]
	pinned := link.IsJoiningCA(ca) && slices.Contains(pins, pinOf(ca))
	if !pinned || leaf.CheckSignatureFrom(ca) != nil || leaf.VerifyHostname(certs.SignerName) != nil {
		return cell.Errorf(cell.Forbidden, "the server is not a signer of the joining CA that this host or its token pins")
	}
	return nil
}

// trusted returns the part of a grant that a host may believe. The signer's key is online, so the signer must not be
// able to give a host a CA under which to pose as an operator or a replica, or to revoke a replica. A host takes
// only the CAs that are pinned, and only the revocation lists that those CAs have signed.
func (g grant) trusted(pins []string) (roots []*x509.Certificate, lists []*x509.RevocationList, err error) {
	for _, der := range g.Roots {
		if root, err := x509.ParseCertificate(der); err == nil && slices.Contains(pins, pinOf(root)) {
			roots = append(roots, root)
		}
	}
	isFleetCA := func(root *x509.Certificate) bool { return !link.IsJoiningCA(root) }
	if !slices.ContainsFunc(roots, isFleetCA) || !slices.ContainsFunc(roots, link.IsJoiningCA) {
		return nil, nil, cell.Errorf(cell.Forbidden, "the signer's CAs are not those that this host or its token pins: give the host a new token")
	}
	for _, der := range g.Revocations {
		list, err := x509.ParseRevocationList(der)
		if err != nil {
			return nil, nil, fmt.Errorf("the signer's revocation list: %w", err)
		}
		signed := func(root *x509.Certificate) bool {
			return bytes.Equal(list.RawIssuer, root.RawSubject) && root.CheckSignature(list.SignatureAlgorithm, list.RawTBSRevocationList, list.Signature) == nil
		}
		if slices.ContainsFunc(roots, signed) {
			lists = append(lists, list)
		}
	}
	return roots, lists, nil
}
