package main

var bugs = []bug{
	// Hosts.
	{"journal confirms before its sync", "agent/journal/append.go", "fatal = w.file.Sync()", "fatal = nil"},
	{"journal goes on after a failed sync", "agent/journal/append.go", "w.broken = fatal != nil", "fatal = nil"},
	{"journal ships what it recovers unsynced", "agent/journal/journal.go", "return j.file.Sync()", "return nil"},
	{"bound ahead of its batch", "agent/shipper/batch.go", "s.promise(next.End.Seq,", "s.promise(s.j.Saved().Seq,"},
	{"bound passes an event being synced", "agent/journal/floor.go", "bound = min(bound, c.earliest)", "_ = c"},
	{"bound passes an event whose sync failed", "agent/journal/floor.go", "min(bound, j.floor, j.doubtful)", "min(bound, j.floor)"},
	{"floor passes a hold", "agent/journal/floor.go", "j.oldestHold(now), j.waitingFloor()", "j.waitingFloor()"},
	{"floor passes the synced ceiling", "agent/journal/floor.go", "min(j.target(now), j.mark.Ceiling)", "j.target(now)"},
	{"floor forgotten at a restart", "agent/journal/journal.go", "max(j.mark.Ceiling, j.state.EnrolFloor)", "j.state.EnrolFloor"},
	{"late event keeps its time", "agent/journal/place.go", "case e.Time < floor:", "case false:"},
	{"stamps of a wrong clock are not corrected", "agent/journal/shift.go", "if j.agree(wrongBy, 0) {", "if true {"},
	{"floor starts above a restored hold", "agent/journal/journal.go", "min(j.floor, j.oldestHold(now))", "j.floor"},
	{"reboot ends no sandbox", "agent/journal/sandboxes.go", "j.sandboxes.Reboot(r.LastAlive)", "_ = r"},
	{"segment goes before its ids are synced", "agent/journal/retryid/log.go", "if !l.unsynced {", "if true {"},
	{"sealed journal takes appends", "agent/journal/append.go", "case j.state.Seal != nil || j.sealing:", "case false:"},
	{"cell clock follows the wall clocks", "store/celltime/celltime.go", "case s.backing(s.best.Offset) != byWallClock:", "case false:"},
	{"stepped wall clock is not doubted", "agent/journal/clock.go", "r.unchecked || state == wallStepped", "r.unchecked"},
	{"seal sent before the last batch", "agent/shipper/batch.go", " && next.End.Seq == s.j.Saved().Seq", ""},
	{"unsealed copy can be adopted", "agent/journal/journal.go", `host == "" && state.Seal == nil &&`, "false &&"},

	// Runs.
	{"restart goes on in the last run", "agent/journal/runs.go", "j.prune(state.Enrolment.Runs).Begin(run, saved)", "j.prune(state.Enrolment.Runs)"},
	{"branch carries what has landed", "agent/shipper/branch.go", "runs.End).Without(f.landed)", "runs.End)"},
	{"branch carries what was billed", "agent/shipper/branch.go", "carry.Without(v.never).Without(v.stay.Within(passed))", "carry.Without(passed[:0])"},
	{"billed event lands in an open window", "agent/shipper/recovery.go", "stay: old.Within(f.billed), move: old.Without(f.billed)", "move: old"},
	{"unbilled event lands in a closed window", "agent/shipper/recovery.go", ", move: old.Without(f.billed)", ""},
	{"two epochs land one name", "store/ledger/names.go", "if len(members) == 1 {", "if len(members) > 0 {"},
	{"copy owns an epoch without its last run", "store/intake/admit.go", " || !c.table.Has(p.Runs.Tip())", ""},
	{"clone takes the epoch of a connected run", "store/intake/admit.go", "if owner == nil ||", "if true || owner == nil ||"},
	{"closed epoch owes nothing", "store/intake/admit.go", "p.Closed && len(p.Owes.Without(landed)) == 0", "p.Closed && len(landed) >= 0"},
	{"missing events of a lost epoch are not owed", "store/intake/admit.go", "if len(missing) > 0 {\n\t\ta.enrolDebt", "if false {\n\t\ta.enrolDebt"},
	{"earlier epoch is not sent again", "store/intake/admit.go", "!a.recovered() || c.GivenUp", "true || c.GivenUp"},

	// The store.
	{"watermark is the highest bound", "store/ledger/ledger.go", "l.watermark = l.minimum[0].Bound", "l.watermark = max(before, l.minimum[len(l.minimum)-1].Bound)"},
	{"fence removes a producer", "store/intake/admin.go", "d.fence(p, by)\n\t\t}", "d.fence(p, by)\n_ = d.head.Note(&wire.Notice{Kind: wire.NoticeKind_NOTICE_RETIRED, Host: p.Host, Epoch: uint32(p.Epoch)})\n" +
		"d.entry.Notices = append(d.entry.Notices, &wire.Notice{Kind: wire.NoticeKind_NOTICE_RETIRED, Host: p.Host, Epoch: uint32(p.Epoch)})\n}"},
	{"window leaves out its losses", "store/ledger/windows.go", "l.open[n:], l.lossesIn(start, end)", "l.open[n:], nil"},
	{"checkpoint leaves out open windows", "store/ledger/checkpoint.go", "s.Open = append(s.Open, w.Wire())", "_ = w"},
	{"retention outruns a reader", "store/ledger/retention.go", "keep = min(keep, r.Index)", "_ = r"},
	{"recovered watermark moves unconfirmed", "store/ledger/ledger.go", "case l.unconfirmed:", "case false:"},
	{"recovered cell serves an old watermark", "store/intake/core.go", "case l.Watermark() >= published:", "case true:"},
	{"resealed window passes for the first", "format/entry/view.go", "m.End <= event.Time(e.SealedBefore)", "false"},
	{"silent host counts as healthy", "store/intake/presence.go", "s.applied == nil || s.silent(now)", "s.applied == nil"},
	{"page inside an entry takes its watermark", "store/feed/walk.go", "event.Time(s.WatermarkBefore), true", "event.Time(s.Watermark), true"},
	{"cursor of a lost life is accepted", "store/feed/source.go", "!ok || c.Compare(id.Cursor(shared+1)) > 0", "!ok && shared > 0"},

	// Replicas.
	{"replica acknowledges before its sync", "store/seglog/sync.go", "job.files = append(job.files, job.tail.file)", "_ = job"},
	{"no restart gate", "store/consensus/gate.go", "c.gate = &gate{since: c.now.Boot}", "if c.state.ID != 0 { return }"},
	{"witness vouches for an old disk", "store/consensus/gate.go", "case w.Serial > c.state.Serial", "case !c.state.InDoubt:\nc.gate = nil\ncase w.Serial > c.state.Serial"},
	{"old disk votes for any log", "store/consensus/gate.go", "return term > f.Term &&", "return true || term > f.Term &&"},
	{"election does not wait for disks", "store/consensus/election.go", "&& c.electionAwaitsDisks()", "&& false"},
	{"election does not wait for distant replicas", "store/consensus/timing.go", "c.distance()/ticksPerRoundTrip", "0"},
	{"welcome is given up on slow disks", "store/intake/waiting.go", "s.send(new(wire.Down))", "_ = new(wire.Down)"},
	{"arriving bytes are no sign of life", "store/intake/waiting.go", "s.heardAt, s.heard = now.Boot, c.tenure.cellClock", ""},
	{"query needs no majority", "store/consensus/barrier.go", "passed := w.confirmed && c.settled && c.given().Index >= w.index", "passed := c.settled"},
	{"follower answers before it has applied", "store/consensus/barrier.go", "c.settled && c.given().Index >= w.index", "c.settled"},
	{"leader applies ahead what is not committed", "store/consensus/departures.go", "p.index > c.commit ||", "p.index > c.commit+1 ||"},
	{"entry applied ahead is applied again", "store/consensus/apply.go", "max(c.restored.Index, c.ahead.Index)", "c.restored.Index"},
	{"memory outlives a recovery", "store/consensus/core.go", "c.newest.clear()", ""},
	{"entry proves itself committed", "store/intake/propose.go", "uint32(index-c.index)", "uint32(1)"},
	{"sync of copied entries is skipped", "store/consensus/write.go", "if err := f.log.Sync(); err != nil {", "if len(fresh) == 0 {\n} else if err := f.log.Sync(); err != nil {"},
	{"damage is not repaired", "store/consensus/repair.go", "return c.files.log.Repair(entries)", "return nil"},

	// These were real, and the simulation found them.
	{"log trusts pages of a failed sync", "store/seglog/open.go", "disk.Rewrite(s.file, unproven[i].offset, s.bytes)", "error(nil)"},
	{"ceiling trusts pages of a failed sync", "agent/journal/journal.go", "0, size), j.marks.Sync()", "size, size), j.marks.Sync()"},
	{"recovery commits a deposed leader's entries", "store/consensus/life.go", "shared := c.knownCommitted()", "shared := c.durable"},
	{"damage to the last commit is cut as a tear", "agent/journal/journal.go", "s.end = whole", "_ = whole"},

	// Seeds seldom or never reach these, so each has a test in byHand.
	{"branch moves what was billed", "store/intake/enrol.go", "plan.KeepFrom != 0 &&", "false &&"},
	{"restored image takes over an idle epoch", "store/intake/admit.go", "return !outrun &&", "return (true || !outrun) &&"},
	{"leader reads only its disk", "store/consensus/recent.go", "entries != nil &&", "false &&"},
	{"unconfirmed cell takes unbilled events", "agent/shipper/recovery.go", "case f.unconfirmed:", "case false:"},
	{"stamp that a copy may have corrected is trusted", "agent/journal/select.go", "r.blind() && r.blindFrom < t", "false"},
	{"backup restored in place passes for the journal", "agent/journal/witness.go", "} else if !lacks {", "} else if !lacks || true {"},
	{"file copy takes over an epoch", "agent/journal/witness.go", "if s.Seal == nil && s.Enrolment.Shared == nil {", "if false {"},
	{"old events are looked for only at the welcome", "agent/shipper/recovery.go", "if floor < s.findings.closedBefore {", "if floor < 0 {"},
	{"commit has no receipt", "agent/journal/journal.go", "s.end = receipt", "_ = receipt"},
}

