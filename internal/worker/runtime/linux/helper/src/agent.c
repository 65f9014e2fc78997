// The helper inside a guest: its pid 1, and the monitors that it forks. See guest.h. Programs start, take signals and are killed by
// the same code as on the host. No program can signal or trace the agent, a monitor or a writer, whose deaths would have no report.
#include "guest.h"
#include <grp.h>
#include <linux/mount.h>
#include <sys/mman.h>
#include <sys/socket.h>

// The real user of all three, which no program can become. A container's root has no power outside its own user namespace.
enum { AGENTS_UID = IDS_PER_CONTAINER };
enum { ROUND_MS = 20 };

static int limited_tasks; // of the guest's cgroup that limits the programs' processes

// Returns the user's home, as become_program does. The descriptor has been moved to a place that spawn leaves open.
static const char *become_guests_program(char *user) {
    must(write(sandbox.listeners_out, "0", 1), "join a cgroup");
    close(sandbox.listeners_out);
    return become_user(user);
}

// gVisor has no setfsuid, so the effective user stands in.
static void become_guests_clerk(char *user, enum if_unknown what) {
    struct account account = {.uid = sandbox.uid, .gid = sandbox.uid};
    sandbox_decides = true;
    if (in_container()) {
        enter_working_dir();
        find_account(user, what, &account);
    }
    must(setgroups(account.group_count, account.groups), "setgroups");
    must(setresgid(account.gid, account.gid, account.gid), "setresgid");
    must(setresuid(AGENTS_UID, account.uid, AGENTS_UID), "setresuid");
    keep_only(account.uid == 0 ? OVER_FILES : 0);
}

static void limit_processes(int64_t most) {
    char number[24];
    snprintf(number, sizeof number, "%ld", most);
    must(mount_on("/tmp", "cgroup2", "cgroup2", 0, NULL), "mount a cgroup");
    write_text(AT_FDCWD, "/tmp/cgroup.subtree_control", "+pids");
    must(mkdir("/tmp/programs", 0700), "make a cgroup");
    write_text(AT_FDCWD, "/tmp/programs/pids.max", number);
    limited_tasks = must(open("/tmp/programs/cgroup.procs", O_WRONLY | O_CLOEXEC), "open a cgroup");
    must(syscall(SYS_umount2, "/tmp", UMOUNT_DETACH), "hide a cgroup");
}

static void enter_sandbox(void) {
    static const char *kernels[][2] = {{"/dev", GUESTS_SANDBOX "/dev"}, {"/proc", GUESTS_SANDBOX "/proc"}, {"/sys", GUESTS_SANDBOX "/sys"}};
    for (size_t i = 0; i < COUNT(kernels); i++) must(mount_on(kernels[i][1], kernels[i][0], NULL, MS_BIND | MS_REC, NULL), kernels[i][0]);
    // A container's root could otherwise lower the limits that the agent and its monitors live by.
    const char *settings = GUESTS_SANDBOX "/proc/sys";
    must(mount_on(settings, settings, NULL, MS_BIND, NULL), settings);
    must(mount_on(settings, NULL, NULL, MS_BIND | MS_REMOUNT | MS_RDONLY, NULL), settings);
    must(chroot(GUESTS_SANDBOX), "enter the root");
    must(chdir(in_container() ? "/" : WORK_DIR), "enter the root");
}

static void set_up(struct ticket *ticket, struct request *body) {
    sandbox.uid = ticket->set_up.uid;
    sandbox.working_dir = body->buffer;
    if (ticket->set_up.is_container) {
        char map[32];
        snprintf(map, sizeof map, "0 0 %d", IDS_PER_CONTAINER);
        sandbox.program_users = make_user_namespace(map);
        sandbox.clerk_users = -1;
    } else {
        empty_bounding_set();
    }
    limit_processes(ticket->set_up.max_processes);
    sandbox.listeners_out = limited_tasks;
    sandbox.proc = must(open("/proc", O_PATH | O_CLOEXEC), "/proc");
    enter_sandbox();
    must(setresuid(AGENTS_UID, 0, AGENTS_UID), "setresuid");
    must(prctl(PR_SET_DUMPABLE, 0), "hide a helper's memory");
    open_empty_stdin();
    block_signals();
    must(write(channel, "", 1), "answer");
}

static int terminals_output; // the host's pipe

static ssize_t copy_from_terminal(int stream, int terminal) {
    (void)stream;
    char chunk[PIPE_BYTES];
    ssize_t size = read(terminal, chunk, sizeof chunk);
    if (size > 0) write_all(terminals_output, chunk, size);
    return size;
}

static void start_on_terminal(struct program *command, int64_t size, const int fds[TICKET_FDS], struct request *body) {
    static struct input input;
    terminals_output = fds[STDOUT];
    command->output->read = copy_from_terminal;
    input.from = fds[INPUT];
    input.program_end = open_terminal(&input, command->output, size);
    start_reader(command->output);
    input.stop = command->output->stop;
    start_feeder(&input);
    start_child(command, FORKED, input.program_end, body);
    sem_post(&input.forked);
}

