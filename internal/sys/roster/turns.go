package roster

import "time"

// RestForeign is how long an address is passed over after it has answered for another cell.
const RestForeign = 5 * time.Second

// Turns gives each address that has been tried the time at which its rest ends, on any steady clock.
// Taking them in that order starves none: an address that keeps answering keeps going to the back.
type Turns map[string]time.Duration

// Next returns the address whose rest ends first. Of equals it takes the first from addrs[offset] on.
func (t Turns) Next(addrs []string, offset int) string {
	best := addrs[offset%len(addrs)]
	for i := range addrs {
		if addr := addrs[(offset+i)%len(addrs)]; t[addr] < t[best] {
			best = addr
		}
	}
	return best
}
