package link

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net/url"
	"strings"
)

// Cells may share a CA and a machine, and a certificate names no port. So a replica's certificate names its cell, in a URI
// among its alternative names. One from before that was required names none, and passes for any cell.
const cellURIPrefix = "plimsoll://cell/"

// CellURI is how a certificate names a cell.
func CellURI(name string) *url.URL {
	return &url.URL{Scheme: "plimsoll", Host: "cell", Path: "/" + name, RawPath: "/" + url.PathEscape(name)}
}

// CellOf returns the cell that a certificate names, or "".
func CellOf(cert *x509.Certificate) string {
	for _, uri := range cert.URIs {
		if strings.HasPrefix(uri.String(), cellURIPrefix) {
			return uri.Path[1:]
		}
	}
	return ""
}

// checkCell refuses a certificate that names another cell than the wanted one, if any is.
func checkCell(cert *x509.Certificate, wanted string) error {
	if named := CellOf(cert); named != "" && wanted != "" && named != wanted {
		return fmt.Errorf("the certificate of %v is for cell %q, and not %q", PeerOfCertificate(cert), named, wanted)
	}
	return nil
}

// SetCell replaces Options.Cell. A replica calls it as it joins or leaves a cell.
func (n *Net) SetCell(name string) {
	if n.keys != nil {
		n.keys.cell.Store(&name)
	}
}

// wantedCell is the cell whose replicas this process deals with. An empty replica goes by its own certificate.
func (k *keyring) wantedCell() string {
	if name := *k.cell.Load(); name != "" {
		return name
	}
	config, _ := k.current() // it has loaded before
	return CellOf(config.Certificates[0].Leaf)
}

// CellCheck returns a function that fails while the other end of a stream has a certificate for another cell.
func (n *Net) CellCheck(c *Conn) func() error {
	cert := c.certificate()
	if cert == nil || CellOf(cert) == "" {
		return func() error { return nil }
	}
	named := CellOf(cert)
	return func() error {
		if wanted := n.keys.wantedCell(); wanted != named {
			return checkCell(cert, wanted)
		}
		return nil
	}
}

// certificate returns that of the other end, or nil without TLS.
func (c *Conn) certificate() *x509.Certificate {
	socket := c.socket
	if wide, ok := socket.(*striped); ok {
		socket = wide.Conn
	}
	if secured, ok := socket.(*tls.Conn); ok {
		return secured.ConnectionState().PeerCertificates[0]
	}
	return nil
}
