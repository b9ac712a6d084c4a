// Package pages keeps little of the program itself in an agent's resident memory.
//
// Starting touches the code of every command, and that alone can map nearly 64 MiB. So this package acts before the others are
// initialised. Go's order allows that only while it imports neither strings nor reflect, as fmt and x/sys do.
package pages

import (
	"bytes"
	"os"
	"slices"
	"strconv"
	"syscall"
	"unsafe"
)

// program is empty unless the process is an agent. Another command that has this word among its arguments comes to no harm.
var program = splitProgram(slices.Contains(os.Args, "agent"))

func splitProgram(isAgent bool) (found []mapping) {
	if isAgent {
		found = programMappings()
	}
	for _, m := range found {
		m.split()
		m.release()
	}
	return found
}

// Release unmaps the program's pages. Those that are needed come back from the page cache.
func Release() {
	for _, m := range program {
		m.release()
	}
}

// pieceBytes is the most of the program that one page fault may map. Left to itself, Linux maps 64 KiB around the fault, or
// a whole folio of the page cache, which can be 2 MiB. It never goes past the end of a mapping.
const pieceBytes = 16 << 10

// mapping is a range of the process's addresses.
type mapping struct{ start, end uintptr }

// programMappings returns the read-only mappings of files, which are the program and its libraries.
func programMappings() (found []mapping) {
	maps, _ := os.ReadFile("/proc/self/maps") // a failure costs only memory
	for line := range bytes.Lines(maps) {
		fields := bytes.Fields(line) // range, permissions, offset, device, inode and path
		from, to, _ := bytes.Cut(fields[0], []byte("-"))
		start, startErr := strconv.ParseUint(string(from), 16, 64)
		end, endErr := strconv.ParseUint(string(to), 16, 64)
		if startErr == nil && endErr == nil && !slices.Contains(fields[1], 'w') && string(fields[4]) != "0" {
			found = append(found, mapping{uintptr(start), uintptr(end)})
		}
	}
	return found
}

// split makes a mapping of each piece, by giving every second one a flag. A core dump leaves these pages out anyway.
func (m mapping) split() {
	const dontDump = 16 // MADV_DONTDUMP, which package syscall lacks
	piece := uintptr(max(pieceBytes, os.Getpagesize()))
	for start := m.start + piece; start < m.end; start += 2 * piece {
		mapping{start, min(start+piece, m.end)}.advise(dontDump)
	}
}

// release unmaps the pages, if all are only copies of their file.
func (m mapping) release() {
	if m.isClean() {
		m.advise(syscall.MADV_DONTNEED)
	}
}

// isClean reports whether no page differs from the file. A loader's relocations and a debugger's breakpoints make pages that do.
func (m mapping) isClean() bool {
	const entryBytes, present, swapped, ofFile = 8, 1 << 63, 1 << 62, 1 << 61
	pagemap, err := os.Open("/proc/self/pagemap")
	if err != nil {
		return false
	}
	defer pagemap.Close()
	page := uintptr(os.Getpagesize())
	entries := make([]uint64, (m.end-m.start)/page)
	_, err = pagemap.ReadAt(unsafe.Slice((*byte)(unsafe.Pointer(&entries[0])), len(entries)*entryBytes), int64(m.start/page*entryBytes))
	return err == nil && !slices.ContainsFunc(entries, func(flags uint64) bool { return flags&(present|swapped) != 0 && flags&ofFile == 0 })
}

func (m mapping) advise(advice uintptr) {
	_, _, _ = syscall.Syscall(syscall.SYS_MADVISE, m.start, m.end-m.start, advice) // a failure costs only memory
}
