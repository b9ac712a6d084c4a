package pages

import (
	"encoding/binary"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// mapFile maps a file of zeros as a program is mapped, and finds it among the program's mappings.
func mapFile(t *testing.T) ([]byte, mapping) {
	const size = 4 << 20
	path := filepath.Join(t.TempDir(), "program")
	testkit.Check(t, os.WriteFile(path, make([]byte, size), 0o600))
	file := testkit.Must(os.Open(path))
	defer file.Close()
	data := testkit.Must(unix.Mmap(int(file.Fd()), 0, size, unix.PROT_READ, unix.MAP_PRIVATE))
	t.Cleanup(func() { testkit.Check(t, unix.Munmap(data)) })
	start := uintptr(unsafe.Pointer(&data[0]))
	m := mapping{start, start + size}
	if !slices.Contains(programMappings(), m) {
		t.Fatalf("%x is not among %x", m, programMappings())
	}
	return data, m
}

// mappedBytes is how much of m is resident.
func mappedBytes(m mapping) (n int) {
	pagemap := testkit.Must(os.Open("/proc/self/pagemap"))
	defer pagemap.Close()
	page, entry := uintptr(os.Getpagesize()), make([]byte, 8)
	for at := m.start; at < m.end; at += page {
		testkit.Must(pagemap.ReadAt(entry, int64(at/page*8)))
		n += int(binary.NativeEndian.Uint64(entry)>>63) * int(page)
	}
	return n
}

func TestBug4040AFaultMapsOnlyOnePieceOfTheProgram(t *testing.T) {
	data, m := mapFile(t)
	m.split()
	if data[len(data)/2] != 0 {
		t.Fatal("the file has changed")
	}
	if n := mappedBytes(m); n > max(pieceBytes, os.Getpagesize()) {
		t.Errorf("one read mapped %d bytes", n)
	}
	if m.release(); mappedBytes(m) != 0 {
		t.Errorf("%d bytes stay mapped", mappedBytes(m))
	}
}

func TestOnlyPagesThatAFileCanGiveBackAreReleased(t *testing.T) {
	data, m := mapFile(t)
	testkit.Check(t, unix.Mprotect(data, unix.PROT_READ|unix.PROT_WRITE))
	if slices.Contains(programMappings(), m) {
		t.Error("a writable mapping counts as the program's")
	}
	data[len(data)-1] = 1 // as a breakpoint does
	testkit.Check(t, unix.Mprotect(data, unix.PROT_READ))
	m.split()
	if m.release(); data[len(data)-1] != 1 {
		t.Error("the write is lost")
	}
	anonymous := testkit.Must(unix.Mmap(-1, 0, os.Getpagesize(), unix.PROT_READ, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS))
	defer func() { testkit.Check(t, unix.Munmap(anonymous)) }()
	at := uintptr(unsafe.Pointer(&anonymous[0]))
	if slices.ContainsFunc(programMappings(), func(m mapping) bool { return m.start <= at && at < m.end }) {
		t.Error("a mapping of no file counts as the program's")
	}
}