var byHand = map[string]test{
	"clone takes the epoch of a connected run":        {"store/intake", "TestANewRunOwnsTheEpochUnlessTheLastOneAnswers"},
	"two epochs land one name":                        {"store/intake", "TestP1OfTwoEpochsThatNameAnEventOnlyOneLandsIt"},
	"branch moves what was billed":                    {"store/intake", "TestP7ABranchIsRefusedOnceTheWatermarkHasPassedWhatItMustKeep"},
	"restored image takes over an idle epoch":         {"agent/shipper", "TestP1ARestoredImageDoesNotHideWhatItsOriginalNeverSent"},
	"leader reads only its disk":                      {"store/consensus", "TestALeaderServesWhatOnlyItsFollowersHaveSynced"},
	"unconfirmed cell takes unbilled events":          {"agent/shipper", "TestP7EventsThatMayHaveMissedTheirWindowWaitForTheConfirmation"},
	"stamp that a copy may have corrected is trusted": {"agent/shipper", "TestP7AStampThatACopyCorrectedIsBilledOnce"},
	"file copy takes over an epoch":                   {"agent/shipper", "TestP1ARestoredBackupDoesNotHideWhatItsOriginalNeverSent"},
	"old events are looked for only at the welcome":   {"agent/shipper", "TestP7AnOldEventThatIsSavedAfterTheWelcomeWaitsToo"},
	"commit has no receipt":                           {"agent/journal", "TestP1AKillLeavesAReceiptForEveryConfirmedCommit"},
}
