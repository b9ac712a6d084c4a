// Package archive copies a cell to a bucket, checks the copy, and finds in it what brings a
// destroyed cell back. For a cell named C, the bucket holds:
//
//	cell=C/date=YYYY-MM-DD/START-DIGEST.parquet   a sealed window's events, if it has any
//	manifests/cell=C/date=.../START-DIGEST.json   its manifest, which is written last
//	resealed/cell=C/...                           both, side by side, for a window that a recovery changed
//	recovery/cells/C.json                         which cell of that name this is
//	recovery/cell=C/windows.json                  which windows have been archived; see extent
//	recovery/cell=C/contents.json                 what the next two should have; see contents
//	recovery/cell=C/checkpoint/...                checkpoints; see checkpointName
//	recovery/cell=C/log/FIRST-LAST-LIFE           stretches of the log, written before their checkpoint
//
// But for windows.json and contents.json, a name says what its object holds, so archivers that race write the same thing, and need no lock.
// A JSON object is {"version": 1, "crc32c": N, "content": ...}, where N covers the bytes of the
// content. Package backup has the other formats.
package archive

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/url"
	"path"
	"strings"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/archive/bucket"
	"github.com/larchpoint/plimsoll/internal/format/backup"
	"github.com/larchpoint/plimsoll/internal/format/crc"
)

const (
	resealedDir, recoveryDir = "resealed/", "recovery/"
	manifestsDir             = "manifests/"
	eventsExt, manifestExt   = ".parquet", ".json"
	startLayout              = "20060102T150405Z"
	jsonVersion              = 1
)

// Archive is one cell's part of a bucket.
type Archive struct {
	bucket bucket.Bucket
	Cell   string
}

const cellsDir = recoveryDir + "cells/"

// escaped is the cell's name as DuckDB and Hive read it in a path.
func (a Archive) escaped() string { return strings.ReplaceAll(url.QueryEscape(a.Cell), "+", "%20") }

func (a Archive) identityKey() string    { return cellsDir + a.escaped() + manifestExt }
func (a Archive) windowsDir() string     { return "cell=" + a.escaped() + "/" }
func (a Archive) contentsKey() string    { return recoveryDir + a.windowsDir() + "contents.json" }
func (a Archive) extentKey() string      { return recoveryDir + a.windowsDir() + "windows.json" }
func (a Archive) checkpointsDir() string { return recoveryDir + a.windowsDir() + "checkpoint/" }
func (a Archive) logDir() string         { return recoveryDir + a.windowsDir() + "log/" }

// windowPrefix starts the keys of every version of a window.
func (a Archive) windowPrefix(start event.Time) string {
	t := time.UnixMicro(int64(start)).UTC()
	return a.windowsDir() + "date=" + t.Format(time.DateOnly) + "/" + t.Format(startLayout) + "-"
}

// windowStem is the key of a window's events, less its extension. manifestKey gives its manifest's.
func (a Archive) windowStem(m cell.Manifest) string {
	return a.windowPrefix(m.Start) + m.Digest.String()
}

// startOf returns the start of the window that a key names.
func startOf(key string) (event.Time, error) {
	text, _, _ := strings.Cut(path.Base(key), "-")
	t, err := time.Parse(startLayout, text)
	return event.TimeOf(t), err
}

// identity tells a cell from another of the same name.
type identity struct {
	Cell          string `json:"cell"`
	CellID        uint64 `json:"cell_id,string"`
	WindowSeconds int64  `json:"window_seconds"`
}

// storedManifest is a window's manifest, and what the archiver says of its file.
type storedManifest struct {
	cell.Manifest
	Summed bool `json:"file_has_checksum,omitzero"` // unless an archiver of release 0.2 raced this one, and its file came last
}

// document is a JSON object in the bucket.
type document struct {
	Version int             `json:"version"`
	CRC     uint32          `json:"crc32c"`
	Content json.RawMessage `json:"content"`
}

func encodeDocument(version int, content []byte) []byte {
	return fmt.Appendf(nil, `{"version":%d,"crc32c":%d,"content":%s}`+"\n", version, crc.Of(content), content)
}

func (a Archive) putJSON(ctx context.Context, key string, content any) error {
	text, err := json.Marshal(content)
	if err != nil {
		return err
	}
	return bucket.PutBytes(ctx, a.bucket, key, encodeDocument(jsonVersion, text))
}

func (a Archive) getJSON(ctx context.Context, key string, content any) error {
	text, err := a.bucket.Get(ctx, key)
	if err != nil {
		return err
	}
	var d document
	switch {
	case json.Unmarshal(text, &d) != nil || d.CRC != crc.Of(d.Content):
		err = backup.ErrDamaged
	case d.Version != jsonVersion:
		err = fmt.Errorf("it has format version %d, and this release reads version %d", d.Version, jsonVersion)
	case !bytes.Equal(text, encodeDocument(d.Version, d.Content)): // the decoder ignores the case of names
		err = backup.ErrDamaged
	default:
		err = json.Unmarshal(d.Content, content)
	}
	return naming(key, err)
}

// naming puts an object's key before an error about its content.
func naming(key string, err error) error {
	if err != nil {
		return fmt.Errorf("%s: %w", key, err)
	}
	return nil
}
