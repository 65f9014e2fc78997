// After `exec > >(tee log)`, a command's last output is still in its tee when it exits. A filter is such a
// leftover: it reads a pipe of the command's own making, and writes to the command's output.
#include "helper.h"

// Docker waits as long for anything that holds a command's output.
enum { LONGEST_WAIT_US = 2 * 1000 * 1000, LOOK_MS = 2 };
// A process that has run for less may have yet to set its descriptors up.
enum { NEWBORN_NS = 10 * 1000 * 1000 };
// The sandbox must not decide how long a look takes.
enum { MOST_CHILDREN_READ = 16 };

// Returns 0 for anything but a pipe. Opening it could block: see output.c.
static ino_t pipe_at(int process, const char *descriptor) {
    char link[32] = {0};
    unsigned long inode = 0;
    if (readlinkat(process, descriptor, link, sizeof link - 1) > 0) sscanf(link, "pipe:[%lu]", &inode);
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

static bool may_be_filter(int process, struct output *output, ino_t commands_input) {
    char text[256];
    read_text(process, "status", text, sizeof text);
    bool is_awake = strstr(text, "\nState:\tR") || strstr(text, "\nState:\tD");
    bool is_newborn = is_awake && atoll(read_text(process, "schedstat", text, sizeof text)) < NEWBORN_NS;
    ino_t input = pipe_at(process, "fd/0");
    // `cat fifo` has it as the first file that it opens.
    bool reads_pipe = (input && input != commands_input) || is_named_pipe(process, "fd/0") || is_named_pipe(process, "fd/3");
    if (!is_newborn && !reads_pipe) return false;
    for (int stream = 0; stream < 2; stream++) {
        ino_t ours = inode_of(output->pipes[stream]);
        if (pipe_at(process, "fd/1") == ours || pipe_at(process, "fd/2") == ours) return true;
    }
    return false;
}

// The command's orphans are our children.
static bool has_filter(int proc, struct output *output, ino_t commands_input) {
    char list[MOST_CHILDREN_READ * sizeof "4194304 "], *rest = read_text(proc, "thread-self/children", list, sizeof list);
    bool found = false;
    for (int read = 0; !found && read < MOST_CHILDREN_READ && strchr(rest, ' '); read++) {
        int process = openat(proc, strsep(&rest, " "), O_PATH | O_DIRECTORY | O_CLOEXEC);
        found = may_be_filter(process, output, commands_input);
        close(process);
    }
    return found;
}

void await_filters(struct program *command, ino_t input, bool (*tell_worker)(void)) {
    if (command->output->is_terminal || !has_live_children()) return;
    // A caller may keep the timeout by its own clock, so half of what is left of it is spared.
    int64_t now = program_time_us(), until_us = now + MIN(LONGEST_WAIT_US, (command->deadline_us - now) / 2);
    int proc = open_proc();
    bool has_told = false;
    while (has_filter(proc, command->output, input) && program_time_us() < until_us && !is_draining() && !worker_has_hung_up()) {
        has_told = has_told || tell_worker();
        usleep(LOOK_MS * 1000);
    }
    close(proc);
}
