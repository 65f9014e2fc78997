// Running a program as the sandbox's user, and watching it. An init does this for the sandbox's
// own program, and a visitor for each further command.
#include "helper.h"
#include <linux/capability.h>
#include <linux/sched.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/resource.h>
#include <sys/signalfd.h>

// After a small read the pipes are left alone for this long, so that a program cannot use more
// of our CPU than of its own by writing a byte at a time.
enum { OUTPUT_REST_US = 2000 };
// The spawner's stdout, which sandboxes never see.
enum { DEV_NULL_FD = STDOUT_FILENO };

// Runs in the child, which may share its parent's memory until it calls exec.
static void confine(void) {
    if (!sandbox.cgroup_v2) // "0" moves this thread alone, which spares a lock on every fork of the
                            // host
        for (int i = 0; i < sandbox.cgroup_count; i++)
            must(write(sandbox.cgroups[i], "0", 1), "join a cgroup");
    must(new_namespaces(CLONE_NEWCGROUP), "make a cgroup namespace");
    must(setpgid(0, 0), "setpgid");
    must(setrlimit(RLIMIT_NPROC, &(struct rlimit){sandbox.max_processes, sandbox.max_processes}),
         "limit processes");
    must(setresgid(sandbox.uid, sandbox.uid, sandbox.uid), "setresgid");
    must(setresuid(sandbox.uid, sandbox.uid, sandbox.uid), "setresuid");
    struct __user_cap_header_struct version = {.version = _LINUX_CAPABILITY_VERSION_3};
    must(syscall(SYS_capset, &version, (struct __user_cap_data_struct[2]){0}), "drop capabilities");
    umask(022);
}

// Closing on exec would be too late: a path such as /proc/self/fd/7/.. could lead out before that.
static void close_all_but_channel(void) {
    int first = STDERR_FILENO + 1;
    if (channel > first) must(syscall(SYS_close_range, first, channel - 1, 0), "close descriptors");
    must(syscall(SYS_close_range, channel + 1, ~0U, 0), "close descriptors");
}

// Returns once the child has called exec or ended. The child reports its own failures.
static pid_t spawn(const int stdio[3], void (*task)(struct request *), struct request *request,
                   bool writes_files) {
    // On v2 moving a process takes that lock after all, so the child is born in its cgroup.
    struct clone_args in_cgroup = {.flags = CLONE_VFORK | CLONE_INTO_CGROUP,
                                   .exit_signal = SIGCHLD,
                                   .cgroup = sandbox.cgroups[0]};
    pid_t pid;
    if (sandbox.cgroup_v2)
        pid = privileged(SYS_clone3, (long)&in_cgroup, sizeof in_cgroup, 0, 0, 0);
    else if (writes_files) // a file is charged to the cgroup of whoever owns the writer's memory
        pid = syscall(SYS_clone, CLONE_VFORK | SIGCHLD, 0, 0, 0, 0);
    else
        pid = vfork();
    if (pid == 0) {
        confine();
        for (int i = 0; i < 3; i++)
            if (stdio[i] >= 0) must(dup2(stdio[i], i), "dup2");
        close_all_but_channel();
        task(request);
        _exit(0);
    }
    return must(pid, "fork");
}

void run_confined(void (*task)(struct request *), struct request *request) {
    waitpid(spawn((int[]){-1, -1, -1}, task, request, true), NULL, 0);
}

static void execute(struct request *request) {
    for (int64_t files = take_number(request); files > 0; files--) write_file(request);
    const char *directory = take_string(request);
    must(chdir(directory), directory);
    char **command = take_strings(request);
    environ = take_strings(request);
    sigset_t none;
    sigemptyset(&none);
    sigprocmask(SIG_SETMASK, &none, NULL);
    execvp(command[0], command);
    fail(command[0]);
}

void start_program(struct program *program, struct request *request) {
    int64_t timeout_us = take_number(request);
    int stdio[3] = {take_fd(request)};
    if (stdio[0] < 0) stdio[0] = must(open("/dev/null", O_RDONLY | O_CLOEXEC), "/dev/null");
    for (int stream = 0; stream < 2; stream++) {
        int ends[2];
        must(pipe2(ends, O_CLOEXEC), "pipe");
        // The program owns its pipes, or it could not open /dev/stdout. It could then also empty
        // one between our poll and our read, which therefore must not block.
        must(fchown(ends[0], sandbox.uid, sandbox.uid), "fchown");
        must(fcntl(ends[0], F_SETFL, O_NONBLOCK), "fcntl");
        program->pipes[stream] = ends[0];
        stdio[1 + stream] = ends[1];
    }
    int64_t started_us = now_us(CLOCK_REALTIME);
    program->deadline_us = now_us(CLOCK_MONOTONIC) + timeout_us;
    struct request files = *request;
    program->pid = spawn(stdio, execute, request, take_number(&files) > 0);
    send_frame(FRAME_OK, started_us, NULL, 0);
    for (int i = 0; i < 3; i++) close(stdio[i]);
}

