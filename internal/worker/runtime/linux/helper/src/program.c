// Running a program as the sandbox's user, and watching it. An init does this for the sandbox's
// own program, and a visitor for each further command.
#include "helper.h"
#include <sys/ioctl.h>
#include <sys/resource.h>

enum { KILLED_CODE = 128 + SIGKILL };

static long blocks_read(void) {
    struct rusage usage;
    getrusage(RUSAGE_SELF, &usage);
    return usage.ru_inblock;
}

// The kernel gives EIO for a disk that fails, and also for a program whose file is cut short. A second
// try tells them apart: only what could not be read is asked of the disk again.
static void exec_or_set_errno(char **command) {
    execvp(command[0], command);
    if (errno != EIO) return;
    long before = blocks_read();
    execvp(command[0], command);
    if (errno == EIO && blocks_read() == before) errno = ENOEXEC;
}

static struct {
    enum birth birth;
    int stdio[3];
    struct request *request;
    bool is_unawaited; // the parked thread may still be in it
} launch;

// They are taken for the child, which must not lock a heap that it has only borrowed: the sandbox could stop it there.
static char **command, **variables;

void forget_program(void) {
    if (launch.is_unawaited) await_parked(LAUNCHER);
    free(command);
    free(variables);
    environ = command = variables = NULL;
}

// The first variable is only a place for this one.
static void set_environment(const char *default_home) {
    static char home[sizeof "HOME=" + sizeof (struct account){0}.home];
    environ = variables + 1;
    if (!default_home || getenv("HOME")) return;
    snprintf(home, sizeof home, "HOME=%s", default_home);
    *--environ = home;
}

// Runs in the child, which may share its parent's memory.
static void execute(struct request *request) {
    bool has_terminal = take_number(request);
    // A container can write to /proc, and so change the priority of its session, which must not be the helpers'.
    must(has_terminal || in_container() ? setsid() : setpgid(0, 0), "make a process group");
    // Another process of the sandbox can take it first.
    if (has_terminal && ioctl(STDIN_FILENO, TIOCSCTTY, 0) < 0) reject("take the terminal");
    const char *home = backend->become_program(take_string(request));
    for (int64_t files = take_number(request); files > 0; files--) write_file(request);
    const char *directory = take_string(request);
    if (!command[0]) return; // an idle sandbox has only files, and a fork may have no working directory
    // As in Docker, the user needs no right to a container's working directory, which we are in already.
    const char *way = from_working_dir(directory);
    if (strcmp(way, ".")) must(chdir(way), directory);
    set_environment(home);
    pass_saved_python();
    sigset_t none;
    sigemptyset(&none);
    sigprocmask(SIG_SETMASK, &none, NULL);
    if (worker_has_hung_up()) _exit(KILLED_CODE); // it was killed while it waited to start
    // We are in the sandbox's cgroups by now. So a fence that begins after this look finds us there.
    if (lease_is_over()) {
        sandbox_decides = false;
        errno = 0;
        fail("its worker's lease ran out before it could start");
    }
    exec_or_set_errno(command);
    fail(command[0]);
}

// After this long a program counts as started, so that one sandbox cannot make its worker's starts late.
enum { START_WAIT_MS = 200 };
// A start may take as long as the timeout, and at least this long.
enum { MIN_START_LIMIT_US = 30 * 1000 * 1000 };
// A clock that stands still just before the deadline must not make us spin.
enum { MIN_WAIT_US = 1000 };
// A program that ends within this time cannot have been starved: see starvedAfter in ../../timeouts.go.
enum { BRIEF_US = 500 * 1000 };
// A host that stalls a program makes its worker late too. So a deadline waits this long for an extension that may be owed.
enum { GRACE_US = 2 * 1000 * 1000 };
// It waits only this long if its threads show that little can be.
enum { SHORT_GRACE_US = 500 * 1000 };

static int64_t start_limit_us(struct program *program) {
    return MAX(program->timeout_us, MIN_START_LIMIT_US);
}

static void begin_timeout(struct program *program) {
    program->executed_us = now_us(CLOCK_MONOTONIC);
    program->deadline_us = program_time_us() + program->timeout_us;
    if (program->is_slow_to_start) send_frame(FRAME_EXECUTED, now_us(CLOCK_REALTIME), NULL, 0);
}

