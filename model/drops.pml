/*
 * Drops: one journal, whose epochs each confirm appends either at the local sync or once they have landed. The host can
 * restart with either flag, and the leader may drop it at any moment that the ledger allows, since silence proves nothing.
 * The cell is recovered once, from a replica that stopped at any earlier moment.
 *
 * Events land in order, so each set of events is a count.
 * -DNO_RULE removes a rule, and -DONLY=PROMISE checks only that promise.
 */
#define EVENTS 3
#define EPOCHS 4

#define P11 1  /* when a drop takes the host's last epoch, every confirmed event has landed */
#define OWED 2 /* an event that the journal would forsake, were it unreadable, has not been confirmed */
#ifdef ONLY
#define check(promise, holds) assert(ONLY != promise || (holds))
#else
#define check(promise, holds) assert(holds)
#endif

#define UNKNOWN 0
#define LIVE 1
#define LEFT 2

typedef Cell {
	byte state[EPOCHS];
	bool droppable[EPOCHS]; /* in this life; it stays set once the epoch has left */
	byte landed
}

Cell cell, survivor;
bool stopped, recovered; /* the survivor; the cell */

bool flag;               /* the process has --ack landed */
bool acksLanded[EPOCHS]; /* synced with the request for each epoch */
byte epoch;
bool requested;          /* epoch + 1 */
byte saved, confirmed;
byte savedLocally;       /* the events that an earlier epoch may have confirmed at its sync */

bool connected;
byte mustLand;           /* the offer in the connection's hello */

#define knows(e) (e <= epoch && cell.droppable[e])
#ifdef NO_ALL_LANDS_AGAIN
#define hasConfirmed true
#else
#define hasConfirmed (!recovered || knows(0) || knows(1) || knows(2) || knows(3))
#endif
#define held (cell.state[0] == LIVE || cell.state[1] == LIVE || cell.state[2] == LIVE || cell.state[3] == LIVE)

#ifdef NO_EPOCHS_MODE
#define waits flag
#else
#define waits acksLanded[epoch]
#endif

#ifdef NO_WAIT_TO_LAND
#define confirmable saved
#else
#define confirmable (waits -> cell.landed : saved)
#endif

/* An epoch that confirms at the local sync may save more before the requested epoch begins. */
#ifdef NO_CARRY_UNLIMITED
#define carriesLocal ((acksLanded[epoch] -> savedLocally : saved) > cell.landed)
#else
#define carriesLocal (!acksLanded[epoch] || savedLocally > cell.landed)
#endif

inline copy(to, from) {
	for (i : 0 .. EPOCHS - 1) {
		to.state[i] = from.state[i];
		to.droppable[i] = from.droppable[i]
	}
	to.landed = from.landed;
	i = 0
}

/* A hello enrols the journal's newest epoch if need be, and retires the earlier ones, whose events that epoch carries. */
inline enrol(e) {
	for (i : 0 .. EPOCHS - 1) {
		cell.state[i] = (i < e -> LEFT : cell.state[i])
	}
	cell.state[e] = (cell.state[e] == UNKNOWN -> LIVE : cell.state[e]);
	i = 0
}

#define dropOf(e) \
	:: d_step { cell.state[e] == LIVE && cell.droppable[e] -> cell.state[e] = LEFT; check(P11, held || confirmed <= cell.landed) }

init {
	byte i;
	if
	:: acksLanded[0] = true
	:: skip
	fi;
	cell.state[0] = LIVE;
end:
	do
	:: d_step { flag = !flag; connected = false }
	:: d_step { saved < EVENTS -> saved++ }
	:: d_step { confirmed < confirmable -> confirmed++ }
	:: d_step {
		!connected && !requested ->
		mustLand = (hasConfirmed -> savedLocally : saved);
		check(OWED, !acksLanded[epoch] || confirmed <= cell.landed || confirmed <= mustLand);
		enrol(epoch);
		connected = true
	}
	:: d_step { connected && cell.state[epoch] == LIVE && cell.landed < saved -> cell.landed++ }
	:: d_step { connected && cell.state[epoch] == LIVE && acksLanded[epoch] && cell.landed >= mustLand -> cell.droppable[epoch] = true }
	:: d_step { connected && epoch + 1 < EPOCHS -> acksLanded[epoch + 1] = flag; requested = true; connected = false }
	:: d_step {
		requested && cell.state[epoch + 1] == UNKNOWN ->
		cell.droppable[epoch + 1] = acksLanded[epoch + 1] && !carriesLocal && (hasConfirmed || saved == cell.landed);
		enrol(epoch + 1)
	}
	:: d_step {
		requested && cell.state[epoch + 1] != UNKNOWN ->
#ifndef NO_SAVED_LOCALLY
		savedLocally = (acksLanded[epoch] -> savedLocally : saved);
#endif
		epoch++;
		requested = false
	}
	dropOf(0)
	dropOf(1)
	dropOf(2)
	dropOf(3)
	:: d_step { !stopped -> copy(survivor, cell); stopped = true }
	:: d_step {
		stopped && !recovered ->
		copy(cell, survivor);
#ifndef NO_ONE_LIFE
		for (i : 0 .. EPOCHS - 1) {
			cell.droppable[i] = false
		}
		i = 0;
#endif
		recovered = true;
		connected = false
	}
	od
}
