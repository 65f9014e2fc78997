// An init may serve one sandbox of a run after another, or of a tenant if they are lean, with the same namespaces.
// A start then copies no mounts and joins no cgroup. The init is made ready before its first, which therefore finds just what a later one does. It stays only if it can show that the last
// sandbox has left nothing, and otherwise exits. ../../kept.go is the other side. See journal/default-kept-inits.md.
#include "helper.h"
#include <linux/mount.h>
#include <malloc.h>
#include <sys/mman.h>
#include <sys/resource.h>

// Where a mount waits while we reach what lies under it.
#define ASIDE "/dev/pts"
enum { HEADROOM_BYTES = 768 << 10, LEAN_KEPT_BYTES = 8 << 10 };

static long peak_kib(void) {
    struct rusage usage;
    getrusage(RUSAGE_SELF, &usage);
    return usage.ru_maxrss;
}

static long fixed_peak_kib;

// A program inherits our peak of memory as the least that its own can be. So that is raised once, beyond what most
// requests and outputs take, and we do not stay after one that has moved it.
static void fix_peak(void) {
    mallopt(M_TRIM_THRESHOLD, HEADROOM_BYTES);
    munmap(mmap(NULL, HEADROOM_BYTES, PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_POPULATE, -1, 0), HEADROOM_BYTES);
    fixed_peak_kib = peak_kib();
}

static void set_last_pid(int setting, pid_t pid) {
    char text[16];
    must(pwrite(setting, text, snprintf(text, sizeof text, "%d", pid), 0), "set the next pid");
}

// The files are in the root, under /proc: see coverInit in ../../kept.go.
static void cover_init(void) {
    open_network_counters();
    must(mount_on(ASIDE, "/proc", NULL, MS_MOVE, NULL), "move /proc");
    must(mount_on(ASIDE "/1", "/proc/1", NULL, MS_BIND, NULL), "cover the init");
    for (enum parked_thread which = 0; which < PARKED_THREADS; which++) {
        char path[32];
        snprintf(path, sizeof path, ASIDE "/%d", park_thread(which));
        must(mount_on(path, "/proc/1", NULL, MS_BIND, NULL), "cover a thread");
    }
    must(mount_on("/proc", ASIDE, NULL, MS_MOVE, NULL), "move /proc");
}

void prepare_to_stay(struct request *request) {
    int last_pid = take_fd(request); // /proc/sys/kernel/ns_last_pid
    set_last_pid(last_pid, FIRST_PARKED_PID - 1);
    close(last_pid);
    if (lean)
        park_thread(LAUNCHER); // no /proc shows its threads, so the others come and go
    else
        cover_init();
    run_parked(LAUNCHER, settle_thread, request);
    await_parked(LAUNCHER);
    fix_peak();
    syscall(SYS_close_range, FIRST_LOCK_FD, LAST_LOCK_FD, 0);
    send_frame(FRAME_OK, 0, NULL, 0);
}

// Even a filesystem that nothing has touched would show when it was made.
static bool remove_scratch(void) {
    if (chdir("/") < 0) return false;
    // Each unmount waits for every CPU. So the three binds are first gathered under their filesystem's own mount, which one of them covers.
    const char *moves[][2] = {{"/tmp", ASIDE}, {ASIDE, "/tmp/tmp"}, {WORK_DIR, "/tmp/work"}, {"/dev/shm", "/tmp/shm"}};
    for (size_t i = 0; i < COUNT(moves); i++)
        if (mount_on(moves[i][1], moves[i][0], NULL, MS_MOVE, NULL) < 0) return false;
    return syscall(SYS_umount2, "/tmp", UMOUNT_DETACH) == 0;
}

bool clear_for_next(void) {
    if (!in_container()) open_empty_stdin(); // the old one has the flags and locks that the sandbox gave it
    if (peak_kib() > fixed_peak_kib || !has_had_no_broker()) return false;
    if (lean) return empty_shared_scratch();
    return network_is_unused() && (in_container() ? leave_container() : remove_scratch());
}

// A file of /proc has the time of its first look-up, for as long as its name is cached. A remount drops all but three names.
static void renew_proc(void) {
    const char *lasting[] = {".", "self", "thread-self"};
    must(mount_on("/proc", NULL, NULL, MS_REMOUNT | (PROC_FLAGS & ~MS_RDONLY), NULL), "renew /proc");
    for (size_t i = 0; i < COUNT(lasting); i++) must(utimensat(sandbox.proc, lasting[i], NULL, AT_SYMLINK_NOFOLLOW), "renew /proc");
    if (!in_container()) must(mount_on("/proc", NULL, NULL, MS_REMOUNT | PROC_FLAGS, NULL), "renew /proc");
}

bool stay(struct request *request, size_t output_bytes, int locks[2]) {
    send_frame(FRAME_STAYS, 0, NULL, 0);
    free(request->buffer);
    // A host has tens of thousands of lean inits, so each may keep only a little. Giving it back interrupts every CPU that has run it.
    if (lean && request->size + output_bytes > LEAN_KEPT_BYTES) malloc_trim(0);
    if (!receive_next_request(request, -1) || !refresh_view()) return false;
    for (int i = 0; i < 2; i++) locks[i] = take_fd(request);
    int last_pid = take_fd(request);
    set_last_pid(last_pid, 1);
    close(last_pid);

    sandbox.max_processes = take_number(request);
    sandbox.scratch_bytes = take_number(request);
    sandbox.cpu_millis = take_number(request);
    note_sandbox_began();
    if (lean) {
        renew_shared_scratch();
        return true;
    }
    renew_proc();
    if (!in_container()) mount_private_directories();
    return true;
}
