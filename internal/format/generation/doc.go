// Package generation encodes the numbered block, in which a host gives its sandboxes by number.
//
// A live batch has about one event for each of its sandboxes, so an ordinary block is mostly names and labels that the
// block before it had too. A generation is a series of one producer's numbered blocks that defines each of those once.
// An event is then two small numbers:
//
//   - Its subject is a tenant and a sandbox, with sizes, labels and dimensions. A layout has the names of those.
//   - Its form is a type, the names of some meters, a tracker's fields, and which parts of the subject the event gives.
//
// Each kind of definition is numbered from 0, in the order of the definitions. Ordinary blocks may come between numbered ones.
//
//	block   = preface | share (8) | sized(times | keys | amounts | changes | moves) | ids
//	preface = 5 | events | bytes of the generation's earlier definitions | crc (4) | sized(definitions)
//
//	layout  = 0 | built-in sizes, as bits | names of further sizes | names of labels | names of dimensions
//	form    = 1 | type | parts | note | down | if tracked, sized(boot) and sized(tracker) | names of meters
//	subject = 2 + 2 * bytes of the terms | sized(sandbox) | tenant, a word | terms
//	        | 3 + 2 * bytes of the terms | an earlier subject with that tenant and sandbox | terms
//	terms   = layout | the sizes' amounts | a word for each label and dimension
//	names   = count | each sized
//	word    = its number from 1 | 0, sized(text), which gets the next number if the text has 1 to 64 bytes
//
//	times   = first << 1 | whether the unit is a millisecond | runs of (signed gap << 1 | repeats, and if so how often)
//	keys    = 0, runs of (form, first subject, count) | form bits << 5 | subject bits, and each event's pair in so many bits
//	amounts = every event's meters, signed
//	changes = 6 bytes for each event whose form has a change
//	moves   = count | each index << 2 | guessed << 1 | clock fault, and the time less the reported time, signed
//	ids     = 0 for none | 1, and 16 bytes each | 2, and each sized
//
// Numbers are varints, but for those with a size, which are little-endian. Sandboxes, words and ids are as event.PackID
// gives them. A block with no earlier definitions begins a generation. crc is the CRC-32C of all of the generation's
// definitions so far, so a block is never read with the wrong ones. share is what the events add to the journal's checksum.
//
// Texts and lists are so short that any subject makes a valid event with any form. So a leader checks a block with only
// a [State], which is a few counts. Only a reader needs a [Table]. The leader cannot check share, and so the [Encoder]
// reads each of its blocks back and compares the events. Events that do not fit these limits go in an ordinary block.
package generation
