// A visitor is a child of an init that serves one request in a live sandbox: run a command, read
// or write a file, or connect to a port. Whatever the sandbox does to delay it, the init is not held up.
#include "helper.h"

enum visit { EXEC, READ_FILE, WRITE_FILE, CONNECT, BROKER, NETWORK };
// A command's ending waits this many rounds for descendants that will not die, and as many for
// output that cannot be read. Rounds, unlike a time, allow for a host that is slow to run us.
enum { PATIENT_ROUNDS = 100, ROUND_MS = 20 };
// A sandbox's end waits for fewer, since its other processes run on meanwhile.
enum { DRAIN_ROUNDS = 25 };

static pthread_mutex_t sending = PTHREAD_MUTEX_INITIALIZER; // held while output waits for the worker

static ssize_t forward_at_most(int stream, int fd, size_t most) {
    char chunk[PIPE_BYTES];
    ssize_t size = read_file(fd, chunk, MIN(sizeof chunk, most));
    if (size <= 0) return size;
    pthread_mutex_lock(&sending);
    begin_waiting_for_worker();
    send_output(stream, chunk, size);
    end_waiting_for_worker();
    pthread_mutex_unlock(&sending);
    return size;
}

static ssize_t forward_output(int stream, int fd) { return forward_at_most(stream, fd, PIPE_BYTES); }

// Returns false if it would have to wait for the worker.
static bool tell_of_filter(void) {
    if (pthread_mutex_trylock(&sending)) return false;
    bool has_room = poll(&(struct pollfd){channel, POLLOUT, 0}, 1, 0) > 0;
    if (has_room) send_frame(FRAME_AWAITS_FILTER, 0, NULL, 0);
    pthread_mutex_unlock(&sending);
    return has_room;
}

static void write_as_clerk(struct request *request) {
    backend->become_clerk(take_string(request), FAIL);
    replace_file(request, STDIN_FILENO);
}

static void await_children(void) {
    for (int round = 0; round < (is_draining() ? DRAIN_ROUNDS : PATIENT_ROUNDS) && has_live_children(); round++) await_child(ROUND_MS);
}

// The clerk who removes the draft is outside the sandbox's limits, which the draft may have used up.
static void tidy_after(struct program *writer, struct request *request) {
    signal_program(writer, SIGKILL);
    await_children();
    if (fork() == 0) {
        close_all_but_channel();
        backend->become_clerk(take_string(request), BE_NOBODY);
        remove_draft(request);
        _exit(0);
    }
    await_children();
}

// The sandbox's end waits for a write in place, or its last files would have a torn one. Its programs must not change
// them meanwhile, nor use up the writer's quota. They are not killed, since a command would then seem to have completed.
static bool finish_write(struct program *writer) {
    enum { STOP_AGAIN_US = 100 * 1000 };
    writer->stop = -1;
    writer->deadline_is_final = true;
    for (;;) {
        if (is_draining()) stop_programs();
        writer->deadline_us = program_time_us() + STOP_AGAIN_US;
        enum reason reason = watch_program(writer);
        if (reason != TIMEOUT) return reason == COMPLETED;
    }
}

// The writer is under the sandbox's limits, so that the file counts against them.
void serve_write(struct request *request) {
    static struct program writer = {.deadline_us = INT64_MAX};
    writer.stop = drain_request; // so that no draft is left among the sandbox's last files
    int content = take_fd(request);
    prepare_for_write();
    writer.children.first = spawn(FORKED, (int[]){content, -1, -1}, write_as_clerk, request);
    close(content);
    bool has_ended = watch_program(&writer) == COMPLETED;
    if (!has_ended && !give_up_write()) has_ended = finish_write(&writer);
    if (has_ended && writer.children.exit_code == 0) return send_frame(FRAME_OK, 0, NULL, 0);
    tidy_after(&writer, request);
    // This is unheard if the writer has said why it failed. Otherwise it was killed, and the worker
    // finds out whether that was for the sandbox's own want of memory.
    errno = ENOMEM;
    if (has_ended) fail("write a file");
}

// A file's inode number alone may be that of the one that it has replaced.
static void send_part(int fd, const char *path, int64_t size_and_mode, int64_t offset, int64_t left_bytes) {
    struct statx file = {0};
    must(statx(fd, "", AT_EMPTY_PATH, STATX_INO | STATX_BTIME, &file), path);
    uint64_t born_ns = file.stx_mask & STATX_BTIME ? file.stx_btime.tv_sec * 1000000000ull + file.stx_btime.tv_nsec : 0;
    uint64_t identity = file.stx_ino + born_ns * 0x9e3779b97f4a7c15 ?: 1;
    if (offset) must(lseek(fd, offset, SEEK_SET), path);
    send_frame(FRAME_FILE, size_and_mode, &identity, sizeof identity);
    for (ssize_t size; left_bytes > 0 && (size = must(forward_at_most(0, fd, left_bytes), path)) > 0;) left_bytes -= size;
    send_frame(FRAME_OK, 0, NULL, 0);
}

