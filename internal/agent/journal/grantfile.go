package journal

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/frames"
	"github.com/larchpoint/plimsoll/internal/agent/journal/grants"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

// The grants file is a run of frames, each of a wire.GrantRecord, and then zeros for more. So a new grant
// takes one sync and no room on the disk. When the zeros run low, it is replaced by one record. It is
// also replaced to release or change a grant, so that losing its last records cannot bring one back.
// An epoch that has only ever had the grant for all tenants has no file.
const (
	grantsFile      = "grants"
	leastGrantZeros = 32 << 10
)

// grantFile is where the next record goes. With no room, the file is replaced.
type grantFile struct {
	offset, size int64
	named        map[string]bool // the tenants whose grants it has
}

func (f *grantFile) name(r *wire.GrantRecord) {
	for _, g := range r.Grants {
		f.named[g.Tenant] = true
	}
}

// overrides reports whether a record says something else of a grant that the file has.
func (f *grantFile) overrides(r *wire.GrantRecord) bool {
	return slices.ContainsFunc(r.Releases, func(tenant string) bool { return f.named[tenant] }) ||
		slices.ContainsFunc(r.Grants, func(g *wire.Grant) bool { return f.named[g.Tenant] })
}

// load takes a file that is lost or damaged for one with no grants, until the next welcome.
// m is the last mark, which says whether there should be one.
func (g *granting) load(end place, m mark, now clock.Now) error {
	data, err := disk.ReadFile(g.fs, g.path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	records, used, err := parseGrants(data)
	if err != nil {
		return fmt.Errorf("%s: %w", g.path, err)
	}
	if len(records) > 0 && event.Epoch(records[0].Epoch) != end.Epoch {
		records, data = nil, nil
	}
	if len(data) == 0 && (m.Epoch != end.Epoch || !m.HasGrants) {
		g.reset(end.Seq)
		return nil
	}
	tail := bytes.TrimRight(data[min(used, len(data)):], "\x00")
	if len(tail) > 0 && !frames.Torn(data, used) {
		records = nil
	}
	g.table = grants.Restore(g.byTenant, records, end.Seq, now.Boot)
	g.filed = true
	if len(records) == 0 {
		return nil
	}
	if len(tail) == 0 {
		g.file = grantFile{int64(used), int64(len(data)), map[string]bool{}}
		for _, r := range records {
			g.file.name(r)
		}
	}
	// A crash of the process leaves a record that can be read and is not yet durable.
	f, err := g.fs.Open(g.path)
	if err != nil {
		return err
	}
	return errors.Join(disk.RewriteSynced(f, int64(len(data))), f.Close())
}

// parseGrants returns the records up to the first that cannot be read, and the bytes that they take.
func parseGrants(data []byte) (records []*wire.GrantRecord, used int, err error) {
	for {
		content, err := frames.Unwrap(data[used:])
		if errors.Is(err, frames.ErrVersion) {
			return nil, 0, err
		}
		r := new(wire.GrantRecord)
		if err != nil || proto.Unmarshal(content, r) != nil {
			return records, used, nil
		}
		records, used = append(records, r), used+frames.HeadBytes+len(content)
	}
}

// GrantsUnsynced reports whether NextGrantSync has work.
func (j *Journal) GrantsUnsynced() bool { return j.granting.table.HasUnsynced() && !j.granting.syncing }

// NextGrantSync returns the job that syncs the starts and the releases, or nil if there are none or one
// is under way. After a failure they are still unsynced.
func (j *Journal) NextGrantSync() *Job {
	if !j.GrantsUnsynced() {
		return nil
	}
	return j.granting.syncJob(j.state.Epoch, func(size int64) {
		if !j.committing {
			j.dropLanded(size)
		}
	})
}

// syncJob calls makeRoom if the disk is too full for the file.
func (g *granting) syncJob(epoch event.Epoch, makeRoom func(size int64)) *Job {
	table, file := g.table, g.file
	changes := table.Unsynced()
	data := frameGrants(epoch, changes)
	fits, next := file.offset+int64(len(data)) <= file.size, file
	add := func() error {
		next = file
		next.offset += int64(len(data))
		return writeAt(g.fs, g.path, data, file.offset)
	}
	write := add
	if !fits || file.size-file.offset < leastGrantZeros/2 || file.overrides(changes) { // early, so that a full disk finds some
		record := table.Whole()
		whole := frameGrants(epoch, record)
		next = grantFile{int64(len(whole)), int64(len(whole) + max(len(whole), leastGrantZeros)), map[string]bool{}}
		next.name(record)
		write = func() error {
			err := disk.Replace(g.fs, g.path, append(whole, make([]byte, next.size-next.offset)...))
			if disk.IsFull(err) && fits {
				return add()
			}
			return err
		}
	}
	g.syncing = true
	return &Job{
		run: write,
		finish: func(err error) error {
			g.syncing, g.file = false, grantFile{}
			table.Synced(changes, err == nil)
			switch {
			case err == nil && table == g.table:
				next.name(changes)
				g.file, g.filed = next, true
			case disk.IsFull(err):
				makeRoom(next.size)
			}
			return err
		},
	}
}

func frameGrants(epoch event.Epoch, r *wire.GrantRecord) []byte {
	r.Epoch = uint32(epoch)
	content, err := proto.Marshal(r)
	if err != nil {
		panic("journal: encoding grants: " + err.Error())
	}
	return frames.Wrap(content)
}

func writeAt(files disk.FS, path string, data []byte, offset int64) error {
	f, err := files.Open(path)
	if err != nil {
		return err
	}
	return disk.WriteSynced(f, data, offset)
}
