// A visitor is a child of an init that serves one request in a live sandbox: run a command, read
// a file or write one. Whatever the sandbox does to delay it, the init is not held up.
#include "helper.h"
#include <linux/openat2.h>
#include <poll.h>

enum visit { EXEC, READ_FILE, WRITE_FILE };

// Refuses what could block, such as a FIFO, and the links of /proc that lead to our own files.
int open_regular_file(const char *path, int flags, uint64_t resolve, struct stat *status) {
    struct open_how how = {.flags = flags | O_CLOEXEC | O_NONBLOCK | O_NOCTTY,
                           .mode = flags & O_CREAT ? 0644 : 0,
                           .resolve = resolve | RESOLVE_NO_MAGICLINKS};
    int fd = syscall(SYS_openat2, AT_FDCWD, path, &how, sizeof how);
    if (fd < 0 || (fstat(fd, status) == 0 && S_ISREG(status->st_mode))) return fd;
    close(fd);
    errno = S_ISDIR(status->st_mode) ? EISDIR : ENXIO;
    return -1;
}

static void make_parents(char *path) {
    for (char *slash = path; *slash && (slash = strchr(slash + 1, '/')); *slash = '/') {
        *slash = '\0';
        if (mkdir(path, 0755) < 0 && errno != EEXIST) fail(path);
    }
}

void write_file(struct request *request) {
    char *path = take_string(request);
    bool executable = take_number(request);
    size_t size;
    const char *content = take_bytes(request, &size);
    make_parents(path);
    struct stat status;
    int fd = must(open_regular_file(path, O_WRONLY | O_CREAT | O_TRUNC, 0, &status), path);
    if (executable) must(fchmod(fd, status.st_mode | 0111), path);
    for (size_t done = 0; done < size;) done += must(write(fd, content + done, size - done), path);
    close(fd);
}

static ssize_t forward_output(int stream, int fd) {
    char chunk[PIPE_BYTES];
    ssize_t size = read(fd, chunk, sizeof chunk);
    if (size > 0) send_frame(FRAME_STDOUT + stream, 0, chunk, size);
    return size;
}

static void serve_write(struct request *request) {
    write_file(request);
    send_frame(FRAME_OK, 0, NULL, 0);
}

static void serve_read(struct request *request) {
    const char *path = take_string(request);
    int64_t left_bytes = take_number(request);
    struct stat status;
    int fd = must(open_regular_file(path, O_RDONLY, 0, &status), path);
    // The size is checked twice, because the file may grow.
    bool fits = status.st_size <= left_bytes;
    for (ssize_t size; fits && (size = must(forward_output(0, fd), path)) > 0;)
        fits = (left_bytes -= size) >= 0;
    errno = EFBIG;
    if (!fits) fail(path);
    send_frame(FRAME_OK, !!(status.st_mode & S_IXUSR), NULL, 0);
}

// Orphans of the command become our children, so this reaches those that left its process group.
static void kill_descendants(struct program *command) {
    kill_program(command);
    while (reap_children(command)) {
        FILE *children = fopen("/proc/thread-self/children", "re");
        if (!children) return; // a lean sandbox has no /proc
        for (pid_t pid; fscanf(children, "%d", &pid) == 1;) {
            kill(pid, SIGKILL);
            kill(-pid, SIGKILL);
        }
        fclose(children);
        await_child(10);
    }
}

// What a command leaves in the background runs on, and must not die of writing to a closed pipe.
static void discard_until_closed(int pipes[2]) {
    signal(SIGCHLD, SIG_IGN);
    struct pollfd events[] = {{pipes[0], POLLIN, 0}, {pipes[1], POLLIN, 0}};
    while ((events[0].fd >= 0 || events[1].fd >= 0) && poll(events, 2, -1) > 0) {
        for (int stream = 0; stream < 2; stream++)
            if (events[stream].revents && discard_output(stream, events[stream].fd) == 0)
                events[stream].fd = -1;
        usleep(1000);
    }
}

static void serve_exec(struct request *request) {
    must(prctl(PR_SET_CHILD_SUBREAPER, 1), "adopt orphans");
    struct program command = {.read_output = forward_output, .streams = true};
    start_program(&command, request);
    enum reason reason = watch_program(&command);
    if (reason != COMPLETED) kill_descendants(&command);
    read_remaining_output(&command);
    send_ending(&command, reason, false, (struct iovec[2]){0}, -1);
    close(channel);
    discard_until_closed(command.pipes);
}

void start_visitor(int fd) {
    if (fork() != 0) { // if that failed, the worker sees the channel close
        close(fd);
        return;
    }
    close(channel);
    channel = fd;
    struct request request = receive_request();
    enum visit visit = take_number(&request);
    if (visit == EXEC)
        serve_exec(&request);
    else
        run_confined(visit == READ_FILE ? serve_read : serve_write, &request);
    _exit(0);
}
