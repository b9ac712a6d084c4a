package producer

import (
	"bytes"
	"path/filepath"

	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

// membersFile, beside the journal, lets a host restart after the replicas that it was given are gone.
const membersFile = "replicas"

func (p *Producer) membersPath() string { return filepath.Join(p.cfg.Dir, membersFile) }

func (p *Producer) recallMembers() {
	members, _ := disk.ReadFile(p.cfg.FS, p.membersPath()) // without it there are still the given addresses
	p.locked(func() { p.shipper.Recall(members) })
}

// rememberMembers brings the file up to date. After a failure, the next welcome tries again.
func (p *Producer) rememberMembers() {
	var members []byte
	p.locked(func() { members = p.shipper.Members() })
	if stored, _ := disk.ReadFile(p.cfg.FS, p.membersPath()); bytes.Equal(members, stored) {
		return
	}
	if err := disk.Replace(p.cfg.FS, p.membersPath(), members); err != nil {
		p.cfg.Log.Warn("cannot save the cell's members, so a restart may know only --store", "error", err)
	}
}