static void serve_read(struct request *request) {
    close_all_but_channel();
    become_clerk(take_string(request), FAIL);
    const char *path = take_string(request);
    int64_t left_bytes = take_number(request);
    struct stat status;
    int fd = must(open_regular_file(path, O_RDONLY, 0, &status), path);
    int64_t size_and_mode = status.st_size << 1 | !!(status.st_mode & S_IXUSR);
    if (take_number(request)) return send_part(fd, path, size_and_mode, take_number(request), left_bytes);
    // The size is checked twice, because the file may grow.
    bool fits = status.st_size <= left_bytes;
    if (fits) send_frame(FRAME_FILE, size_and_mode, NULL, 0);
    for (ssize_t size; fits && (size = must(forward_output(0, fd), path)) > 0;) {
        left_bytes -= size;
        fits = left_bytes >= 0;
    }
    errno = EFBIG;
    if (!fits) fail(path);
    send_frame(FRAME_OK, 0, NULL, 0);
}

// A command either leads a session, or shares ours.
static bool is_in_kill_scope(struct program *command, pid_t pid) {
    if (command->kill_scope != KILL_SESSION) return command->kill_scope == KILL_DESCENDANTS;
    pid_t session = getsid(pid);
    return session == command->children.first || session == getsid(0);
}

void kill_command(struct program *command) {
    if (command->kill_scope != KILL_PROCESS) return signal_program(command, SIGKILL);
    if (!first_child_has_exited(&command->children)) kill(command->children.first, SIGKILL);
}

// Orphans of the command become our children, so this reaches those that left its process group.
// Returns whether any that is to be killed may still live.
bool kill_listed_children(struct program *command, int wait_ms) {
    // This comes before the list, which has the first process's children only once that has exited.
    bool any_left = !first_child_has_exited(&command->children) || command->kill_scope == KILL_DESCENDANTS;
    int proc = open_proc();
    FILE *children = fdopen(openat(proc, "thread-self/children", O_RDONLY), "r");
    close(proc);
    if (!children) return false;
    for (pid_t pid; fscanf(children, "%d", &pid) == 1;) {
        if (!is_in_kill_scope(command, pid)) continue;
        kill(pid, SIGKILL);
        kill(-pid, SIGKILL);
        any_left = true;
    }
    fclose(children);
    if (any_left) await_child(wait_ms);
    return any_left;
}

bool kill_children(struct program *command, int wait_ms) {
    reap_in_background(&command->children);
    return has_live_children() && kill_listed_children(command, wait_ms);
}

// Waits for the rest of a command's output, for as long as the worker takes. But if something in the
// sandbox keeps us from reading it, this returns false once the time is up, and no more is sent.
static bool finish_forwarding(struct program *command) {
    stop_reader(command->output);
    for (int stuck_rounds = 0;;) {
        if (await_parked_for(READER, ROUND_MS * 1000)) return true;
        if (pthread_mutex_trylock(&sending)) {
            stuck_rounds = 0;
            continue;
        }
        bool time_is_up = running_us() > command->deadline_us || worker_has_hung_up();
        stuck_rounds++;
        if (stuck_rounds > PATIENT_ROUNDS && time_is_up) return false;
        if (stuck_rounds > DRAIN_ROUNDS && is_draining()) return false;
        pthread_mutex_unlock(&sending);
    }
}

void obey_for_command(struct program *command, struct order order) {
    if (order.kind == ORDER_TIMEOUT) count_waits_for_worker();
    if (order.kind == ORDER_SIGNAL && order.value != SIGKILL) backend->signal(command, order.value);
    if (order.kind == ORDER_SIGNAL && order.value == SIGKILL) command->kill_scope = KILL_DESCENDANTS; // the worker hangs up next
    if (order.kind == ORDER_RESIZE) backend->resize_terminal(command->output, order.value);
}

// Returns whether it has a feeder.
static bool start_command(struct program *command, struct request *request, ino_t *stdin_inode) {
    static struct input input;
    input.from = take_fd(request);
    int64_t terminal_size = take_number(request);
    command->kill_scope = take_number(request);
    int stdin_fd = -1; // so it has ours, which is empty
    if (terminal_size) {
        stdin_fd = backend->open_terminal(&input, command->output, terminal_size);
    } else {
        open_output(command->output);
        if (input.from >= 0) stdin_fd = open_input_pipe(&input);
    }
    // The threads come first, so that if the host has no room for one, nothing has run.
    start_reader(command->output);
    input.program_end = stdin_fd;
    *stdin_inode = inode_of(stdin_fd);
    input.stop = command->output->stop;
    if (stdin_fd >= 0) start_feeder(&input);
    expect_join();
    pthread_mutex_lock(&sending); // no output may come before the pid
    start_program(command, FORKED, stdin_fd, request);
    pthread_mutex_unlock(&sending);
    if (stdin_fd >= 0) sem_post(&input.forked);
    return stdin_fd >= 0;
}

