// An init is pid 1 of one sandbox. It makes the sandbox, runs the program as an ordinary child,
// keeps its output and its timeout, and reports twice: the result, once no code of the sandbox can run,
// and then that every process is gone. It stays outside the sandbox's cgroups and keeps its
// capabilities, so the program can neither starve nor kill it.
#include "helper.h"
#include <sys/mman.h>
#include <linux/openat2.h>
#include <sys/eventfd.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

enum { WRITABLE_ROOT = -1 };
static const uid_t FIRST_CONTAINER_ID = 1u << 31; // see ../../hostdir/ids.go
// The worker may only want a spare for one of its pools: see ../../spares.go.
enum purpose { FOR_SANDBOX, FOR_NETWORK, FOR_SPARE, FOR_VIEW, FOR_ABANDONED_SCRATCH, FOR_GUEST };
// Most sandboxes die with their program's process group within this time, which saves looking for
// other processes.
enum { PROMPT_DEATH_MS = 25 };
// Slower deaths are reported after 0.2 s, and then ever less often: thousands of inits that polled would
// leave their programs no CPU to die on.
enum { FIRST_LOOK_MS = 200, LONGEST_LOOK_MS = 3200 };

static struct iovec kept[2]; // stdout and stderr
static const int *kept_in_pipes; // NULL unless they have been left there
static size_t budget_bytes; // what is left of the result's limit
static bool truncated;
// Those two as a watched clerk's last whole file has left them, for the init and the next clerk.
static struct tally {
    size_t budget_bytes;
    bool truncated;
} *clerks_tally;

static size_t spend(size_t bytes) {
    if (bytes > budget_bytes) {
        bytes = budget_bytes;
        truncated = true;
    }
    budget_bytes -= bytes;
    return bytes;
}

// For kept, truncated and the next, while there is a reader. It is never held during a read, which the sandbox can make wait.
static pthread_mutex_t keeping = PTHREAD_MUTEX_INITIALIZER;
static int awaits_output; // our channel, if the worker has read the logs since the last output

static ssize_t keep_output(int stream, int pipe) {
    if (truncated) return discard_output(stream, pipe);
    struct iovec *text = &kept[stream];
    pthread_mutex_lock(&keeping);
    text->iov_base = grow(text->iov_base, text->iov_len + PIPE_BYTES);
    pthread_mutex_unlock(&keeping);
    ssize_t size = read(pipe, (char *)text->iov_base + text->iov_len, PIPE_BYTES);
    if (size <= 0) return size;
    pthread_mutex_lock(&keeping);
    text->iov_len += spend(size);
    int to_tell = awaits_output;
    awaits_output = 0;
    pthread_mutex_unlock(&keeping);
    if (to_tell) send_bare_frame(to_tell, FRAME_PRINTED);
    return size;
}

static struct iovec kept_from(int stream, size_t offset) {
    offset = MIN(offset, kept[stream].iov_len);
    return (struct iovec){(char *)kept[stream].iov_base + offset, kept[stream].iov_len - offset};
}

// We keep the deadline, so this sends only what the socket takes at once. ../../wire/logs.go is the other side.
static void send_logs(struct order order) {
    pthread_mutex_lock(&keeping);
    struct iovec errors = kept_from(1, (uint32_t)order.value), output = kept_from(0, order.value >> 32);
    uint32_t header[] = {errors.iov_len, output.iov_len, truncated};
    struct iovec parts[] = {{header, sizeof header}, errors, output};
    sendmsg(order.fd, &(struct msghdr){.msg_iov = parts, .msg_iovlen = COUNT(parts)}, MSG_DONTWAIT | MSG_NOSIGNAL);
    awaits_output = channel;
    pthread_mutex_unlock(&keeping);
    close(order.fd);
}

