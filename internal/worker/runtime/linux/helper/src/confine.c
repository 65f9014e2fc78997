// A helper comes under the sandbox's limits as it is born, and then becomes one of two things before
// it follows any path of the sandbox's: a program, or a clerk who reads and writes its files.
#include "helper.h"
#include <linux/sched.h>
#include <linux/securebits.h>
#include <malloc.h>
#include <sys/resource.h>
#include <sys/sysmacros.h>

// Just below the sandboxes' own: see FirstUID in ../../hostdir/ids.go.
enum { CLERK_UID = (1 << 30) - 1 };

struct cgroups {
    bool v2;
    int fds[4], count; // the tasks files of v1, or the directory of v2
};

static struct cgroups take_cgroups(struct request *request) {
    struct cgroups cgroups = {.v2 = take_number(request)};
    cgroups.count = take_number(request);
    for (int i = 0; i < cgroups.count; i++) cgroups.fds[i] = take_fd(request);
    return cgroups;
}

static void join_cgroups(const int *fds, int count) {
    for (int i = 0; i < count; i++) must(write(fds[i], "0", 1), "join a cgroup");
}

static _Thread_local bool is_sealed; // this is the parked thread that forks a helper's programs, or one of those

// Closing on exec would be too late: a path such as /proc/self/fd/7/.. could lead out before that.
// A container's user namespaces stay open too, until one has been entered, and so do a pipe and a socket.
void close_all_but_channel(void) {
    const unsigned kept[] = {channel, sandbox.program_users, sandbox.clerk_users, sandbox.starting[1], sandbox.listeners_out, sandbox.saved_python, sandbox.imports[1]};
    for (unsigned first = STDERR_FILENO + 1, next = 0; next != ~0U; first = next + 1) {
        next = ~0U;
        for (size_t i = 0; i < COUNT(kept); i++)
            if (kept[i] >= first) next = MIN(next, kept[i]);
        if (next > first) must(syscall(SYS_close_range, first, next - 1, 0), "close descriptors");
    }
}

_Atomic pid_t newest_child;

// The child reports its own failures.
pid_t spawn(enum birth birth, const int stdio[3], void (*task)(struct request *),
            struct request *request) {
    const struct cgroups cgroups = take_cgroups(request);
    // Moving a whole process takes a lock on every fork of the host. So on v2 the child is born in
    // its cgroup, and on v1 it moves only its thread, by writing "0".
    struct clone_args in_cgroup = {.flags = (birth == FORKED ? 0 : CLONE_VFORK) | CLONE_INTO_CGROUP,
                                   .exit_signal = SIGCHLD,
                                   .cgroup = cgroups.fds[0]};
    const bool must_join = !cgroups.v2 && cgroups.count > 0;
    if (!must_join) announce_join();
    if (sandbox.may_stay && (cgroups.v2 || birth == FORKED)) malloc_trim(0); // or what earlier sandboxes took would count in its peak
    pid_t pid;
    if (cgroups.v2)
        pid = syscall(SYS_clone3, &in_cgroup, sizeof in_cgroup);
    else if (birth == BORROWS_MEMORY)
        pid = vfork();
    else
        pid = syscall(SYS_clone, SIGCHLD, 0, 0, 0, 0);
    if (pid == 0) {
        if (must_join) {
            newest_child = getpid();
            join_cgroups(cgroups.fds, cgroups.count);
            announce_join();
        }
        for (int i = 0; i < 3; i++)
            if (stdio[i] >= 0) must(dup2(stdio[i], i), "dup2");
        close_all_but_channel();
        use_all_cpus();
        task(request);
        _exit(0);
    }
    sandbox_decides = false; // a child that borrowed our memory has set it
    newest_child = must(pid, "fork");
    for (int i = 0; i < cgroups.count; i++) close(cgroups.fds[i]);
    return pid;
}

// The C library's own calls would try to change threads that this process has not inherited.
static void set_ids(uid_t id) {
    must(syscall(SYS_setresgid, id, id, id), "setresgid");
    must(syscall(SYS_setresuid, id, id, id), "setresuid");
}

