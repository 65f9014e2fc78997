// The holder is the fence. Its child, the anchor, is pid 1 of the namespace that holds every
// sandbox, and dies with it; that kills them. (A pid 1 would ignore a SIGKILL from its own timer.)
//
// At the deadline the holder ends the programs (hurry.c), and then exits. If it cannot run, the kernel
// kills it a moment later, whether or not anything is running. No program starts after the deadline (program.c).
#include "helper.h"
#include <sys/resource.h>
#include <sys/timerfd.h>

// When a host is cut off, its workers' deadlines fall within a second of each other. The namespaces
// of the first wait for the programs of the last.
enum { BACKSTOP_MS = 200, PROGRAMS_FIRST_MS = 1300 };

static timer_t backstop;

// A host's holders are ahead of all ordinary work, and one that has to beat its backstop is ahead of
// those that have. Where that is not allowed, they take what they can get.
enum priority { KILLING = 1, WAKING };
static void take_priority(enum priority priority) {
    if (sched_setscheduler(0, SCHED_FIFO, &(struct sched_param){.sched_priority = priority}) < 0)
        setpriority(PRIO_PROCESS, 0, PRIO_MIN);
}

static struct itimerspec at(int64_t ns) {
    return (struct itimerspec){.it_value = {ns / 1000000000, ns % 1000000000}};
}

static void die_soon_after(int64_t ns) {
    struct itimerspec death = at(ns + BACKSTOP_MS * 1000000L);
    must(timer_settime(backstop, TIMER_ABSTIME, &death, NULL), "set the fence's backstop");
}

// Returns true at the deadline, or false if the worker hangs up before it.
static bool keep_deadlines(pid_t anchor) {
    // This clock runs on while the machine is suspended.
    struct sigevent death = {.sigev_notify = SIGEV_SIGNAL, .sigev_signo = SIGKILL};
    must(timer_create(CLOCK_BOOTTIME, &death, &backstop), "make the fence's backstop");
    int timer = must(timerfd_create(CLOCK_BOOTTIME, 0), "make the fence's timer");
    struct pollfd events[] = {{timer, POLLIN, 0}, {channel, POLLIN | POLLRDHUP, 0}};
    for (;;) {
        int ready = must(poll(events, 2, TICK_MS), "poll");
        tick();
        if (ready == 0) continue;
        if (events[0].revents || events[1].revents != POLLIN) return events[0].revents;
        struct request request = receive_request();
        int64_t deadline_ns = take_number(&request);
        bool wants_answer = take_number(&request);
        free(request.buffer);
        die_soon_after(deadline_ns);
        struct itimerspec deadline = at(deadline_ns);
        must(timerfd_settime(timer, TFD_TIMER_ABSTIME, &deadline, NULL), "set the fence's timer");
        show_deadline(deadline_ns / 1000);
        if (wants_answer) send_frame(FRAME_OK, anchor, NULL, 0);
    }
}

// The path is that of a file such as cgroup.procs, or is empty. The last worker to leave a host removes the cgroup.
static void enter_cgroup(const char *path) {
    enum { MOST_TRIES = 10 };
    if (!*path) return;
    char *directory = strndupa(path, strrchr(path, '/') - path);
    for (int tries = 1;; tries++) {
        mkdir(directory, 0755); // it is usually there
        int fd = open(path, O_WRONLY | O_CLOEXEC);
        bool is_inside = fd >= 0 && write(fd, "0", 1) == 1;
        if (!is_inside && tries == MOST_TRIES) fail(path);
        close(fd);
        if (is_inside) return;
    }
}

// A pid 1 kills its namespace only as the last step of its exit, once it has had a CPU, and the host's locks on all that it must
// free. So the anchor holds nothing, does nothing, and is as far ahead of other work as the holder. It ends if the spawner does.
static _Noreturn void run_anchor(const char *helpers_cgroup, const char *inherited_cgroup) {
    channel = SPAWN_FD;
    // Had the holder died before this, the worker's first renewal would fail.
    must(prctl(PR_SET_PDEATHSIG, SIGKILL), "tie the anchor to the holder");
    enter_cgroup(helpers_cgroup);
    pid_t spawner = must(fork(), "fork");
    if (spawner == 0) run_spawner();
    enter_cgroup(inherited_cgroup);
    take_priority(KILLING);
    syscall(SYS_close_range, LEASE_FD, ~0U, 0);
    waitpid(spawner, NULL, 0);
    _exit(0);
}

int main(int count, char **arguments) {
    if (count > 1 && strcmp(arguments[1], "gateway") == 0) make_gateway();
    if (count > 1 && strcmp(arguments[1], "agent") == 0) run_agent();
    channel = LEASE_FD;
    prctl(PR_SET_NAME, "swarmbox-helper");
    prctl(PR_SET_TIMERSLACK, 50000); // the usual, whatever the worker's thread had
    signal(SIGCHLD, SIG_IGN);        // the anchor leaves no zombie
    // Beyond ours are any that the worker was started with, which every helper would inherit.
    must(syscall(SYS_close_range, EXECUTABLE_FD, ~0U, 0), "close descriptors");
    int ends[2];
    must(pipe2(ends, O_CLOEXEC), "pipe");
    lifeline = ends[0];
    start_clock();
    struct request cgroups = receive_request();
    const char *helpers_cgroup = take_string(&cgroups), *inherited_cgroup = take_string(&cgroups);
    pid_t anchor = must(syscall(SYS_clone, CLONE_NEWPID | SIGCHLD, 0, 0, 0, 0), "make a pid namespace");
    if (anchor == 0) {
        close(ends[1]);
        close(LEASE_FD);
        protect_clock();
        run_anchor(helpers_cgroup, inherited_cgroup);
    }
    close(SPAWN_FD);
    enter_cgroup(inherited_cgroup);
    take_priority(WAKING);

    bool expired = keep_deadlines(anchor);
    show_deadline(0);
    close(ends[1]);
    close(LEASE_FD);
    int64_t until_us = now_us(CLOCK_BOOTTIME) + PROGRAMS_FIRST_MS * 1000;
    die_soon_after(until_us * 1000);
    take_priority(KILLING);
    if (hurry_deaths(&cgroups, until_us) && expired)
        usleep(MAX(0, until_us - now_us(CLOCK_BOOTTIME)));
    return 0;
}
