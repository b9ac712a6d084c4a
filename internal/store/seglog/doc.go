// Package seglog keeps a Raft log in append-only segment files. Each entry is written once, and
// neither memory nor the time to open depends on how many entries are retained.
//
// A directory holds these files. Integers are little-endian and checksums are CRC-32C.
//
// FIRST-ID.seg is a run of records. A header's checksum also covers the segment's id and the
// record's offset, so a record is valid only where it was written.
//
//	header crc (4) | version (1) | type (1) | data length (4) | index (8) | term (8) |
//	synced (8) | data crc (4) | data
//
// "synced" is the last index of the segment that was known to be durable at the time of writing.
//
// The other files are frames:
//
//	kind (4) | version (1) | varints | crc (4)
//
// manifest.a and manifest.b are two copies of the truth about which segments make up the log, and
// about the term of every entry. So terms outlive damage, and a missing segment is noticed.
//
//	"PLMF": generation, next id, last index, runs, (first index, term)..., (id, first index, bytes, form, length)...
//
// The form is 0 for records and 1 for a packed file. Form 2 is a patch: a file of records, copied
// from a peer, that is read in place of that length of the segment before it.
//
// Form 3 is a shelf, which stands for a thousand old segments, so that the manifest stays short.
// 0-ID.shelf-a and 0-ID.shelf-b are two copies of their list, which never changes. Retention moves
// the shelf's first index, and a repair patches the shelf as a whole.
//
//	"PLSH": id, (id, first index, bytes, form, length)...
//
// Form 4 is an oldest segment of records whose first entries, as many as its length, have been dropped.
// The file may have a hole in their place.
//
// Only releases up to 0.6 wrote packed files and volumes.
//
// FIRST-ID.pack is a closed segment in a denser form, which the caller defines.
//
//	"PLPK" | version (1) | id (8) | the caller's bytes | crc (4)
//
// Form 5 is a volume, FIRST-ID.vol, which stands for many closed segments. The caller defines its chunks of entries, and
// the pages of a table that all the chunks need. Damage to a chunk loses only that chunk's entries. The parity is the XOR
// of the pages, so one damaged page loses nothing. The manifest's length is that of the directory.
// If its first chunks have been dropped, five numbers of form 4 follow a volume's own, with the bytes and the count of those entries.
// A gap is 512 zeros if it then ends before 64 KiB, and otherwise 4,096.
//
//	chunks | (gap | page)... | gap | parity | directory | gap | directory again
//	"PLVO": id, chunks, (bytes, crc, entries) of each chunk, each page and the parity
//
// FIRST-ID.idx is a closed segment's sparse index. It is rebuilt if it is damaged or missing.
//
//	"PLIX": id, (index, offset)...
//
// FIRST-ID.cat says what a closed segment holds. Package catalog defines it, and rebuilds it.
//
// mark is rewritten after every sync and is not itself synced, so it can be stale but never too
// high. With the records' "synced" fields it tells a torn tail from damage to durable entries.
//
//	frame length (1) | "PLMK": id of the last segment, last durable index | padding to 32 bytes
//
// No record of the log is ever changed. To replace a suffix of the log, the segment is closed short and a
// new one starts. That and a repair each take effect in one step, with the next manifest.
package seglog
