package restartgate

import (
	"slices"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/store/datadir"
)

func TestP1TheRestartGatesRule(t *testing.T) {
	roster := func(voters, outgoing, learners []uint64) datadir.Membership {
		m := datadir.Membership{Voters: voters, Outgoing: outgoing, Learners: learners}
		for _, id := range slices.Compact(slices.Sorted(slices.Values(slices.Concat(voters, outgoing, learners)))) {
			m.Members = append(m.Members, datadir.Member{ID: id})
		}
		return m
	}
	type reports = map[uint64]Report
	var (
		one      = roster([]uint64{1}, nil, nil)
		three    = roster([]uint64{1, 2, 3}, nil, nil)
		five     = roster([]uint64{1, 2, 3, 4, 5}, nil, nil)
		copying  = roster([]uint64{1, 2}, nil, []uint64{4})
		swapping = roster([]uint64{1, 2, 4}, []uint64{1, 2, 3}, nil)

		behind      = Report{Term: 4, SavedTerm: 4, Last: datadir.Position{Term: 3, Index: 90}, Up: true}
		ahead       = Report{Term: 5, SavedTerm: 5, Last: datadir.Position{Term: 5, Index: 70}, Up: true}
		miscounting = Report{Term: 5, SavedTerm: 5, Last: datadir.Position{Term: 5, Index: 70}, Up: true, Miscounts: true}
		saving      = Report{Term: 6, SavedTerm: 5, Last: datadir.Position{Term: 5, Index: 70}, Up: true}
		moved       = Report{Term: 6, SavedTerm: 6, Last: datadir.Position{Term: 5, Index: 70}, Up: true}

		witnessed = datadir.Fence{Term: 9, Witnessed: datadir.Position{Term: 9, Index: 99}}
		wait      = Verdict{Kind: KeepWaiting}
		askFor6   = Verdict{Kind: AskForTerm, Term: 6}
		passAt5   = Verdict{Kind: Pass, Fence: datadir.Fence{Term: 5, Reported: datadir.Position{Term: 5, Index: 70}}}
		passAt6   = Verdict{Kind: Pass, Fence: datadir.Fence{Term: 6, Reported: datadir.Position{Term: 5, Index: 70}}}
	)
	const long = time.Hour
	for _, row := range []struct {
		name string
		Evidence
		want Verdict
	}{
		{"three, nobody reports", Evidence{Roster: three, Waited: long}, wait},
		{"three, one is missing", Evidence{Roster: three, Reports: reports{2: ahead}, Waited: long}, wait},
		{"three, both report", Evidence{Roster: three, Reports: reports{2: behind, 3: ahead}}, passAt5},
		{"a stranger does not count", Evidence{Roster: three, Reports: reports{2: ahead, 9: ahead}, Waited: long}, wait},
		{
			"the witness raises the fence", Evidence{Roster: three, Known: witnessed, Reports: reports{2: behind, 3: ahead}},
			Verdict{Kind: Pass, Fence: datadir.Fence{Term: 9, Reported: datadir.Position{Term: 5, Index: 70}, Witnessed: datadir.Position{Term: 9, Index: 99}}},
		},
		{"a leader counts on lost entries", Evidence{Roster: three, Reports: reports{2: behind, 3: miscounting}}, askFor6},
		{"the new term is not saved yet", Evidence{Roster: three, Reports: reports{2: moved, 3: saving}, WantTerm: 6}, wait},
		{"the new term is saved", Evidence{Roster: three, Reports: reports{2: moved, 3: moved}, WantTerm: 6}, passAt6},

		{"five, two are missing", Evidence{Roster: five, Reports: reports{2: ahead, 3: ahead}, Waited: long}, wait},
		{"five, one is late", Evidence{Roster: five, Reports: reports{2: ahead, 3: ahead, 4: behind}}, wait},
		{"five, one is missing", Evidence{Roster: five, Reports: reports{2: ahead, 3: ahead, 4: behind}, Waited: long}, askFor6},
		{"five, three have moved on", Evidence{Roster: five, Reports: reports{2: moved, 3: moved, 4: moved}, WantTerm: 6}, passAt6},

		{"a replacement copies", Evidence{Roster: copying, Reports: reports{2: ahead}}, passAt5},
		{"a learner stands in for no voter", Evidence{Roster: copying, Reports: reports{4: ahead}, Waited: long}, wait},
		{"an outgoing voter is missing", Evidence{Roster: swapping, Reports: reports{2: ahead, 4: ahead}, Waited: long}, wait},

		{"alone, just started", Evidence{Roster: one}, wait},
		{"alone", Evidence{Roster: one, Waited: long}, Verdict{Kind: Pass}},
		{"alone, and a newcomer is silent", Evidence{Roster: one, Newcomers: 1, Waited: long}, wait},

		{"vouched for", Evidence{Roster: three, Reports: reports{2: ahead}, Vouched: true, Waited: long}, askFor6},
		{"vouched for, and a peer still saves", Evidence{Roster: three, Reports: reports{2: saving}, Vouched: true, WantTerm: 6}, wait},
		{"vouched for, and the peer has moved on", Evidence{Roster: three, Reports: reports{2: moved}, Vouched: true, WantTerm: 6}, passAt6},
	} {
		row.Self = 1
		if got := Decide(row.Evidence); got != row.want {
			t.Errorf("%s: got %+v, want %+v", row.name, got, row.want)
		}
	}
}
