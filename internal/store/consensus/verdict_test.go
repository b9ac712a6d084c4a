package consensus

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
	type reports = map[uint64]report
	var (
		one      = roster([]uint64{1}, nil, nil)
		three    = roster([]uint64{1, 2, 3}, nil, nil)
		five     = roster([]uint64{1, 2, 3, 4, 5}, nil, nil)
		copying  = roster([]uint64{1, 2}, nil, []uint64{4})
		swapping = roster([]uint64{1, 2, 4}, []uint64{1, 2, 3}, nil)

		behind      = report{term: 4, savedTerm: 4, last: datadir.Position{Term: 3, Index: 90}, up: true}
		ahead       = report{term: 5, savedTerm: 5, last: datadir.Position{Term: 5, Index: 70}, up: true}
		miscounting = report{term: 5, savedTerm: 5, last: datadir.Position{Term: 5, Index: 70}, up: true, miscounts: true}
		saving      = report{term: 6, savedTerm: 5, last: datadir.Position{Term: 5, Index: 70}, up: true}
		moved       = report{term: 6, savedTerm: 6, last: datadir.Position{Term: 5, Index: 70}, up: true}

		witnessed = datadir.Fence{Term: 9, Witnessed: datadir.Position{Term: 9, Index: 99}}
		wait      = verdict{kind: keepWaiting}
		askFor6   = verdict{kind: askForTerm, term: 6}
		passAt5   = verdict{kind: pass, fence: datadir.Fence{Term: 5, Reported: datadir.Position{Term: 5, Index: 70}}}
		passAt6   = verdict{kind: pass, fence: datadir.Fence{Term: 6, Reported: datadir.Position{Term: 5, Index: 70}}}
	)
	const long = time.Hour
	for _, row := range []struct {
		name string
		evidence
		want verdict
	}{
		{"three, nobody reports", evidence{roster: three, waited: long}, wait},
		{"three, one is missing", evidence{roster: three, reports: reports{2: ahead}, waited: long}, wait},
		{"three, both report", evidence{roster: three, reports: reports{2: behind, 3: ahead}}, passAt5},
		{"a stranger does not count", evidence{roster: three, reports: reports{2: ahead, 9: ahead}, waited: long}, wait},
		{
			"the witness raises the fence", evidence{roster: three, known: witnessed, reports: reports{2: behind, 3: ahead}},
			verdict{kind: pass, fence: datadir.Fence{Term: 9, Reported: datadir.Position{Term: 5, Index: 70}, Witnessed: datadir.Position{Term: 9, Index: 99}}},
		},
		{"a leader counts on lost entries", evidence{roster: three, reports: reports{2: behind, 3: miscounting}}, askFor6},
		{"the new term is not saved yet", evidence{roster: three, reports: reports{2: moved, 3: saving}, wantTerm: 6}, wait},
		{"the new term is saved", evidence{roster: three, reports: reports{2: moved, 3: moved}, wantTerm: 6}, passAt6},

		{"five, two are missing", evidence{roster: five, reports: reports{2: ahead, 3: ahead}, waited: long}, wait},
		{"five, one is late", evidence{roster: five, reports: reports{2: ahead, 3: ahead, 4: behind}}, wait},
		{"five, one is missing", evidence{roster: five, reports: reports{2: ahead, 3: ahead, 4: behind}, waited: long}, askFor6},
		{"five, three have moved on", evidence{roster: five, reports: reports{2: moved, 3: moved, 4: moved}, wantTerm: 6}, passAt6},

		{"a replacement copies", evidence{roster: copying, reports: reports{2: ahead}}, passAt5},
		{"a learner stands in for no voter", evidence{roster: copying, reports: reports{4: ahead}, waited: long}, wait},
		{"an outgoing voter is missing", evidence{roster: swapping, reports: reports{2: ahead, 4: ahead}, waited: long}, wait},

		{"alone, just started", evidence{roster: one}, wait},
		{"alone", evidence{roster: one, waited: long}, verdict{kind: pass}},
		{"alone, and a newcomer is silent", evidence{roster: one, newcomers: 1, waited: long}, wait},

		{"vouched for", evidence{roster: three, reports: reports{2: ahead}, vouched: true, waited: long}, askFor6},
		{"vouched for, and a peer still saves", evidence{roster: three, reports: reports{2: saving}, vouched: true, wantTerm: 6}, wait},
		{"vouched for, and the peer has moved on", evidence{roster: three, reports: reports{2: moved}, vouched: true, wantTerm: 6}, passAt6},
	} {
		row.self = 1
		if got := decide(row.evidence); got != row.want {
			t.Errorf("%s: got %+v, want %+v", row.name, got, row.want)
		}
	}
}
