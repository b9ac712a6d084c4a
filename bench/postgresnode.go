package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
)

// The large max_wal_size and checkpoint_timeout keep checkpoints out of the timed part.
var postgresSettings = []string{
	"unix_socket_directories=",
	"fsync=on", "synchronous_commit=on", "synchronous_standby_names=ANY 1 (s1, s2)",
	"max_wal_size=32GB", "checkpoint_timeout=30min", "wal_buffers=64MB", "wal_init_zero=off",
	"jit=off", "enable_seqscan=off", "enable_bitmapscan=off", "autovacuum=off",
}

const postgresTLSRules = "hostssl all,replication all all trust clientcert=verify-ca\n"

const nobody = 65534

// postgresNode is one server: the primary if index is 0, and otherwise a standby.
type postgresNode struct {
	program, dir string
	index        int
	host         string
	port         int
	writers      int       // connections to leave room for
	tls          *tlsFiles // nil without TLS
}

// start creates the server's directory and launches it as one of p's processes. A standby needs the primary to be up.
func (n postgresNode) start(ctx context.Context, p *postgres) error {
	user, err := n.handOver()
	if err != nil {
		return err
	}
	command := func(name string, args ...string) *exec.Cmd {
		cmd := exec.Command(filepath.Join(filepath.Dir(n.program), name), args...)
		cmd.Dir, cmd.SysProcAttr = n.dir, &syscall.SysProcAttr{Credential: user}
		return cmd
	}
	name := fmt.Sprint("s", n.index)
	create := command("initdb", "-D", name, "-U", "bench", "--auth=trust", "--no-locale", "--data-checksums", "--no-sync")
	if n.index > 0 {
		create = command("pg_basebackup", "-D", name, "-d", p.url+"&application_name="+name,
			"--write-recovery-conf", "--create-slot", "--slot="+name, "--checkpoint=fast", "--no-sync")
	}
	if err := errors.Join(ctx.Err(), finish(create)); err != nil {
		if user != nil && errors.Is(err, os.ErrPermission) {
			err = fmt.Errorf("%w; --tools and --dir must be open to the user nobody", err)
		}
		return err
	}
	settings, err := n.settings()
	if err != nil {
		return err
	}
	args := []string{"-D", name, "-h", n.host, "-p", fmt.Sprint(n.port), "-N", fmt.Sprint(n.writers + 40)}
	for _, setting := range settings {
		args = append(args, "-c", setting)
	}
	return p.launch(command("postgres", args...), filepath.Join(n.dir, name+".log"))
}

// handOver gives the server's files to the user nobody under root, which PostgreSQL refuses to run as.
func (n postgresNode) handOver() (*syscall.Credential, error) {
	if os.Geteuid() != 0 {
		return nil, nil
	}
	paths := []string{n.dir}
	if n.tls != nil {
		paths = append(paths, n.tls.ca, n.tls.cert, n.tls.key)
	}
	for _, path := range paths {
		if err := os.Chown(path, nobody, nobody); err != nil {
			return nil, err
		}
	}
	return &syscall.Credential{Uid: nobody, Gid: nobody}, nil
}

func (n postgresNode) settings() ([]string, error) {
	var machine syscall.Sysinfo_t
	if err := syscall.Sysinfo(&machine); err != nil {
		return nil, err
	}
	buffersMiB := min(6<<10, machine.Totalram*uint64(machine.Unit)>>20/16)
	settings := append(slices.Clip(postgresSettings), fmt.Sprintf("shared_buffers=%dMB", buffersMiB))
	if n.tls == nil {
		return settings, nil
	}
	rules := filepath.Join(n.dir, "hba.conf")
	settings = append(settings, "ssl=on", "ssl_min_protocol_version=TLSv1.3", "ssl_tls13_ciphers=TLS_AES_128_GCM_SHA256",
		"ssl_ca_file="+n.tls.ca, "ssl_cert_file="+n.tls.cert, "ssl_key_file="+n.tls.key, "hba_file="+rules)
	return settings, os.WriteFile(rules, []byte(postgresTLSRules), 0o644)
}
