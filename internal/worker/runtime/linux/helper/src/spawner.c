// The spawner does once whatever a sandbox can inherit, and then forks an init for each channel
// that the worker sends it. It never reads a sandbox's request, so no init inherits another's.
#include "helper.h"
#include <grp.h>
#include <linux/keyctl.h>
#include <malloc.h>
#include <sys/signalfd.h>

static void set_what_sandboxes_inherit(void) {
    // Lean sandboxes stay in these network and ipc namespaces, which the filter keeps empty.
    must(unshare(CLONE_NEWUTS | (lean ? CLONE_NEWNET | CLONE_NEWIPC : 0)),
         "make namespaces");
    must(sethostname("sandbox", strlen("sandbox")), "sethostname");
    must(setdomainname("", 0), "setdomainname");
    if (!rootless) must(setgroups(0, NULL), "setgroups");
    syscall(SYS_keyctl, KEYCTL_JOIN_SESSION_KEYRING, NULL); // an empty one, if the kernel has any
    // If the whole host runs out of memory, the kernel takes a sandbox and not the worker. oomscore.go raises some further.
    write_text(AT_FDCWD, "/proc/self/oom_score_adj", "500");
    empty_bounding_set();
    install_filter(set_resource_limits());
}

// No helper handles a signal, and programs start with all of them at their defaults.
void block_signals(void) {
    sigset_t set;
    // The C library will not reset its own two signals, which its posix_spawn leaves ignored.
    const uint64_t default_action[4] = {0};
    for (int number = 1; number < NSIG; number++)
        syscall(SYS_rt_sigaction, number, default_action, NULL, NSIG / 8);
    sigfillset(&set);
    sigprocmask(SIG_SETMASK, &set, NULL);
    sigemptyset(&set);
    sigaddset(&set, SIGCHLD);
    child_signals = must(signalfd(-1, &set, SFD_CLOEXEC | SFD_NONBLOCK), "signalfd");
    signal(SIGCHLD, SIG_IGN); // inits leave no zombies
}

void run_spawner(void) {
    umask(0);
    mallopt(M_ARENA_MAX, 1); // a reader of output needs no heap of its own
    struct request setup = receive_request();
    rootless = take_number(&setup);
    lean = take_number(&setup);
    int spawners = take_number(&setup);
    build_templates(&setup);
    int opens = prepare_views(&setup);
    free(setup.buffer);
    keep_to_few_cpus();
    set_what_sandboxes_inherit();
    block_signals();
    // One process cannot fork fast enough for a large host, so copies of it share the channel.
    pid_t first = getpid();
    while (--spawners > 0 && fork() != 0) continue;
    if (getpid() == first) send_parts(FRAME_OK, 0, NULL, 0, opens);

    for (struct order order; receive_order(&order); close(order.fd)) {
        if (order.kind == ORDER_PING) {
            send_frame(FRAME_OK, 0, NULL, 0);
            continue;
        }
        pid_t pid = syscall(SYS_clone, CLONE_NEWPID | SIGCHLD, 0, 0, 0, 0);
        if (pid == 0) {
            channel = order.fd;
            close(SPAWN_FD);
            run_init();
        }
        if (pid < 0) refuse_branch(order.fd);
    }
    _exit(0);
}
