package store

import (
	"context"
	"sync"

	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/sys/link"
)

const relayQueue = 16 // blocks for one follower; more are not copied

// relay is link.Splice, except that it opens the host's messages. It keeps each block of backlog,
// and copies it to the other followers.
func (s *server) relay(ctx context.Context, host, leader *link.Conn, leaderAddr string, caller []byte) {
	var running sync.WaitGroup
	defer running.Wait()
	defer leader.Close()
	running.Go(func() {
		defer host.Close()
		for {
			down, err := leader.RecvBytes(nil)
			if err != nil || host.SendBytes(down) != nil {
				return
			}
		}
	})
	status, queues := s.replica.Status(), map[string]chan []byte{}
	for _, addr := range status.Replicas {
		if addr != status.Replica && addr != leaderAddr {
			queue := make(chan []byte, relayQueue)
			queues[addr] = queue
			defer close(queue)
			running.Go(func() { s.copyOn(ctx, addr, caller, queue) })
		}
	}
	for {
		up, release, err := s.admission.receive(ctx, host, largeFrame, shipTimeout, func() {})
		if err != nil {
			return
		}
		if b := up.Batch; b.GetBacklog() {
			b.CopiedTo = []string{status.Replica}
			s.replica.KeepCopy(b.Block, func() {})
			for addr, queue := range queues {
				select {
				case queue <- b.Block:
					b.CopiedTo = append(b.CopiedTo, addr)
				default:
				}
			}
		}
		err = leader.Send(up)
		if release(); err != nil {
			return
		}
	}
}

func (s *server) copyOn(ctx context.Context, addr string, caller []byte, blocks <-chan []byte) {
	conn, err := s.Net.Dial(ctx, addr, carriedService)
	if err != nil {
		return
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	if conn.SendBytes(caller) != nil || conn.Send(&wire.Up{Spare: true}) != nil {
		return
	}
	for block := range blocks {
		if conn.Send(&wire.Up{Copy: block}) != nil {
			return
		}
	}
}
