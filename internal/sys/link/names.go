package link

import (
	"os"
	"path/filepath"
)

// The names that cert-manager, and any Kubernetes Secret for TLS, gives to CAFile, CertFile and KeyFile.
const (
	secretCAFile   = "ca.crt"
	secretCertFile = "tls.crt"
	secretKeyFile  = "tls.key"
)

var secretNames = map[string]string{CAFile: secretCAFile, CertFile: secretCertFile, KeyFile: secretKeyFile}

// FileIn returns the path of one of a TLS directory's files. The path has cert-manager's name for that file
// if the directory has the file under no other.
func FileIn(dir, name string) string {
	usual := filepath.Join(dir, name)
	if other, ok := secretNames[name]; ok && !exists(usual) && exists(filepath.Join(dir, other)) {
		return filepath.Join(dir, other)
	}
	return usual
}

func exists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}
