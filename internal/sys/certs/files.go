package certs

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/larchpoint/plimsoll/internal/sys/disk"
	"github.com/larchpoint/plimsoll/internal/sys/link"
)

func newKey() (*ecdsa.PrivateKey, error) { return ecdsa.GenerateKey(elliptic.P256(), rand.Reader) }

func writeKey(path string, key crypto.PrivateKey) error {
	der, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	return writePEM(path, "PRIVATE KEY", der)
}

func loadCA(dir string) (tls.Certificate, error) {
	ca, err := link.LoadPairFrom(dir, link.CAFile, CAKeyFile)
	if err != nil {
		return ca, fmt.Errorf("%s holds no CA, which `plimsoll certs ca` makes: %w", dir, err)
	}
	return ca, nil
}

func writePEM(path, kind string, blocks ...[]byte) error {
	var text []byte
	for _, der := range blocks {
		text = append(text, pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der})...)
	}
	return disk.Replace(disk.OS{}, path, text)
}

// readPEM parses a file's first block.
func readPEM[T any](path string, parse func(der []byte) (T, error)) (parsed T, err error) {
	text, err := link.ReadPEM(path)
	if err != nil {
		return parsed, err
	}
	block, _ := pem.Decode(text)
	if block == nil {
		return parsed, fmt.Errorf("%s is not in PEM form", path)
	}
	if parsed, err = parse(block.Bytes); err != nil {
		return parsed, fmt.Errorf("%s, which holds a %.40q, is not what is needed here: %w", path, block.Type, err)
	}
	return parsed, nil
}

// copyTrust gives dir the CA's certificate and revocations. Whole files are copied, so that they can
// list an old and a new CA while one is replaced.
func copyTrust(caDir, dir string) error {
	for _, name := range []string{link.CAFile, link.HostCAFile, link.RevokedFile} {
		text, err := os.ReadFile(link.FileIn(caDir, name))
		if errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return err
		}
		if err := disk.Replace(disk.OS{}, filepath.Join(dir, name), text); err != nil {
			return err
		}
	}
	return nil
}
