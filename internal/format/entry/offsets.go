package entry

import "google.golang.org/protobuf/encoding/protowire"

// BlockOffsets returns where each landing's block starts in an entry. It is zero for one with none.
func BlockOffsets(data []byte) (offsets []int, err error) {
	end := 0 // of the entry's fields so far
	err = eachField(data, func(landing field) error {
		end += len(landing.whole)
		if !landing.is(batchesField, protowire.BytesType) {
			return nil
		}
		offsets = append(offsets, 0)
		at := end - len(landing.bytes)
		return eachField(landing.bytes, func(f field) error {
			at += len(f.whole)
			if f.is(blockField, protowire.BytesType) {
				offsets[len(offsets)-1] = at - len(f.bytes)
			}
			return nil
		})
	})
	return offsets, err
}
