// After `exec > >(tee log)`, a command's last output is still in its tee when it exits. A filter is such a
// leftover: it reads a pipe of the command's own making, and writes to the command's output.
#include "helper.h"

// Docker waits as long for anything that holds a command's output.
enum { LONGEST_WAIT_US = 2 * 1000 * 1000, LOOK_MS = 2 };
// Looks grow further apart, up to this fraction of the wait so far.
enum { LOOK_FRACTION = 32 };
// A process that has run for less may have yet to set its descriptors up.
enum { NEWBORN_NS = 10 * 1000 * 1000 };
// The sandbox must not decide how long a look takes. Whatever lies beyond these may be a filter.
enum { MOST_READ = 4096, MOST_PIPES = 64 };

struct look {
    ino_t outputs[2], commands_input;
    int reads_left; // of processes and descriptors
};

// Returns 0 for anything but a pipe, or what a guest has of its host's. Opening it could block: see output.c.
static ino_t pipe_at(int process, const char *descriptor) {
    char link[32] = {0};
    unsigned long inode = 0;
    if (readlinkat(process, descriptor, link, sizeof link - 1) > 0 && !sscanf(link, "pipe:[%lu]", &inode)) sscanf(link, "host:[%lu]", &inode);
    return inode;
}

// It asks the file's filesystem for nothing, since that could be slow.
static bool is_named_pipe(int process, const char *descriptor) {
    struct statx status;
    return !pipe_at(process, descriptor) && !statx(process, descriptor, AT_STATX_DONT_SYNC, STATX_TYPE, &status) &&
           S_ISFIFO(status.stx_mode);
}

ino_t inode_of(int fd) {
    struct stat status;
    return fd >= 0 && fstat(fd, &status) == 0 ? status.st_ino : 0;
}

static char *read_text(int directory, const char *name, char *text, size_t room) {
    int fd = openat(directory, name, O_RDONLY | O_CLOEXEC);
    ssize_t size = read(fd, text, room - 1);
    close(fd);
    text[MAX(size, 0)] = '\0';
    return text;
}

// This is for gVisor, whose links in /proc all have the same mode.
static bool is_open_only_for_writing(int process, int descriptor) {
    char name[32], text[256];
    snprintf(name, sizeof name, "fdinfo/%d", descriptor);
    const char *flags = strstr(read_text(process, name, text, sizeof text), "flags:");
    return flags && (strtol(flags + strlen("flags:"), NULL, 8) & O_ACCMODE) == O_WRONLY;
}

static bool is_newborn(int process) {
    char text[256];
    read_text(process, "status", text, sizeof text);
    bool is_awake = strstr(text, "\nState:\tR") || strstr(text, "\nState:\tD");
    return is_awake && atoll(read_text(process, "schedstat", text, sizeof text)) < NEWBORN_NS;
}

static bool is_output(ino_t pipe, struct look *look) { return pipe && (pipe == look->outputs[0] || pipe == look->outputs[1]); }

static bool may_be_filter(int process, struct look *look) {
    bool was_newborn = is_newborn(process); // before its descriptors are read, or it could set them up and sleep meanwhile
    ino_t input = pipe_at(process, "fd/0"), ends[2][MOST_PIPES];
    bool has_output = false, reads_pipe = (input && input != look->commands_input) || is_named_pipe(process, "fd/0");
    DIR *descriptors = open_directory(process, "fd");
    if (!descriptors) return false;
    int counts[2] = {0}; // of the ends that it reads, and of those that it writes
    for (int number; (number = next_id(descriptors)) && --look->reads_left >= 0;) {
        char name[32];
        snprintf(name, sizeof name, "fd/%d", number);
        struct stat link;
        if (fstatat(process, name, &link, AT_SYMLINK_NOFOLLOW) < 0) continue;
        bool only_writes = link.st_mode & S_IROTH ? is_open_only_for_writing(process, number) : !(link.st_mode & S_IRUSR);
        ino_t pipe = pipe_at(process, name);
        if (is_output(pipe, look)) has_output = true;
        else if (!pipe) reads_pipe |= !only_writes && is_named_pipe(process, name);
        else if (counts[only_writes] == MOST_PIPES) reads_pipe = true;
        else if (pipe != look->commands_input) ends[only_writes][counts[only_writes]++] = pipe;
    }
    closedir(descriptors);
    // A pipe of which a process has both ends is one by which it wakes itself.
    for (int reader = 0; !reads_pipe && reader < counts[0]; reader++) {
        reads_pipe = true;
        for (int writer = 0; writer < counts[1]; writer++) reads_pipe &= ends[0][reader] != ends[1][writer];
    }
    return has_output && (was_newborn || reads_pipe);
}

// A filter can be anywhere among the command's descendants. Their pids follow its own, unless those have wrapped around.
static bool has_filter(int proc, struct program *command, ino_t commands_input) {
    struct look look = {{inode_of(command->output->pipes[0]), inode_of(command->output->pipes[1])}, commands_input, MOST_READ};
    DIR *processes = open_directory(proc, ".");
    if (!processes) return true;
    bool found = false;
    for (pid_t pid; !found && (pid = next_id(processes));) {
        char name[16];
        snprintf(name, sizeof name, "%d", pid);
        int process = openat(proc, name, O_PATH | O_DIRECTORY | O_CLOEXEC);
        bool may_descend = pid > command->children.first || is_output(pipe_at(process, "fd/1"), &look) || is_output(pipe_at(process, "fd/2"), &look);
        found = (may_descend && pid != getpid() && may_be_filter(process, &look)) || --look.reads_left < 0;
        close(process);
    }
    closedir(processes);
    return found;
}

void await_filters(struct program *command, ino_t input, bool (*tell_worker)(void)) {
    if (command->output->is_terminal || !has_live_children()) return;
    // A caller may keep the timeout by its own clock, so half of what is left of it is spared.
    int64_t now = program_time_us(), until_us = now + MIN(LONGEST_WAIT_US, (command->deadline_us - now) / 2);
    int proc = open_proc();
    bool has_told = false;
    while (has_filter(proc, command, input) && program_time_us() < until_us && !is_draining() && !worker_has_hung_up()) {
        has_told = has_told || tell_worker();
        usleep(MAX(LOOK_MS * 1000, (program_time_us() - now) / LOOK_FRACTION));
    }
    close(proc);
}
