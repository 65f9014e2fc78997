// An init may stay for the next sandbox of the same run, with its namespaces and mounts, so that the start takes
// none of the host's locks on those. It stays only if it can show that the last sandbox has left nothing in them, and
// otherwise exits, which destroys them. ../../kept.go is the other side. See journal/kept-inits.md.
#include "helper.h"
#include <linux/mount.h>
#include <malloc.h>
#include <sys/inotify.h>
#include <sys/xattr.h>

// Parked threads have pids that few programs reach, and that the lowest usual kernel.pid_max allows.
#define PID_BEFORE_PARKED "32000"
// Where a mount waits while we reach what lies under it.
#define ASIDE "/dev/pts"
enum { KEPT_HEAP_BYTES = 512 << 10 };

static const char *const scratch_dirs[] = {WORK_DIR, "/dev/shm", "/tmp"};
static int scratch_events; // an inotify instance
static bool is_covered;

// A file with no name, from O_TMPFILE, shows only when it is opened or closed. And a directory's flags and hints are set through a descriptor.
static bool watch_scratch(void) {
    for (size_t i = 0; i < COUNT(scratch_dirs); i++)
        if (inotify_add_watch(scratch_events, scratch_dirs[i], IN_CREATE | IN_OPEN | IN_CLOSE | IN_ONESHOT) < 0) return false;
    return true;
}

// The kernel allows each user only 128 instances, so this one counts as the sandbox's.
void prepare_to_stay(void) {
    must(syscall(SYS_setresuid, -1, sandbox.uid, -1), "setresuid");
    scratch_events = inotify_init1(IN_CLOEXEC | IN_NONBLOCK);
    must(syscall(SYS_setresuid, -1, 0, -1), "setresuid");
    sandbox.may_stay = watch_scratch();
}

static bool take_scratch_events(void) {
    char events[4096];
    return read(scratch_events, events, sizeof events) > 0;
}

// The sandbox owns this directory, and only root can change the other two. Their times are set anew at each start.
static bool work_dir_is_as_new(void) {
    struct stat status;
    return stat(WORK_DIR, &status) == 0 && status.st_mode == (S_IFDIR | 0755) && listxattr(WORK_DIR, NULL, 0) == 0;
}

// Emptying it would leave its count of inodes, and take a walk whose length the sandbox decides.
static bool replace_scratch(void) {
    if (chdir("/") < 0) return false;
    // Each unmount waits for every CPU. So the three binds are first gathered under their filesystem's own mount, which one of them covers.
    const char *moves[][2] = {{"/tmp", ASIDE}, {ASIDE, "/tmp/tmp"}, {WORK_DIR, "/tmp/work"}, {"/dev/shm", "/tmp/shm"}};
    for (size_t i = 0; i < COUNT(moves); i++)
        if (mount_on(moves[i][1], moves[i][0], NULL, MS_MOVE, NULL) < 0) return false;
    if (syscall(SYS_umount2, "/tmp", UMOUNT_DETACH) < 0) return false;
    mount_private_directories();
    while (take_scratch_events()) continue;
    return watch_scratch();
}

// A file of /proc has the time of its first look-up, for as long as its name is cached. A remount drops those.
static bool forget_proc_names(void) { return mount_on("/proc", NULL, NULL, MS_REMOUNT | PROC_FLAGS, NULL) == 0; }

bool clear_for_next(void) {
    open_empty_stdin(); // the old one has the flags and locks that the sandbox gave it
    return has_had_no_broker() && forget_proc_names() && ((!take_scratch_events() && work_dir_is_as_new()) || replace_scratch());
}

static void set_last_pid(int setting, const char *pid) { must(pwrite(setting, pid, strlen(pid), 0), "set the next pid"); }

// The files are in the root, under /proc: see coverInit in ../../kept.go.
void cover_init(int last_pid) {
    if (is_covered) return;
    is_covered = true;
    mallopt(M_TRIM_THRESHOLD, KEPT_HEAP_BYTES);
    open_network_counters();
    set_last_pid(last_pid, PID_BEFORE_PARKED);
    must(mount_on(ASIDE, "/proc", NULL, MS_MOVE, NULL), "move /proc");
    must(mount_on(ASIDE "/1", "/proc/1", NULL, MS_BIND, NULL), "cover the init");
    for (enum parked_thread which = 0; which < PARKED_THREADS; which++) {
        char path[32];
        snprintf(path, sizeof path, ASIDE "/%d", park_thread(which));
        must(mount_on(path, "/proc/1", NULL, MS_BIND, NULL), "cover a thread");
    }
    must(mount_on("/proc", ASIDE, NULL, MS_MOVE, NULL), "move /proc");
}

bool stay(struct request *request, int locks[2]) {
    send_frame(FRAME_STAYS, 0, NULL, 0);
    free(request->buffer);
    if (!receive_next_request(request, -1) || !refresh_view()) return false;
    for (int i = 0; i < 2; i++) locks[i] = take_fd(request);
    int last_pid = take_fd(request);
    cover_init(last_pid);
    set_last_pid(last_pid, "1");
    close(last_pid);

    sandbox.max_processes = take_number(request);
    int64_t scratch_bytes = take_number(request);
    sandbox.cpu_millis = take_number(request);
    if (scratch_bytes != sandbox.scratch_bytes) {
        sandbox.scratch_bytes = scratch_bytes;
        mount_scratch("/tmp", MS_NODEV | MS_REMOUNT);
    }
    for (size_t i = 0; i < COUNT(scratch_dirs); i++) must(utimensat(AT_FDCWD, scratch_dirs[i], NULL, 0), scratch_dirs[i]);
    return true;
}
