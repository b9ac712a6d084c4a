// Package flow decides which hosts may send to the leader, how much, and when.
//
// It has six parts, which the leader drives:
//
//	Schedule   for the whole cell: the pace of live messages, the rest of idle hosts, and the leader's tick
//	Pulse      for one session: when its next heartbeat is due, and when it counts as silent
//	Alarms     which sessions have such a deadline now
//	Burst      how long the leader gathers live batches for one entry
//	Backlog    credit for backlog, the order and rate in which it enters the log, and its copies to followers
//	Tether     how much backlog of passed hosts may wait for a biller
//
// Nothing here can make a result wrong: every decision only makes something happen sooner or later. The invariants are:
//
//  1. A host that keeps to the pace and the rest that it was told never counts as silent.
//  2. No host rests while a window is about to end or waits for bounds.
//  3. An account's credit never falls.
//  4. Backlog has a limited allowance in flight, so a live batch never waits behind more than that.
//  5. Every decision follows from the order of the calls, so a simulation can replay it.
package flow
