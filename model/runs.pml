/*
 * Runs: one host, whose journal is restarted, imaged, damaged and declared lost, and a cell that is
 * recovered from an old replica. protocol.pml has the syncs and the network, so each step here is
 * atomic. A time is a window. A set of events, names or runs is a bit mask.
 *
 * -DNO_RULE removes a rule, and -DONLY=PROMISE checks only that promise.
 */
#ifndef EVENTS
#define EVENTS 2
#endif
#ifndef LAST
#define LAST 1
#endif
#ifndef FAULTS
#define FAULTS 2 /* restarts, damage and declared losses, in all */
#endif
#ifndef RECOVER
#define RECOVER 0
#endif
#define EPOCHS 4
#define DISKS 2

#define P1 1   /* an event lands once, and none is taken for another that has landed */
#define P5 2   /* the watermark passes no saved event before it lands, unless a loss is declared */
#define P7 3   /* no event is billed in two lives, or lands in a window that closed without it */
#define TOLD 4 /* what a journal cannot land is owed by an epoch, which stalls or has been declared lost */
#ifdef ONLY
#define check(promise, holds) assert(ONLY != promise || (holds))
#else
#define check(promise, holds) assert(holds)
#endif

#define bit(i) (1 << (i))
#define has(set, i) (((set) >> (i)) & 1)
#define max(a, b) ((a) > (b) -> (a) : (b))
#define member(x) (cell.state[x] == live || cell.state[x] == closed)

mtype = { live, closed, left, lost };

typedef Ledger {
	mtype state[EPOCHS]; /* zero if it is not enrolled */
	byte owner[EPOCHS];  /* a run */
	byte bound[EPOCHS];
	byte under[EPOCHS];  /* the names that landed under it */
	byte owes[EPOCHS];
	byte landed;         /* names */
	byte log;            /* events: what really landed */
	byte watermark
}

typedef Disk {
	bool exists, connected, met;     /* met: it has ever had a welcome */
	byte epoch, present, lineage;    /* its present run, and all that it has been through */
	byte count;                      /* of the events that the run has saved */
	byte ceiling;
	byte saved, carried, damaged;    /* events; carried are those of the present epoch */
	byte time[EVENTS];
	bool heard                       /* only for the checks: the store has had a word that no image has */
}

Ledger cell, survivor;
Disk disk[DISKS];
byte now, events, runs, epochs, names, faults;
byte name[EVENTS];
byte nameAfter[8];        /* of each run: 1 + the name that it gave its event number count, once it has */
byte landedAt[EVENTS];
byte billedNames, billedEvents, closedBefore;
byte unmet;               /* the events that an image saved before the store knew of it */
bool traceless;           /* docs/concepts/promises.md excuses what happens from here on */
bool fellBehind, recovered, confirmed, anyLoss;

/* Scratch. It is zero between steps. */
byte e, x, low, mine, missing, owed;
bool owns;

inline forget() { e = 0; x = 0; low = 0; mine = 0; missing = 0; owed = 0; owns = false }

inline namesOf(set) {
	mine = 0;
	for (e : 0 .. EVENTS - 1) { mine = mine | (has(set, e) -> bit(name[e]) : 0) }
}

inline open(d) {
	disk[d].connected = false;
#ifndef NO_FRESH_RUN
	runs++;
	disk[d].present = runs;
	disk[d].count = 0;
	disk[d].lineage = disk[d].lineage | bit(runs);
#endif
}

inline advance() {
	low = now;
	for (x : 0 .. EPOCHS - 1) {
		if
		:: cell.state[x] == closed && (cell.owes[x] & ~cell.landed) == 0 -> cell.state[x] = left
		:: else
		fi;
		low = (member(x) && cell.bound[x] < low -> cell.bound[x] : low)
	}
	cell.watermark = (recovered && !confirmed -> cell.watermark : max(cell.watermark, low));
	for (x : 0 .. DISKS - 1) {
		for (e : 0 .. EVENTS - 1) {
			check(P5, !disk[x].met || !has(disk[x].saved & ~cell.log & ~unmet, e) || disk[x].time[e] >= cell.watermark || anyLoss || recovered || traceless)
		}
	}
}

inline enrol(how) {
	cell.state[epochs] = how;
	cell.bound[epochs] = cell.watermark;
	epochs++
}

