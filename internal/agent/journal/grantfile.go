package journal

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"

	"google.golang.org/protobuf/proto"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/grants"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

// The grants file is a run of frames, each of a wire.GrantRecord, and then zeros for more. So a change
// takes one sync and no room on the disk. When the zeros are used up, it is replaced by one record.
// An epoch that has only ever had the grant for all tenants has no file.
const (
	grantsFile      = "grants"
	leastGrantZeros = 32 << 10
)

// grantFile is where the next record goes. With no room, the file is replaced.
type grantFile struct{ offset, size int64 }

// load takes a file that is lost or damaged for one with no grants, until the next welcome.
// m is the last mark, which says whether there should be one.
func (g *granting) load(end place, m mark, now clock.Now) error {
	data, _, err := salvageFile(g.fs, g.path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	records, intact, err := parseGrants(data)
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
	if !intact {
		records = nil
	}
	g.table = grants.Restore(g.byTenant, records, end.Seq, now.Boot)
	g.filed = true
	if len(records) == 0 {
		return nil
	}
	// A crash of the process leaves a record that can be read and is not yet durable.
	f, err := g.fs.Open(g.path)
	if err != nil {
		return err
	}
	return errors.Join(disk.Rewrite(&salvager{File: f}, 0, int64(len(data))), f.Sync(), f.Close())
}

// parseGrants returns the records up to the first that cannot be read. They are intact if that one is
// no more than a torn tail.
func parseGrants(data []byte) (records []*wire.GrantRecord, intact bool, err error) {
	for {
		content, err := unframe(data)
		if errors.Is(err, errVersion) {
			return nil, false, err
		}
		r := new(wire.GrantRecord)
		if err != nil || proto.Unmarshal(content, r) != nil {
			return records, !hasFrame(data), nil
		}
		records, data = append(records, r), data[metaHead+len(content):]
	}
}

func hasFrame(data []byte) bool {
	for {
		at := bytes.Index(data, []byte(metaMagic))
		if at < 0 {
			return false
		}
		if _, err := unframe(data[at:]); err == nil {
			return true
		}
		data = data[at+1:]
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
	write := func() error { return writeAt(g.fs, g.path, data, file.offset) }
	next := grantFile{file.offset + int64(len(data)), file.size}
	if next.offset > file.size {
		whole := frameGrants(epoch, table.Whole())
		next.offset = int64(len(whole))
		next.size = next.offset + max(next.offset, leastGrantZeros)
		write = func() error { return disk.Replace(g.fs, g.path, append(whole, make([]byte, next.size-next.offset)...)) }
	}
	g.syncing = true
	return &Job{
		run: write,
		finish: func(err error) error {
			g.syncing, g.file = false, grantFile{}
			table.Synced(changes, err == nil)
			switch {
			case err == nil && table == g.table:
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
	return frame(content)
}

func writeAt(files disk.FS, path string, data []byte, offset int64) error {
	f, err := files.Open(path)
	if err != nil {
		return err
	}
	return writeSynced(f, data, offset)
}