// This takes nothing from us, but no exec can bring a capability back.
void empty_bounding_set(void) {
    for (int capability = 0; prctl(PR_CAPBSET_DROP, capability) == 0;) capability++;
}

static void set_capabilities(uint32_t effective, uint32_t permitted) {
    struct __user_cap_header_struct version = {.version = _LINUX_CAPABILITY_VERSION_3};
    struct __user_cap_data_struct sets[2] = {{.effective = effective, .permitted = permitted}};
    must(syscall(SYS_capset, &version, sets), "drop capabilities");
}

// No program may trace a helper, which has the worker's socket until its exec. The kernel forbids that while a process has a
// capability that the tracer lacks, or is not dumpable. A change of user may make it dumpable, so the last capabilities go after that.
void keep_only(uint32_t capabilities) {
    must(prctl(PR_SET_DUMPABLE, 0), "hide a helper's memory");
    set_capabilities(capabilities, capabilities);
    umask(022);
}

// A container's root has Docker's capabilities. Some mean nothing in a user namespace, but a file that asks for one could not run without it.
#define OVER_CONTAINER                                                                             \
    (OVER_FILES | 1u << CAP_KILL | 1u << CAP_SETGID | 1u << CAP_SETUID | 1u << CAP_SETPCAP |       \
     1u << CAP_SYS_CHROOT | 1u << CAP_SETFCAP | 1u << CAP_NET_BIND_SERVICE | 1u << CAP_NET_RAW |   \
     1u << CAP_MKNOD | 1u << CAP_AUDIT_WRITE)
#define AGAINST_TRACERS (1u << CAP_SYS_BOOT) // any that no program has, and it is never effective

// This gives up every capability on the host, and leaves us the container's root as far as files go.
static void enter_users(int users) {
    // A thread that has been joined can still be there for a moment.
    while (setns(users, CLONE_NEWUSER) < 0) {
        if (errno != EINVAL) fail("enter the user namespace");
        usleep(100);
    }
    close(sandbox.program_users);
    close(sandbox.clerk_users);
    syscall(SYS_setfsgid, 0);
    syscall(SYS_setfsuid, 0);
}

static bool is_null_device(int fd) {
    struct stat status;
    return fstat(fd, &status) == 0 && S_ISCHR(status.st_mode) && status.st_rdev == makedev(1, 3);
}

// There is no no_new_privs here, so sudo works. No set-user-ID program can give more than the bounding set.
static const char *become_containers_user(char *user) {
    static struct account account;
    enter_users(sandbox.program_users);
    must(prctl(PR_SET_KEEPCAPS, 1), "keep capabilities");
    set_ids(0);
    for (int capability = 0; capability < 64; capability++)
        if (!((uint64_t)OVER_CONTAINER >> capability & 1)) prctl(PR_CAPBSET_DROP, capability);
    must(prctl(PR_SET_DUMPABLE, 0), "hide a helper's memory");
    set_capabilities(OVER_CONTAINER, OVER_CONTAINER | AGAINST_TRACERS);
    umask(022);
    sandbox_decides = true;
    enter_working_dir();
    find_account(user, FAIL, &account);
    // It must own its pipes or its terminal, to open /dev/stdout. This fails for what is the host's.
    for (int fd = 0; account.uid != 0 && fd <= STDERR_FILENO; fd++)
        if (!is_null_device(fd)) syscall(SYS_fchown, fd, account.uid, -1);
    must(syscall(SYS_setgroups, account.group_count, account.groups), "setgroups");
    must(syscall(SYS_setresgid, account.gid, account.gid, account.gid), "setresgid");
    must(syscall(SYS_setresuid, account.uid, account.uid, account.uid), "setresuid");
    keep_only(account.uid == 0 ? OVER_CONTAINER : 0);
    return account.home;
}

static void hand_over_listener(int listener) {
    int own = channel;
    channel = sandbox.listeners_out;
    send_parts(FRAME_OK, 0, NULL, 0, listener); // an empty frame reads as an order
    channel = own;
    close(listener);
}