// Returns whether any child is left.
bool reap_children(struct program *program) {
    pid_t pid;
    for (int status; (pid = waitpid(-1, &status, WNOHANG | __WALL)) > 0;)
        if (pid == program->pid && !program->reaped) {
            program->reaped = true;
            program->exit_code = WIFEXITED(status) ? WEXITSTATUS(status) : 128 + WTERMSIG(status);
        }
    return pid == 0;
}

// Returns false if no child has ended within the time.
bool await_child(int wait_ms) {
    struct signalfd_siginfo signal;
    return poll(&(struct pollfd){child_signals, POLLIN, 0}, 1, wait_ms) > 0 &&
           read(child_signals, &signal, sizeof signal) > 0;
}

// Kills the program and its process group, unless it has ended.
void kill_program(struct program *program) {
    if (program->reaped) return;
    kill(program->pid, SIGKILL);
    kill(-program->pid, SIGKILL);
}

ssize_t discard_output(int stream, int pipe) {
    (void)stream;
    return splice(pipe, NULL, DEV_NULL_FD, NULL, PIPE_BYTES, SPLICE_F_NONBLOCK);
}

static ssize_t read_pipe(struct program *program, int stream) {
    ssize_t size = program->read_output(stream, program->pipes[stream]);
    if (size == 0) {
        close(program->pipes[stream]);
        program->pipes[stream] = -1;
    }
    return size;
}

// Reads no more than is there now, since a command's children may go on writing.
void read_remaining_output(struct program *program) {
    for (int stream = 0; stream < 2; stream++) {
        int left = 0;
        if (program->pipes[stream] >= 0) ioctl(program->pipes[stream], FIONREAD, &left);
        for (ssize_t size; left > 0 && (size = read_pipe(program, stream)) > 0;) left -= size;
    }
}

static bool channel_has_room(void) { return poll(&(struct pollfd){channel, POLLOUT, 0}, 1, 0) > 0; }

// Returns when the program ends, its time is up, or the worker hangs up, which asks for a kill.
enum reason watch_program(struct program *program) {
    for (bool resting = false;;) {
        int64_t wait_us = program->deadline_us - now_us(CLOCK_MONOTONIC);
        if (wait_us <= 0) {
            reap_children(program);
            return program->reaped ? COMPLETED : TIMEOUT;
        }
        if (resting && wait_us > OUTPUT_REST_US) wait_us = OUTPUT_REST_US;
        bool full = program->streams && !channel_has_room();
        struct pollfd events[] = {{child_signals, POLLIN, 0},
                                  {channel, POLLIN | (full ? POLLOUT : 0), 0},
                                  {program->pipes[0], POLLIN, 0},
                                  {program->pipes[1], POLLIN, 0}};
        struct timespec wait = {wait_us / 1000000, wait_us % 1000000 * 1000};
        must(ppoll(events, resting || full ? 2 : 4, &wait, NULL), "poll");

        if (events[0].revents && await_child(0)) {
            reap_children(program);
            if (program->reaped) return COMPLETED;
        }
        if (events[1].revents & ~POLLOUT) {
            int visit = receive_channel();
            if (visit < 0) return KILLED;
            start_visitor(visit);
        }
        ssize_t size = 0;
        for (int stream = 0; stream < 2; stream++)
            if (events[2 + stream].revents) size += read_pipe(program, stream);
        resting = size != 0 && size < PIPE_BYTES / 16;
    }
}

void send_ending(struct program *program, enum reason reason, bool truncated,
                 const struct iovec output[2], int fd) {
    int32_t exit_code = reason == COMPLETED ? program->exit_code : 128 + SIGKILL;
    int32_t ending[] = {exit_code, reason, truncated, output[0].iov_len};
    struct iovec parts[] = {{ending, sizeof ending}, output[0], output[1]};
    send_parts(FRAME_ENDED, now_us(CLOCK_REALTIME), parts, COUNT(parts), fd);
}
