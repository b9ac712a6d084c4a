// Package shipper decides what a host says to the store: it enrols the journal, sends its events
// with their bounds, checks each acknowledgement, and moves to a new epoch when it must.
//
// A Shipper holds no goroutine, clock or socket. Its driver repeats
//
//	Connect → send the hello → Receive and Next until either fails → Disconnected
//
// under the same lock as the journal. An attempt may instead be a reading or a Step, and a new journal has a Reading beside its session. Whatever is out of the
// ordinary ends the connection, and is decided from the next welcome. The transcripts in testdata show each case.
//
// # States
//
//	connecting  the hello has yet to be answered
//	shipping    events go out in order, up to a limit that the welcome set
//	stalled     nothing goes out but a report that says why, until the next handshake
//	comparing   in place of a hello, the host reads what a copy has landed under its names (package compare)
//	left        the journal is sealed, has landed, and is out of the minimum
//
// # Invariants
//
// Every event has one name for good (package runs), and the hello lists the journal's names. The
// store answers with a role and with the events that have landed, and itself refuses a name twice.
// The shipper keeps these:
//
//  1. Only the owner of an epoch sends a bound or a seal.
//  2. An event is sent under an epoch only if it can be read, and is not earlier than the landed bound.
//     It waits behind one that the device refuses, unless that is given up or the journal is sealed.
//  3. After `cell recover`, an event that was billed lands in a closed window or not at all, and one
//     that was not lands in an open window.
//  4. When the next event cannot be sent, a new epoch carries every event that can, and after a
//     recovery those of earlier epochs too. The next hello names them all, so the store holds the
//     watermark for whatever was left behind.
//
// # Files
//
//	shipper.go   the states, and acknowledgements
//	hello.go     the hello, and refusals
//	welcome.go   from a welcome to a state
//	branch.go    the plan for a new epoch
//	recovery.go  invariant 3
//	outrun.go    the seqs that a forgotten copy may have used
//	await.go     the retries of billed events that another journal has yet to land again
//	recall.go    the ids that the host's other journals have landed
//	owed.go      the events that an earlier epoch could not read
//	kin.go       the host's other epochs, and whether all has landed
//	grants.go    asks and releases, and the events that wait for one
//	ack.go       appends that wait to land, and a change of that mode
//	batch.go     what to send, and when
package shipper