static void enter_root(struct request *request) {
    int self = rootless ? must(open("/proc/self", O_PATH | O_CLOEXEC), "/proc/self") : -1;
    int root = take_number(request);
    sandbox.shares_root = root != WRITABLE_ROOT;
    const char *slot = take_string(request);
    bool has_view = take_number(request);
    if (has_view) take_view(root, slot, request);
    if (root != WRITABLE_ROOT && take_number(request)) {
        take_base(root, slot, request);
    } else if (!has_view) {
        clone_sys(slot, root == WRITABLE_ROOT);
        if (root != WRITABLE_ROOT) enter_template(root);
    }
    close_templates();
    must(unshare(CLONE_NEWNS | CLONE_NEWUTS | (lean ? 0 : CLONE_NEWIPC)), "make namespaces");
    if (root == WRITABLE_ROOT) {
        build_root(request, true);
        watch_writable_root(request);
    }
    attach_sys();
    if (take_number(request)) {
        enter_container(request, root);
        sandbox.shares_root = false;
    } else {
        if (has_view) begin_view(root);
        sandbox.proc = mount_proc();
        if (!sandbox.may_stay || lean) mount_private_directories();
    }
    // Later the sandbox could have moved /dev, or no helper could mount anything.
    if (!sandbox.shares_root || rootless) mount_terminals();
    if (rootless) enter_user_namespace(self);
    open_empty_stdin(); // in a writable root, this is the last moment at which its path can be trusted
}

static void obey_for_sandbox(struct program *program, struct order order) {
    if (order.kind == ORDER_PING) { // see ../../probe.go
        int32_t frozen_ms = longest_freeze_us(program->began_us) / 1000;
        if (!fence_has_begun()) send_frame(FRAME_OK, 0, &frozen_ms, sizeof frozen_ms);
        return;
    }
    if (order.kind == ORDER_LOGS) return send_logs(order);
    if (order.kind == ORDER_BRANCH) {
        reap_in_background(&program->children); // or the visitor would keep its pid after its end
        if (program->children.has_reaper) return start_visitor(order.fd);
        refuse_branch(order.fd);
        close(order.fd);
        return;
    }
    program->deadline_us = program_time_us() + order.value;
    int own = channel;
    channel = order.fd;
    send_frame(FRAME_OK, now_us(CLOCK_REALTIME) + order.value, NULL, 0);
    close(channel);
    channel = own;
}

// The result waits until every process has died, or the worker finds that their deaths are costly: see ../../deaths.go.
static void await_deaths(void) {
    int stop_waiting = -1;
    for (int look_ms = FIRST_LOOK_MS, waited_ms = 0;; look_ms = MIN(waited_ms, LONGEST_LOOK_MS)) {
        if (await_no_live_children(now_us(CLOCK_MONOTONIC) + look_ms * 1000, stop_waiting)) break;
        waited_ms = MIN(waited_ms + look_ms, LONGEST_LOOK_MS);
        if (stop_waiting < 0) stop_waiting = eventfd(0, EFD_CLOEXEC);
        send_parts(FRAME_SLOW_TO_DIE, 0, NULL, 0, stop_waiting);
    }
    close(stop_waiting);
}

// Returns whether it had to kill more than the program's group, and so may have left some that are still dying.
static bool kill_sandbox(struct program *program) {
    signal_program(program, SIGKILL);
    program->is_undrained = !drain_visitors();
    if (!first_child_has_exited(&program->children)) await_child(PROMPT_DEATH_MS);
    if (!has_live_children()) return false;
    kill_every_process();
    await_deaths();
    return true;
}

// Output that was read would stay in the heap of a lean init that stays, and a host has tens of thousands.
static void leave_in_pipes(const struct output *output) {
    kept_in_pipes = output->pipes;
    for (int stream = 1; stream >= 0; stream--) {
        int bytes = 0;
        ioctl(output->pipes[stream], FIONREAD, &bytes);
        kept[stream].iov_len = spend(bytes);
    }
}

// Half a frame cannot be mended, so if this fails the sandbox is lost.
static void send_from_pipes(void) {
    for (int stream = 0; stream < 2; stream++)
        for (ssize_t left = kept[stream].iov_len, sent; left > 0; left -= sent)
            if ((sent = splice(kept_in_pipes[stream], NULL, channel, NULL, left, 0)) <= 0) _exit(1);
}

// Whatever held a pipe's lock lets go when it is killed.
static void finish_reading(struct output *output, bool has_clerk, bool may_be_dying) {
    kept_in_pipes = NULL;
    // A clerk could be killed between its frame's header and the pipes, and our next frame would then pass for output.
    if (!output->has_reader && lean && !has_clerk && !(may_be_dying && has_live_children())) return leave_in_pipes(output);
    if (!output->has_reader) return read_remaining_output(output);
    stop_reader(output);
    if (!await_parked(READER)) pthread_join(output->reader, NULL);
}

