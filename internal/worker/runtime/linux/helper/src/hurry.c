// A killed program needs a CPU to die on, and on a busy host sandboxes get little of one. Clearing a
// sandbox's namespaces away costs several times as much, and waits on locks of the whole host. So a
// fence kills the programs alone, while their inits keep the namespaces, and gives their cgroups the
// highest weight until they are dead. See journal/fence-by-design.md.
#include "helper.h"
#include <dirent.h>
#include <sys/file.h>

// A program can fork faster than it is found, so after this long the inits are killed too.
enum { ORDERLY_MS = 250, FIRST_PAUSE_MS = 2, LONGEST_PAUSE_MS = 32 };

// The worker's cgroup, and its parent, which has those of all the host's workers.
static struct weights {
    const char *file, *highest, *usual_own, *usual_all;
    int own, all;
    bool raised;
} weights;

// A fence goes on whatever fails.
static void set_weight(int cgroup, const char *weight) {
    int fd = openat(cgroup, weights.file, O_WRONLY);
    if (write(fd, weight, strlen(weight)) < 0) errno = 0;
    close(fd);
}

// The fences of a host share a lock on the parent, and the last to end puts its weight back.
static void raise_weights(void) {
    weights.raised = true;
    weights.all = openat(weights.own, "..", O_RDONLY);
    flock(weights.all, LOCK_SH);
    set_weight(weights.own, weights.highest);
    set_weight(weights.all, weights.highest);
}

static void restore_weights(void) {
    set_weight(weights.own, weights.usual_own);
    if (flock(weights.all, LOCK_EX | LOCK_NB) == 0) set_weight(weights.all, weights.usual_all);
    close(weights.all);
}

// Returns whether the cgroup had a process.
static bool kill_members(const char *cgroup) {
    char path[NAME_MAX + sizeof "/cgroup.procs"];
    snprintf(path, sizeof path, "%s/cgroup.procs", cgroup);
    FILE *members = fdopen(openat(weights.own, path, O_RDONLY), "r");
    if (!members) return false;
    bool any = false;
    for (pid_t pid; fscanf(members, "%d", &pid) == 1; any = true) {
        if (!weights.raised) raise_weights();
        if (pid > 0) kill(pid, SIGKILL);
    }
    fclose(members);
    return any;
}

static int is_numbered(const struct dirent *entry) { return entry->d_name[0] >= '0' && entry->d_name[0] <= '9'; }

void hurry_deaths(struct request *request, pid_t spawner) {
    if (!take_number(request)) return; // this user has no cgroups
    const char *path = take_string(request);
    weights.file = take_string(request);
    weights.highest = take_string(request);
    weights.usual_own = take_string(request);
    weights.usual_all = take_string(request);
    weights.own = open(path, O_RDONLY);
    int spawner_fd = syscall(SYS_pidfd_open, spawner, 0);

    int64_t began_us = now_us(CLOCK_BOOTTIME);
    struct dirent **occupied;
    int count = scandir(path, &occupied, is_numbered, NULL);
    for (int pause_ms = FIRST_PAUSE_MS;; pause_ms = MIN(2 * pause_ms, LONGEST_PAUSE_MS)) {
        int left = 0;
        for (int i = 0; i < count; i++)
            if (kill_members(occupied[i]->d_name)) occupied[left++] = occupied[i];
        int64_t spent_ms = (now_us(CLOCK_BOOTTIME) - began_us) / 1000;
        if ((count = left) == 0 || spent_ms >= MAX_HURRY_MS) break;
        if (spent_ms >= ORDERLY_MS) syscall(SYS_pidfd_send_signal, spawner_fd, SIGKILL, NULL, 0);
        usleep(pause_ms * 1000);
    }
    if (weights.raised) restore_weights();
}
