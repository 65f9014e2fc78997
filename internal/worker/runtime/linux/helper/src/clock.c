// Timeouts are kept on a clock that stands still while the host is paused, as by a migration or a freezer.
// The holder looks at the time often, and whatever goes by beyond that counts as a pause. It shows the lease's deadline here too.
#include "helper.h"
#include <sys/mman.h>

// Up to this much of a pause is counted as running.
enum { LATE_TICK_US = (TICK_MS + 50) * 1000 };

// Freezes are remembered by their length, in steps, up to more than any that a lease survives.
enum { FREEZE_STEP_US = 20 * 1000, FREEZE_STEPS = 500 };

static struct {
    _Atomic int64_t lease_ends_us; // on CLOCK_BOOTTIME
    _Atomic int64_t paused_us;
    _Atomic int64_t limit_us; // the clock stops here until the next tick
    _Atomic int64_t ticked_us;
    _Atomic int64_t thawed_us[FREEZE_STEPS]; // when the last freeze ended that was longer than so many steps
} *shared;

void start_clock(void) {
    shared = mmap(NULL, sizeof *shared, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    if (shared == MAP_FAILED) fail("share the clock");
    shared->ticked_us = now_us(CLOCK_MONOTONIC);
    shared->limit_us = shared->ticked_us + LATE_TICK_US;
}

void start_endless_clock(void) {
    start_clock();
    shared->limit_us = shared->lease_ends_us = INT64_MAX;
}

void protect_clock(void) { must(mprotect(shared, sizeof *shared, PROT_READ), "protect the clock"); }

void show_deadline(int64_t us) { shared->lease_ends_us = us; }

bool lease_is_over(void) { return now_us(CLOCK_BOOTTIME) >= shared->lease_ends_us; }

// A freeze is taken to have lasted for the whole gap between two ticks, so it is never too short.
static int64_t freeze_us(int64_t gap_us) { return gap_us > LATE_TICK_US ? gap_us : 0; }

void tick(void) {
    int64_t now = now_us(CLOCK_MONOTONIC), frozen_us = freeze_us(now - shared->ticked_us);
    for (int step = 0; step < FREEZE_STEPS && step * FREEZE_STEP_US < frozen_us; step++) shared->thawed_us[step] = now;
    shared->ticked_us = now;
    shared->paused_us = MAX(shared->paused_us, now - shared->limit_us);
    shared->limit_us = now - shared->paused_us + LATE_TICK_US;
}

// The caller may have been thawed before the holder, whose next tick would only then record the freeze.
int64_t longest_freeze_us(int64_t since_us) {
    int64_t now = now_us(CLOCK_MONOTONIC);
    int64_t longest_us = MIN(freeze_us(now - shared->ticked_us), now - since_us);
    for (int step = 0; step < FREEZE_STEPS && shared->thawed_us[step] > since_us; step++)
        longest_us = MAX(longest_us, MIN((step + 1) * FREEZE_STEP_US, shared->thawed_us[step] - since_us));
    return longest_us;
}

// In this order, a pause between any two reads changes nothing.
int64_t running_us(void) {
    int64_t limit_us = shared->limit_us;
    int64_t paused_us = shared->paused_us;
    return MIN(now_us(CLOCK_MONOTONIC) - paused_us, limit_us);
}

// A command's output and input pass through the worker, which can be paused alone. So its clock also stands
// still while its visitor waits for the worker. Those waits count after all once the worker says that it has
// been awake for the whole timeout: then it is the caller who has been slow.
static pthread_mutex_t waiting = PTHREAD_MUTEX_INITIALIZER; // guards the next three
static int waiters;
static int64_t waiting_since_us, waited_us;

void begin_waiting_for_worker(void) {
    pthread_mutex_lock(&waiting);
    if (waiters++ == 0) waiting_since_us = running_us();
    pthread_mutex_unlock(&waiting);
}

void end_waiting_for_worker(void) {
    pthread_mutex_lock(&waiting);
    if (--waiters == 0) waited_us += running_us() - waiting_since_us;
    pthread_mutex_unlock(&waiting);
}

int64_t waits_for_worker_us(void) {
    pthread_mutex_lock(&waiting);
    int64_t total_us = waited_us + (waiters > 0 ? running_us() - waiting_since_us : 0);
    pthread_mutex_unlock(&waiting);
    return total_us;
}

static bool waits_count;

void count_waits_for_worker(void) { waits_count = true; }

void forget_waits_for_worker(void) { waited_us = waits_count = 0; }

int64_t program_time_us(void) {
    if (waits_count) return running_us();
    pthread_mutex_lock(&waiting);
    int64_t time_us = (waiters > 0 ? waiting_since_us : running_us()) - waited_us;
    pthread_mutex_unlock(&waiting);
    return time_us;
}
