package cli

import (
	"cmp"
	"context"
	"time"

	"github.com/larchpoint/plimsoll/internal/store"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
	"github.com/larchpoint/plimsoll/internal/sys/link"
)

// leastStoreBytes catches a size given without its unit.
const leastStoreBytes = 1 << 20

// leastRetainMin covers the agents' default --max-late, since the biller may read that far back to adjust a bill.
const leastRetainMin = 48 * time.Hour

type storeCmd struct {
	Dir        string        `required:"" help:"The replica's directory. If it is empty, the replica waits for 'cell init' or for its cell to take it in." placeholder:"DIR"`
	Listen     string        `required:"" help:"The host:port for hosts, readers, operators and other replicas, or the absolute path of a Unix socket if all run on this machine." placeholder:"ADDR"`
	Advertise  string        `help:"The host:port at which they reach it, if that is not --listen." placeholder:"ADDR"`
	Retain     time.Duration `help:"How long sealed events are kept, at least." default:"840h"`
	MaxBytes   byteSize      `help:"The most that the log may take, such as 500GiB. By default, the whole disk." placeholder:"SIZE"`
	WitnessDir string        `help:"A directory that is not restored with --dir, for telling a restart from an old disk. By default /run/plimsoll, or one under /dev/shm." placeholder:"DIR"`
	SwapAfter  time.Duration `help:"How long a voter must be dead before this replica, as leader, gives its vote to a spare." default:"1m"`
	RelayFrom  int           `help:"How many hosts must be connected before this replica, as a follower, passes on a share of their messages to spare the leader." default:"4000" placeholder:"HOSTS"`
	// RetainMin keeps the bills closing when traffic outgrows the disk. It is off because it deletes history that --retain promised.
	// Turn it on where an archive has the history, or where prompt bills matter more. See journal/436-full-disks.md.
	RetainMin time.Duration `help:"When the disk is nearly full, drop history older than this that every registered reader has passed. At least 48h. By default, all of --retain is kept and events wait." placeholder:"DURATION"`
	volatileFlags
	healthFlags
	localUserFlags
	netFlags
}

func (s *storeCmd) net() (*link.Net, error) {
	return link.New(link.Options{TLSDir: s.TLSDir, Insecure: s.Insecure, LocalGroup: s.AllowGroup})
}

func (s *storeCmd) checkFlags() error {
	if s.MaxBytes != 0 && s.MaxBytes < leastStoreBytes {
		return usagef("--max-bytes must be at least 1MiB")
	}
	if err := checkPositive("--retain", s.Retain); err != nil {
		return err
	}
	if s.RetainMin != 0 && (s.RetainMin < leastRetainMin || s.RetainMin > s.Retain) {
		return usagef("--retain-min must be at least 48h, and no more than --retain")
	}
	if s.RelayFrom < 1 {
		return usagef("--relay-from must be at least 1")
	}
	if s.SwapAfter < time.Second {
		return usagef("--swap-after must be at least 1s")
	}
	if err := checkHostPort("--listen", s.Listen); err != nil {
		return err
	}
	return checkHostPort("--advertise", s.Advertise)
}

func (s *storeCmd) checkConfig() error {
	network, err := s.net()
	if err != nil {
		return err
	}
	if err := s.checkDurable(s.Dir); err != nil {
		return err
	}
	config := store.Config{Dir: s.Dir, Listen: s.Listen, Advertise: s.Advertise, Net: network, FS: disk.OS{}}
	use := link.Use{Roles: []link.Role{link.Replica}, Serves: true, Addr: cmp.Or(s.Advertise, s.Listen)}
	if err := config.Check(); err != nil {
		return err
	}
	return network.CheckCertificate(use)
}

func (s *storeCmd) Run(ctx context.Context, c *console) error {
	if err := s.checkDurable(s.Dir); err != nil {
		return err
	}
	network, err := s.net()
	if err != nil {
		return err
	}
	go store.FitRuntime(ctx, network.Beat())
	if s.WitnessDir == "" {
		if s.WitnessDir = disk.MemoryDir(); s.WitnessDir == "" {
			c.Log.Warn("no witness directory can be made, so each restart will wait for the other replicas; give --witness-dir")
		}
	}
	return store.Run(ctx, store.Config{
		Dir: s.Dir, Listen: s.Listen, Advertise: s.Advertise, Retain: s.Retain, RetainMin: s.RetainMin, SwapAfter: s.SwapAfter,
		RelayFrom: s.RelayFrom, MaxBytes: int64(s.MaxBytes), WitnessDir: s.WitnessDir, Net: network, Log: c.Log, Probes: s.probes,
	})
}
