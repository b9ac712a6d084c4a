package disk

// Touch makes an empty file, whose name is all that it says. That is durable after SyncDir.
func Touch(files FS, path string) error {
	f, err := files.Create(path)
	if err != nil {
		return err
	}
	return f.Close()
}
