package disk

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// Mounting needs privileges, so the test says what lies under /proc, which is in no list of volatile kinds.
const onDevice, inMemory = "/proc", "/dev/shm"

func needMemory(t *testing.T) {
	if CheckDurable(inMemory) == nil {
		t.Skip(inMemory, " is no tmpfs")
	}
}

func TestADeviceInMemoryIsFoundUnderOtherDevices(t *testing.T) {
	needMemory(t)
	var file unix.Stat_t
	if err := unix.Stat(onDevice, &file); err != nil {
		t.Fatal(err)
	}
	for _, c := range []struct{ device, file, content, want string }{
		{"zram0", "size", "", "/dev/zram0"},
		{"ram1/ram1p2", "partition", "", "/dev/ram1p2"},
		{"dm-0", "slaves/md0/slaves/zram3/size", "", "/dev/zram3"},
		{"loop0", "loop/backing_file", inMemory + "/image (deleted)\n", "a loop device on tmpfs"},
		{"loop0", "loop/backing_file", onDevice + "/image\n", ""},
		{"dm-0", "slaves/vda/size", "", ""},
		{"nvram0", "size", "", ""},
	} {
		l := storage
		l.devices = t.TempDir()
		path, link := filepath.Join(l.devices, c.device, c.file), fmt.Sprint(unix.Major(file.Dev), ":", unix.Minor(file.Dev))
		err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, []byte(c.content), 0o600), os.Symlink(c.device, filepath.Join(l.devices, link)))
		if got := l.underPath(onDevice); got != c.want || err != nil {
			t.Errorf("%+v gives %q and %v", c, got, err)
		}
	}
}

func TestAnOverlayIsJudgedByItsUpperDirectory(t *testing.T) {
	needMemory(t)
	if mount := mountOf(inMemory); mount == nil || mount.FSType != "tmpfs" {
		t.Errorf("the mount of %s is %+v", inMemory, mount)
	}
	for upper, want := range map[string]string{inMemory: "an overlay on tmpfs", inMemory + "/of/another/namespace": "", onDevice: ""} {
		l := storage
		l.mountOf = func(string) *procfs.MountInfo {
			return &procfs.MountInfo{FSType: "overlay", SuperOptions: map[string]string{"upperdir": upper}}
		}
		if got := l.underPath(onDevice); got != want {
			t.Errorf("an overlay on %s gives %q", upper, got)
		}
	}
}
