// Reaping a process frees its entries in /proc, of which it can have as many as its memory allows.
// So whoever keeps a deadline only looks at its children, and a thread with no other duty reaps them.
// Every look takes the host's one lock on its processes, even if it finds nothing, so test/budget counts them.
#include "helper.h"
#include <stdatomic.h>
#include <sys/resource.h>
#include <sys/signalfd.h>

// The kernel gives out lower pids only once, so they are in order of birth.
enum { ORDERED_PIDS = 300 };

static int64_t cpu_us(struct rusage *usage) {
    struct timeval user = usage->ru_utime, system = usage->ru_stime;
    return (user.tv_sec + system.tv_sec) * 1000000 + user.tv_usec + system.tv_usec;
}

// Returns the pid of a child that has exited, or 0, and leaves it to be reaped.
static pid_t find_exited(struct children *children, idtype_t which, pid_t pid) {
    siginfo_t child = {0};
    struct rusage usage = {0};
    syscall(SYS_waitid, which, pid, &child, WEXITED | WNOHANG | WNOWAIT | __WALL, &usage);
    for (long largest = 0; usage.ru_maxrss > largest;)
        if (atomic_compare_exchange_weak(&children->largest_kib, &largest, usage.ru_maxrss)) break;
    // A child that has asked to be traced reports its stops too.
    if (child.si_pid == children->first && child.si_code != CLD_TRAPPED && !children->first_has_exited) {
        children->exit_code = child.si_status + (child.si_code == CLD_EXITED ? 0 : 128);
        children->first_cpu_us = cpu_us(&usage);
        children->first_has_exited = true;
    }
    return child.si_pid;
}

bool first_child_has_exited(struct children *children) {
    if (!children->first_has_exited) find_exited(children, P_PID, children->first);
    return children->first_has_exited;
}

// A wait for anything but an exit passes over the children that have exited.
bool has_live_children(void) {
    return waitid(P_ALL, 0, &(siginfo_t){0}, WSTOPPED | WNOHANG | WNOWAIT | __WALL) == 0;
}

static void *run_reaper(void *argument) {
    struct children *children = argument;
    while (!children->reaper_must_end) {
        sem_wait(&children->news);
        for (pid_t pid; (pid = find_exited(children, P_ALL, 0)) > 0;)
            waitpid(pid, NULL, WNOHANG | __WALL);
    }
    return NULL;
}

// If the host has no room for the thread, the dead stay until the next call.
void reap_in_background(struct children *children) {
    if (!children->has_reaper) {
        sem_init(&children->news, 0, 0);
        children->has_reaper = run_parked(REAPER, run_reaper, children) || try_thread(&(pthread_t){0}, run_reaper, children);
    }
    sem_post(&children->news);
}

void stop_reaper(struct children *children) {
    if (!children->has_reaper) return;
    children->reaper_must_end = true;
    sem_post(&children->news);
    await_parked(REAPER);
}

bool await_child(int wait_ms) {
    struct signalfd_siginfo signal;
    return poll(&(struct pollfd){child_signals, POLLIN, 0}, 1, wait_ms) > 0 &&
           read(child_signals, &signal, sizeof signal) > 0;
}

bool await_no_live_children(int64_t until_us, int stop) {
    while (has_live_children()) {
        int64_t left_ms = (until_us - now_us(CLOCK_MONOTONIC)) / 1000;
        if (left_ms <= 0) return false;
        struct pollfd events[] = {{child_signals, POLLIN, 0}, {stop, POLLIN, 0}};
        poll(events, COUNT(events), left_ms);
        if (events[1].revents) break;
        await_child(0);
    }
    return true;
}

static struct rusage earlier; // of an init's earlier sandboxes, or a visitor's earlier commands

void forget_usage(void) { getrusage(RUSAGE_CHILDREN, &earlier); }

struct usage children_usage(struct children *children) {
    struct rusage reaped, first = {0};
    getrusage(RUSAGE_CHILDREN, &reaped);
    bool is_known = children->is_reaped_last && !children->has_reaper && children->first_has_exited;
    // If it is not there, it may have been reaped only just now.
    if (!is_known && syscall(SYS_waitid, P_PID, children->first, NULL, WEXITED | WNOHANG | WNOWAIT | __WALL, &first) < 0)
        getrusage(RUSAGE_CHILDREN, &reaped);
    long largest_kib = MAX(children->largest_kib, reaped.ru_maxrss > earlier.ru_maxrss ? reaped.ru_maxrss : 0);
    int64_t first_us = is_known ? children->first_cpu_us : cpu_us(&first);
    return (struct usage){cpu_us(&reaped) - cpu_us(&earlier) + first_us, MAX(largest_kib, first.ru_maxrss)};
}

// kill(-1) walks every process of the host, and holds up every fork and exit meanwhile. So a sandbox
// that has had few processes has them killed one by one, parents first, until no more have been born.
void kill_every_process(void) {
    for (volatile pid_t pid = 2;; pid++) {
        pid_t next = vfork(); // only to see its pid
        if (next == 0) _exit(0);
        if (next < 0 || next >= ORDERED_PIDS) {
            kill(-1, SIGKILL);
            return;
        }
        if (next == pid) return;
        for (; pid < next; pid++) kill(pid, SIGKILL);
    }
}
