package billingtest

// TrackedCases are worked examples of rules 10 to 13, of usage events, and of renews that only carry meters.
var TrackedCases = []Case{
	// Rule 10: a late change overrules the renews that were saved before it was heard.
	{"a 0 claim lease=30 boot=A change=1; a 10 renew lease=30 boot=A; a 20 renew lease=30 boot=A; a 5 reap boot=A change=2; a 25 heard boot=A change=2", 5, 0},
	{"a 0 claim lease=30 size=1 boot=A change=1; a 10 renew lease=30 size=1 boot=A; a 5 renew lease=30 size=4 boot=A change=2; a 15 heard boot=A change=2; a 20 reap boot=A change=3", 20, 65},
	{"a 0 claim lease=30 boot=A change=1; a 10 renew lease=30 boot=A; a 5 hibernate boot=A change=2; a 25 heard boot=A change=2; a 20 wake lease=30 boot=A change=3; a 22 renew lease=30 boot=A; a 30 reap boot=A change=4", 15, 0},
	{"a 0 claim lease=30 boot=A change=1; a#2 10 reap assumed boot=A; a 20 heard boot=A change=1", 30, 0},
	// It overrules the events of a tracker of release 0.3 too, but for the changes that that one saved.
	{"a 0 claim lease=30; a 10 reap assumed; a 20 wake lease=30 assumed; a 25 renew lease=30; a 5 hibernate boot=A change=2; a 30 heard boot=A change=2", 5, 0},
	{"a 0 claim lease=30; a 20 wake lease=30; a 25 renew lease=30; a 5 hibernate boot=A change=2; a 30 heard boot=A change=2; a 40 reap boot=A change=3", 25, 0},
	{"a 0 claim lease=30; a 20 wake assumed; a 21 renew; a 22 renew; a 23 renew; a 24 renew; a 5 hibernate boot=A change=2; a 30 heard boot=A change=2", 5, 0},
	// Rule 11: doubts and signs.
	{"a 0 claim lease=30 boot=A change=1; a 10 renew lease=30 boot=A; a 100 reap assumed boot=A", 10, 0},
	{"a 0 claim lease=30 boot=A change=1; a 10 reap assumed boot=A; a 20 reap boot=A change=2", 20, 0},
	{"a 0 claim lease=30 boot=A change=1; a 50 sign boot=A; a 100 reap assumed boot=B", 50, 0},
	{"a 0 claim lease=30 boot=A change=1; a 10 missing boot=A; a 20 sign boot=A; a 100 reap assumed boot=B", 0, 0},
	{"a 0 claim lease=30 boot=A change=1; a 50 sign boot=A; a 80 sign boot=B; a 100 renew lease=30 boot=C; a 110 reap boot=C change=2", 60, 0},
	{"a 0 claim lease=30 boot=A change=1; a 5 reap boot=A change=2; a 8 heard boot=A change=2; a#2 20 renew lease=30 boot=B; a#2 25 reap boot=B change=3", 10, 0},
	{"a 0 missing boot=A; a 5 sign boot=A; a 10 reap assumed boot=B", 0, 0},
	// A forced reap counts only if it is its host's last word on a sandbox that seemed to run.
	{"a 0 claim lease=30 boot=A change=1; a 8 reap forced", 8, 0},
	{"a 0 claim lease=30 boot=A change=1; b 2 adopt; b 4 reap; a 25 reap forced", 4, 0},
	{"a 0 claim lease=30 boot=A change=1; b 2 adopt; b 4 reap; a 10 missing boot=A; a 25 reap forced", 4, 0},
	{"a 0 claim lease=30 boot=A change=1; b 2 adopt; b 4 reap; a 8 reap forced; a#2 20 reap boot=A change=2", 4, 0},
	{"a 0 claim lease=30 boot=A change=1; a 10 missing boot=A; a 25 reap forced", 0, 0},
	{"a 0 claim lease=30 boot=A change=1; a 8 reap forced; a#2 12 reap forced", 8, 0},
	{"a 0 claim lease=30 boot=A change=1; a 8 reap forced; a#2 12 reap forced; a#3 900 reap boot=A change=2", 900, 0},
	{"a 0 claim lease=30 boot=A change=1; a 8 reap forced; a#2 20 sign boot=A; a#2 900 reap assumed boot=B", 8, 0},
	{"a 0 claim lease=30; a 20 renew; a 25 reap forced; a#2 45 renew; a#2 50 reap", 50, 0},
	{"a 0 claim; a 25 reap forced; a#2 45 renew; a#2 50 reap", 50, 0},
	{"a 0 claim; a 25 reap forced; a#2 45 renew bytes=1", 25, 0},
	{"a 0 claim; a 25 reap forced; a#2 45 renew bytes=1; a#2 47 renew bytes=1", 25, 0},
	{"a 0 claim lease=30; a 8 reap forced; a#2 900 reap", 8, 0},
	// A sign past the lease is mistaken if it was saved between a later run's resize and that run's take.
	{"a 0 claim lease=30 boot=A change=1; a 4000 renew lease=30 boot=B change=3; a 50 sign boot=A; a 100 claim lease=30 boot=B change=2; a 4010 reap boot=B change=4", 3910, 0},
	{"a 0 claim lease=30 boot=A change=1; a 110 renew lease=30 boot=B change=3; a 20 sign boot=A; a 100 claim lease=30 boot=B change=2; a 120 reap boot=B change=4", 40, 0},
	{"a 0 claim lease=30 boot=A change=1; a 50 sign boot=A; a 110 renew lease=30 boot=B change=3; a 100 claim lease=30 boot=B change=2; a 120 reap boot=B change=4", 70, 0},
	// Rule 12: one boot proves the time between its events, and a reboot ends it.
	{"a 0 claim lease=30 boot=A change=1; a 1000 renew lease=30 boot=A; a 1005 reap boot=A change=2", 1005, 0},
	{"a 0 claim lease=30 boot=A change=1; a 10 renew lease=30 boot=B; a 15 reap boot=B change=2", 5, 0},
	{"a 0 claim lease=30 boot=A change=1", 30, 0},
	{"a 0 claim lease=30 boot=A change=1; a 100 claim lease=30 boot=A change=2; a 101 reap boot=A change=3", 31, 0},
	{"a 0 claim lease=30 boot=A change=1; a 9000 claim lease=30 boot=B change=2; a 9001 reap boot=B change=3", 1, 0},
	{"a 0 claim lease=30 boot=A change=1; a 10 missing boot=A", 0, 0},
	{"a 0 claim lease=30 boot=A change=1; a 10 missing boot=A; a 20 renew lease=30 boot=A; a 25 reap boot=A change=2", 25, 0},
	{"a 0 claim lease=30 boot=A change=1; a 10 missing boot=A; a 40 renew lease=30 boot=A; a 45 reap boot=A change=2", 5, 0},
	{"a 0 claim lease=30 boot=A change=1; a 10 missing boot=A; b 8 adopt lease=30 boot=B change=2; b 20 reap boot=B change=3", 20, 0},
	{"a 0 claim lease=30 boot=A change=1; b 100 claim lease=30 boot=B change=2; b 110 reap boot=B change=3; a 500 reap boot=A change=4", 110, 0},
	{"a 0 claim lease=30 boot=A change=1; a 2 missing boot=A; a 10 renew lease=30 boot=B; b 15 adopt lease=30; b 20 reap", 10, 0},
	// Rule 13: unwatched time is charged if the later event has no boot.
	{"a 0 claim lease=30 boot=A change=1; a#2 100 reap boot= change=2", 100, 0},
	{"a#2 0 claim lease=30 boot= change=1; a#2 100 renew lease=30 boot=B; a#2 105 reap boot=B change=2", 5, 0},
	{"a 0 claim lease=30 boot=A change=1; a#2 50 renew lease=30 boot= change=2; a 100 reap boot=A change=3", 100, 0},
	{"a 0 claim lease=30 boot=~A change=1; a 20 reap boot=~A change=2", 20, 0},
	// Meters prove no running time.
	{"a 0 claim lease=30; a 20 usage tokens=5; a 100 usage tokens=5", 30, 0},
	{"a 0 claim lease=30; a 1 hibernate; a 3 renew bytes=1; a 5 renew bytes=1; a 7 renew bytes=1", 1, 0},
	{"a 0 claim lease=30; a 1 hibernate; a 3 renew bytes=1; a 5 renew; a 7 renew; a 9 renew bytes=1; a 10 reap", 6, 0},
	{"a 0 claim lease=30; a 20 renew bytes=1; a 40 renew bytes=1; a 45 reap", 45, 0},
	{"a 0 claim lease=5 size=2; b 1 renew bytes=1; a 2 reap; b 4.5 renew bytes=1; b 7 renew bytes=1", 2, 4},
	{"b 0 renew bytes=1; a 10 claim lease=30 size=2; a 15 hibernate; 1/c 20 renew bytes=1", 5, 10},
	{"a 0 claim lease=30 size=8; b 1 renew bytes=1; a 5 renew size=1; b 9 renew bytes=1; a 10 reap", 10, 45},
	{"b 0 renew bytes=1; b 5 renew bytes=1; b 10 renew lease=30; b 15 renew bytes=1; b 20 reap", 10, 0},
}
