package check

import "time"

// The limits that the promises state.
const (
	maxStatusLag   = 5 * time.Second
	fenceAfter     = 10 * time.Second
	lostWithin     = 15 * time.Second
	resultWithin   = 60 * time.Second
	snapshotWithin = 30 * time.Second
	decideWithin   = 15 * time.Second
	// A create is answered this soon after it reached a scheduler. The second is for its way there and back.
	answerWithin = 6*time.Second + time.Second
	// A cell takes keys again this soon after its ledger was rebuilt, or accepted a loss.
	newLifeWithin = 20 * time.Second
	// An unused key is free this long after twice the retention.
	freedWithin = 30 * time.Second
	// A process that ended this long before a fault on its worker was recorded.
	recordWithin = time.Second
	// A cut of this length loses nothing. The quarter second is for injecting and undoing it.
	harmlessCut = 5250 * time.Millisecond
	// The cluster serves again this long after a fault has ended.
	rejoinWithin = 10 * time.Second
	// A network this slow or lossy loses no sandbox.
	harmlessDelayMs     = 1000
	harmlessLossPercent = 10
	// How long things are kept, unless the history says.
	defaultRetention       = 15 * time.Minute
	defaultResultRetention = 24 * time.Hour
	// A fleet has room when this share of its healthy workers' capacity is free.
	roomFraction = 0.25
	// A start later than this after its intended send is a miss for its second.
	onTime = time.Second
)

// The limits chosen here, where a promise says only "bounded" or is silent.
const (
	startWithin = 3 * time.Second
	killWithin  = 5 * time.Second
	// A command takes at most this much longer than its program. A client needs 5 s to leave a scheduler that hangs.
	execWithin = 10 * time.Second
	// A ledger node that was restarted may not count towards a quorum for this long.
	ledgerRecovery = 5 * time.Second
	// A ledger has a leader again this soon after one of its nodes went or came back.
	electionWithin = 3 * time.Second
	// A result that has had this long with no obstacle is no longer on its worker's disk alone.
	shipWithin = backlogSeconds * time.Second
	// A cell that lost its witnesses' disks takes new keys this soon after the retention.
	keyLossWithin = 2 * time.Minute
	// A segment is deleted this soon after its results have expired.
	collectWithin = time.Minute
	// So little excuses nothing at all.
	trivialDelayMs     = 25
	trivialLossPercent = 0.5
	// Disks that stall for no longer than this cannot cost a ledger its quorum.
	harmlessStallMs = 50
	// Cuts closer together than this may count as one, and any fault may be felt for this long.
	faultGap = 2 * time.Second
	// A lease was last renewed shortly before a cut, so the fence cannot come sooner than this.
	earliestFence = 7 * time.Second
	// A death must be seen this soon after its deadline, or the evidence is missing.
	observeWithin = 2 * time.Second
	// The processes of a frozen host die this soon after it wakes.
	thawWithin = 500 * time.Millisecond
	// The backlog is flat while it is no more than the exits of this many seconds.
	backlogSeconds        = 15
	maxAttemptsWithRoom   = 2
	minSandboxesPerObject = 20
	maxObjectsPerSecond   = 20 // for each collector, however light the load
	// A payload with a higher process ID than this shares its pid namespace.
	maxPrivatePID = 4
)

// A rule is an index of rules.
type rule int

const (
	evidence rule = iota
	acceptedFirst
	acceptedRuns
	oneProcess
	oneID
	distinctIDs
	retryFinds
	mismatchFails
	capacity
	refusalRetryable
	refusalStartsNothing
	notQueued
	answered
	answeredInTime
	roomAccepts
	forwardOnly
	retryForwardOnly
	stateIsTrue
	statusLag
	staleIsFlagged
	readsAnswered
	fenced
	noNeedlessKill
	lostInTime
	lostIsDead
	lossExplained
	exactlyOnce
	resultIsTrue
	resultInTime
	resultStays
	reachesFeed
	resumes
	damageIsLocal
	afterLoss
	storeOutage
	noCentralStore
	noStall
	backlogFlat
	batchedWrites
	noHerding
	isolated
	killWorks
	killReach
	partial
	execOnce
	execOutput
	execAnswered
	execInTime
	buildFinishes
	buildExact
	buildOnce
	preloadTrue
	preloadApart
	snapshotOnce
	snapshotExact
	snapshotForward
	snapshotExplained
	snapshotInTime
	snapshotEnds
	snapshotDeleted
	noticeSaved
	pauseHolds
	packingTurns
	isolationTrue
	isolationNoEscape
	logsTrue
	networkHolds
	groupWhole
	groupExplained
	keyExpiry
	keyFreed
	cursorExpiry
	storeExpiry
	tenantsApart
	tenantsFair
	expectations
	ruleCount
)

