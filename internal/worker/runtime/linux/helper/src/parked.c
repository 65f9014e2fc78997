// An init that stays makes its threads once, and parks them. Their directories in /proc would show the totals of
// its earlier sandboxes, so stay.c covers them, which it could not do for threads that came and went. A visitor that stays parks its own.
#include "helper.h"

static struct parked {
    sem_t begin, done;
    void *(*run)(void *), *argument;
    pthread_t handle;
    pid_t id, process;
} threads[PARKED_THREADS];

static void await(sem_t *event) {
    while (sem_wait(event) < 0) continue;
}

static void *serve(void *argument) {
    struct parked *self = argument;
    for (self->id = gettid();; self->run(self->argument)) {
        sem_post(&self->done);
        await(&self->begin);
        if (!self->run) return NULL;
    }
}

pid_t park_thread(enum parked_thread which) {
    struct parked *thread = &threads[which];
    thread->process = getpid();
    sem_init(&thread->begin, 0, 0);
    sem_init(&thread->done, 0, 0);
    thread->handle = start_thread(serve, thread);
    await(&thread->done);
    return thread->id;
}

// A visitor has a copy of our memory, and none of our threads.
bool is_parked(enum parked_thread which) { return threads[which].id && threads[which].process == getpid(); }

bool run_parked(enum parked_thread which, void *(*run)(void *), void *argument) {
    if (!is_parked(which)) return false;
    threads[which].run = run;
    threads[which].argument = argument;
    sem_post(&threads[which].begin);
    return true;
}

bool await_parked(enum parked_thread which) {
    if (!is_parked(which)) return false;
    await(&threads[which].done);
    return true;
}

bool await_parked_for(enum parked_thread which, int64_t wait_us) {
    int64_t until_us = now_us(CLOCK_MONOTONIC) + wait_us;
    struct timespec until = {until_us / 1000000, until_us % 1000000 * 1000};
    return sem_clockwait(&threads[which].done, CLOCK_MONOTONIC, &until) == 0;
}

void end_parked(enum parked_thread which) {
    if (run_parked(which, NULL, NULL)) pthread_join(threads[which].handle, NULL);
}