// Reaps a command and closes its pipes, unless something can still write to them.
static void *close_unless_held(void *argument) {
    struct output *output = argument;
    struct pollfd pipes[] = {{output->pipes[0], 0, 0}, {output->pipes[1], 0, 0}};
    for (int stream = 0; stream < 2; stream++) {
        close(output->write_ends[stream]);
        output->write_ends[stream] = -1;
    }
    if (poll(pipes, 2, 0) < 2) return NULL;
    while (waitpid(-1, NULL, WNOHANG | __WALL) > 0) continue;
    close_output(output);
    output->pipes[0] = output->pipes[1] = -1;
    return NULL;
}

// The sandbox decides how long this takes, so it is given only a round before we leave the drain.
static bool leaves_nothing(struct program *command) {
    if (command->children.has_reaper || has_live_children()) return false;
    run_parked(READER, close_unless_held, command->output);
    if (await_parked_for(READER, ROUND_MS * 1000)) return command->output->pipes[0] < 0;
    leave_drain();
    await_parked(READER);
    return false;
}

// The worker judges a command that has ended in its grace, and hangs up if that was in time.
bool was_too_late(void) {
    for (struct order order; receive_order(&order);)
        if (order.kind == ORDER_TOO_LATE) return true;
    return false;
}

// Returns true if we can serve another command.
static bool serve_exec(struct request *request) {
    // Threads use these until the process ends.
    static struct output output;
    static struct program command;
    output = (struct output){.read = forward_output};
    command = (struct program){.output = &output, .obey = obey_for_command};
    must(prctl(PR_SET_CHILD_SUBREAPER, 1), "adopt orphans");
    command.stop = drain_request;
    ino_t stdin_inode;
    bool has_feeder = start_command(&command, request, &stdin_inode);
    enum reason reason = watch_program(&command);
    if (reason == COMPLETED) await_filters(&command, stdin_inode, tell_of_filter);
    bool killing = reason != COMPLETED;
    backend->kill(&command);
    for (int round = 0; killing && round < PATIENT_ROUNDS && !is_draining(); round++)
        killing = backend->kill_rest(&command, ROUND_MS);
    bool whole = finish_forwarding(&command);
    if ((reason == KILLED || !whole) && is_draining()) {
        send_frame(FRAME_DRAINED, command.frozen_us, NULL, 0); // the worker reports a kill once the init has killed the rest
        leave_drain();
        return false;
    }
    // What was killed with it counts only once it has been reaped.
    while (reason != COMPLETED && waitpid(-1, NULL, WNOHANG | __WALL) > 0) continue;
    backend->measure(&command);
    send_ending(&command, whole ? reason : TIMEOUT, false, (struct iovec[2]){0});
    if (reason == COMPLETED && whole && !has_feeder && leaves_nothing(&command)) return true;
    leave_drain();
    if (reason == COMPLETED && command.times.overdue_us > 0) killing = was_too_late();
    close(channel);
    while (killing) killing = backend->kill_rest(&command, PATIENT_ROUNDS * ROUND_MS);
    // From now on children leave no zombies, and those that they have left are reaped here.
    signal(SIGCHLD, SIG_IGN);
    while (waitpid(-1, NULL, WNOHANG | __WALL) > 0) continue;
    if (whole && !output.is_terminal && output.pipes[0] >= 0) discard_leftovers(&output);
    return false;
}

// ../../keptvisitor.go is the other side.
static void serve_commands(struct request *request) {
    park_thread(READER);
    for (forget_usage(); serve_exec(request); forget_usage()) {
        backend->forget();
        forget_waits_for_worker();
        await_child(0);
        free(request->buffer);
        send_frame(FRAME_STAYS, 0, NULL, 0);
        if (!receive_next_request(request, drain_request)) return;
        take_number(request); // EXEC
        if (!is_parked(LAUNCHER)) park_thread(LAUNCHER);
    }
}

void start_visitor(int fd) {
    prepare_for_leftovers();
    prepare_for_drain();
    pid_t pid = fork();
    if (pid < 0) refuse_branch(fd);
    if (pid != 0) {
        close(fd);
        return;
    }
    close(channel);
    channel = fd;
    struct request request = receive_request();
    enum visit visit = take_number(&request);
    if (visit != EXEC && visit != WRITE_FILE) leave_drain();
    switch (visit) {
    case EXEC:
        serve_commands(&request);
        break;
    case READ_FILE:
        serve_read(&request);
        break;
    case WRITE_FILE:
        backend->write_file(&request);
        break;
    case CONNECT:
        send_parts(FRAME_OK, 0, NULL, 0, connect_to_port(take_number(&request)));
        break;
    case NETWORK:
        send_parts(FRAME_OK, 0, NULL, 0, own_network());
        break;
    case BROKER:
        keep_broker(&request);
    }
    _exit(0);
}