var rules = [ruleCount]struct{ name, promise string }{
	evidence:             {"evidence", "the history is complete and agrees with itself"},
	acceptedFirst:        {"P1.accepted-first", "a create succeeds only after a worker has accepted it"},
	acceptedRuns:         {"P1.accepted-runs", "an accepted sandbox starts on its worker, or visibly ends"},
	oneProcess:           {"P2.one-process", "at most one process ever starts for an ID"},
	oneID:                {"P3.one-id", "a key has one sandbox and at most one process"},
	distinctIDs:          {"P3.distinct-ids", "distinct keys get distinct IDs"},
	retryFinds:           {"P3.retry-finds", "a retry finds the key's sandbox"},
	mismatchFails:        {"P3.mismatch", "the same key with another request is a conflict"},
	capacity:             {"P4.capacity", "no worker exceeds its slots, CPU or memory"},
	refusalRetryable:     {"P5.retryable", "a good request fails only with a retryable error"},
	refusalStartsNothing: {"P5.refused-is-final", "a key that was only ever refused has no sandbox"},
	notQueued:            {"P5.not-queued", "an accepted sandbox starts within 3 s"},
	answered:             {"P5.answered", "a create is accepted or refused, unless a fault is on its path"},
	answeredInTime:       {"P5.in-time", "a scheduler answers a create within 6 s, whatever faults the other nodes have"},
	roomAccepts:          {"P5.room", "with room and a witness, no create is refused"},
	forwardOnly:          {"P6.forward", "a state only moves forward, and a terminal one never changes"},
	retryForwardOnly:     {"P6.forward-in-creates", "so do the states in replies to creates"},
	stateIsTrue:          {"P6.true", "a read never says more than has happened"},
	statusLag:            {"P7.lag", "reads lag a reachable worker by at most 5 s"},
	staleIsFlagged:       {"P7.stale", "an answer that is over 5 s behind says so"},
	readsAnswered:        {"P7.answered", "a read fails only under a fault on its path"},
	fenced:               {"P8.fence", "a worker that cannot publish for 10 s has no process alive"},
	noNeedlessKill:       {"P8.no-needless-kill", "no process is killed without a client's kill or a grave fault"},
	lostInTime:           {"P9.lost-in-time", "its sandboxes read lost within 15 s"},
	lostIsDead:           {"P9.lost-is-dead", "a sandbox that was reported lost has no process alive"},
	lossExplained:        {"P9.explained", "only a grave fault on a worker or its ledger's quorum loses sandboxes"},
	exactlyOnce:          {"P10.once", "the feed gives an ID at most one result and at most one loss"},
	resultIsTrue:         {"P10.true", "a result has the ID, reason, code and bytes of a real exit"},
	resultInTime:         {"P10.in-time", "a recorded exit is read within 60 s of its worker and store being up"},
	resultStays:          {"P10.durable", "a result that was read once can be read again"},
	reachesFeed:          {"P10.reaches-feed", "every accepted ID reaches its run's feed as a result or a loss"},
	resumes:              {"P10.resumes", "a reader that comes back to its cursor gets every entry once, or is told that some expired"},
	damageIsLocal:        {"P10.damage", "damaged bytes cost only the results that they touch"},
	afterLoss:            {"after-loss", "a new life forgets no sandbox; a key that was given up has one process at a time, and nothing false is said of it"},
	storeOutage:          {"P11.store-down", "creates succeed while the store is down and catching up"},
	noCentralStore:       {"P12.no-central-store", "creates go on while ledgers or collectors are frozen"},
	noStall:              {"P12.no-stall", "every second that the fleet can hold meets worst_second_fraction"},
	backlogFlat:          {"P12.backlog", "the backlog of results stays flat"},
	batchedWrites:        {"P12.batched", "objects in the store grow with batches, not sandboxes"},
	noHerding:            {"P12.no-herding", "attempts per create are bounded"},
	isolated:             {"P12.isolated", "each sandbox is a real process in a pid namespace of its own"},
	killWorks:            {"kill", "a sandbox is dead within 5 s of an acknowledged kill"},
	killReach:            {"kill.reach", "the kill of a run spares what is created after it has returned"},
	partial:              {"partial", "a partial answer leaves out only the cells that a fault keeps out of reach"},
	execOnce:             {"exec.once", "a command's key starts at most one process, in its own sandbox"},
	execOutput:           {"exec.output", "a command's output and exit code are its process's, whole and once, from any offset"},
	execAnswered:         {"exec.answered", "a command completes, unless its sandbox ends"},
	isolationTrue:        {"isolation.true", "a job that asks for gVisor runs under it, and has its program's verdict"},
	logsTrue:             {"logs.true", "a follower of logs gets the result's output, whole and once, unless the sandbox is lost"},
	isolationNoEscape:    {"isolation.no-escape", "no program under gVisor gets its own sandbox lost"},
	pauseHolds:           {"pause.holds", "a sandbox stands still from a confirmed pause until its resume, runs after that, and its command says so"},
	packingTurns:         {"packing.turns", "a packed sandbox's command gets its turn, runs once and has its full request, and no worker grants more than it has"},
	groupWhole:           {"group.whole", "a key gives one group, and it has a result to score only if each of its services ran, and could be reached, to the end"},
	groupExplained:       {"group.explained", "a group is lost only with its worker"},
	networkHolds:         {"network.holds", "a sandbox reaches what the last confirmed change allows, and no more, on open connections either"},
	execInTime:           {"exec.in-time", "a command adds at most 10 s while its worker and any scheduler are well"},
	buildFinishes:        {"build.finishes", "a sound Dockerfile gives an image, whichever nodes fail"},
	buildExact:           {"build.exact", "a built image has what each step wrote, once and in order"},
	buildOnce:            {"build.once", "builds share an equal RUN"},
	preloadTrue:          {"preload.true", "a program with preload does what it would in a new interpreter, and sees nothing of another"},
	preloadApart:         {"preload.apart", "warm programs draw different random numbers"},
	snapshotOnce:         {"snapshot.once", "a sandbox and a key give one snapshot"},
	snapshotExact:        {"snapshot.exact", "a fork has its parent's files as they were at the snapshot"},
	snapshotForward:      {"snapshot.forward", "a snapshot that is stored or lost stays so"},
	snapshotExplained:    {"snapshot.explained", "only a grave fault on its worker loses a snapshot, and any other can be forked"},
	noticeSaved:          {"notice.saved", "a worker that has notice saves each sandbox in an image, with every write that was confirmed"},
	snapshotEnds:         {"snapshot.ends", "a snapshot that is to end its sandbox does"},
	snapshotDeleted:      {"snapshot.deleted", "a snapshot that has been deleted stays so"},
	snapshotInTime:       {"snapshot.in-time", "a snapshot is stored within 30 s of its worker and store being up"},
	keyExpiry:            {"expiry.key", "a key has another sandbox only after the retention of the last"},
	keyFreed:             {"expiry.freed", "a key is free twice the retention and 30 s after its last sandbox and its last create"},
	cursorExpiry:         {"expiry.cursor", "a feed refuses a cursor only after the result retention"},
	storeExpiry:          {"expiry.store", "results leave the store within a minute of their retention"},
	tenantsApart:         {"tenant.apart", "to any other tenant, a sandbox does not exist"},
	tenantsFair:          {"tenant.fair", "after fair_within_s, a tenant gets 90% of its share of the starts, or of what it asks for, in every 5 s"},
	expectations:         {"expect", "the workload's limits on latency and acceptance hold"},
}