// Returns 0 or an errno. Staying on one mount keeps a link from leading to our own files in /proc.
// RESOLVE_BENEATH would too, but it fails whenever anything on the host is renamed at that moment.
static int send_output_file(int64_t index, const char *path) {
    struct stat status;
    int fd = open_regular_file(path, O_RDONLY, RESOLVE_NO_XDEV, &status);
    if (fd < 0) return errno;
    size_t size = spend(status.st_size), done = 0;
    char *content = grow(NULL, size + 1);
    ssize_t got = 1;
    while (done < size && got > 0) {
        got = read_file(fd, content + done, size - done);
        done += MAX(got, 0);
    }
    int error = got < 0 ? errno : 0;
    begin_sending();
    if (!error) send_frame(FRAME_FILE, index << 1 | !!(status.st_mode & S_IXUSR), content, done);
    free(content);
    close(fd);
    return error;
}

// They are read as the sandbox's user, who could otherwise link one to a file that only root may read.
// A sandbox that has removed its user must still have a result.
static void send_output_files(struct request *request, int64_t first) {
    char *user = take_string(request);
    int64_t count = take_number(request);
    if (count > 0) become_clerk(user, BE_NOBODY);
    for (int64_t i = 0; i < first; i++) take_string(request);
    for (int64_t i = first; i < count; i++) {
        int32_t error = send_output_file(i, take_string(request));
        begin_sending();
        errno = error;
        if (only_host_causes(error)) fail("read an output file");
        bool is_absent = error == ENOENT || error == ENOTDIR;
        if (error && !is_absent) send_frame(FRAME_UNREAD_FILE, i, &error, sizeof error);
        if (clerks_tally) *clerks_tally = (struct tally){budget_bytes, truncated};
        finish_file();
    }
}

static void send_result(struct program *program, enum reason reason, struct request files, int64_t first) {
    send_output_files(&files, first);
    begin_sending();
    send_ending(program, reason, truncated, kept);
    if (kept_in_pipes) send_from_pipes();
}

