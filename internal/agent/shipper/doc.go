// Package shipper decides what a host says to the store: it enrols the journal, sends its events
// with their bounds, checks each acknowledgement, and seals, salvages or recovers from a fork.
//
// A Shipper holds no goroutine, clock or socket. Its driver repeats
//
//	Connect → send the hello → Receive and Next until either fails → Disconnected
//
// under the same lock as the journal. Whatever is out of the ordinary ends the connection, and
// is decided from the next welcome, whose standing covers all that the store has accepted.
//
// # Forks and recovery
//
// The everyday path is shipper.go, route.go and closing.go. The rest is for a journal that cannot go
// on under its epoch: it was restored, cloned or damaged, or the store has forgotten what it
// acknowledged. Their words:
//
//	standing  what the store has of one epoch: its seq, checksum, bound and state
//	copy      any journal that descends from the same files, the original included
//	branch    a new epoch that a copy enrols, and the position in its parent that it follows
//	carry     the parent's events that a branch begins with, under new numbers
//	gap       saved events that a copy has left to its old epoch, and cannot be sure to land there
//	doubtful  of a branch: a recovery may have forgotten which of its events have landed elsewhere
//	replay    sending an earlier epoch again, to a recovered cell that has lost some of it
//
// Their steps:
//
//	welcome.go  compares the journal with its standing, and stops where another epoch may overlap it
//	search.go   reads the host's batches back, and plans a branch that carries what no epoch has landed
//	gap.go      makes sure that some epoch stalls for each gap until it is declared lost
//	billed.go   keeps what an earlier life of the cell may have billed out of open windows
//	replay.go   replays earlier epochs before the present one goes on
package shipper
