package dbconn

import (
	"crypto/x509"
	"testing"
)

func TestBug2406AListOfAnotherIssuerVouchesForNothing(t *testing.T) {
	server := &x509.Certificate{RawSubject: []byte("db"), RawIssuer: []byte("its CA")}
	for issuer, refused := range map[string]bool{"its CA": false, "another CA": true} {
		if err := checkNotRevoked(server, []*x509.RevocationList{{RawIssuer: []byte(issuer)}}); (err != nil) != refused {
			t.Errorf("with a list of %s: %v", issuer, err)
		}
	}
}
