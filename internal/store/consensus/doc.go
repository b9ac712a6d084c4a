// Package consensus is one replica's part in its cell's Raft group: the log, elections,
// membership, the restart gate, checkpoints, repair and retention.
//
// A Core holds no goroutine, clock or socket. Its driver feeds it with Step, Tick and Finish from
// one loop, and after each batch of input carries out its Work. Disk access is in Jobs, which run
// off the loop, so that heartbeats never wait for a disk. Only a replica that starts over, and so
// takes no part meanwhile, uses the disk on the loop.
package consensus
