package disk

import "bytes"

// SectorBytes is the unit in which a crash can leave a write unfinished. A sector that was never written reads as zeros.
const SectorBytes = 512

// BlankSectors counts the sectors in which data, which lies at offset in its file, has only zeros.
func BlankSectors(data []byte, offset int64) (n int) {
	var zeros [SectorBytes]byte
	for size := SectorBytes - int(offset%SectorBytes); len(data) > 0; size = SectorBytes {
		size = min(size, len(data))
		if bytes.Equal(data[:size], zeros[:size]) {
			n++
		}
		data = data[size:]
	}
	return n
}
