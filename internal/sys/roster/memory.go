package roster

import (
	"fmt"
	"hash/crc32"
	"slices"
	"strings"
)

// A memory is four lines of text:
//
//	plimsoll replicas 1
//	cell ID given ADDR,ADDR
//	ADDR,ADDR,ADDR
//	the CRC-32 (IEEE) of the lines above, in eight hex digits

// memoryHead is the lines that say whose memory it is.
func (r *Roster) memoryHead() string {
	return fmt.Sprintf("plimsoll replicas 1\ncell %d given %s\n", r.cell, strings.Join(slices.Sorted(slices.Values(r.given)), ","))
}

// Memory returns the cell's members, for Recall after a restart. It is nil if they were all given.
func (r *Roster) Memory() []byte {
	if len(r.learned) == 0 {
		return nil
	}
	return r.memoryOf(strings.Join(r.learned, ","))
}

func (r *Roster) memoryOf(addrs string) []byte {
	text := []byte(r.memoryHead() + addrs + "\n")
	return fmt.Appendf(text, "%08x\n", crc32.ChecksumIEEE(text))
}

// Recall learns from a Memory. It ignores one that is damaged, or was made for another cell or
// from other addresses: an operator who changes those means the client to use the new ones.
func (r *Roster) Recall(memory []byte) {
	addrs, _, _ := strings.Cut(strings.TrimPrefix(string(memory), r.memoryHead()), "\n")
	if slices.Equal(memory, r.memoryOf(addrs)) {
		r.learn(Answer{Members: strings.Split(addrs, ",")})
	}
}