// A filter belongs to a thread, and to what that forks.
void seal_thread(void) {
    if (!is_sealed) hand_over_listener(install_seal());
    is_sealed |= is_parked(LAUNCHER); // and not in a child that has borrowed its parent's memory
}

static _Thread_local bool is_settled;

// Each join takes the host's one lock on cgroups, which the removal of a cgroup can hold for long. Only under v1 can a thread join
// without its process. The init's memory is still charged to its first thread's cgroup, and only that one can be killed for want of memory.
void *settle_thread(void *request) {
    const struct cgroups cgroups = take_cgroups(request);
    if ((is_settled = !cgroups.v2)) {
        join_cgroups(cgroups.fds, cgroups.count);
        must(unshare(CLONE_NEWCGROUP), "make a cgroup namespace");
        seal_thread();
    }
    for (int i = 0; i < cgroups.count; i++) close(cgroups.fds[i]);
    return NULL;
}

const char *become_program(char *user) {
    if (!is_settled) must(unshare(CLONE_NEWCGROUP), "make a cgroup namespace");
    seal_thread();
    close(sandbox.listeners_out);
    // Where a cgroup limits them, other processes with the same uid must not count. A worker that may not lift its own limit passes that on.
    rlim_t processes = sandbox.max_processes ?: RLIM_INFINITY;
    if (setrlimit(RLIMIT_NPROC, &(struct rlimit){processes, processes}) < 0 && errno != EPERM) fail("limit processes");
    return become_user(user);
}

const char *become_user(char *user) {
    if (in_container()) return become_containers_user(user);
    must(prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0), "set no_new_privs");
    must(prctl(PR_SET_KEEPCAPS, 1), "keep capabilities");
    set_ids(sandbox.uid);
    keep_only(0);
    sandbox_decides = true;
    return NULL;
}

static void take_account(const struct account *account) {
    must(syscall(SYS_setgroups, account->group_count, account->groups), "setgroups");
    syscall(SYS_setfsgid, account->gid);
    syscall(SYS_setfsuid, account->uid);
}

// Returns the capabilities that the clerk is to have.
static uint32_t become_containers_clerk(char *user, enum if_unknown what) {
    struct account account;
    enter_users(sandbox.clerk_users);
    sandbox_decides = true;
    enter_working_dir();
    find_account(user, what, &account);
    take_account(&account);
    return account.uid == 0 ? OVER_FILES : 0;
}

static void take_clerks_uid(void) {
    must(prctl(PR_SET_SECUREBITS, SECBIT_NO_SETUID_FIXUP), "keep capabilities");
    set_ids(CLERK_UID);
}

// A clerk is the sandbox's user to files, and another to processes, so that none of the sandbox's can
// signal, renice or limit it. Without root there is no other user to be.
void become_clerk(char *user, enum if_unknown what) {
    if (!rootless) {
        take_clerks_uid();
        syscall(SYS_setfsgid, sandbox.uid);
        syscall(SYS_setfsuid, sandbox.uid);
    }
    keep_only(in_container() ? become_containers_clerk(user, what) : 0);
    sandbox_decides = true;
}

// A broker follows no path of the sandbox's, and stays outside a container's user namespace. Only its clerks use CAP_SYS_ADMIN, to enter that.
static uint32_t brokers_capabilities(void) {
    return 1u << CAP_SYS_PTRACE | 1u << CAP_DAC_OVERRIDE | 1u << CAP_KILL | 1u << CAP_NET_RAW | (in_container() ? 1u << CAP_SYS_ADMIN : 0);
}

void become_bystander(void) {
    take_clerks_uid();
    keep_only(0);
}

void become_broker(void) {
    if (!rootless) take_clerks_uid();
    keep_only(brokers_capabilities());
}

void use_capabilities(uint32_t effective) { set_capabilities(effective, brokers_capabilities()); }

bool become_callers_clerk(int root, const struct account *caller, uint32_t capabilities) {
    use_capabilities(1u << CAP_SYS_ADMIN);
    enter_users(sandbox.clerk_users);
    if (fchdir(root) < 0 || chroot(".") < 0) return false;
    take_account(caller);
    keep_only(capabilities & OVER_FILES);
    return true;
}