static bool tell_nobody(void) { return true; }

// Under gVisor a child is no longer live once its exit has begun, which is before its own children pass to us.
// Returns whether there was any to wait for.
static bool await_exiting_children(struct program *command) {
    if (first_child_has_exited(&command->children)) // or its exit code would be lost
        while (waitpid(-1, NULL, WNOHANG | __WALL) > 0) continue;
    if (waitid(P_ALL, 0, &(siginfo_t){0}, WEXITED | WNOHANG | WNOWAIT | __WALL) < 0) return false;
    await_child(ROUND_MS);
    return true;
}

static void kill_all_of(struct program *command) {
    kill_command(command);
    do reap_in_background(&command->children);
    while (has_live_children() ? kill_listed_children(command, ROUND_MS) : await_exiting_children(command));
    while (waitpid(-1, NULL, WNOHANG | __WALL) > 0) continue;
}

static void monitor_program(struct ticket *ticket, const int fds[TICKET_FDS], struct request *body) {
    static struct output output; // threads use these until the process ends
    static struct program program;
    output = (struct output){.pipes = {fds[STDOUT], fds[STDERR]}, .write_ends = {fds[STDOUT], fds[STDERR]}, .has_reader = true};
    program = (struct program){.output = &output, .obey = obey_for_command, .stop = -1, .idle = ticket->run.is_idle,
                               .kill_scope = ticket->run.kill_scope, .deadline_us = INT64_MAX};
    bool is_command = ticket->errand == RUN_COMMAND;
    if (is_command) must(prctl(PR_SET_CHILD_SUBREAPER, 1), "adopt orphans");
    int64_t roughly_until_us = program_time_us() + ticket->run.timeout_us;
    ino_t input = inode_of(fds[INPUT]);
    sandbox.starting[1] = MAX(fds[STARTING], 0);
    if (ticket->run.terminal_size) {
        start_on_terminal(&program, ticket->run.terminal_size, fds, body);
    } else {
        start_child(&program, FORKED, fds[INPUT], body);
        close(fds[INPUT]);
    }
    close(fds[STARTING]);
    send_frame(FRAME_OK, program.children.first, NULL, 0);

    bool has_completed = watch_program(&program) == COMPLETED;
    program.deadline_us = roughly_until_us;
    if (!has_completed) kill_all_of(&program);
    if (has_completed && is_command) await_filters(&program, input, tell_nobody);
    if (output.is_terminal) {
        stop_reader(&output);
        pthread_join(output.reader, NULL);
    }
    close(fds[STDOUT]);
    close(fds[STDERR]);
    struct usage usage = children_usage(&program.children);
    send_frame(FRAME_ENDED, has_completed ? program.children.exit_code : 128 + SIGKILL, &usage, sizeof usage);
    if (has_completed && was_too_late()) kill_all_of(&program);
}

static void serve(struct ticket *ticket, const int fds[TICKET_FDS]) {
    if (ticket->errand != SET_UP) {
        close(channel);
        channel = fds[CONTROL];
        sandbox_decides = true; // it has the guest to itself, and the worker sees for itself what the host does to that
        close(child_signals); // gVisor's tell only the process that has made them
        block_signals();
        signal(SIGCHLD, SIG_DFL);
    }
    char *bytes = mmap(NULL, ticket->body_bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE, fds[BODY], 0);
    if (bytes == MAP_FAILED) fail("map a request");
    struct request body = {.buffer = bytes, .next = bytes, .size = ticket->body_bytes, .fds = {fds[INPUT]}};
    if (ticket->errand == SET_UP) return set_up(ticket, &body);
    ticket->errand == WRITE_INTO_FILE ? serve_write(&body) : monitor_program(ticket, fds, &body);
    _exit(0);
}

void run_agent(void) {
    static struct backend inside;
    inside = native_backend;
    inside.become_program = become_guests_program;
    inside.become_clerk = become_guests_clerk;
    backend = &inside;
    lifeline = -1;
    prctl(PR_SET_NAME, "swarmbox-helper");
    start_endless_clock();
    channel = must(fcntl(STDIN_FILENO, F_DUPFD_CLOEXEC, STDERR_FILENO + 1), "dup");
    for (;;) {
        struct request request = receive_request();
        struct ticket *ticket = (struct ticket *)request.buffer;
        int fds[TICKET_FDS];
        bool is_whole = true;
        for (int i = 0; i < TICKET_FDS; i++) is_whole &= (fds[i] = ticket->has_fd[i] ? request.fds[request.fds_taken++] : -1) != 0;
        if (!is_whole)
            send(channel, "", 1, MSG_DONTWAIT); // see is_out_of_descriptors
        else if (ticket->errand == SET_UP || fork() == 0)
            serve(ticket, fds);
        for (int i = 0; i < TICKET_FDS; i++)
            if (fds[i] > 0) close(fds[i]);
        free(request.buffer);
    }
}
