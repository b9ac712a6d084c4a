package feed

import (
	"google.golang.org/protobuf/proto"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/format/entry"
	"github.com/larchpoint/plimsoll/internal/format/wire"
)

// selection returns what a stream's reader wants of s, which is nil if that is nothing.
func (w *walk) selection(s span) (_ *wire.Logged, err error) {
	if w.wanted.Host != "" {
		return hostsSelection(s, w.wanted.Host)
	}
	numbered := s.HasNumbered("")
	tells := s.whole && (len(s.Notices)+len(s.Sealed)+len(s.Losses)+len(s.LeftOut) > 0 || s.Cuts != nil)
	if s.from == s.to && !tells && !numbered { // a reader needs a numbered block's definitions even if it has passed the events
		return nil, nil
	}
	logged := &wire.Logged{Index: s.Index, Entry: s.Data, Skip: s.from, Beyond: s.Events - s.to, Partial: !s.whole}
	if numbered && !w.sendsNumbered() {
		mayHave := func(l *entry.Landing) bool { return s.from < s.to && w.mayHave(l) }
		if logged.Entry, err = s.Sift(s.Data, w.wanted, w.id.Window, mayHave); err != nil {
			return nil, errUndecodable(s, err)
		}
	}
	return logged, nil
}

func errUndecodable(s span, err error) error {
	return cell.Errorf(cell.Internal, "log entry %d: %v", s.Index, err)
}

func hostsSelection(s span, host string) (*wire.Logged, error) {
	logged := &wire.Logged{Index: s.Index, Partial: !s.whole}
	own := &wire.Entry{Version: wire.EntryVersion, Term: s.Term, CellClock: s.CellClock, WatermarkBefore: s.WatermarkBefore, Watermark: s.Watermark}
	if s.Late {
		own.Late, own.CutoffBefore, own.Cutoff = true, s.CutoffBefore, s.Cutoff
	}
	for run := range s.Runs(s.from, s.to) {
		if string(run.Host) != host {
			continue
		}
		// Only the first run can start late, and only the last can end early.
		logged.Skip, logged.Beyond = logged.Skip+uint32(run.From), run.Count-uint32(run.To)
		plain, err := run.Plain()
		if err != nil {
			return nil, errUndecodable(s, err)
		}
		batch := run.Wire()
		batch.Block = plain
		own.Batches = append(own.Batches, batch)
	}
	for _, c := range s.Clues {
		if c.Host == host {
			own.Clues = append(own.Clues, c)
		}
	}
	for _, n := range s.Resent {
		if n.Host == host {
			own.Resent = append(own.Resent, n)
		}
	}
	for _, n := range s.Notices {
		if s.whole && n.Host == host {
			own.Notices = append(own.Notices, n)
		}
	}
	if len(own.Batches)+len(own.Notices) == 0 {
		return nil, nil
	}
	own.VersionDrops()
	var err error
	logged.Entry, err = proto.Marshal(own)
	return logged, err
}
