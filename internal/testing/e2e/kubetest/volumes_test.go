package kubetest

import (
	"bytes"
	"cmp"
	"fmt"
	"io/fs"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"strings"

	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// volumes keeps a pod's volumes in directories, with the owners and modes that a kubelet would give them.
type volumes struct {
	pod   *pod
	dirs  map[string]string // by volume; fixed once refresh has succeeded
	files map[string]map[string][]byte
}

func newVolumes(p *pod) *volumes {
	return &volumes{pod: p, dirs: map[string]string{}, files: map[string]map[string][]byte{}}
}

// refresh makes the volumes, and brings their files up to date. It fails while a Secret or a key is missing.
func (v *volumes) refresh() error {
	for _, vol := range v.pod.Spec.Volumes {
		if v.dirs[vol.Name] == "" {
			dir, err := v.makeDir(vol)
			if err != nil {
				return err
			}
			v.dirs[vol.Name] = dir
		}
		if err := v.project(vol); err != nil {
			return err
		}
	}
	return nil
}

func (v *volumes) makeDir(vol volume) (string, error) {
	r, dir := v.pod.release, filepath.Join(v.pod.dir, vol.Name)
	switch {
	case vol.HostPath != nil && vol.HostPath.Type == "Directory": // a server that the test has started
		return vol.HostPath.Path, nil
	case vol.HostPath != nil:
		dir = r.onNode(v.pod.Spec.NodeName, vol.HostPath.Path)
		return dir, os.MkdirAll(dir, 0o755)
	case vol.PersistentVolumeClaim != nil:
		var claim struct{ Metadata metadata }
		if err := r.get("persistentvolumeclaims/"+vol.PersistentVolumeClaim.ClaimName, &claim); err != nil {
			return "", err
		}
		dir = filepath.Join(r.dir, claim.Metadata.UID)
		testkit.OK(os.MkdirAll(dir+"/lost+found", 0o700)) // as on a new ext4 disk
	}
	testkit.OK(os.MkdirAll(dir, 0o755))
	testkit.OK(os.Chown(dir, 0, v.pod.Spec.SecurityContext.FSGroup))
	return dir, os.Chmod(dir, 0o775|fs.ModeSetgid)
}

func (v *volumes) project(vol volume) error {
	var sources []source
	var mode uint32
	if only := cmp.Or(vol.Secret, vol.ConfigMap); only != nil {
		sources, mode = []source{vol.source}, only.DefaultMode
	} else if vol.Projected != nil {
		sources, mode = vol.Projected.Sources, vol.Projected.DefaultMode
	}
	files := map[string][]byte{}
	for _, s := range sources {
		more, err := v.read(s)
		if err != nil {
			return err
		}
		maps.Copy(files, more)
	}
	if !maps.EqualFunc(files, v.files[vol.Name], bytes.Equal) {
		v.files[vol.Name] = files
		testkit.ProjectFiles(v.dirs[vol.Name], files, fs.FileMode(mode), v.pod.Spec.SecurityContext.FSGroup)
	}
	return nil
}

func (v *volumes) read(s source) (map[string][]byte, error) {
	r := v.pod.release
	switch {
	case s.Secret != nil:
		return v.readSecret(s.Secret)
	case s.ConfigMap != nil:
		var found struct{ Data map[string]string }
		err := r.get("configmaps/"+s.ConfigMap.Name, &found)
		files := map[string][]byte{}
		for name, text := range found.Data {
			// This is the one change to what the chart renders. Pods here share a network, so each listens only on its own address.
			files[name] = []byte(strings.ReplaceAll(text, "listen: :", "listen: "+v.pod.ip+":"))
		}
		return files, err
	case s.ServiceAccountToken != nil:
		var made struct{ Status struct{ Token string } }
		err := r.call(http.MethodPost, "serviceaccounts/"+v.pod.Spec.ServiceAccountName+"/token", "{}", &made)
		return map[string][]byte{s.ServiceAccountToken.Path: []byte(made.Status.Token)}, err
	}
	return map[string][]byte{"namespace": []byte(r.namespace)}, nil
}

func (v *volumes) readSecret(s *selection) (map[string][]byte, error) {
	all, err := v.pod.release.secret(cmp.Or(s.Name, s.SecretName))
	if err != nil || len(s.Items) == 0 {
		return all, err
	}
	files := map[string][]byte{}
	for _, item := range s.Items {
		if all[item.Key] == nil {
			return nil, fmt.Errorf("the Secret has no key %s", item.Key)
		}
		files[item.Path] = all[item.Key]
	}
	return files, nil
}
