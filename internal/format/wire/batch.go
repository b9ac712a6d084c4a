package wire

// keyBytes is about what the hash of one local id takes.
const keyBytes = 9

// Load is what a batch counts for in flow control: its block, and the hashes of its local ids, which can outweigh that.
func (b *Batch) Load() int { return len(b.GetBlock()) + keyBytes*len(b.GetClues().GetKeys()) }
