/* One incarnation's lease: renewals through the log, extensions that wait for no disk, suspicions and the verdict
   (internal/ledger/state/verdict.go). It checks that no verdict is committed while the worker's sandboxes can be alive.

   Raft is taken as given: there is one log, a proposal is committed after any delay or never, and a barrier returns once
   the replica has applied all that was committed before it began. Replicas lag and restart at will. Clocks are exact, since
   package timing adds the margins for drift and for the killing. A replica may suspect a worker at any time.
   A replica that looks through the unapplied end of its log grants only what it would after a barrier, so that has no step here.

   Each of these breaks one rule:
     NO_BARRIER   a replica extends the lease from its own state, which may be behind
     NO_WAIT      a verdict may follow its suspicion at once
     FORGET       a restart forgets the suspicion
     FROM_ANSWER  the worker counts an extension from the answer, and not from its request
     ANY_VERDICT  a verdict counts although a renewal has come since it was proposed
     ANY_AGE      a suspicion's logged age counts although a renewal has come since it was measured
     NEVER_ASKED  a replica shortens the wait although it was asked for an extension lately */

#define LEASE 3
#define EXTENSION 2
#ifdef NO_WAIT
#define WAIT 0
#else
#define WAIT EXTENSION
#endif

mtype = { renewal, suspicion, unasked, verdict };
typedef Entry { mtype kind; byte renewed; byte age; byte by };
typedef View { byte applied; byte renewed; bool suspect; bool ended; byte silence; byte suspected; byte said; byte leastUnasked };

Entry log[ENTRIES];
byte committed;
View s[REPLICAS + 1]; /* the last has applied all that is committed */
#define TRUTH s[REPLICAS]
Entry proposal[REPLICAS];
byte sinceAsked[REPLICAS];

byte left = LEASE; /* until the fence */
/* A publish and a request for an extension: 0 is none, 1 is sent, 2 is at a barrier, and 3 is granted. */
byte publish, publishLeft, ask, askLeft, askOf, askAfter;

inline apply(r) {
	e = s[r].applied;
	if
	:: s[r].ended
	:: !s[r].ended && log[e].kind == renewal ->
		s[r].renewed++; s[r].silence = 0; s[r].suspect = false; s[r].suspected = 0; s[r].said = 0; s[r].leastUnasked = 0
	:: !s[r].ended && log[e].kind == unasked ->
		if
		:: s[r].suspect && log[e].renewed == s[r].renewed ->
			s[r].leastUnasked = (s[r].said == 0 || log[e].age < s[r].leastUnasked -> log[e].age : s[r].leastUnasked);
			s[r].said = s[r].said | 1 << log[e].by;
			s[r].suspected = (s[r].said == (1 << REPLICAS) - 1 && s[r].leastUnasked > s[r].suspected -> s[r].leastUnasked : s[r].suspected)
		:: else
		fi
	:: !s[r].ended && log[e].kind == suspicion ->
		s[r].suspect = true; /* even a late one, which only costs the worker its extensions */
#ifdef ANY_AGE
		same = true;
#else
		same = log[e].renewed == s[r].renewed;
#endif
		s[r].suspected = (same && log[e].age > s[r].suspected -> log[e].age : s[r].suspected)
	:: !s[r].ended && log[e].kind == verdict ->
#ifdef ANY_VERDICT
		s[r].ended = true
#else
		s[r].ended = log[e].renewed == s[r].renewed
#endif
	fi;
	s[r].applied++; e = 0; same = false
}

inline commit(itsKind, itsRenewed, itsAge) {
	log[committed].kind = itsKind; log[committed].renewed = itsRenewed; log[committed].age = itsAge; committed++;
	apply(REPLICAS);
	assert(!TRUTH.ended || left == 0)
}

#define less(n) n = (n > 0 -> n - 1 : 0)
#define lengthen(to) left = (left > 0 && to > left -> to : left)

active proctype clock() {
	byte r;
	do
	:: d_step {
		less(left); less(publishLeft); less(askLeft);
		for (r : 0 .. REPLICAS - 1) {
			s[r].silence = (s[r].silence < LEASE -> s[r].silence + 1 : LEASE);
			s[r].suspected = (s[r].suspect && s[r].suspected < EXTENSION -> s[r].suspected + 1 : s[r].suspected);
			s[r].leastUnasked = (s[r].said != 0 && s[r].leastUnasked < EXTENSION -> s[r].leastUnasked + 1 : s[r].leastUnasked);
			sinceAsked[r] = (sinceAsked[r] < EXTENSION -> sinceAsked[r] + 1 : EXTENSION)
		}
		r = 0
	}
	od
}

active proctype worker() {
	byte e; bool same;
	do
	:: d_step { publish == 0 && left > 0 -> publish = 1; publishLeft = LEASE }
	:: d_step { publish == 1 && committed < ENTRIES -> commit(renewal, 0, 0); publish = (TRUTH.ended -> 0 : 3) }
	:: d_step { publish == 3 -> lengthen(publishLeft); publish = 0; publishLeft = 0 }
	:: d_step { ask == 0 && left > 0 -> ask = 1; askLeft = EXTENSION }
	:: d_step {
		ask == 3 ->
#ifdef FROM_ANSWER
		askLeft = EXTENSION;
#endif
		lengthen(askLeft); ask = 0; askLeft = 0
	}
	od
}

active [REPLICAS] proctype replica() {
	byte me = _pid - 2, e, n, a; bool same; mtype k;
	do
	:: d_step { s[me].applied < committed -> apply(me) }
	:: d_step {
		ask == 1 -> ask = 2; askOf = me;
#ifndef NEVER_ASKED
		sinceAsked[me] = 0;
#endif
#ifndef NO_BARRIER
		askAfter = committed
#endif
	}
	:: d_step {
		ask == 2 && askOf == me && s[me].applied >= askAfter ->
		ask = (s[me].suspect || s[me].ended -> 0 : 3); askOf = 0; askAfter = 0
	}
	:: d_step {
		proposal[me].kind == 0 ->
		proposal[me].kind = suspicion; proposal[me].renewed = s[me].renewed; proposal[me].age = s[me].suspected
	}
	:: d_step {
		proposal[me].kind == 0 && sinceAsked[me] > s[me].suspected && s[me].suspect ->
		proposal[me].kind = unasked; proposal[me].renewed = s[me].renewed; proposal[me].age = sinceAsked[me]
	}
	:: d_step {
		proposal[me].kind == 0 && s[me].silence >= LEASE && s[me].suspect && s[me].suspected >= WAIT ->
		proposal[me].kind = verdict; proposal[me].renewed = s[me].renewed
	}
	:: d_step {
		proposal[me].kind != 0 && committed < ENTRIES ->
		k = proposal[me].kind; n = proposal[me].renewed; a = proposal[me].age;
		log[committed].by = (k == unasked -> me : 0);
		commit(k, n, a); k = 0; n = 0; a = 0;
		proposal[me].kind = 0; proposal[me].renewed = 0; proposal[me].age = 0
	}
	:: d_step { /* a restart, which leaves a proposal on its way */
		sinceAsked[me] = 0;
		s[me].said = 0; s[me].leastUnasked = 0;
#ifdef FORGET
		s[me].suspect = false; s[me].suspected = 0
#else
		s[me].applied = 0; s[me].renewed = 0; s[me].suspect = false; s[me].ended = false; s[me].silence = 0; s[me].suspected = 0
#endif
	}
	od
}
