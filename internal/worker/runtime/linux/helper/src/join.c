// Under cgroup v1 a command joins its cgroups after its birth, under a lock of the whole host, which can take seconds.
// It counts as started only then, so the wait is on neither its visitor's clock nor its worker's. See journal/default-kept-inits.md.
#include "helper.h"
#include <sys/eventfd.h>

// Once it has joined, its own sandbox can keep it from the CPU that it needs to say so. That delays its clock by at most a second.
enum { LOOK_MS = 250, MAX_UNBLOCKED_LOOKS = 4 };

static int joined = -1; // an eventfd, while a command is awaited

void expect_join(void) { joined = must(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "eventfd"); }

void announce_join(void) {
    if (joined >= 0) eventfd_write(joined, 1);
}

// If that cannot be seen, it is taken to be.
static bool is_blocked(pid_t pid) {
    int proc = lean ? mount_private_proc() : sandbox.proc;
    char path[32], status[256] = "";
    snprintf(path, sizeof path, "%d/status", pid);
    int fd = openat(proc, path, O_RDONLY | O_CLOEXEC);
    bool is_seen = read(fd, status, sizeof status - 1) > 0;
    close(fd);
    if (lean) close(proc);
    return !is_seen || strstr(status, "\nState:\tD");
}

void await_join(int stop) {
    if (joined < 0) return;
    struct pollfd events[] = {{joined, POLLIN, 0}, {child_signals, POLLIN, 0}, {channel, POLLRDHUP, 0}, {stop, POLLIN, 0}};
    for (int looks = 0; looks < MAX_UNBLOCKED_LOOKS && poll(events, COUNT(events), LOOK_MS) == 0;)
        looks = is_blocked(newest_child) ? 0 : looks + 1;
    while (!newest_child) usleep(1000); // its birth is outside the sandbox
    close(joined);
    joined = -1;
}
