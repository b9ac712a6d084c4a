/*
 * Clones: three copies of a journal go on in one run, as snapshots of a running machine do. Each has
 * saved two events, and may share the first, or both, with any other. The ledger lets a name land once.
 *
 * -DNO_RULE removes a rule, and -DONLY=PROMISE checks only that promise.
 */
#define DISKS 3
#define RUNS 24

#define ONCE 1 /* no event lands twice */
#define KEPT 2 /* a journal takes no event for landed that has not */
#ifdef ONLY
#define check(promise, holds) assert(ONLY != promise || (holds))
#else
#define check(promise, holds) assert(holds)
#endif

typedef Disk {
	byte event[2];  /* 1 or 2, and then one of 3 to 6 */
	byte id[2];     /* of its run */
	byte number[2]; /* in that run */
	byte done       /* how many it takes for landed */
}

Disk disk[DISKS];
byte landed[2 * RUNS]; /* the event that each name has landed with, or zero */
byte log;              /* a bit for each event that has */
byte drawn = 15;       /* the runs from here on are random */

#define next(d) disk[d].event[disk[d].done]
#define holder(d) landed[2 * disk[d].id[disk[d].done] + disk[d].number[disk[d].done]]
#define waits(d) (disk[d].done < 2)

inline land(d) {
	check(ONCE, !((log >> next(d)) & 1));
	log = log | (1 << next(d));
	holder(d) = next(d);
	disk[d].done++
}

inline pass(d) {
	check(KEPT, (log >> next(d)) & 1);
	disk[d].done++
}

/* The rest of the run goes on under an id made from the old name and the event. */
inline fork(d) {
#ifdef NO_NAME_FROM_EVENT
	disk[d].id[disk[d].done] = drawn;
	drawn++;
#else
	disk[d].id[disk[d].done] = (disk[d].done == 0 -> next(d) : next(d) + 4 * disk[d].id[1]);
#endif
	disk[d].number[disk[d].done] = 0;
	disk[d].id[1] = disk[d].id[disk[d].done]
}

#ifdef NO_COMPARE
#define same(d) true
#else
#define same(d) (holder(d) == next(d))
#endif

#define stepsOfDisk(d) \
	:: d_step { waits(d) && holder(d) == 0 -> land(d) } \
	:: d_step { waits(d) && holder(d) != 0 && same(d) -> pass(d) } \
	:: d_step { waits(d) && holder(d) != 0 && !same(d) -> fork(d) }

init {
	byte d, choice;
	for (d : 0 .. DISKS - 1) {
		select (choice : 0 .. 3);
		disk[d].event[0] = 1 + choice / 2;
		disk[d].event[1] = 3 + choice;
		disk[d].number[1] = 1
	}
	choice = 0;
end:
	do
	stepsOfDisk(0)
	stepsOfDisk(1)
	stepsOfDisk(2)
	od
}