/* An event can land as it is if it is readable, keeps the bound, and is on the right side of the bills. */
#define billed(i) has(billedNames, name[i])
#define old(d, i) (recovered && disk[d].time[i] < closedBefore)
#ifdef NO_LEAVE_OUT_BILLED
#define barred(d, i) false
#else
#define barred(d, i) (recovered && billed(i) && (!old(d, i) || disk[d].time[i] < cell.watermark))
#endif
#ifdef NO_MOVE_UNBILLED
#define late(d, i) false
#else
#define late(d, i) (old(d, i) && !billed(i))
#endif
#define waits(d, i) (has(disk[d].carried, i) && !has(cell.landed, name[i]))
#define fits(d, i) (!has(disk[d].damaged, i) && !barred(d, i) && !late(d, i) && disk[d].time[i] >= cell.bound[disk[d].epoch])

inline mayOwn(d) {
	x = disk[d].epoch;
	namesOf(disk[d].saved);
	owns = cell.state[x] == live;
#ifndef NO_HAS_OWNERS_RUN
	owns = owns && has(disk[d].lineage, cell.owner[x]);
#endif
#ifndef NO_HAS_ALL_LANDED
	owns = owns && (cell.under[x] & ~mine) == 0;
#endif
#ifndef NO_CEILING_COVERS
	owns = owns && cell.bound[x] <= disk[d].ceiling;
#endif
#ifndef NO_OWNER_IS_GONE
	owns = owns && !(disk[1 - d].connected && disk[1 - d].epoch == x);
#endif
}

/* The other disk loses its epoch. That leaves no trace only if it is cut off, and the store cannot tell the two apart. */
inline takeOver(d) {
	if
	:: disk[1 - d].met && disk[1 - d].epoch == x && !disk[1 - d].connected && !disk[1 - d].heard -> traceless = true
	:: else
	fi;
	disk[1 - d].connected = disk[1 - d].connected && disk[1 - d].epoch != x;
	disk[d].heard = disk[d].heard || !has(disk[1 - d].lineage, disk[d].present);
	cell.owner[x] = disk[d].present
}

inline branch(d) {
	for (e : 0 .. EVENTS - 1) {
		if
		:: !waits(d, e) || has(disk[d].damaged, e) || barred(d, e) -> disk[d].carried = disk[d].carried & ~bit(e)
		:: else -> disk[d].time[e] = max(disk[d].time[e], (late(d, e) -> max(closedBefore, cell.watermark) : cell.watermark))
		fi
	}
	if
	:: owns ->
		namesOf(disk[d].saved & ~disk[d].carried);
		cell.state[disk[d].epoch] = closed;
#ifndef NO_CLOSED_EPOCH_OWES
		cell.owes[disk[d].epoch] = mine
#endif
	:: else
	fi;
	disk[d].epoch = epochs;
	disk[d].ceiling = max(disk[d].ceiling, cell.watermark);
	disk[d].heard = true;
	cell.owner[epochs] = disk[d].present;
	enrol(live)
}

inline findMissing(d) {
	namesOf(disk[d].saved & ~disk[d].carried);
	owed = 0;
	for (x : 0 .. EPOCHS - 1) { owed = owed | cell.owes[x] }
	missing = mine & ~cell.landed & ~owed
}

inline hello(d) {
	x = disk[d].epoch;
	if
	:: cell.state[x] == 0 -> cell.state[x] = live; cell.owner[x] = disk[d].present; cell.bound[x] = cell.watermark
	:: else
	fi;
	mayOwn(d);
	if
	:: owns -> takeOver(d)
	:: else
	fi;
	missing = 0;
	for (e : 0 .. EVENTS - 1) { missing = missing | (waits(d, e) && !fits(d, e)) }
	if
	:: !owns || missing -> branch(d)
	:: else
	fi;
	findMissing(d);
#if !defined(NO_DEBT_EPOCH) && !defined(NO_CLOSED_EPOCH_OWES)
	if
	:: missing -> cell.owes[epochs] = missing; enrol(closed)
	:: else
	fi;
	findMissing(d);
#endif
	check(TOLD, missing == 0);
	for (e : 0 .. EVENTS - 1) { check(P1, !has(disk[d].saved, e) || has(cell.landed, name[e]) == has(cell.log, e)) }
	disk[d].connected = true;
	disk[d].met = true
}

inline save(d) {
	/* Two disks that go on in one run give one name to two events. */
	x = disk[d].present * 2 + disk[d].count;
	if
	:: disk[d].present == 0 && nameAfter[x] != 0 -> name[events] = nameAfter[x] - 1
	:: disk[d].present == 0 && nameAfter[x] == 0 -> name[events] = names; names++; nameAfter[x] = names
	:: else -> name[events] = names; names++
	fi;
	disk[d].count = (disk[d].present == 0 -> disk[d].count + 1 : 0);
	disk[d].time[events] = max(now, disk[d].ceiling);
	unmet = unmet | (disk[d].met -> 0 : bit(events));
	disk[d].saved = disk[d].saved | bit(events);
	disk[d].carried = disk[d].carried | bit(events);
	events++
}

