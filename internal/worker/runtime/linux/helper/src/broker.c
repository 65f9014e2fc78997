// A broker serves one program and its descendants. It runs in the sandbox's cgroups, so its memory and CPU are the
// sandbox's. Each call has a thread, since it may block. The first thread takes the calls, and passes on interruptions.
#include "broker.h"
#include <sys/ioctl.h>

enum { LOOK_MS = 10, IDLE_MS = 2000 };
// A signal for a whole process may be about to go to another of its threads, but not for this many looks.
enum { LOOKS_FOR_ANY_THREAD = 10 };
// The kernel turns this errno into EINTR or a restart, as the signal's handler asks.
enum { ERESTARTSYS = 512 };
#define INTERRUPT SIGUSR1

static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
static struct call *calls; // those that have a thread

static long carry_out(struct call *call) {
    switch (call->kind) {
    case RAW_SOCKET:
        return serve_socket(call);
    case SOCKETCALL:
        return serve_socketcall(call);
    case TRACE_EXITS:
        return serve_trace_exits(call);
    default:
        return serve_transfer(call);
    }
}

static void answer(struct call *call, long result) {
    int error = errno == EINTR && call->interruption ? call->interruption : errno;
    struct seccomp_notif_resp response = {.id = call->id, .val = MAX(result, 0), .error = result < 0 ? -error : 0};
    if (call->goes_to_kernel) response.flags = SECCOMP_USER_NOTIF_FLAG_CONTINUE;
    (void)TEMP_FAILURE_RETRY(ioctl(LISTENER_FD, SECCOMP_IOCTL_NOTIF_SEND, &response)); // the caller may have been killed
}

static void forget(struct call *call) {
    close_caller(call);
    free(call);
}

static void *serve(void *argument) {
    struct call *call = argument;
    answer(call, carry_out(call));
    pthread_mutex_lock(&lock);
    struct call **link = &calls;
    while (*link != call) link = &(*link)->next;
    *link = call->next;
    pthread_mutex_unlock(&lock);
    forget(call);
    return NULL;
}

static bool start_serving(struct call *call) {
    pthread_mutex_lock(&lock);
    bool has_thread = try_thread(&call->server, serve, call);
    if (has_thread) {
        pthread_detach(call->server);
        call->next = calls;
        calls = call;
    }
    pthread_mutex_unlock(&lock);
    return has_thread;
}

static void take_call(void) {
    struct seccomp_notif notice = {0};
    struct call *call = calloc(1, sizeof *call);
    if (!call || ioctl(LISTENER_FD, SECCOMP_IOCTL_NOTIF_RECV, &notice) < 0) return free(call);
    call->id = notice.id;
    call->thread = notice.pid;
    call->abi = abi_of(notice.data.arch);
    call->kind = call->abi->name_call(notice.data.nr);
    for (size_t i = 0; i < COUNT(call->args); i++)
        call->args[i] = call->abi == &native_abi ? notice.data.args[i] : (uint32_t)notice.data.args[i];
    bool is_open = open_caller(call);
    if (is_open && start_serving(call)) return;
    // A sandbox that has all the threads that it may is served one call at a time.
    answer(call, is_open ? carry_out(call) : -1);
    forget(call);
    use_capabilities(OVER_CALLERS);
}

// Returns the errno with which a call that blocks is to end, or 0. Only a kill wakes a caller, so we look for its signals.
static int interruption_of(struct call *call) {
    if (!caller_waits(call)) return EINTR;
    uint64_t heard = ~status_field(call->status, "\nSigBlk:", 16);
    if (status_field(call->status, "\nSigPnd:", 16) & heard) return ERESTARTSYS;
    bool is_pending = status_field(call->status, "\nShdPnd:", 16) & heard;
    if (is_pending && status_field(call->status, "\nThreads:", 10) == 1) return ERESTARTSYS;
    call->looks_with_signal = is_pending ? call->looks_with_signal + 1 : 0;
    return call->looks_with_signal > LOOKS_FOR_ANY_THREAD ? EINTR : 0;
}

// Returns whether any call is in progress.
static bool pass_on_interruptions(void) {
    static int64_t next_look_us;
    pthread_mutex_lock(&lock);
    bool is_busy = calls, is_due = now_us(CLOCK_MONOTONIC) >= next_look_us;
    for (struct call *call = calls; is_due && call; call = call->next) {
        if (!call->interruption) call->interruption = interruption_of(call);
        if (call->interruption) pthread_kill(call->server, INTERRUPT);
    }
    pthread_mutex_unlock(&lock);
    if (is_due) next_look_us = now_us(CLOCK_MONOTONIC) + LOOK_MS * 1000;
    return is_busy;
}

static void do_nothing(int signal) { (void)signal; }

void run_broker(struct request *unused) {
    (void)unused;
    close(channel);
    channel = -1;
    // If the sandbox runs out of memory, the kernel takes every other process first.
    try_setting(PROC_FD, "self/oom_score_adj", "0");
    become_broker();
    use_capabilities(OVER_CALLERS);
    sigset_t interrupt;
    sigemptyset(&interrupt);
    sigaddset(&interrupt, INTERRUPT);
    sigaction(INTERRUPT, &(struct sigaction){.sa_handler = do_nothing}, NULL);
    sigprocmask(SIG_UNBLOCK, &interrupt, NULL);
    for (;;) {
        bool is_busy = pass_on_interruptions();
        struct pollfd listener = {LISTENER_FD, POLLIN, 0};
        poll(&listener, 1, is_busy ? LOOK_MS : IDLE_MS);
        if (listener.revents & POLLIN)
            take_call();
        else if (listener.revents & POLLHUP || !is_busy)
            return;
    }
}
