// Walks over a sandbox's processes, mostly to see how long their threads have waited for a CPU. The worker reads that
// itself while they live, unless it is paused or late. ../../unwatched.go is the other side.
#include "helper.h"

// The sandbox must not decide how long this takes.
enum { MOST_THREADS_READ = 256 };

DIR *open_directory(int parent, const char *path) {
    int fd = openat(parent, path, O_RDONLY | O_DIRECTORY | O_CLOEXEC);
    DIR *directory = fdopendir(fd);
    if (!directory) close(fd);
    return directory;
}

pid_t next_id(DIR *directory) {
    for (struct dirent *entry; (entry = readdir(directory));)
        if (atoi(entry->d_name) > 0) return atoi(entry->d_name);
    return 0;
}

// The text is empty if the thread has gone, and lasts until the next call.
static const char *read_start(DIR *threads, pid_t thread, const char *name) {
    static char text[256];
    snprintf(text, sizeof text, "%d/%s", thread, name);
    int fd = openat(dirfd(threads), text, O_RDONLY | O_CLOEXEC);
    ssize_t size = read(fd, text, sizeof text - 1);
    close(fd);
    text[MAX(size, 0)] = '\0';
    return text;
}

static void add_process(struct thread_times *sum, int proc, pid_t pid, int *left) {
    char path[32];
    snprintf(path, sizeof path, "%d/task", pid);
    DIR *threads = open_directory(proc, path);
    if (!threads) return;
    for (pid_t thread; *left > 0 && (thread = next_id(threads)); --*left) {
        char *rest;
        sum->ran_ns += strtoll(read_start(threads, thread, "schedstat"), &rest, 10);
        sum->waited_ns += strtoll(rest, NULL, 10);
        const char *status = read_start(threads, thread, "status");
        sum->runnable += strstr(status, "\nState:\tR") != NULL;
        sum->waiting_for_io += strstr(status, "\nState:\tD") != NULL;
    }
    closedir(threads);
}

// A lean sandbox has none that it can see.
int open_proc(void) { return sandbox.proc >= 0 ? fcntl(sandbox.proc, F_DUPFD_CLOEXEC, 0) : mount_private_proc(); }

struct thread_times read_thread_times(void) {
    struct thread_times sum = {0};
    int proc = open_proc();
    DIR *processes = open_directory(proc, ".");
    if (processes) {
        int left = MOST_THREADS_READ;
        for (pid_t pid; left > 0 && (pid = next_id(processes));)
            if (pid != 1 && pid != getpid()) add_process(&sum, proc, pid, &left);
        closedir(processes);
    }
    close(proc);
    return sum;
}

// Helpers and clerks share a process group, which every program leaves.
void stop_programs(void) {
    int proc = open_proc();
    DIR *processes = open_directory(proc, ".");
    close(proc);
    if (!processes) return;
    for (pid_t pid; (pid = next_id(processes));)
        if (getpgid(pid) != getpgrp()) kill(pid, SIGSTOP);
    closedir(processes);
}
