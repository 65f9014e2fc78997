// The holder is the fence. The kernel kills it at the deadline, whether or not anything is
// running; that kills its child, the spawner, which is pid 1 of the namespace that holds every
// sandbox; and that kills them. (A pid 1 would ignore a SIGKILL from its own timer.)
#include "helper.h"

int main(void) {
    channel = LEASE_FD;
    close(EXECUTABLE_FD);
    prctl(PR_SET_NAME, "swarmbox-helper");
    prctl(PR_SET_TIMERSLACK, 50000); // the usual, whatever the worker's thread had
    signal(SIGCHLD, SIG_IGN);        // the spawner leaves no zombie
    pid_t spawner =
        must(syscall(SYS_clone, CLONE_NEWPID | SIGCHLD, 0, 0, 0, 0), "make a pid namespace");
    if (spawner == 0) {
        close(LEASE_FD);
        run_spawner();
    }
    close(SPAWN_FD);

    // This clock runs on while the machine is suspended.
    timer_t timer;
    struct sigevent death = {.sigev_notify = SIGEV_SIGNAL, .sigev_signo = SIGKILL};
    must(timer_create(CLOCK_BOOTTIME, &death, &timer), "make the fence's timer");
    for (;;) {
        struct request request = receive_request();
        int64_t deadline_ns = take_number(&request);
        free(request.buffer);
        struct itimerspec at = {.it_value = {deadline_ns / 1000000000, deadline_ns % 1000000000}};
        must(timer_settime(timer, TIMER_ABSTIME, &at, NULL), "set the fence's timer");
        send_frame(FRAME_OK, spawner, NULL, 0);
    }
}