// Gives up each file at which a clerk waits for the store, and has a new clerk send those after it. Returns the last clerk.
// A result that lacks files for that reason never reads as completed.
static pid_t send_watched_result(struct program *program, enum reason reason, struct request files) {
    enum { MOST_CLERKS = 8 }; // each that is stuck delays the ending by seconds
    struct request header = files;
    take_string(&header);
    int64_t count = take_number(&header), next = 0;
    clerks_tally = mmap(NULL, sizeof *clerks_tally, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    if (clerks_tally == MAP_FAILED) fail("map memory");
    *clerks_tally = (struct tally){budget_bytes, truncated};
    pid_t clerk;
    for (int clerks = 1;; clerks++) {
        if ((clerk = fork_watched_clerk()) == 0) {
            send_result(program, reason, files, next);
            _exit(0);
        }
        int64_t finished = watch_clerk(clerk, reason != COMPLETED);
        if (finished < 0) break;
        if (reason == COMPLETED) reason = KILLED;
        budget_bytes = clerks_tally->budget_bytes;
        truncated = clerks_tally->truncated;
        next += finished;
        for (int64_t end = clerks < MOST_CLERKS ? MIN(next + 1, count) : count; next < end; next++)
            send_frame(FRAME_UNREAD_FILE, next, &(int32_t){EREMOTEIO}, sizeof(int32_t));
        if (next < count) continue;
        send_ending(program, reason, truncated, kept);
        break;
    }
    munmap(clerks_tally, sizeof *clerks_tally);
    clerks_tally = NULL;
    return clerk;
}

// Returns once every process is gone, and says whether all was so ordinary that we might stay.
static bool run_sandbox(struct request *request, const int locks[2]) {
    struct request output_files = *request;
    take_string(request);
    char **paths = take_strings(request);
    bool has_output_files = paths[0];
    free(paths);
    // A file is charged to the cgroup of whoever owns the writer's memory. And an image's links can make
    // the way to exec as long as they like, while a parent whose memory is borrowed can do nothing.
    enum birth birth = take_number(request) || in_container() ? FORKED : BORROWS_MEMORY;
    if (birth == FORKED) must(pipe2(sandbox.starting, O_CLOEXEC), "make a pipe");
    struct output output = {.read = keep_output};
    static struct program program; // a reaper uses it until the process ends
    program = (struct program){.output = &output, .obey = obey_for_sandbox, .children.is_reaped_last = true, .idle = take_number(request)};
    program.stop = program.idle ? lifeline : -1; // others hear of the fence when it kills their program
    int input = take_fd(request);
    int saved_python = take_fd(request);
    sandbox.saved_python = MAX(saved_python, 0);
    sandbox.is_warm = take_number(request);
    open_output(&output);
    start_program(&program, birth, input, request);
    if (input >= 0) close(input);
    close_saved_python();
    for (int i = 0; i < 2; i++) close(locks[i]);

    enum reason reason = watch_program(&program);
    bool may_be_dying = kill_sandbox(&program);
    close_imports();
    finish_reading(&output, has_output_files, may_be_dying);
    backend->measure(&program);
    // A container's clerk has to enter a user namespace, which a process with threads cannot. And no clerk can stay, or clear up.
    bool is_watched = in_container() && has_output_files;
    bool needs_child = is_watched || (in_container() && program.children.has_reaper) || ((sandbox.may_stay || has_shared_scratch()) && has_output_files);
    pid_t clerk = is_watched ? send_watched_result(&program, reason, output_files) : needs_child ? must(fork(), "fork") : 0;
    if (clerk == 0) {
        send_result(&program, reason, output_files, 0);
        if (needs_child) _exit(0);
    }

    int clerks_status = 0;
    if (clerk && !program.children.has_reaper) waitpid(clerk, &clerks_status, 0);
    while (waitpid(-1, NULL, __WALL) > 0) continue;
    stop_reaper(&program.children);
    if (!sandbox.may_stay || clerks_status || program.children.has_reaper || worker_has_hung_up()) return false;
    close_output(&output);
    if (sandbox.starting[0]) close(sandbox.starting[0]);
    sandbox.starting[0] = awaits_output = truncated = 0;
    for (int stream = 0; stream < 2; stream++) {
        free(kept[stream].iov_base);
        kept[stream] = (struct iovec){0};
    }
    forget_program();
    forget_usage();
    await_child(0);
    return true;
}

void run_init(void) {
    signal(SIGCHLD, SIG_DFL);
    struct request request = receive_request();
    enum purpose purpose = take_number(&request);
    if (purpose == FOR_VIEW) {
        int root = take_number(&request);
        const char *slot = take_string(&request);
        take_view(root, slot, &request);
        _exit(0);
    }
    if (purpose == FOR_ABANDONED_SCRATCH) {
        remove_abandoned_scratch(&request);
        _exit(0);
    }
    int network = take_fd(&request);
    prepare_for_brokers(); // whose sockets would keep the sandbox's network from being used again
    bool has_new_network = !lean && network < 0;
    if (!lean) network = enter_network(network, purpose == FOR_NETWORK || purpose == FOR_SPARE);
    if (purpose == FOR_NETWORK) {
        permit_everyone(-1);
        send_parts(FRAME_OK, 0, NULL, 0, network);
        _exit(0);
    }
    sandbox.uid = take_number(&request);
    sandbox.max_processes = take_number(&request);
    sandbox.scratch_bytes = take_number(&request);
    sandbox.cpu_millis = take_number(&request);
    budget_bytes = take_number(&request);
    sandbox.may_stay = purpose == FOR_SPARE;
    bool gets_writable_proc = sandbox.uid >= FIRST_CONTAINER_ID;
    if (has_new_network && !gets_writable_proc) permit_everyone(-1);
    enter_root(&request);
    if (has_new_network && gets_writable_proc) permit_everyone(sandbox.proc);
    if (purpose == FOR_GUEST) {
        boot_guest(&request);
        request = receive_request();
    }
    close_views();

    int locks[] = {FIRST_LOCK_FD, LAST_LOCK_FD};
    bool has_slot = true; // the worker waits for us after a sandbox, but a slot whose idle init is dismissed may soon have another
    if (sandbox.may_stay) {
        prepare_to_stay(&request);
        for (size_t allowed_bytes = budget_bytes; (has_slot = stay(&request, kept_in_pipes ? 0 : allowed_bytes - budget_bytes, locks));) {
            budget_bytes = allowed_bytes = take_number(&request);
            if (in_container()) enter_next_container(&request);
            if (!run_sandbox(&request, locks) || !clear_for_next()) break;
        }
    } else {
        run_sandbox(&request, locks);
    }
    forget_leftovers();
    if (has_slot) remove_shared_scratch();
    bool network_is_clean = !lean && network_is_unused();
    end_parked(LAUNCHER); // which is in the sandbox's cgroups, and so must not be the one to take our mounts apart
    send_parts(FRAME_GONE, 0, NULL, 0, network_is_clean ? network : -1);
    _exit(0);
}