// A cold job's timeout begins again after its imports, which a warm one does not make.
static void follow_imports(struct program *program) {
    enum import_news news = hear_importer(program->children.first);
    if (news == IMPORTS_BEGAN) {
        program->is_importing = program->is_slow_to_start = true;
        program->deadline_us = program_time_us() + start_limit_us(program);
    } else if (news == IMPORTS_OVER && program->is_importing) {
        program->is_importing = false;
        begin_timeout(program);
    }
}

// Returns whether the sandbox's own program has yet to reach exec, after waiting up to so long.
// Its timeout counts from then.
static bool is_starting(struct program *program, int wait_ms) {
    if (!sandbox.starting[0]) return false;
    if (poll(&(struct pollfd){sandbox.starting[0], POLLIN, 0}, 1, wait_ms) <= 0) return true;
    close(sandbox.starting[0]);
    sandbox.starting[0] = 0;
    begin_timeout(program);
    return false;
}

// A start that is over its limit is the request's doing if it has used a good part of the CPU that it could
// have, as an image's chain of links does. Otherwise it has been waiting for the host.
static void report_slow_start(struct program *program) {
    enum { GOOD_PART = 4, ONE_CPU_MILLIS = 1000 };
    int64_t allowed_us = start_limit_us(program) / ONE_CPU_MILLIS * MIN(sandbox.cpu_millis, ONE_CPU_MILLIS);
    clockid_t clock;
    bool was_busy = !clock_getcpuclockid(program->children.first, &clock) && now_us(clock) > allowed_us / GOOD_PART;
    const char *what = "start the program";
    send_frame(was_busy ? FRAME_REJECTED : FRAME_FAILED, ETIMEDOUT, what, strlen(what));
}

static void *spawn_sealed(void *unused) {
    seal_thread();
    spawn(launch.birth, launch.stdio, execute, launch.request);
    return unused;
}

// An init's launcher is in the sandbox's cgroups, so once the program runs, that can keep it from the CPU. Returns false if it has yet
// to return by then. A parent may set a child's group only until its exec, and a child that borrows our memory sets the same one itself.
static bool await_launcher(void) {
    enum { PROGRAM_PID = 2, LOOK_US = 20 * 1000 };
    while (!await_parked_for(LAUNCHER, LOOK_US)) {
        if (getpgid(PROGRAM_PID) < 0 || (launch.birth == BORROWS_MEMORY && setpgid(PROGRAM_PID, PROGRAM_PID) == 0)) continue;
        newest_child = PROGRAM_PID;
        return false;
    }
    return true;
}

// Compiling a seal is a fifth of a start, so a parked thread keeps one for its programs to inherit. Its stack has no room
// for a long command. And under cgroup v2 a program is born by clone3, which the seal refuses.
static void spawn_program(void) {
    struct request ahead = *launch.request;
    bool is_v2 = take_number(&ahead), has_cgroups = take_number(&ahead), is_init = getpid() == 1;
    bool by_thread = is_init ? !has_cgroups : has_cgroups && !is_v2 && ahead.size <= PIPE_BYTES; // an init's is in them already
    if (!by_thread || !is_parked(LAUNCHER)) return (void)spawn(launch.birth, launch.stdio, execute, launch.request);
    // A sandbox can stop a command before its exec. That holds up only the thread, so there it need not be forked.
    // But a container's command parses the image's accounts, which is not to be done in our memory.
    if (!is_init && !in_container()) launch.birth = BORROWS_MEMORY;
    run_parked(LAUNCHER, spawn_sealed, NULL);
    launch.is_unawaited = !is_init || !await_launcher();
}

pid_t start_child(struct program *program, enum birth birth, int input, struct request *request) {
    command = take_strings(request);
    variables = name_saved_python(take_strings(request));
    launch = (typeof(launch)){birth, {input, program->output->write_ends[0], program->output->write_ends[1]}, request, false};
    newest_child = 0;
    spawn_program();
    await_join(program->stop);
    return program->children.first = newest_child;
}

