// How a broker reaches the thread whose call it carries out.
#include "broker.h"
#include <sys/ioctl.h>

enum { PIDFD_OF_THREAD = O_EXCL }; // Linux 6.9
// Before the fields that we read comes a list of up to 65,536 groups.
enum { USUAL_STATUS_BYTES = 4096, MAX_STATUS_BYTES = 1 << 20 };

int open_in_proc(pid_t pid, const char *name, int mode) {
    char path[32];
    snprintf(path, sizeof path, "%d/%s", pid, name);
    return openat(PROC_FD, path, mode | O_CLOEXEC);
}

int open_status(pid_t pid) { return open_in_proc(pid, "status", O_RDONLY); }

struct status_text {
    char usual[USUAL_STATUS_BYTES], *large; // which is to be freed
};

// Returns what follows a label, or "". The label starts with a newline, which the kernel escapes in a process's name.
static char *find_in_status(int status, const char *label, struct status_text *room) {
    char *text = room->usual;
    ssize_t size = pread(status, text, USUAL_STATUS_BYTES - 1, 0);
    room->large = size == USUAL_STATUS_BYTES - 1 ? malloc(MAX_STATUS_BYTES) : NULL;
    if (room->large) size = pread(status, text = room->large, MAX_STATUS_BYTES - 1, 0);
    text[MAX(size, 0)] = '\0';
    char *at = strstr(text, label);
    return at ? at + strlen(label) : "";
}

uint64_t status_field(int status, const char *label, int base) {
    struct status_text room;
    char *text = find_in_status(status, label, &room);
    uint64_t value = *text ? strtoull(text, NULL, base) : 0;
    free(room.large);
    return value;
}

// The next line's label ends the list.
size_t status_ids(int status, const char *label, uid_t *into, size_t most) {
    struct status_text room;
    size_t count = 0;
    for (char *text = find_in_status(status, label, &room), *end; count < most; text = end, count++) {
        into[count] = strtoul(text, &end, 10);
        if (end == text) break;
    }
    free(room.large);
    return count;
}

// prlimit would need a capability that a broker has not.
bool read_file_size_limit(struct call *call, uint64_t *limit) {
    const char *label = "\nMax file size";
    char text[512] = "", *end;
    if (call->limits < 0 && (call->limits = open_in_proc(call->thread, "limits", O_RDONLY)) < 0) return false;
    char *at = pread(call->limits, text, sizeof text - 1, 0) > 0 ? strstr(text, label) : NULL;
    if (!at) return false;
    *limit = strtoull(at += strlen(label), &end, 10);
    if (end == at) *limit = UINT64_MAX; // "unlimited"
    return true;
}

bool caller_waits(struct call *call) { return ioctl(LISTENER_FD, SECCOMP_IOCTL_NOTIF_ID_VALID, &call->id) == 0; }

// If the caller still waits at the end, its pid cannot have passed to another process, such as a helper.
static bool open_memory(struct call *call) {
    close(call->memory);
    return (call->memory = open_in_proc(call->thread, "mem", O_RDWR)) >= 0 && caller_waits(call);
}

// A pid is not used again while its pidfd shows no exit. After an exec, the old memory reads as empty: see read_caller. It does not
// if another process shares that, as after vfork, so the call must also come from the same place.
static bool has_same_caller(struct call *call, struct call *last) {
    return last->can_be_kept && last->kind == call->kind && last->thread == call->thread && last->from_address == call->from_address &&
           poll(&(struct pollfd){last->pidfd, POLLIN, 0}, 1, 0) == 0;
}

// Opening these takes longer than a small transfer does.
bool open_caller(struct call *call, struct call *last) {
    bool is_same = has_same_caller(call, last);
    if (!is_same) close_caller(last);
    call->status = last->status, call->memory = last->memory, call->pidfd = last->pidfd, call->limits = last->limits;
    call->process = last->process;
    if ((call->can_be_kept = is_same)) return true;
    if ((call->status = open_status(call->thread)) < 0) return false;
    call->process = status_field(call->status, "\nTgid:", 10);
    call->pidfd = syscall(SYS_pidfd_open, call->thread, PIDFD_OF_THREAD);
    bool follows_thread = call->pidfd >= 0 || call->process == call->thread;
    if (call->pidfd < 0 && errno == EINVAL) call->pidfd = syscall(SYS_pidfd_open, call->process, 0);
    if (call->pidfd < 0 || !open_memory(call)) return false;
    call->can_be_kept = follows_thread && (call->kind == SENDFILE || call->kind == SENDFILE_32 || call->kind == SPLICE);
    return true;
}

void close_caller(struct call *call) {
    int fds[] = {call->status, call->memory, call->pidfd, call->limits};
    for (size_t i = 0; i < COUNT(fds); i++)
        if (fds[i] >= 0) close(fds[i]);
    *call = NO_CALL;
}

int borrow_fd(struct call *call, int fd) { return syscall(SYS_pidfd_getfd, call->pidfd, fd, 0); }

int give_fd(struct call *call, int fd, bool close_on_exec) {
    if (fd < 0) return -1;
    struct seccomp_notif_addfd gift = {.id = call->id, .srcfd = fd, .newfd_flags = close_on_exec ? O_CLOEXEC : 0};
    int theirs = TEMP_FAILURE_RETRY(ioctl(LISTENER_FD, SECCOMP_IOCTL_NOTIF_ADDFD, &gift));
    close(fd);
    return theirs;
}

static bool is_whole(ssize_t done, size_t size) {
    if (done != (ssize_t)size) errno = EFAULT;
    return done == (ssize_t)size;
}

bool read_caller(struct call *call, uint64_t address, void *into, size_t size) {
    ssize_t done = pread(call->memory, into, size, address);
    if (done == 0 && size > 0 && call->can_be_kept && open_memory(call)) done = pread(call->memory, into, size, address);
    return is_whole(done, size);
}

bool write_caller(struct call *call, uint64_t address, const void *from, size_t size) {
    return is_whole(pwrite(call->memory, from, size, address), size);
}
