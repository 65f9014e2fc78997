// A broker serves one program and its descendants. It runs in the sandbox's cgroups, so its memory and CPU are the
// sandbox's. A call may block, so one thread more than there are calls waits for the next. The first thread passes on interruptions.
#include "broker.h"
#include <sys/ioctl.h>

enum { LOOK_MS = 10, IDLE_US = 2000 * 1000, MORE_THREADS = 4, CHILD_STACK_BYTES = 16 << 10 };
// A signal for a whole process may be about to go to another of its threads, but not for this many looks.
enum { LOOKS_FOR_ANY_THREAD = 10 };
// The kernel turns this errno into EINTR or a restart, as the signal's handler asks.
enum { ERESTARTSYS = 512 };
enum { STOPS = 1 << (SIGSTOP - 1) | 1 << (SIGTSTP - 1) | 1 << (SIGTTIN - 1) | 1 << (SIGTTOU - 1) };
#define INTERRUPT SIGUSR1
// Since Linux 6.6, this has a caller and its broker hand each other the CPU.
#define SET_LISTENER_FLAGS SECCOMP_IOW(4, __u64)
enum { SYNC_WAKE_UP = 1 };

struct server {
    pthread_t thread;
    struct call *call; // NULL while it waits for one
    int looks_with_signal;
    struct server *next;
};

static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER; // for these, and what is in each server
static struct server *servers;
static int waiting_servers, spare_threads;
static int worker; // our channel, until it has refused us threads
static int64_t busy_at_us;

static bool is_idle(void) { return now_us(CLOCK_MONOTONIC) - busy_at_us > IDLE_US; }

// It replaces the thread's last call, which is to be closed after the last of all.
static bool take_call(struct call *call) {
    struct seccomp_notif notice = {0};
    if (ioctl(LISTENER_FD, SECCOMP_IOCTL_NOTIF_RECV, &notice) < 0) return false;
    const struct abi *abi = abi_of(notice.data.arch);
    struct call last = *call;
    *call = (struct call){.id = notice.id, .thread = notice.pid, .abi = abi, .kind = abi->name_call(notice.data.nr)};
    call->from_address = notice.data.instruction_pointer;
    for (size_t i = 0; i < COUNT(call->args); i++)
        call->args[i] = abi == &native_abi ? notice.data.args[i] : (uint32_t)notice.data.args[i];
    use_capabilities(OVER_CALLERS);
    call->error = open_caller(call, &last) ? 0 : errno;
    return true;
}

static long carry_out(struct call *call) {
    if ((errno = call->error)) return -1;
    switch (call->kind) {
    case LEAVES_TRACE: // only so that the init knows of it
        call->goes_to_kernel = true;
        return 0;
    case ICMP_SOCKET:
        return serve_socket(call);
    case SOCKETCALL:
        return serve_socketcall(call);
    case FLOCK:
        return serve_flock(call);
    case TRACE_EXITS:
        return serve_trace_exits(call);
    case CHOWN:
    case LCHOWN:
    case FCHOWN:
    case FCHOWNAT:
        return serve_chown(call);
    default:
        return serve_transfer(call);
    }
}

static void answer(struct call *call) {
    long result = carry_out(call);
    int error = errno == EINTR && call->interruption ? call->interruption : errno;
    struct seccomp_notif_resp response = {.id = call->id, .val = MAX(result, 0), .error = result < 0 ? -error : 0};
    if (call->goes_to_kernel) response.flags = SECCOMP_USER_NOTIF_FLAG_CONTINUE;
    (void)TEMP_FAILURE_RETRY(ioctl(LISTENER_FD, SECCOMP_IOCTL_NOTIF_SEND, &response)); // the caller may have been killed
}

static void *serve(void *argument);

// The worker raises the sandbox's limit on processes for our threads: see ../../broker.go.
static void ask_for_threads(int count) {
    channel = worker;
    send_frame(FRAME_WANTS_BROKER, count, NULL, 0);
    struct order answer;
    if (receive_order(&answer) && answer.value > 0)
        spare_threads += answer.value;
    else
        worker = -1;
    channel = -1;
}

// If this fails, it is tried again at the next look.
static void add_server(void) {
    if (spare_threads <= 0) ask_for_threads(MORE_THREADS);
    struct server *server = calloc(1, sizeof *server);
    if (!server || !try_thread(&server->thread, serve, server)) {
        spare_threads = 0; // the program has taken them
        return free(server);
    }
    spare_threads--;
    pthread_detach(server->thread);
    server->next = servers;
    servers = server;
    waiting_servers++;
}

