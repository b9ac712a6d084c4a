/*
 * The cutoff: one host that may be passed, a biller that closes windows at the cutoff, and a cell that is recovered
 * from an old replica, with or without the biller's record. Each step is atomic. A time is a window, an event's
 * number is its name, and a set of events is a bit mask.
 *
 * -DNO_RULE removes a rule, and -DONLY=PROMISE checks only that promise.
 */
#ifndef EVENTS
#define EVENTS 2
#endif
#ifndef LAST
#define LAST 3
#endif

#define ONCE 1 /* no event is billed twice */
#define ALL 2  /* every event before complete_through has been billed */
#define CUT 3  /* no event is due in a window that the log has cut */
#define SAME 4 /* until a recovery, the log alone says which window bills each event */
#ifdef ONLY
#define check(promise, holds) assert(ONLY != promise || (holds))
#else
#define check(promise, holds) assert(holds)
#endif

#define bit(i) (1 << (i))
#define has(set, i) (((set) >> (i)) & 1)
#define max(a, b) ((a) > (b) -> (a) : (b))
#define min(a, b) ((a) < (b) -> (a) : (b))

typedef Log {
	byte landed;          /* counts the host's events, which land in order */
	byte bound, watermark, cutoff;
	byte due[EVENTS];
	byte complete[LAST]   /* of each window that is cut */
}

Log cell, survivor;
byte now;
byte cutBefore; /* only for the checks: the highest cutoff in the cell's log */

/* The host. */
byte saved, seen;     /* count the events that it has, and those that it saw land */
byte time[EVENTS];
byte renumbered;      /* the events that a new epoch has given other seqs */

/* The recovery. */
bool fellBehind, recovered, confirmed, hasBills;
byte published;       /* TIME */
byte resent;          /* the events that landed with their names */

/* The biller. Its record is also what --bills gives. */
byte closed, record, closedAtRecovery;
bool refuses;

byte e, x; /* Scratch. It is zero between steps. */

inline copyLog(from, to) {
	to.landed = from.landed; to.bound = from.bound; to.watermark = from.watermark; to.cutoff = from.cutoff;
	for (e : 0 .. EVENTS - 1) { to.due[e] = from.due[e] }
	for (e : 0 .. LAST - 1) { to.complete[e] = from.complete[e] }
}

inline cutTo(to) {
	for (e : 0 .. LAST - 1) {
		cell.complete[e] = (cell.cutoff <= e && e < to -> min(cell.watermark, e + 1) : cell.complete[e])
	}
	cell.cutoff = max(cell.cutoff, to);
	cutBefore = max(cutBefore, cell.cutoff)
}

#define stands (recovered && !confirmed)
#ifdef NO_REST
#define mayPass (!stands)
#else
#define mayPass (!stands && cell.watermark >= published)
#endif

/* The other hosts' bounds are anywhere, so the watermark and the cutoff each rise at any time. */
#define watermarkMayRise (!stands && cell.watermark < cell.bound)
inline raiseWatermark() { cell.watermark++; cutTo(cell.watermark) }

#define next (cell.landed)
#define sealed(i) (recovered && time[i] < published)
#define unbilledInClosed(i) (hasBills && time[i] < closedAtRecovery && !has(record, i))

/* A host sends again at once what it saw land. Its other events of sealed windows wait for the bills or the confirmation. */
#define mayLand (next < saved && !unbilledInClosed(next) && (!sealed(next) || next < seen || confirmed || hasBills && time[next] < closedAtRecovery))

inline land() {
	cell.due[next] = max(time[next], cell.cutoff);
#ifdef NO_DUE_AT_CUTOFF
	cell.due[next] = time[next];
#endif
	check(CUT, cell.due[next] >= cutBefore);
#if defined(NO_NAME_RESENT)
#elif defined(NO_NAME_UNCONFIRMED)
	resent = resent | (recovered && cell.bound < published -> bit(next) : 0);
#else
	resent = resent | (stands || recovered && cell.bound < published -> bit(next) : 0);
#endif
	cell.landed++
}

/*
 * A new epoch carries the events that have not landed. If the bills lack one of a closed window, it is moved to TIME.
 * Without the bills, an operator's word stands in for them, and is taken to be right.
 */
inline branch() {
	for (e : 0 .. EVENTS - 1) {
		if
		:: next <= e && e < saved ->
			renumbered = renumbered | bit(e);
			time[e] = (sealed(e) && !has(record, e) && (time[e] < closedAtRecovery || e >= seen) -> published : time[e])
		:: else
		fi
	}
}

inline promise() {
	e = now;
	for (x : 0 .. EVENTS - 1) { e = (next <= x && x < saved -> min(e, time[x]) : e) }
	cell.bound = max(cell.bound, e)
}

#if defined(NO_BY_NAME)
#define inRecord(i) (has(record, i) && !has(renumbered, i))
#elif defined(NO_SKIP_RECORDED)
#define inRecord(i) false
#else
#define inRecord(i) has(record, i)
#endif

/* The next window has the events that are due in it, and any resent ones that closed windows lack. */
#define bills(i) (i < cell.landed && (cell.due[i] == closed || cell.due[i] < closed && has(resent, i) && closed == closedAtRecovery && !inRecord(i)))

inline close() {
	for (e : 0 .. EVENTS - 1) {
#ifdef NO_DUE_FROM_LOG /* a timer in the biller: it takes whatever it has read */
		x = e < cell.landed && time[e] <= closed && !has(record, e);
#else
		x = bills(e);
#endif
		check(ONCE, !x || !has(record, e));
		check(SAME, recovered || x == (e < cell.landed && cell.due[e] == closed));
		record = record | (x -> bit(e) : 0);
		check(ALL, e >= saved || time[e] >= cell.complete[closed] || has(record, e))
	}
	closed++
}

/* TIME is at least the watermark that readers have seen. Whether it covers the closed windows is up to the operator. */
inline recover() {
	published = cell.watermark;
	closedAtRecovery = closed;
	copyLog(survivor, cell);
	cutBefore = cell.cutoff;
#ifdef NO_KEEP_CUTOFF
	cell.cutoff = cell.watermark;
#endif
	recovered = true
}

inline confirm() {
	confirmed = true;
#ifndef NO_TIME_COVERS_CLOSED
	refuses = published < closed && cell.cutoff < closed
#endif
}

#define step(guard, action) :: d_step { guard -> action; e = 0; x = 0 }

init {
end:
	do
	step(now < LAST, now++)
	step(saved < EVENTS && now < LAST, time[saved] = now; saved++)
	step(mayLand, land())
	step(!recovered && seen < cell.landed, seen = cell.landed)
	step(true, promise())
	step(watermarkMayRise, raiseWatermark())
	step(mayPass && cell.cutoff < now, cutTo(cell.cutoff + 1))
	step(!stands && !refuses && closed < cell.cutoff, close())

	step(!fellBehind, copyLog(cell, survivor); fellBehind = true)
	step(fellBehind && !recovered, recover())
	step(stands && published < now, published++)
	step(stands && !hasBills, hasBills = true; published = max(published, closed))
	step(stands, confirm())
	step(recovered && (confirmed || hasBills) && next < saved && !has(renumbered, next), branch())
	od
}
