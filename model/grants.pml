/*
 * Grants: how a host asks for a tenant, uses the grant and releases it, and how the frontier makes
 * that tenant's windows final while the host is away. README.md says what is checked.
 *
 * One host and one tenant are modelled. A window is one tick. That events land once and in order,
 * under bounds that are true, is taken from protocol.pml. -DNO_RULE removes a rule.
 */

#ifndef EVENTS
#define EVENTS 2
#endif
#ifndef LAST
#define LAST 2
#endif

#define NONE 9 /* the start of a grant that is not held */
#define T 0             /* the tenant's own grant */
#define ALL 1           /* the grant for all tenants */
#define OTHER(g) (1 - (g))
#define MIN(a, b) ((a) < (b) -> (a) : (b))
#define MAX(a, b) ((a) > (b) -> (a) : (b))

#define P10 1
#define KEPT 2
#define SAME 3
#ifdef ONLY
#define CHECK(promise, ok) assert(ONLY != promise || (ok))
#else
#define CHECK(promise, ok) assert(ok)
#endif

/* The store. With one producer, its bound is the cell's watermark. */
byte landed, bound, frontier, published;
byte stored[2] = {NONE, 0};

/* What a survivor would know, once it has fallen behind. */
bool lagging, recovered;
byte oldLanded, oldBound, oldFrontier, oldStored[2];

/* The host. Only time, saved, floor, onDisk and settledOnDisk outlast a crash. */
byte time[EVENTS], saved, floor, verified, heardBound, settled, settledOnDisk;
byte onDisk[2] = {NONE, 0};
byte filed[2] = {NONE, 0};  /* what the next sync writes */
byte usable[2] = {NONE, 0};
byte known[2] = {NONE, 0};  /* the store's, as the host has heard */
bool connected;

/* The change on its way, and a release that is still on its way on an earlier connection. */
mtype = {idle, asking, releasing, answering};
mtype phase = idle;
byte subject, answer, lateRelease = 2;

/* What callers and readers were told. */
byte told[EVENTS] = NONE, first[EVENTS] = NONE, seen, seenAny;

byte i, x; /* scratch, and zero between steps */

#define FRONTIER MAX(frontier, bound)
#define FROM(list) MIN(list[T], list[ALL])

#ifdef NO_START_AT_FRONTIER
#define START MAX(bound, published)
#else
#define START MAX(FRONTIER, published)
#endif

#ifdef NO_ENROL_AT_FRONTIER
#define ENROL_FLOOR MAX(bound, published)
#else
#define ENROL_FLOOR MAX(FRONTIER, published)
#endif

#ifdef NO_WAIT_FOR_ALL
#define MAY_PASS true
#else
#define MAY_PASS (stored[ALL] > FRONTIER)
#endif

/* The earliest time at which the next event may ship. */
#if defined(NO_MOVE_UP)
#define NEEDS (FROM(usable) == NONE && landed >= settled -> NONE : 0)
#elif defined(NO_SETTLED)
#define NEEDS MAX(FROM(known), FROM(usable))
#else
#define NEEDS (landed < settled -> FROM(known) : MAX(FROM(known), FROM(usable)))
#endif

/* A grant may go once its events have landed, or the other kind has taken over. */
#if defined(NO_RELEASE_AFTER_LANDING)
#define MAY_RELEASE(g) true
#elif defined(NO_BOUND_PAST_START)
#define MAY_RELEASE(g) (verified == saved && (g == T || filed[T] == NONE) || MAX(usable[OTHER(g)], known[OTHER(g)]) != NONE)
#else
#define MAY_RELEASE(g) (verified == saved && (g == T || filed[T] == NONE) || MAX(usable[OTHER(g)], known[OTHER(g)]) <= heardBound)
#endif

#ifdef NO_SYNC_RELEASE
#define RELEASE_SYNCED(g) true
#else
#define RELEASE_SYNCED(g) (onDisk[g] == NONE)
#endif

/* Readers see the tenant's watermark, and the frontier, which is that of a stranger. */
inline publish() {
  if
  :: bound >= published ->
     x = MAX(bound, MIN(frontier, MAX(bound, stored[T])));
     printf("the bound is %d, the frontier %d and the tenant's watermark %d\n", bound, FRONTIER, x);
     CHECK(P10, x >= seen);
     seen = x;
     x = 0;
     seenAny = MAX(seenAny, FRONTIER)
  :: else
  fi
}

/* A start that allows less holds at once, and one that allows more once it is synced. */
#ifdef NO_SYNC_START
#define file(g, start) filed[g] = start; usable[g] = filed[g]
#else
#define file(g, start) filed[g] = start; usable[g] = MAX(usable[g], filed[g])
#endif

inline disconnect() {
  lateRelease = (phase == releasing -> subject : lateRelease);
  printf("the connection ends\n");
  connected = false;
  verified = 0;
  heardBound = 0;
  phase = idle;
  subject = 0;
  answer = 0
}

inline welcome(g) {
  known[g] = stored[g];
  if
#ifndef NO_KEEP_START
  :: filed[g] != NONE -> file(g, MAX(filed[g], FROM(stored)))
#endif
#ifdef NO_TAKE_UP_AT_PUBLISHED
  :: else -> file(g, stored[g])
#else
  :: else -> file(g, MAX(stored[g], published))
#endif
  fi
}

