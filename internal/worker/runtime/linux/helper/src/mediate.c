// The brokered calls that move no data.
#include "broker.h"
#include <linux/net.h>
#include <netinet/in.h>
#include <sys/epoll.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/statvfs.h>

enum { MAX_ICMP_SOCKETS = 16, MAX_OPTION_BYTES = 256, MAX_PIDS = 1 << 22 };

// A broker is under the main filter too, so the calls below are refused whatever a 64-bit program would be.

// No cgroup is charged for the packets that wait in one, and a disconnected one is in no list. So a sandbox may have only a few.
// An epoll counts them, since it forgets a socket exactly when the last process has closed it.
static bool admit_icmp_socket(int fd) {
    if (epoll_ctl(ICMP_SOCKETS_FD, EPOLL_CTL_ADD, fd, &(struct epoll_event){0}) < 0) return false;
    char text[4096], path[32];
    snprintf(path, sizeof path, "self/fdinfo/%d", ICMP_SOCKETS_FD);
    int info = openat(PROC_FD, path, O_RDONLY | O_CLOEXEC), count = 0;
    ssize_t size = read(info, text, sizeof text - 1);
    close(info);
    text[MAX(size, 0)] = '\0';
    for (char *line = text; (line = strstr(line, "\ntfd:")); line++) count++;
    return count > 0 && count <= MAX_ICMP_SOCKETS;
}

// A container's network namespace is not its own, so its CAP_NET_RAW means nothing to the kernel. Old pings need that.
static long make_socket(struct call *call, int family, int type, int protocol) {
    bool is_icmp = (family == AF_INET || family == AF_INET6) && (protocol == IPPROTO_ICMP || protocol == IPPROTO_ICMPV6);
    use_capabilities(is_icmp ? status_field(call->status, "\nCapEff:", 16) & 1u << CAP_NET_RAW : 0);
    int fd = socket(family, type, protocol);
    if (fd < 0 || !is_icmp || admit_icmp_socket(fd)) return give_fd(call, fd, type & SOCK_CLOEXEC);
    close(fd);
    errno = ENOBUFS;
    return -1;
}

long serve_socket(struct call *call) { return make_socket(call, call->args[0], call->args[1], call->args[2]); }

static long make_pair(struct call *call, int family, int type, int protocol, uint32_t address) {
    int ends[2];
    use_capabilities(0);
    if (socketpair(family, type, protocol, ends) < 0) return -1;
    for (int i = 0; i < 2; i++) ends[i] = give_fd(call, ends[i], type & SOCK_CLOEXEC);
    return ends[0] >= 0 && ends[1] >= 0 && write_caller(call, address, ends, sizeof ends) ? 0 : -1;
}

static long set_option(struct call *call, int their_fd, int level, int option, uint32_t address, uint32_t size) {
    union {
        char bytes[MAX_OPTION_BYTES];
        int32_t short_time[2];
        struct timeval time;
    } value = {0};
    size = MIN(size, sizeof value);
    if (!read_caller(call, address, &value, size)) return -1;
    if (level == SOL_SOCKET && (option == SO_RCVTIMEO || option == SO_SNDTIMEO) && size >= sizeof value.short_time) {
        value.time = (struct timeval){value.short_time[0], value.short_time[1]};
        size = sizeof value.time;
    }
    int fd = borrow_fd(call, their_fd);
    if (fd < 0) return -1;
    use_capabilities(0);
    long result = setsockopt(fd, level, option, &value, size);
    close(fd);
    return result;
}

// A 32-bit program keeps these calls' arguments in memory, where a filter cannot look.
long serve_socketcall(struct call *call) {
    uint32_t args[5], which = call->args[0];
    size_t count = which == SYS_SOCKET ? 3 : which == SYS_SOCKETPAIR ? 4 : 5;
    if (!read_caller(call, call->args[1], args, count * sizeof *args)) return -1;
    if (which == SYS_SOCKET) return make_socket(call, args[0], args[1], args[2]);
    if (which == SYS_SOCKETPAIR) return make_pair(call, args[0], args[1], args[2], args[3]);
    return set_option(call, args[0], args[1], args[2], args[3], args[4]);
}

// By pid, the processes for which PTRACE_O_TRACEEXIT has been asked. All of a sandbox's brokers share it.
static _Atomic bool *may_stop_at_exit;

void prepare_for_tracers(void) {
    if (may_stop_at_exit) return;
    may_stop_at_exit = mmap(NULL, MAX_PIDS, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
    if (may_stop_at_exit == MAP_FAILED) fail("prepare for a broker");
}

// With this option even a killed process stops until its tracer lets it go. Tracers in a ring would wait for each other for
// ever, and nothing could end their sandbox. Whoever would close a ring is traced already, or about to be, and is refused.
long serve_trace_exits(struct call *call) {
    int status = open_status(call->args[1]);
    pid_t tracee = status_field(status, "\nTgid:", 10);
    close(status);
    errno = ESRCH;
    if (tracee == 0) return -1;
    may_stop_at_exit[tracee] = true;
    errno = 0; // a status that cannot be read, for want of memory, says 0 too
    bool is_untraced = status_field(call->status, "\nTracerPid:", 10) == 0 && errno == 0;
    call->goes_to_kernel = is_untraced && call->process != 0 && !may_stop_at_exit[call->process];
    errno = EPERM;
    return call->goes_to_kernel ? 0 : -1;
}

// A sandbox with no overlay shares its root's inodes, so a lock there would make its result depend on its neighbours.
// An exclusive one always fails, as on a filesystem that has no locks. A shared one then need not be taken.
long serve_flock(struct call *call) {
    struct statvfs mount;
    int fd = borrow_fd(call, call->args[0]);
    if (fd < 0) return -1;
    call->goes_to_kernel = fstatvfs(fd, &mount) < 0 || !(mount.f_flag & ST_RDONLY);
    close(fd);
    errno = ENOLCK;
    return call->goes_to_kernel || !(call->args[1] & LOCK_EX) ? 0 : -1;
}
