package storetest

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/internal/store"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
	"github.com/larchpoint/plimsoll/internal/sys/link"
)

// slowable is a flag for newCell. It gives each replica a real disk whose syncs a test can delay.
const slowable = "--slowable"

// syncsTake sets how much longer each of the replica's syncs takes, those under way included.
func (r *replica) syncsTake(delay time.Duration) {
	path := delayPath(r.dir)
	r.check(os.WriteFile(path+".new", []byte(delay.String()), 0o600))
	r.check(os.Rename(path+".new", path))
}

func delayPath(dir string) string { return filepath.Join(filepath.Dir(dir), "sync-delay") }

// runSlowable stands in for `plimsoll store`.
func runSlowable(ctx context.Context, args []string) (status int) {
	return runStore(ctx, args, func(cfg *store.Config) { cfg.FS = slowDisk{disk.OS{}, delayPath(cfg.Dir)} })
}

// runStore runs the replica that args name, with the changes that adjust makes.
func runStore(ctx context.Context, args []string, adjust func(*store.Config)) (status int) {
	flag := func(name string) string { return args[slices.Index(args, name)+1] }
	network, err := link.New(link.Options{})
	if err == nil {
		cfg := store.Config{Dir: flag("--dir"), Listen: flag("--listen"), WitnessDir: flag("--witness-dir"), Net: network, Log: slog.Default()}
		adjust(&cfg)
		err = store.Run(ctx, cfg)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		return 1
	}
	return 0
}

type slowDisk struct {
	disk.FS
	delayPath string
}

func (d slowDisk) wait() {
	for began := time.Now(); ; time.Sleep(10 * time.Millisecond) {
		text, _ := os.ReadFile(d.delayPath)
		delay, _ := time.ParseDuration(string(text)) // no file, no delay
		if time.Since(began) >= delay {
			return
		}
	}
}

func (d slowDisk) SyncDir(dir string) error {
	d.wait()
	return d.FS.SyncDir(dir)
}

func (d slowDisk) Create(path string) (disk.File, error) { return d.wrap(d.FS.Create(path)) }
func (d slowDisk) Open(path string) (disk.File, error)   { return d.wrap(d.FS.Open(path)) }

func (d slowDisk) wrap(f disk.File, err error) (disk.File, error) {
	if err != nil {
		return nil, err
	}
	return slowFile{f, d}, nil
}

type slowFile struct {
	disk.File
	disk slowDisk
}

func (f slowFile) Sync() error {
	f.disk.wait()
	return f.File.Sync()
}
