package testkit

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

// ProjectFiles fills or updates dir the way a kubelet does a Secret's volume. Each name is a link through
// the link ..data, which one rename points at a new directory. The old directory is then deleted.
func ProjectFiles(dir string, files map[string][]byte, mode fs.FileMode, group int) {
	OK(os.MkdirAll(dir, 0o755))
	version := Must(os.MkdirTemp(dir, "..version"))
	OK(os.Chmod(version, 0o755))
	for name, text := range files {
		OK(os.WriteFile(filepath.Join(version, name), text, mode))
		OK(os.Chown(filepath.Join(version, name), -1, group))
	}
	data := filepath.Join(dir, "..data")
	old, _ := os.Readlink(data) // there is none at first
	OK(os.Symlink(filepath.Base(version), data+"_tmp"))
	OK(os.Rename(data+"_tmp", data))
	for name := range files {
		if err := os.Symlink(filepath.Join("..data", name), filepath.Join(dir, name)); !errors.Is(err, fs.ErrExist) {
			OK(err)
		}
	}
	if old != "" {
		OK(os.RemoveAll(filepath.Join(dir, old)))
	}
}