void start_program(struct program *program, enum birth birth, int input, struct request *request) {
    program->timeout_us = take_number(request);
    program->output_is_verdict = take_number(request);
    int64_t started_us = now_us(CLOCK_REALTIME);
    program->began_us = now_us(CLOCK_MONOTONIC);
    pid_t pid = backend->start(program, birth, input, request);
    program->executed_us = now_us(CLOCK_MONOTONIC);
    program->deadline_us = program_time_us() + (sandbox.starting[0] ? start_limit_us(program) : program->timeout_us);
    if (sandbox.starting[1]) close(sandbox.starting[1]);
    sandbox.starting[1] = 0;
    program->is_slow_to_start = is_starting(program, START_WAIT_MS);
    int32_t start[] = {pid, getpid(), (program->executed_us - program->began_us) / 1000};
    send_frame(FRAME_OK, started_us, start, sizeof start);
}

// A program that has only just been born has no process group yet, and one may have left its own.
void signal_program(struct program *program, int signal) {
    if (first_child_has_exited(&program->children)) return;
    pid_t pid = program->children.first;
    if (getpgid(pid) != pid) kill(pid, signal);
    kill(-pid, signal);
}

static bool has_completed(struct program *program) {
    if (!first_child_has_exited(&program->children)) return false;
    return !program->idle || program->children.exit_code != 0;
}

static int64_t grace_us(struct program *program) {
    enum { NEGLIGIBLE_US = 50 * 1000, LITTLE_US = 250 * 1000, LITTLE_FRACTION = 10 };
    struct thread_times threads = program->last_threads;
    int64_t wanted_us = (threads.ran_ns + threads.waited_ns) / 1000;
    if (threads.waiting_for_io) return GRACE_US;
    if (!threads.runnable) return wanted_us < NEGLIGIBLE_US ? 0 : wanted_us < LITTLE_US ? SHORT_GRACE_US : GRACE_US;
    if (getpid() != 1) return GRACE_US; // the threads may be older than a command
    int64_t lived_us = now_us(CLOCK_MONOTONIC) - program->executed_us;
    int64_t unhindered_us = threads.ran_ns / MIN(MAX(sandbox.cpu_millis, 1), threads.runnable * 1000);
    return lived_us - unhindered_us < lived_us / LITTLE_FRACTION ? SHORT_GRACE_US : GRACE_US;
}

// This is for a deadline that has passed.
static int64_t grace_left_us(struct program *program) {
    if (program->deadline_is_final) return 0;
    if (!program->overdue_since_us) {
        if (has_completed(program)) return 0;
        program->last_threads = read_thread_times();
        if (!(program->grace_us = grace_us(program))) return 0;
        program->overdue_since_us = running_us();
    }
    return program->overdue_since_us + program->grace_us - running_us();
}

static bool has_order(void) { return poll(&(struct pollfd){channel, POLLIN, 0}, 1, 0) > 0 && !worker_has_hung_up(); }