inline append(own) {
  time[saved] = MAX(own, (FROM(usable) == NONE -> 0 : FROM(usable)));
  told[saved] = (FROM(usable) == NONE -> NONE : time[saved]);
  printf("event %d is saved at %d, with a grant from %d\n", saved, time[saved], FROM(usable));
  saved++
}

inline ask(g) { printf("the host asks for grant %d\n", g); phase = asking; subject = g }
inline retire(g) { printf("the host stops using grant %d\n", g); file(g, NONE); settled = MAX(settled, verified) }
inline release(g) { printf("the host sends the release of grant %d\n", g); known[g] = NONE; phase = releasing; subject = g }

#define MAY_ASK(g) (connected && phase == idle && known[g] == NONE)
#define MAY_RETIRE(g) (connected && phase == idle && usable[g] != NONE && MAY_RELEASE(g))
#define MAY_SEND(g) (connected && phase == idle && filed[g] == NONE && known[g] != NONE && RELEASE_SYNCED(g))

active proctype world() {
  do
  /* The daemon and the journal. */
  :: d_step { floor < LAST -> floor++ }
  :: d_step { saved < EVENTS -> append(floor) }
  :: d_step { saved < EVENTS && floor < LAST -> append(LAST) }
  :: d_step { MAY_ASK(T) -> ask(T) }
  :: d_step { MAY_ASK(ALL) -> ask(ALL) }
  :: d_step { MAY_RETIRE(T) -> retire(T) }
  :: d_step { MAY_RETIRE(ALL) -> retire(ALL) }
  :: d_step { MAY_SEND(T) -> release(T) }
  :: d_step { MAY_SEND(ALL) -> release(ALL) }
  :: d_step { phase == answering ->
       known[subject] = answer;
       file(subject, MIN(filed[subject], answer));
       phase = idle; subject = 0; answer = 0
     }
  :: d_step { true -> /* a sync */
       printf("the host syncs its grants\n");
       for (i : T .. ALL) { onDisk[i] = filed[i]; usable[i] = filed[i] }
       settledOnDisk = settled;
       i = 0
     }
  :: d_step { connected && landed < saved && time[landed] < NEEDS && NEEDS != NONE -> time[landed] = NEEDS }
  :: d_step { connected -> verified = landed; heardBound = bound }

  /* The store. */
  :: d_step { !connected ->
#ifndef NO_NEWEST_RELEASES
       lateRelease = 2;
#endif
       printf("the host is welcomed\n");
       connected = true;
       verified = landed;
       heardBound = bound;
       welcome(T);
       welcome(ALL)
     }
  :: d_step { phase == asking ->
       answer = START;
       printf("grant %d starts at %d\n", subject, answer);
       stored[subject] = MIN(stored[subject], answer);
       phase = answering;
       publish()
     }
  :: d_step { phase == releasing -> stored[subject] = NONE; phase = idle; subject = 0; publish() }
  :: d_step { lateRelease != 2 -> stored[lateRelease] = NONE; lateRelease = 2; publish() }
  :: d_step { connected && landed < saved && time[landed] >= NEEDS ->
       printf("event %d lands at %d\n", landed, time[landed]);
       CHECK(P10, time[landed] >= seen || time[landed] == first[landed]);
       CHECK(KEPT, told[landed] == NONE || time[landed] == told[landed]);
       CHECK(SAME, first[landed] == NONE || time[landed] == first[landed]);
       first[landed] = time[landed];
       landed++
     }
  :: d_step { connected ->
       x = floor;
       for (i : landed .. saved - 1) { x = MIN(x, time[i]) }
       bound = MAX(bound, x);
       i = 0; x = 0;
       publish()
     }
  :: d_step { FRONTIER < LAST && bound >= published && MAY_PASS -> frontier = FRONTIER + 1; publish() }
  :: d_step { true -> CHECK(P10, ENROL_FLOOR >= seen) } /* a new epoch's first event, at its floor */

  /* Faults. */
  :: d_step { connected -> disconnect() }
  :: d_step { true -> /* a crash or a power cut */
       printf("the host crashes\n");
       disconnect();
       for (i : T .. ALL) { filed[i] = onDisk[i]; usable[i] = onDisk[i]; known[i] = NONE }
       settled = settledOnDisk;
       i = 0
     }
  :: d_step { !lagging && !recovered ->
       printf("the survivor falls behind\n");
       lagging = true;
       oldLanded = landed; oldBound = bound;
#ifdef NO_RESET_AT_RECOVERY
       oldFrontier = frontier; oldStored[T] = stored[T]; oldStored[ALL] = stored[ALL]
#else
       oldStored[T] = NONE
#endif
     }
  :: d_step { lagging -> /* cell recover */
       printf("the cell is recovered\n");
       disconnect();
       lateRelease = 2; lagging = false; recovered = true;
#ifdef NO_HIGHEST_PUBLISHED
       published = bound;
#else
       published = seenAny;
#endif
       landed = oldLanded; bound = oldBound; frontier = oldFrontier;
       stored[T] = oldStored[T]; stored[ALL] = oldStored[ALL];
       oldLanded = 0; oldBound = 0; oldFrontier = 0; oldStored[T] = 0; oldStored[ALL] = 0;
       publish()
     }
  od
}
