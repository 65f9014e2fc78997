// Booting a guest: see guest.h. ../../guest.go is the other side, and package backend describes the root that is built here.
// The kernel's launcher is root in a user namespace of its own, has no right on the host, and is under the main filter.
#include "guest.h"
#include <linux/mount.h>
#include <linux/securebits.h>
#include <sys/resource.h>
#include <sys/sendfile.h>
#include <sys/socket.h>
#include <sys/sysmacros.h>

static uid_t launchers_uid; // on the host

static void add_directory(const char *path) {
    must(mkdir(path, 0755), path);
    must(chown(path, launchers_uid, launchers_uid), path);
}

static void add_helper(int helper, const char *path) {
    int copy = must(open(path, O_WRONLY | O_CREAT | O_CLOEXEC, 0755), path);
    for (off_t done = 0; must(sendfile(copy, helper, &done, INT32_MAX), path) > 0;) continue;
    close(copy);
}

static void enter_launchers_root(struct request *request) {
    int kernel = take_fd(request), helper = take_fd(request);
    must(unshare(CLONE_NEWNS), "make a mount namespace");
    int tree = must(syscall(SYS_open_tree, AT_FDCWD, "/", OPEN_TREE_CLONE | OPEN_TREE_CLOEXEC | AT_RECURSIVE), "copy the root");
    int root = make_scratch();
    must(fchdir(root), "enter the launcher's root");
    attach(root, "/");
    must(chroot("."), "enter the launcher's root");
    static const char *directories[] = {"/dev", "/guest", "/kernel", "/proc", GUESTS_SANDBOX, "/tmp"};
    for (size_t i = 0; i < COUNT(directories); i++) add_directory(directories[i]);
    must(mknod("/dev/null", S_IFCHR | 0666, makedev(1, 3)), "/dev/null");
    add_helper(helper, "/guest/helper");
    for (int64_t files = take_number(request); files > 0; files--) {
        const char *path = take_string(request);
        write_text(AT_FDCWD, path, take_string(request));
    }
    attach(tree, GUESTS_SANDBOX);
    attach(kernel, "/kernel");
    must(mount_on("/proc", "proc", "proc", MS_NOSUID | MS_NODEV | MS_NOEXEC, NULL), "mount /proc");
}

// A container's users are all there. Any other sandbox's one user keeps its number.
static int make_launchers_users(void) {
    char map[96];
    if (in_container())
        snprintf(map, sizeof map, "0 %u %d", launchers_uid, IDS_PER_CONTAINER);
    else
        snprintf(map, sizeof map, "0 %u 1\n%u %u 1", launchers_uid, sandbox.uid, sandbox.uid);
    // The kernel charges what a namespace's users have to whoever made it, as container.c explains.
    rlim_t processes = (rlim_t)sandbox.max_processes ?: RLIM_INFINITY;
    if (setrlimit(RLIMIT_NPROC, &(struct rlimit){processes, processes}) < 0 && errno != EPERM) fail("limit processes");
    must(prctl(PR_SET_SECUREBITS, SECBIT_NO_SETUID_FIXUP), "keep capabilities");
    must(setresuid(0, launchers_uid, 0), "setresuid");
    return make_user_namespace(map);
}

int make_user_namespace(const char *map) {
    pid_t maker = must(syscall(SYS_clone, CLONE_NEWUSER | SIGCHLD, 0, 0, 0, 0), "make a user namespace");
    while (maker == 0) pause();
    char path[64];
    for (const char *kind = "ug"; *kind; kind++) {
        snprintf(path, sizeof path, "/proc/%d/%cid_map", maker, *kind);
        write_text(AT_FDCWD, path, map);
    }
    snprintf(path, sizeof path, "/proc/%d/ns/user", maker);
    int users = must(open(path, O_RDONLY | O_CLOEXEC), path);
    kill(maker, SIGKILL);
    waitpid(maker, NULL, 0);
    return users;
}

static void run_launcher(struct request *request) {
    char **command = take_strings(request), **variables = take_strings(request);
    must(setsid(), "make a session"); // or the fence would take it for a helper
    must(unshare(CLONE_NEWCGROUP), "make a cgroup namespace");
    must(setns(sandbox.program_users, CLONE_NEWUSER), "enter the user namespace");
    must(setresgid(0, 0, 0), "setresgid");
    must(setresuid(0, 0, 0), "setresuid");
    sigset_t none;
    sigemptyset(&none);
    sigprocmask(SIG_SETMASK, &none, NULL);
    execve(command[0], command, variables);
    fail(command[0]);
}

// The worker bounds the wait, by hanging up.
static void await_agent(void) {
    struct pollfd events[] = {{door, POLLIN, 0}, {channel, POLLRDHUP, 0}, {lifeline, POLLIN, 0}};
    if (poll(events, COUNT(events), -1) <= 0 || !events[0].revents) _exit(1);
    char ready;
    if (read(door, &ready, 1) == 1) return;
    errno = 0;
    fail("boot the guest");
}

// The guest reaches its files by its own copies of our mounts, which one of its processes has in its root, beside the agent.
static void watch_guests_root(void) {
    DIR *processes = open_directory(sandbox.proc, ".");
    if (!processes) fail("/proc");
    for (pid_t pid; (pid = next_id(processes));) {
        char path[64];
        snprintf(path, sizeof path, "%d/root/helper", pid);
        if (pid == 1 || faccessat(sandbox.proc, path, F_OK, 0) < 0) continue;
        snprintf(path, sizeof path, "%d/root" GUESTS_SANDBOX, pid);
        int root = must(openat(sandbox.proc, path, O_PATH | O_DIRECTORY | O_CLOEXEC), "find the guest's root");
        watch_copy_of_root(root);
        close(root);
    }
    closedir(processes);
}

void boot_guest(struct request *request) {
    struct stat pids;
    must(fstatat(sandbox.proc, "self/ns/pid", &pids, 0), "find the pid namespace");
    // Neither the guest nor a clerk is to see the host's.
    must(syscall(SYS_umount2, "/proc", UMOUNT_DETACH), "remove /proc");
    if (syscall(SYS_umount2, "/sys", UMOUNT_DETACH) < 0 && errno != EINVAL) fail("remove /sys"); // a named root may have none mounted
    launchers_uid = take_number(request);
    struct ticket ticket = {.errand = SET_UP, .set_up = {in_container() ? 0 : sandbox.uid, take_number(request), in_container()}};
    int ends[2], log = take_fd(request);
    must(socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends), "make a socket");
    door = ends[0];
    if (must(fork(), "fork") == 0) {
        enter_launchers_root(request);
        sandbox.program_users = make_launchers_users();
        spawn(FORKED, (int[]){ends[1], log, log}, run_launcher, request);
        _exit(0);
    }
    while (request->fds_taken < MAX_PASSED_FDS && request->fds[request->fds_taken]) close(request->fds[request->fds_taken++]);
    close(ends[1]);
    close(log);
    const char *directory = in_container() ? sandbox.working_dir : WORK_DIR;
    send_ticket(ticket, (int[TICKET_FDS]){-1, -1, -1, -1, -1, -1}, directory, strlen(directory) + 1);
    await_agent();
    watch_guests_root();
    backend = &guest_backend;
    send_frame(FRAME_OK, pids.st_ino, NULL, 0);
}
