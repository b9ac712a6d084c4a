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

	"golang.org/x/sys/unix"

	"github.com/larchpoint/plimsoll/internal/sys/disk"
	"github.com/larchpoint/plimsoll/internal/sys/link"
)

func newKey() (*ecdsa.PrivateKey, error) { return ecdsa.GenerateKey(elliptic.P256(), rand.Reader) }

func writeKey(path string, key crypto.PrivateKey) error {
	der, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	return disk.Replace(disk.OS{}, path, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: der}))
}

func loadCA(dir string) (tls.Certificate, error) {
	ca, err := link.LoadPairFrom(dir, link.CAFile, CAKeyFile)
	if err != nil {
		return ca, fmt.Errorf("%s holds no CA, which `plimsoll certs ca` makes: %w", dir, err)
	}
	return ca, nil
}

// publicMode is that of the files which hold no secret. A copy keeps it, so a service can read what root has copied.
const publicMode = 0o644

// trustFiles say whom a process trusts.
var trustFiles = []string{link.CAFile, link.HostCAFile, link.RevokedFile}

// publicFS creates files that every user can read.
type publicFS struct{ disk.OS }

func (p publicFS) Create(path string) (disk.File, error) {
	file, err := p.OS.Create(path)
	if err == nil {
		makePublic(path)
	}
	return file, err
}

// makePublic follows no link. It may fail for another user's file, or where there are no modes: a service that
// then cannot read its copy says so.
func makePublic(path string) {
	if file, err := os.OpenFile(path, os.O_RDONLY|unix.O_NOFOLLOW, 0); err == nil {
		_ = errors.Join(file.Chmod(publicMode), file.Close())
	}
}

// writePEM writes a file that holds no secret.
func writePEM(path, kind string, blocks ...[]byte) error {
	return disk.Replace(publicFS{}, path, encodePEM(kind, blocks...))
}

func encodePEM(kind string, blocks ...[]byte) (text []byte) {
	for _, der := range blocks {
		text = append(text, pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der})...)
	}
	return text
}

func writeLists(dir string, lists []*x509.RevocationList) error {
	var blocks [][]byte
	for _, list := range lists {
		blocks = append(blocks, list.Raw)
	}
	return writePEM(filepath.Join(dir, link.RevokedFile), link.RevocationBlock, blocks...)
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
	for _, name := range trustFiles {
		text, err := os.ReadFile(link.FileIn(caDir, name))
		if errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return err
		}
		if err := disk.Replace(publicFS{}, filepath.Join(dir, name), text); err != nil {
			return err
		}
	}
	return nil
}
