// Package grantfile keeps a grants.Table on the disk.
//
// The file is a run of frames, each of a wire.GrantRecord, and then zeros for more frames.
//
// # Invariants
//
//  1. A new grant takes one sync and no room on the disk, since its record overwrites zeros. When the zeros run low,
//     the file is replaced by a file of one record.
//  2. The file is also replaced to release or change a grant, so that losing its last records cannot bring a grant back.
//     Only a full disk makes such a record go at the end.
//  3. A file that is lost or damaged reads as having no grants, never as having others. The next welcome restores them.
//  4. An epoch that has only ever had the grant for all tenants has no file.
package grantfile

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/frames"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

const (
	// Name is the name of the file in the journal's directory.
	Name = "grants"
	// LeastZeros is the least room for further records that a new file has.
	LeastZeros = 32 << 10
)

// File is the grants file of one journal. Its methods must not overlap, except for Sync.Run.
type File struct {
	fs   disk.FS
	path string
	// tail says where the next record goes. It is zero if the next sync must replace the file.
	tail tail
	// exists is true once the present epoch has had a file.
	exists bool
	// generation counts the calls of Reset, so that a sync can tell that its epoch has ended.
	generation int
	// syncing is true while a Sync is under way. There is at most one.
	syncing bool
}

// tail is the room at the end of the file.
type tail struct {
	offset, size int64           // the zeros begin at offset, and the file ends at size
	named        map[string]bool // the tenants whose grants the file has
}

func (t *tail) name(r *wire.GrantRecord) {
	for _, g := range r.Grants {
		t.named[g.Tenant] = true
	}
}

// overrides reports whether a record releases or changes a grant that the file has.
func (t *tail) overrides(r *wire.GrantRecord) bool {
	return slices.ContainsFunc(r.Releases, func(tenant string) bool { return t.named[tenant] }) ||
		slices.ContainsFunc(r.Grants, func(g *wire.Grant) bool { return t.named[g.Tenant] })
}

// New returns the file of a journal's directory, without touching the disk.
func New(files disk.FS, dir string) File { return File{fs: files, path: filepath.Join(dir, Name)} }

// Reset is for a new epoch, which has no file yet.
func (f *File) Reset() {
	f.tail, f.exists = tail{}, false
	f.generation++
}

// Exists reports whether the present epoch has had a file. The journal stores that, so that it can tell a lost file.
func (f *File) Exists() bool { return f.exists }

// Syncing reports whether a Sync is under way.
func (f *File) Syncing() bool { return f.syncing }

// Load returns the records of an epoch, and makes them durable. It returns none if the file is lost or damaged.
// expected says that the epoch is known to have had a file. Afterwards Exists says whether it has had one.
func (f *File) Load(epoch event.Epoch, expected bool) ([]*wire.GrantRecord, error) {
	data, err := disk.ReadFile(f.fs, f.path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	records, used, err := Parse(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", f.path, err)
	}
	if len(records) > 0 && event.Epoch(records[0].Epoch) != epoch {
		records, data = nil, nil
	}
	f.exists = len(data) > 0 || expected
	rest := bytes.TrimRight(data[min(used, len(data)):], "\x00")
	if len(records) == 0 || len(rest) > 0 && !frames.Torn(data, used) {
		return nil, nil
	}
	if len(rest) == 0 {
		f.tail = tail{int64(used), int64(len(data)), map[string]bool{}}
		for _, r := range records {
			f.tail.name(r)
		}
	}
	// A crash of the process leaves a record that can be read and is not yet durable.
	file, err := f.fs.Open(f.path)
	if err != nil {
		return nil, err
	}
	return records, errors.Join(disk.RewriteSynced(file, int64(len(data))), file.Close())
}

// Parse returns the records up to the first that cannot be read, and the bytes that they take.
func Parse(data []byte) (records []*wire.GrantRecord, used int, err error) {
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

// Frame sets a record's epoch, and returns the record as the file stores it.
func Frame(epoch event.Epoch, r *wire.GrantRecord) []byte {
	r.Epoch = uint32(epoch)
	content, err := proto.Marshal(r)
	if err != nil {
		panic("grantfile: encoding grants: " + err.Error())
	}
	return frames.Wrap(content)
}
