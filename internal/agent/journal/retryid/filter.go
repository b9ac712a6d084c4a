package retryid

import "math/bits"

// filterBytes limits the memory of all filters.
const filterBytes = 12 << 20

// filter is a Bloom filter that sets four bits in one word. A key's high bits choose the word, so
// a filter can be written in one pass over sorted keys, and halved without them.
type filter []uint64

// filterWords is the size of a new file's filter, in whole pages. A wasted read costs the same in
// any file, so the small ones, whose bits are cheap, get more for each key.
func filterWords(keys int) int {
	const pageWords, manyKeys = pageBytes / 8, 1 << 20
	bitsPerKey := 16
	if keys > manyKeys {
		bitsPerKey = 10
	}
	return (keys*bitsPerKey/64/pageWords + 1) * pageWords
}

func filterWord(key uint64, words int) int {
	i, _ := bits.Mul64(key, uint64(words))
	return int(i)
}

func filterMask(key uint64) uint64 {
	return 1<<(key&63) | 1<<(key>>6&63) | 1<<(key>>12&63) | 1<<(key>>18&63)
}

func (f filter) mayHave(key uint64) bool {
	mask := filterMask(key)
	return f[filterWord(key, len(f))]&mask == mask
}

// halved needs an even length.
func (f filter) halved() filter {
	half := make(filter, len(f)/2)
	for i := range half {
		half[i] = f[2*i] | f[2*i+1]
	}
	return half
}

// fitFilter makes room for a filter of that many words by halving the largest, again and again. It
// returns the size that the new one may have.
func (s *Store) fitFilter(words int) int {
	for {
		total := words
		var largest *file
		for f := range s.allFiles {
			total += len(f.filter)
			if len(f.filter)%2 == 0 && (largest == nil || len(f.filter) > len(largest.filter)) {
				largest = f
			}
		}
		switch {
		case total*8 <= filterBytes:
			return words
		case words%2 == 0 && (largest == nil || words > len(largest.filter)):
			words /= 2
		case largest != nil:
			largest.filter = largest.filter.halved()
		default:
			return words
		}
	}
}
