// Each program's seal has a listener, on which its calls wait for a broker. Most programs never make such a call, so an
// init keeps the listeners, and asks its worker for a broker when one is needed: only the worker can open the cgroups.
// A broker ends when it is idle. ../../broker.go is the other side.
#include "broker.h"
#include <sys/epoll.h>
#include <sys/socket.h>

// After a broker that did not end by itself, so that a sandbox cannot have us fork without rest.
enum { REST_US = 100 * 1000 };

static int events = -1; // an epoll, which visitors share
static int listeners_in;
static int private_proc = -1, icmp_sockets = -1;

void note_sandbox_began(void) { clock_gettime(CLOCK_REALTIME_COARSE, &sandbox_began); }

void prepare_for_brokers(void) {
    int ends[2];
    must(socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends), "socketpair");
    listeners_in = ends[0];
    sandbox.listeners_out = ends[1];
    events = must(epoll_create1(EPOLL_CLOEXEC), "make an epoll");
    must(epoll_ctl(events, EPOLL_CTL_ADD, listeners_in, &(struct epoll_event){EPOLLIN, {.fd = listeners_in}}), "watch for listeners");
    note_sandbox_began();
    if (rootless) private_proc = must(mount_private_proc(), "mount /proc"); // which it cannot do later
}

int broker_events(void) { return getpid() == 1 ? events : -1; }

// It is then reported once. So a listener that has a broker is neither reported nor closed.
static void watch(int listener, int operation) {
    must(epoll_ctl(events, operation, listener, &(struct epoll_event){EPOLLIN | EPOLLONESHOT, {.fd = listener}}), "watch a listener");
}

static void take_listener(void) {
    int own = channel;
    channel = listeners_in;
    struct order order;
    bool has_come = receive_order(&order) && order.fd >= 0;
    channel = own;
    if (has_come) watch(order.fd, EPOLL_CTL_ADD);
}

bool tend_listeners(void) {
    struct epoll_event event;
    if (epoll_wait(events, &event, 1, 0) < 1) return false;
    if (event.data.fd == listeners_in) {
        take_listener();
    } else if (event.events & EPOLLIN) {
        prepare_for_tracers();
        if (icmp_sockets < 0) icmp_sockets = must(epoll_create1(EPOLL_CLOEXEC), "make an epoll");
        int64_t asked_us = now_us(CLOCK_MONOTONIC);
        send_frame(FRAME_WANTS_BROKER, event.data.fd, &asked_us, sizeof asked_us);
    } else { // every process that had this seal has gone
        epoll_ctl(events, EPOLL_CTL_DEL, event.data.fd, NULL);
        close(event.data.fd);
    }
    return true;
}

bool has_had_no_broker(void) {
    while (tend_listeners()) continue;
    return icmp_sockets < 0;
}

void keep_broker(struct request *request) {
    int listener = take_number(request);
    int proc = rootless ? private_proc : must(mount_private_proc(), "mount /proc");
    int fds[] = {[LISTENER_FD] = listener, [PROC_FD] = proc, [ICMP_SOCKETS_FD] = icmp_sockets};
    pid_t broker = spawn(FORKED, fds, run_broker, request);
    close(proc);
    send_frame(FRAME_OK, 0, NULL, 0);
    close(channel);
    int status;
    waitpid(broker, &status, 0);
    if (status != 0) usleep(REST_US);
    watch(listener, EPOLL_CTL_MOD);
}