// Only the sandbox's own processes count against its limit, so the child has the room of a thread.
bool run_brokers_child(int (*run)(void *), void *argument) {
    char stack[CHILD_STACK_BYTES] __attribute__((aligned(16)));
    for (;;) {
        pthread_mutex_lock(&lock);
        if (spare_threads <= 0) ask_for_threads(MORE_THREADS);
        bool has_room = spare_threads > 0;
        spare_threads -= has_room;
        pthread_mutex_unlock(&lock);
        pid_t child = clone(run, stack + sizeof stack, CLONE_VM | CLONE_VFORK, argument);
        if (child < 0 && errno == EAGAIN && has_room) continue; // the program has taken it
        if (child >= 0) (void)TEMP_FAILURE_RETRY(waitpid(child, NULL, __WALL));
        pthread_mutex_lock(&lock);
        spare_threads += has_room;
        pthread_mutex_unlock(&lock);
        return child >= 0;
    }
}

static void *serve(void *argument) {
    struct server *self = argument, **link = &servers;
    struct call call = NO_CALL;
    for (;; pthread_mutex_unlock(&lock)) {
        bool has_call = take_call(&call);
        pthread_mutex_lock(&lock);
        if (!has_call && is_idle()) break;
        if (!has_call) continue;
        self->call = &call;
        self->looks_with_signal = 0;
        if (--waiting_servers == 0) add_server();
        pthread_mutex_unlock(&lock);
        answer(&call);
        pthread_mutex_lock(&lock);
        self->call = NULL;
        waiting_servers++;
        busy_at_us = now_us(CLOCK_MONOTONIC);
    }
    while (*link != self) link = &(*link)->next;
    *link = self->next;
    waiting_servers--;
    spare_threads++;
    pthread_mutex_unlock(&lock);
    close_caller(&call);
    free(self);
    return NULL;
}

// Returns the errno with which a call that blocks is to end, or 0. Only a kill wakes a caller, so we look for its signals.
static int interruption_of(struct server *server) {
    struct call *call = server->call;
    if (!caller_waits(call)) return EINTR;
    uint64_t heard = ~status_field(call->status, "\nSigBlk:", 16);
    if (status_field(call->status, "\nSigPnd:", 16) & heard) return ERESTARTSYS;
    uint64_t pending = status_field(call->status, "\nShdPnd:", 16) & heard;
    if (pending && status_field(call->status, "\nThreads:", 10) == 1) return ERESTARTSYS;
    // The kernel chooses the first thread for a signal that names the process, as a stop does.
    if (pending & STOPS && status_field(call->status, "\nTgid:", 10) == status_field(call->status, "\nPid:", 10)) return ERESTARTSYS;
    server->looks_with_signal = pending ? server->looks_with_signal + 1 : 0;
    return server->looks_with_signal > LOOKS_FOR_ANY_THREAD ? EINTR : 0;
}

// Returns false once the broker has been idle for long enough, and its servers have ended.
static bool look_after_servers(void) {
    pthread_mutex_lock(&lock);
    for (struct server *server = servers; server; server = server->next) {
        struct call *call = server->call;
        if (call) busy_at_us = now_us(CLOCK_MONOTONIC);
        if (call && !call->interruption) call->interruption = interruption_of(server);
        if (call ? call->interruption : is_idle()) pthread_kill(server->thread, INTERRUPT);
    }
    if (waiting_servers == 0 && !is_idle()) add_server();
    bool has_servers = servers;
    pthread_mutex_unlock(&lock);
    return has_servers;
}

static void do_nothing(int signal) { (void)signal; }

void run_broker(struct request *request) {
    spare_threads = take_number(request) - 1;
    worker = channel;
    channel = -1; // a failure only brings another broker
    // If the sandbox runs out of memory, the kernel takes every other process first.
    try_setting(PROC_FD, "self/oom_score_adj", "0");
    must(unshare(CLONE_NEWCGROUP), "make a cgroup namespace"); // /proc shows cgroups as its reader sees them
    become_broker();
    ioctl(LISTENER_FD, SET_LISTENER_FLAGS, SYNC_WAKE_UP);
    sigset_t interrupt;
    sigemptyset(&interrupt);
    sigaddset(&interrupt, INTERRUPT);
    sigaction(INTERRUPT, &(struct sigaction){.sa_handler = do_nothing}, NULL);
    sigprocmask(SIG_UNBLOCK, &interrupt, NULL);
    busy_at_us = now_us(CLOCK_MONOTONIC);
    for (;;) {
        bool has_servers = look_after_servers();
        struct pollfd listener = {LISTENER_FD, has_servers ? 0 : POLLIN, 0};
        poll(&listener, 1, LOOK_MS);
        if (listener.revents & POLLHUP || (!has_servers && !listener.revents)) return;
        struct call call = NO_CALL;
        if (has_servers || !take_call(&call)) continue;
        answer(&call); // with no thread to spare, and so with nobody to interrupt it
        close_caller(&call);
    }
}
