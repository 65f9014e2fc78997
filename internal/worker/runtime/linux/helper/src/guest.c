// The backend of a sandbox that has a guest. This is its side outside: see guest.h.
#include "guest.h"
#include <sys/mman.h>
#include <sys/socket.h>

// A sandbox can keep its guest from starting a command. The command's clock starts after this long all the same, and its pid is 0.
enum { ANSWER_WAIT_MS = 5000 };
enum { MAX_BODY_BYTES = 1024, KILLED_CODE = 128 + SIGKILL };

int door;
static int control = -1; // to the monitor of this helper's program
static int64_t terminal_size;

// What a stand-in has heard.
static struct report {
    _Atomic pid_t pid;
    _Atomic bool has_ended;
    struct usage usage;
} *report;

struct frame {
    struct {
        uint32_t kind, size;
        int64_t value;
    } header;
    char body[MAX_BODY_BYTES];
};

static bool receive_frame(int from, struct frame *frame) {
    if (recv(from, &frame->header, sizeof frame->header, MSG_WAITALL) != sizeof frame->header) return false;
    size_t size = frame->header.size;
    return size == 0 || (size <= sizeof frame->body && recv(from, frame->body, size, MSG_WAITALL) == (ssize_t)size);
}

static bool is_failure(struct frame *frame) { return frame->header.kind == FRAME_FAILED || frame->header.kind == FRAME_REJECTED; }

static void pass_to_worker(struct frame *frame) { send_frame(frame->header.kind, frame->header.value, frame->body, frame->header.size); }

// If the guest is dead this does nothing, and its control socket shows that.
void send_ticket(struct ticket ticket, int fds[TICKET_FDS], const void *body, size_t size) {
    fds[BODY] = must(memfd_create("request", MFD_CLOEXEC), "make a file in memory");
    if (!write_all(fds[BODY], body, ticket.body_bytes = size)) fail("pass a request to the guest");
    union {
        struct cmsghdr header;
        char space[CMSG_SPACE(TICKET_FDS * sizeof(int))];
    } passed = {.header = {.cmsg_level = SOL_SOCKET, .cmsg_type = SCM_RIGHTS}};
    size_t bytes = 0;
    for (int i = 0; i < TICKET_FDS; i++) {
        if (!(ticket.has_fd[i] = fds[i] >= 0)) continue;
        memcpy(CMSG_DATA(&passed.header) + bytes, &fds[i], sizeof(int));
        bytes += sizeof(int);
    }
    passed.header.cmsg_len = CMSG_LEN(bytes);
    struct iovec parts[] = {{&(int64_t){sizeof ticket}, sizeof(int64_t)}, {&ticket, sizeof ticket}};
    struct msghdr message = {.msg_iov = parts, .msg_iovlen = COUNT(parts), .msg_control = &passed, .msg_controllen = CMSG_SPACE(bytes)};
    if (sendmsg(door, &message, MSG_NOSIGNAL) < 0 && errno != EPIPE && errno != ECONNRESET) fail("pass a request to the guest");
    close(fds[BODY]);
}

static size_t bytes_left(struct request *request) { return request->buffer + request->size - request->next; }

// Returns the monitor's end.
static int open_control(void) {
    int ends[2];
    must(socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends), "make a socket");
    control = ends[0];
    return ends[1];
}

// This is for a ticket that has had no answer. Programs can use up the host's descriptors that their guest may have, and the ticket's
// are then dropped. The agent says so with a byte on the door, which stays there.
static bool is_out_of_descriptors(int door) {
    struct pollfd event = {door, POLLIN | POLLRDHUP, 0};
    return poll(&event, 1, ANSWER_WAIT_MS) > 0 && event.revents == POLLIN;
}

static _Noreturn void reject_for_descriptors(void) {
    errno = EMFILE;
    reject("the sandbox's programs hold all the descriptors that its kernel may have");
}

// It has the control socket as its stdin, and the door as its stderr.
static _Noreturn void stand_in(void) {
    bool has_failed = false;
    for (struct frame frame; receive_frame(STDIN_FILENO, &frame);) {
        if (frame.header.kind == FRAME_OK) {
            report->pid = frame.header.value;
            close(STDOUT_FILENO);
        } else if (frame.header.kind == FRAME_ENDED && frame.header.size == sizeof report->usage) {
            memcpy(&report->usage, frame.body, sizeof report->usage);
            report->has_ended = true;
            _exit(frame.header.value);
        } else if (is_failure(&frame) && !has_failed) {
            pass_to_worker(&frame);
            has_failed = true;
        }
    }
    if (report->pid || has_failed || !is_out_of_descriptors(STDERR_FILENO)) _exit(KILLED_CODE);
    report->has_ended = true;
    reject_for_descriptors();
}

