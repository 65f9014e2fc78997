// How a broker reaches the thread whose call it carries out.
#include "broker.h"
#include <sys/ioctl.h>

enum { PIDFD_OF_THREAD = O_EXCL }; // Linux 6.9
// Before the fields that we read comes a list of up to 65,536 groups.
enum { USUAL_STATUS_BYTES = 4096, MAX_STATUS_BYTES = 1 << 20 };

static int open_in_proc(pid_t pid, const char *name, int mode) {
    char path[32];
    snprintf(path, sizeof path, "%d/%s", pid, name);
    return openat(PROC_FD, path, mode | O_CLOEXEC);
}

int open_status(pid_t pid) { return open_in_proc(pid, "status", O_RDONLY); }

// The label starts with a newline, which the kernel escapes in a process's name.
uint64_t status_field(int status, const char *label, int base) {
    char usual[USUAL_STATUS_BYTES], *large = NULL, *text = usual;
    ssize_t size = pread(status, usual, sizeof usual - 1, 0);
    if (size == sizeof usual - 1 && (large = malloc(MAX_STATUS_BYTES))) size = pread(status, text = large, MAX_STATUS_BYTES - 1, 0);
    text[MAX(size, 0)] = '\0';
    const char *at = strstr(text, label);
    uint64_t value = at ? strtoull(at + strlen(label), NULL, base) : 0;
    free(large);
    return value;
}

// prlimit would need a capability that a broker has not.
bool read_file_size_limit(struct call *call, uint64_t *limit) {
    const char *label = "\nMax file size";
    char text[512] = "", *end;
    int limits = open_in_proc(call->thread, "limits", O_RDONLY);
    if (limits < 0) return false;
    char *at = read(limits, text, sizeof text - 1) > 0 ? strstr(text, label) : NULL;
    close(limits);
    if (!at) return false;
    *limit = strtoull(at += strlen(label), &end, 10);
    if (end == at) *limit = UINT64_MAX; // "unlimited"
    return true;
}

bool caller_waits(struct call *call) { return ioctl(LISTENER_FD, SECCOMP_IOCTL_NOTIF_ID_VALID, &call->id) == 0; }

// If the caller still waits at the end, its pid cannot have passed to another process, such as a helper.
bool open_caller(struct call *call) {
    call->memory = call->pidfd = -1;
    if ((call->status = open_status(call->thread)) < 0) return false;
    if ((call->memory = open_in_proc(call->thread, "mem", O_RDWR)) < 0) return false;
    call->process = status_field(call->status, "\nTgid:", 10);
    call->pidfd = syscall(SYS_pidfd_open, call->thread, PIDFD_OF_THREAD);
    if (call->pidfd < 0 && errno == EINVAL) call->pidfd = syscall(SYS_pidfd_open, call->process, 0);
    return call->pidfd >= 0 && caller_waits(call);
}

void close_caller(struct call *call) {
    close(call->status);
    close(call->memory);
    close(call->pidfd);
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
    return is_whole(pread(call->memory, into, size, address), size);
}

bool write_caller(struct call *call, uint64_t address, const void *from, size_t size) {
    return is_whole(pwrite(call->memory, from, size, address), size);
}