#ifdef NO_REFUSE_OVERLAP
#define offers(d, i) (has(disk[d].carried, i) && !has(cell.under[disk[d].epoch], name[i]))
#else
#define offers(d, i) waits(d, i)
#endif

inline land(d, i) {
	check(P1, !has(cell.log, i));
	check(P5, disk[d].time[i] >= cell.watermark);
	check(P7, !recovered || has(billedEvents, i) == (disk[d].time[i] < closedBefore));
	cell.log = cell.log | bit(i);
	cell.landed = cell.landed | bit(name[i]);
	cell.under[disk[d].epoch] = cell.under[disk[d].epoch] | bit(name[i]);
	landedAt[i] = (RECOVER && !recovered -> disk[d].time[i] : 0);
	disk[d].heard = disk[d].heard || !has(disk[1 - d].saved, i)
}

inline promise(d) {
	low = now;
	for (e : 0 .. EVENTS - 1) { low = (waits(d, e) && disk[d].time[e] < low -> disk[d].time[e] : low) }
	disk[d].heard = disk[d].heard || low > max(cell.bound[disk[d].epoch], disk[1 - d].ceiling);
	disk[d].ceiling = max(disk[d].ceiling, low);
	cell.bound[disk[d].epoch] = max(cell.bound[disk[d].epoch], low)
}

inline copyLedger(from, to) {
	for (x : 0 .. EPOCHS - 1) {
		to.state[x] = from.state[x]; to.owner[x] = from.owner[x]; to.bound[x] = from.bound[x];
		to.under[x] = from.under[x]; to.owes[x] = from.owes[x]
	}
	to.landed = from.landed; to.log = from.log; to.watermark = from.watermark
}

inline image() {
	disk[1].exists = true; disk[1].epoch = disk[0].epoch; disk[1].ceiling = disk[0].ceiling;
	disk[1].present = disk[0].present; disk[1].count = disk[0].count; disk[1].lineage = disk[0].lineage;
	disk[1].saved = disk[0].saved; disk[1].carried = disk[0].carried; disk[1].damaged = disk[0].damaged;
	for (e : 0 .. EVENTS - 1) { disk[1].time[e] = disk[0].time[e] }
	disk[0].heard = false;
	open(1)
}

/* The biller has closed every sealed window, and its record is given to the survivor. */
inline recover() {
	closedBefore = cell.watermark;
	for (e : 0 .. EVENTS - 1) {
		if
		:: has(cell.log, e) && landedAt[e] < closedBefore -> billedEvents = billedEvents | bit(e); billedNames = billedNames | bit(name[e])
		:: else
		fi;
		landedAt[e] = 0
	}
	copyLedger(survivor, cell);
	disk[0].connected = false; disk[1].connected = false;
	recovered = true
}

#define step(guard, action) :: d_step { guard -> action; advance(); forget() }
#define room (epochs + 2 <= EPOCHS)
#define owning(d) (disk[d].connected && cell.state[disk[d].epoch] == live)

#define stepsOfEvent(d, i) \
	step(i < events && owning(d) && offers(d, i) && fits(d, i), land(d, i)) \
	step(faults < FAULTS && has(disk[d].carried & ~disk[d].damaged, i), faults++; disk[d].damaged = disk[d].damaged | bit(i))

#define stepsOfDisk(d) \
	step(disk[d].exists && events < EVENTS, save(d)) \
	step(disk[d].exists && !disk[d].connected && room, hello(d)) \
	step(disk[d].connected, disk[d].connected = false) \
	step(owning(d), promise(d)) \
	step(disk[d].exists && faults < FAULTS, faults++; open(d)) \
	stepsOfEvent(d, 0) \
	stepsOfEvent(d, 1)

#define stepsOfEpoch(i) \
	step(member(i) && faults < FAULTS, faults++; cell.state[i] = lost; anyLoss = true)

init {
	d_step { disk[0].exists = true; disk[0].met = true; disk[0].lineage = 1; open(0); cell.owner[0] = disk[0].present; enrol(live) }
end:
	do
	stepsOfDisk(0)
	stepsOfDisk(1)
	stepsOfEpoch(0)
	stepsOfEpoch(1)
	step(now < LAST, now++)
	step(!disk[1].exists, image())
#if RECOVER
	step(!fellBehind, copyLedger(cell, survivor); fellBehind = true)
	step(fellBehind && !recovered, recover())
	step(recovered && !confirmed, confirmed = true)
#endif
	od
}
