package datadir

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"github.com/larchpoint/plimsoll/internal/store/record"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

const givenUpName, partPrefix = "given-up", "salvage-"

// GivenUpHead describes the parts that a recovery has saved: they have the entries of Life after Kept, up to Through.
type GivenUpHead struct {
	Life          uint64 `json:",omitempty"`
	Kept, Through uint64 `json:",omitempty"`
	Parts         int    `json:",omitempty"`
	Passed        bool   `json:",omitempty"` // the App has been through them once
}

func (h GivenUpHead) partName(i int) string { return fmt.Sprintf("%s%x.%d", partPrefix, h.Life, i) }

// PartNames lists the files of the parts of any recovery.
func (f *Dir) PartNames() ([]string, error) {
	names, err := f.fs.List(f.path)
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, partPrefix) }), err
}

// RemoveParts removes all parts. The first part of head goes first, since its presence says whether the rest are owed to the log.
func (f *Dir) RemoveParts(head GivenUpHead) error {
	names, err := f.PartNames()
	if first := slices.Index(names, head.partName(0)); first > 0 {
		names[0], names[first] = names[first], names[0]
	}
	for i, name := range names {
		if err == nil {
			err = f.fs.Remove(filepath.Join(f.path, name))
		}
		if err == nil && (i == 0 || i == len(names)-1) {
			err = f.fs.SyncDir(f.path)
		}
	}
	return err
}

// SaveGivenUp saves a recovery's note, with the head that describes its parts.
func (f *Dir) SaveGivenUp(head GivenUpHead, note []byte) error {
	return f.save(givenUpName, record.EncodeJSON(record.GivenUp, head, note))
}

// GivenUp is what a directory has of the entries that a recovery cut off.
type GivenUp struct {
	GivenUpHead
	// Note is the App's note. It is empty if no recovery has cut off entries.
	Note []byte
	// HasParts is true if any part is on the disk, and Owed is true if the parts that GivenUpHead describes are.
	HasParts, Owed bool
}

// LoadGivenUp returns the zero GivenUp if there is no note and no part.
func (f *Dir) LoadGivenUp() (GivenUp, error) {
	head, note, loadErr := load[GivenUpHead](f, givenUpName, record.GivenUp)
	names, err := f.PartNames()
	g := GivenUp{Note: note, HasParts: len(names) > 0}
	if head != nil {
		g.GivenUpHead, g.Owed = *head, head.Parts > 0 && slices.Contains(names, head.partName(0))
	}
	return g, errors.Join(loadErr, err)
}

// SavePart saves and syncs the part with index i.
func (f *Dir) SavePart(head GivenUpHead, i int, part []byte) error {
	return f.overwrite(head.partName(i), record.EncodeJSON(record.GivenUp, struct{}{}, part))
}

// ReadPart returns the part with index i.
func (f *Dir) ReadPart(head GivenUpHead, i int) ([]byte, error) {
	data, err := disk.ReadFile(f.fs, filepath.Join(f.path, head.partName(i)))
	if err != nil {
		return nil, err
	}
	return record.DecodeJSON(data, record.GivenUp, new(struct{}))
}
