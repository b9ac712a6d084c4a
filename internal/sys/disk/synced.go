package disk

import "errors"

// WriteSynced writes data at an offset of a file, syncs the file and closes it.
func WriteSynced(f File, data []byte, offset int64) error {
	_, err := f.WriteAt(data, offset)
	if err == nil {
		err = f.Sync()
	}
	return errors.Join(err, f.Close())
}

// CreateSynced makes a synced file, and leaves no file if it fails. It does not sync the directory.
func CreateSynced(files FS, path string, data []byte) error {
	f, err := files.Create(path)
	if err != nil {
		return err
	}
	if err := WriteSynced(f, data, 0); err != nil {
		return errors.Join(err, files.Remove(path))
	}
	return nil
}

// RewriteSynced makes the first size bytes of a file durable, even if an earlier process wrote them and its sync failed.
func RewriteSynced(f File, size int64) error {
	if err := Rewrite(f, 0, size); err != nil {
		return err
	}
	return f.Sync()
}
