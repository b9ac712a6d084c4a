package kubetest

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"net/http"
	"net/url"
	"time"

	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

var (
	keyUsages      = map[string]x509.KeyUsage{"digital signature": x509.KeyUsageDigitalSignature, "cert sign": x509.KeyUsageCertSign, "crl sign": x509.KeyUsageCRLSign}
	extendedUsages = map[string]x509.ExtKeyUsage{"client auth": x509.ExtKeyUsageClientAuth, "server auth": x509.ExtKeyUsageServerAuth}
)

// actAsCertManager makes the Secret of each Certificate that has none, until ctx ends. It uses no code of Plimsoll's CA.
func (r *release) actAsCertManager(ctx context.Context) error {
	for clock.Sleep(ctx, 2*pollEvery) {
		var wanted list[certificate]
		if err := r.getOfCertManager("certificates", &wanted); err != nil {
			return err
		}
		for _, c := range wanted.Items {
			if _, err := r.secret(c.Spec.SecretName); err != nil {
				_ = r.issue(c) // its issuer may not exist yet
			}
		}
	}
	return nil
}

func (r *release) getOfCertManager(path string, out any) error {
	return r.cluster.call(http.MethodGet, "/apis/cert-manager.io/v1/namespaces/"+r.namespace+"/"+path, "", out)
}

func (r *release) issue(c certificate) error {
	var issuer struct {
		Spec struct{ CA *struct{ SecretName string } }
	}
	if err := r.getOfCertManager("issuers/"+c.Spec.IssuerRef.Name, &issuer); err != nil {
		return err
	}
	template, key := c.template(), testkit.Must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
	signer := tls.Certificate{Leaf: template, PrivateKey: key}
	files := map[string][]byte{}
	if issuer.Spec.CA != nil {
		ca, err := r.secret(issuer.Spec.CA.SecretName)
		if err != nil {
			return err
		}
		signer, files["ca.crt"] = testkit.Must(tls.X509KeyPair(ca["tls.crt"], ca["tls.key"])), ca["ca.crt"]
	}
	der := testkit.Must(x509.CreateCertificate(rand.Reader, template, signer.Leaf, key.Public(), signer.PrivateKey))
	files["tls.crt"] = pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})
	files["tls.key"] = pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: testkit.Must(x509.MarshalPKCS8PrivateKey(key))})
	if issuer.Spec.CA == nil {
		files["ca.crt"] = files["tls.crt"]
	}
	secret := fmt.Sprintf(`{"metadata": {"name": %q}, "type": "kubernetes.io/tls", "data": %s}`, c.Spec.SecretName, testkit.Must(json.Marshal(files)))
	return r.call(http.MethodPost, "secrets", secret, nil)
}

func (c certificate) template() *x509.Certificate {
	template := &x509.Certificate{
		Subject:  pkix.Name{CommonName: c.Spec.CommonName, OrganizationalUnit: c.Spec.Subject.OrganizationalUnits},
		DNSNames: c.Spec.DNSNames, IsCA: c.Spec.IsCA, BasicConstraintsValid: true,
		NotBefore: time.Now(), NotAfter: time.Now().Add(testkit.Must(time.ParseDuration(c.Spec.Duration))),
	}
	for _, uri := range c.Spec.URIs {
		template.URIs = append(template.URIs, testkit.Must(url.Parse(uri)))
	}
	for _, usage := range c.Spec.Usages {
		template.KeyUsage |= keyUsages[usage]
		if extended, ok := extendedUsages[usage]; ok {
			template.ExtKeyUsage = append(template.ExtKeyUsage, extended)
		}
	}
	return template
}
