// A killed program needs a CPU to die on, and on a busy host sandboxes get little of one. Clearing a
// sandbox's namespaces away costs several times as much, and waits on locks of the whole host. So a
// fence kills the programs alone, while their inits keep the namespaces, and gives their cgroups the
// highest weight until they are dead. See journal/fence-by-design.md.
#include "helper.h"
#include <ctype.h>
#include <dirent.h>
#include <sys/file.h>
#include <sys/resource.h>

// The worker's cgroup, and its parent, which has those of all the host's workers.
static struct weights {
    const char *file, *highest, *usual_own, *usual_all;
    int own, all;
} weights;

// A fence goes on whatever fails.
static void set_weight(int cgroup, const char *weight) {
    int fd = openat(cgroup, weights.file, O_WRONLY);
    if (write(fd, weight, strlen(weight)) < 0) errno = 0;
    close(fd);
}

// The fences of a host share a lock on the parent, and the last to end puts its weight back.
static void raise_weights(void) {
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

static int *victims, victim_count; // pidfds, or -1 for one that was gone or had no room

static void kill_members(const char *cgroup) {
    char path[NAME_MAX + sizeof "/cgroup.procs"];
    snprintf(path, sizeof path, "%s/cgroup.procs", cgroup);
    FILE *members = fdopen(openat(weights.own, path, O_RDONLY), "r");
    if (!members) return;
    for (pid_t pid; fscanf(members, "%d", &pid) == 1 && pid > 0;) {
        if (getpgid(pid) == getpgrp()) continue; // a helper, such as an init that has a thread here. No program can be in our group.
        victims = grow(victims, (victim_count + 1) * sizeof *victims);
        victims[victim_count++] = syscall(SYS_pidfd_open, pid, 0);
        kill(pid, SIGKILL);
    }
    fclose(members);
}

static void await_victims(int64_t until_us) {
    for (int i = 0; i < victim_count; i++) {
        int wait_ms = MAX(0, (until_us - now_us(CLOCK_BOOTTIME)) / 1000);
        if (victims[i] >= 0) poll(&(struct pollfd){victims[i], POLLIN, 0}, 1, wait_ms);
    }
}

// Returns whether there was anything to kill. What forks faster than it is found is left to its init.
bool hurry_deaths(struct request *request, int64_t until_us) {
    if (!take_number(request)) return false; // this user has no cgroups
    const char *path = take_string(request);
    weights.file = take_string(request);
    weights.highest = take_string(request);
    weights.usual_own = take_string(request);
    weights.usual_all = take_string(request);
    weights.own = open(path, O_RDONLY);
    struct rlimit files;
    getrlimit(RLIMIT_NOFILE, &files);
    setrlimit(RLIMIT_NOFILE, &(struct rlimit){files.rlim_max, files.rlim_max});

    DIR *cgroups = opendir(path);
    for (struct dirent *entry; cgroups && (entry = readdir(cgroups));)
        if (isdigit(entry->d_name[0])) kill_members(entry->d_name);
    if (victim_count == 0) return false;
    raise_weights();
    await_victims(until_us);
    restore_weights();
    return true;
}