static enum reason await_reason(struct program *program) {
    enum { CHILDREN, STARTED, IMPORTER, ORDERS, STOP, BROKERS, STDOUT, STDERR, EVENTS };
    struct output *output = program->output;
    // Most programs print and end, and so never need a reader or a reaper.
    for (int64_t reader_at_us = INT64_MAX, image_waited_us = 0;;) {
        bool starting = is_starting(program, 0) || program->is_importing; // then orders wait, since a command must find the sandbox's files
        int64_t now = now_us(CLOCK_MONOTONIC);
        int64_t left_us = program->deadline_us - program_time_us();
        int64_t excused_us = left_us <= 0 && starting ? image_wait_us(&image_waited_us) : 0;
        program->deadline_us += excused_us;
        left_us += excused_us;
        if (left_us <= 0 && starting) report_slow_start(program);
        if (left_us > 0) program->overdue_since_us = 0;
        if (left_us <= 0 && !starting) left_us = grace_left_us(program);
        // If it is we who are late, an extension may be waiting.
        if (left_us <= 0 && (starting || program->deadline_is_final || !has_order())) return has_completed(program) ? COMPLETED : TIMEOUT;
        if (now >= reader_at_us) {
            start_reader(output);
            reader_at_us = INT64_MAX;
        }
        bool listening = output && !output->has_reader && reader_at_us == INT64_MAX;
        struct pollfd events[EVENTS] = {
            [CHILDREN] = {child_signals, POLLIN, 0},
            [STARTED] = {sandbox.starting[0] ?: -1, POLLIN, 0},
            [IMPORTER] = {sandbox.starting[0] ? -1 : sandbox.imports[0] ?: -1, POLLIN, 0},
            [ORDERS] = {channel, starting ? POLLRDHUP : POLLIN, 0},
            [STOP] = {program->stop, POLLIN, 0},
            [BROKERS] = {broker_events(), POLLIN, 0},
            [STDOUT] = {listening ? output->pipes[0] : -1, POLLIN, 0},
            [STDERR] = {listening ? output->pipes[1] : -1, POLLIN, 0},
        };
        int64_t wait_us = MIN(MAX(left_us, MIN_WAIT_US), reader_at_us - now);
        struct timespec wait = {wait_us / 1000000, wait_us % 1000000 * 1000};
        must(ppoll(events, EVENTS, &wait, NULL), "poll");

        if (events[STOP].revents) return has_completed(program) ? COMPLETED : KILLED;
        if (events[CHILDREN].revents && await_child(0)) {
            if (has_completed(program)) return COMPLETED;
            reap_in_background(&program->children);
        }
        if (events[ORDERS].revents) {
            struct order order;
            if (starting || !receive_order(&order)) return KILLED;
            if (order.kind == ORDER_EXTEND)
                program->deadline_us += order.value;
            else if (order.kind == ORDER_FINAL)
                program->deadline_is_final = order.value;
            else
                program->obey(program, order);
        }
        if (events[IMPORTER].revents) follow_imports(program);
        if (events[BROKERS].revents) tend_listeners();
        if (events[STDOUT].revents || events[STDERR].revents)
            reader_at_us = now_us(CLOCK_MONOTONIC) + OUTPUT_REST_US;
    }
}

// Returns when the program ends, its time is up, or the worker hangs up, which asks for a kill.
// It waits on nothing that the program can hold.
enum reason watch_program(struct program *program) {
    enum reason reason = await_reason(program);
    if (reason == COMPLETED && program->children.exit_code == KILLED_CODE && worker_has_hung_up()) reason = KILLED;
    program->ended_us = now_us(CLOCK_REALTIME);
    program->frozen_us = longest_freeze_us(program->began_us);
    program->times.held_up_us = waits_for_worker_us();
    program->times.lived_us = now_us(CLOCK_MONOTONIC) - program->executed_us;
    if (program->overdue_since_us)
        program->times.overdue_us = running_us() - program->overdue_since_us;
    else
        program->last_threads = (struct thread_times){0};
    bool may_have_failed = program->children.exit_code != 0 || program->output_is_verdict;
    bool failed_late = reason == COMPLETED && may_have_failed && now_us(CLOCK_MONOTONIC) - program->began_us > BRIEF_US;
    if (reason == TIMEOUT || (failed_late && !fence_has_begun())) program->last_threads = read_thread_times();
    if (!fence_has_begun()) return reason;
    // What the fence kills has not ended, and must not be reported.
    if (getpid() == 1 && has_live_children()) kill_every_process();
    while (waitpid(-1, NULL, __WALL) > 0) continue;
    for (;;) pause();
}

void send_ending(struct program *program, enum reason reason, bool truncated,
                 const struct iovec output[2]) {
    int32_t exit_code = reason == COMPLETED ? program->children.exit_code : KILLED_CODE;
    bool failed_with_network = (exit_code != 0 || program->output_is_verdict) && has_sent_packets();
    int32_t flags = truncated | failed_with_network << 1 | program->is_undrained << 2 | (reason == COMPLETED && program->is_unreported) << 3;
    int32_t ending[] = {exit_code, reason, flags, output[0].iov_len, program->frozen_us / 1000};
    struct iovec parts[] = {{ending, sizeof ending}, {&program->usage, sizeof program->usage},
                            {&program->last_threads, sizeof program->last_threads},
                            {&program->times, sizeof program->times}, output[0], output[1]};
    send_parts(FRAME_ENDED, program->ended_us, parts, COUNT(parts), -1);
}
