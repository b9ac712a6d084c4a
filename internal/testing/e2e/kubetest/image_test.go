package kubetest

import (
	"bytes"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/larchpoint/plimsoll/internal/sys/link"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

const packaging = "../../../../packaging"

// image is the OCI image, as a registry gave it back.
type image struct {
	root   string // its unpacked files
	Config struct {
		User            string
		Entrypoint, Env []string
	}
}

func need(t *testing.T, programs ...string) {
	testkit.Slow(t)
	if os.Getuid() != 0 {
		testkit.Lacks(t, "root, to mount the image's files")
	}
	for _, program := range programs {
		if _, err := exec.LookPath(program); err != nil {
			testkit.Lacks(t, program)
		}
	}
}

// output runs a command to its end. The error has what the command wrote to standard error.
func output(cmd *exec.Cmd) (string, error) {
	var errs bytes.Buffer
	cmd.Stderr = &errs
	out, err := cmd.Output()
	if err != nil {
		err = fmt.Errorf("%v: %w\n%s", cmd.Args, err, &errs)
	}
	return string(out), err
}

func mustRun(t *testing.T, cmd *exec.Cmd) string {
	t.Helper()
	out, err := output(cmd)
	testkit.Check(t, err)
	return out
}

// tool runs a program with home as its home, and with no variable that could name a real cluster or registry.
func tool(t *testing.T, home, program string, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(t.Context(), program, args...)
	cmd.Env = []string{"HOME=" + home, "PATH=" + os.Getenv("PATH")}
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return cmd
}

// background starts a command that ends with the test's context, and returns a reader of its log.
func background(t *testing.T, cmd *exec.Cmd) (log func() string) {
	file := testkit.Must(os.Create(filepath.Join(t.TempDir(), "log")))
	defer file.Close()
	cmd.Stdout, cmd.Stderr = file, file
	testkit.Check(t, cmd.Start())
	log = func() string { return string(testkit.Must(os.ReadFile(file.Name()))) }
	t.Cleanup(func() {
		_ = cmd.Wait() // it has been killed
		if cmd.ProcessState.ExitCode() > 0 {
			t.Errorf("%s failed:\n%s", cmd.Path, tail(log()))
		}
	})
	return log
}

func tail(log string) string { return log[max(0, len(log)-2500):] }

// buildImage builds the image, and passes it through a registry on loopback.
func buildImage(t *testing.T) *image {
	dir, registry := t.TempDir(), testkit.FreeAddr("127.0.0.1")
	build := exec.CommandContext(t.Context(), packaging+"/build-image.sh")
	build.Env = append(os.Environ(), "DIST="+dir)
	mustRun(t, build)

	crane := func(args ...string) *exec.Cmd { return tool(t, dir, "crane", args...) }
	background(t, crane("registry", "serve", "--address", registry))
	name := registry + "/plimsoll:test"
	testkit.Retry(t, func() error {
		_, err := output(crane("push", dir+"/image", name))
		return err
	})
	mustRun(t, crane("validate", "--remote", name))
	platform := "--platform=linux/" + runtime.GOARCH
	img := &image{root: filepath.Join(dir, "root")}
	testkit.Check(t, json.Unmarshal([]byte(mustRun(t, crane("config", platform, name))), img))
	mustRun(t, crane("export", platform, name, dir+"/files.tar"))
	testkit.Check(t, os.Mkdir(img.root, 0o755))
	mustRun(t, exec.Command("tar", "-C", img.root, "-xpf", dir+"/files.tar"))
	return img
}

// jail runs the image's entry point as the image's user.
func (img *image) jail(args ...string) jail {
	j := jail{Root: img.root, Args: slices.Concat(img.Config.Entrypoint, args), Env: slices.Clone(img.Config.Env)}
	testkit.Must(fmt.Sscanf(img.Config.User, "%d:%d", &j.User, &j.Group))
	return j
}

func (img *image) check(t *testing.T) {
	version := strings.Fields(mustRun(t, img.jail("--version").command(t.Context())))[1]
	if chart := testkit.Must(os.ReadFile(chartDir + "/Chart.yaml")); !bytes.Contains(chart, []byte("appVersion: "+version+"\n")) {
		t.Errorf("the image is of release %s, and the chart is:\n%s", version, chart)
	}
	bundle := testkit.Must(os.ReadFile(img.root + "/etc/ssl/certs/ca-certificates.crt"))
	if !x509.NewCertPool().AppendCertsFromPEM(bundle) || bytes.Count(bundle, []byte("\n-----BEGIN CERTIFICATE")) < 100 {
		t.Error("the image lacks the public authorities")
	}

	j := img.jail("store", "--dir", "/data/store", "--listen", "127.0.0.1:0")
	data := t.TempDir()
	testkit.Check(t, os.Chmod(data, 0o777))
	j.Mounts, j.Env = []mount{{From: data, To: "/data"}}, append(j.Env, "TZ=Asia/Kathmandu", link.LoopbackVariable+"=true")
	log := background(t, j.command(t.Context()))
	testkit.Eventually(t, "a replica to start", func() bool { return strings.Contains(log(), "replica started") })
	if !strings.Contains(log(), "+05:45") {
		t.Errorf("the log is not in Kathmandu's time:\n%s", log())
	}
	if owner := testkit.Must(os.Stat(data + "/store")).Sys().(*syscall.Stat_t); owner.Uid == 0 || owner.Gid == 0 {
		t.Error("the image runs as root")
	}
}