static pid_t start_in_guest(struct program *program, enum birth birth, int input, struct request *request) {
    (void)birth;
    // A guest's processes are in the sandbox's cgroups from their birth. So a fence that begins after this look finds them there.
    errno = 0;
    if (lease_is_over()) fail("its worker's lease ran out before it could start");
    report = mmap(NULL, sizeof *report, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    if (report == MAP_FAILED) fail("map memory");
    int *outputs = program->output->write_ends, has_pid[2];
    int fds[TICKET_FDS] = {open_control(), -1, input, outputs[0], outputs[1], sandbox.starting[1] ?: -1};
    must(pipe2(has_pid, O_CLOEXEC), "make a pipe");
    if ((program->children.first = must(fork(), "fork")) == 0) {
        // A guest cannot give these to its program's user, who must be able to open /dev/stdout.
        for (int i = INPUT; i <= STDERR; i++) fchmod(fds[i], 0666);
        struct ticket ticket = {.errand = getppid() == 1 ? RUN_PROGRAM : RUN_COMMAND,
                                .run = {program->timeout_us, program->idle, terminal_size, program->kill_scope}};
        send_ticket(ticket, fds, request->next, bytes_left(request));
        dup2(control, STDIN_FILENO);
        dup2(has_pid[1], STDOUT_FILENO);
        dup2(door, STDERR_FILENO);
        sandbox.starting[1] = 0;
        close_all_but_channel();
        become_bystander();
        stand_in();
    }
    close(fds[CONTROL]);
    close(has_pid[1]);
    struct pollfd events[] = {{has_pid[0], POLLIN, 0}, {channel, POLLRDHUP, 0}, {program->stop, POLLIN, 0}};
    if (getpid() != 1) poll(events, COUNT(events), ANSWER_WAIT_MS);
    close(has_pid[0]);
    return report->pid;
}

// A guest that has left thousands of orders unread misses this one.
static void order_monitor(int kind, int64_t value) { send(control, (int64_t[]){kind, value}, 2 * sizeof(int64_t), MSG_NOSIGNAL | MSG_DONTWAIT); }

static void signal_in_guest(struct program *program, int signal) {
    (void)program;
    order_monitor(ORDER_SIGNAL, signal);
}

// A monitor kills at a hang-up. If its command has just exited, the last order has it kill what that has left.
static void hang_up(struct program *command) {
    if (command->kill_scope == KILL_DESCENDANTS) order_monitor(ORDER_SIGNAL, SIGKILL);
    order_monitor(ORDER_TOO_LATE, 0);
    shutdown(control, SHUT_WR);
}

static void kill_in_guest(struct program *command) {
    if (!first_child_has_exited(&command->children)) hang_up(command);
}

static bool kill_rest_in_guest(struct program *command, int wait_ms) {
    hang_up(command);
    if (first_child_has_exited(&command->children)) return false;
    await_child(wait_ms);
    return true;
}

static void measure_in_guest(struct program *program) {
    program->is_unreported = !report->has_ended;
    if (report->has_ended) program->usage = report->usage;
}

static void forget_in_guest(void) {
    close(control);
    munmap(report, sizeof *report);
    terminal_size = 0;
}

// The terminal is the guest's, and its monitor copies between that and our pipes.
static int open_terminal_in_guest(struct input *input, struct output *output, int64_t size) {
    terminal_size = size;
    open_output(output);
    return open_input_pipe(input);
}

static void resize_in_guest(struct output *output, int64_t size) {
    (void)output;
    order_monitor(ORDER_RESIZE, size);
}

// A guest caches names and sizes, so it must make every change itself.
static void write_in_guest(struct request *request) {
    int fds[TICKET_FDS] = {open_control(), -1, request->fds[request->fds_taken], -1, -1, -1};
    send_ticket((struct ticket){.errand = WRITE_INTO_FILE}, fds, request->next, bytes_left(request));
    close(fds[CONTROL]);
    close(fds[INPUT]);
    become_bystander();
    struct pollfd events[] = {{control, POLLIN, 0}, {channel, POLLRDHUP, 0}, {drain_request, POLLIN, 0}};
    bool has_answered = false;
    for (struct frame frame; poll(events, COUNT(events), -1) > 0;) {
        if (!events[0].revents) { // the monitor gives the write up, or finishes one in place, and then ends
            shutdown(control, SHUT_WR);
            events[1].fd = events[2].fd = -1;
        } else if (!receive_frame(control, &frame)) {
            break;
        } else if (!has_answered && (frame.header.kind == FRAME_OK || frame.header.kind == FRAME_FILE || is_failure(&frame))) {
            pass_to_worker(&frame);
            has_answered = frame.header.kind != FRAME_FILE;
        }
    }
    if (has_answered || events[1].fd < 0) return;
    if (is_out_of_descriptors(door)) reject_for_descriptors();
    errno = ENOMEM; // the worker finds out whether it was
    fail("write a file");
}

const struct backend guest_backend = {
    .start = start_in_guest,
    .signal = signal_in_guest,
    .kill = kill_in_guest,
    .kill_rest = kill_rest_in_guest,
    .measure = measure_in_guest,
    .forget = forget_in_guest,
    .open_terminal = open_terminal_in_guest,
    .resize_terminal = resize_in_guest,
    .write_file = write_in_guest,
};
