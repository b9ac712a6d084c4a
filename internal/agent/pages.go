package agent

import (
	"fmt"
	"os"
	"strings"

	"golang.org/x/sys/unix"
)

// releaseProgramPages unmaps the pages of the program that are only copies of its file. Starting
// touches the code of every command, of which the agent runs one. What it needs comes back from the page cache.
func releaseProgramPages() {
	smaps, err := os.ReadFile("/proc/self/smaps")
	if err != nil {
		return
	}
	for _, m := range cleanMappings(string(smaps)) {
		// A failure costs only memory.
		_, _, _ = unix.Syscall(unix.SYS_MADVISE, m.start, m.end-m.start, unix.MADV_NOHUGEPAGE) // or pages may come back 2 MiB at a time
		_, _, _ = unix.Syscall(unix.SYS_MADVISE, m.start, m.end-m.start, unix.MADV_DONTNEED)
	}
}

// mapping is a range of the process's addresses.
type mapping struct{ start, end uintptr }

// cleanMappings returns the read-only mappings of files in which no page differs from the file.
// A loader's relocations and a debugger's breakpoints make pages that do, which count as anonymous.
func cleanMappings(smaps string) []mapping {
	var clean []mapping
	var current mapping
	var readOnlyFile bool
	for line := range strings.Lines(smaps) {
		switch fields := strings.Fields(line); {
		case !strings.HasSuffix(fields[0], ":"): // range, permissions, offset, device, inode and path
			_, err := fmt.Sscanf(fields[0], "%x-%x", &current.start, &current.end)
			readOnlyFile = err == nil && !strings.Contains(fields[1], "w") && fields[4] != "0"
		case fields[0] == "Anonymous:" && fields[1] == "0" && readOnlyFile:
			clean = append(clean, current)
		}
	}
	return clean
}
