package main

// A window's digest, written from docs/integrating/readers.md alone.

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
)

func term(e usage) uint64 {
	key := sha256.Sum256(fmt.Appendf(nil, "%s/%d", e.Host, e.Epoch))
	x := (binary.BigEndian.Uint64(key[:]) + e.Seq*0x9E3779B97F4A7C15) ^ uint64(e.Time)
	x = (x ^ x>>30) * 0xBF58476D1CE4E5B9
	x = (x ^ x>>27) * 0x94D049BB133111EB
	return x ^ x>>31
}

func summarize(start, end micros, cells ...[]usage) (s summary) {
	var digest uint64
	for _, events := range cells {
		for _, e := range events {
			if start <= e.Time && e.Time < end {
				s.Events++
				digest += term(e)
				if e.Reported != 0 {
					s.Moved++
				}
			}
		}
	}
	s.Digest = fmt.Sprintf("%016x", digest)
	return s
}
