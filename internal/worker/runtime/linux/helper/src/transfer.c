// sendfile, splice and vmsplice put pages in pipes and sockets without copying them. Left to the kernel, those can be new pages
// that no cgroup is charged for, from a device or /proc. Or they are cached pages that a neighbour is charged for, which
// then cannot be evicted. So only the sandbox's own pages go by reference, and all others are copied into its memory.
#include "broker.h"
#include <sys/sendfile.h>
#include <sys/socket.h>
#include <sys/statvfs.h>

struct timespec sandbox_began;

// To copy a file of this size takes less time than to open it again.
enum { COPIED_FILE_BYTES = 16 << 10 };

// One end of a transfer.
struct end {
    int fd;
    struct statx file;
    uint64_t offset_address; // in the caller, or 0 if the descriptor's own position is meant
    off_t offset;
};

struct transfer {
    struct call *call;
    struct end from, to;
    size_t size;
    unsigned flags;
    int signal;   // which the kernel would send the caller with its error, or 0
    int stage[2]; // a pipe of ours, from which the kernel takes what the destination has room for
    int reopened; // the source
    char *buffer; // of PIPE_BYTES
};

static bool is(struct end *end, mode_t type) { return (end->file.stx_mode & S_IFMT) == type; }
static off_t *offset_of(struct end *end) { return end->offset_address ? &end->offset : NULL; }
static off_t position_of(struct end *end) { return end->offset_address ? end->offset : lseek(end->fd, 0, SEEK_CUR); }
static size_t offset_bytes(struct call *call) { return call->kind == SENDFILE_32 ? sizeof(int32_t) : sizeof(off_t); }

static long refuse(int error) {
    errno = error;
    return -1;
}

static bool open_end(struct call *call, struct end *end, int fd, uint64_t offset_address) {
    end->offset_address = offset_address;
    if (offset_address && !read_caller(call, offset_address, &end->offset, offset_bytes(call))) return false;
    end->fd = borrow_fd(call, fd);
    return end->fd >= 0 && statx(end->fd, "", AT_EMPTY_PATH, STATX_TYPE | STATX_SIZE | STATX_BTIME, &end->file) == 0;
}

// Only the sandbox makes files where it can write. A file of an image, which others read too, is older or has no such date.
static bool is_sandboxs_own(struct end *end) {
    struct statx_timestamp born = end->file.stx_btime;
    bool is_new = born.tv_sec > sandbox_began.tv_sec || (born.tv_sec == sandbox_began.tv_sec && born.tv_nsec >= sandbox_began.tv_nsec);
    struct statvfs mount;
    return is(end, S_IFREG) && end->file.stx_mask & STATX_BTIME && is_new && fstatvfs(end->fd, &mount) == 0 && !(mount.f_flag & ST_RDONLY);
}

// Returns a descriptor from which the kernel may take pages, or -1 if they are to be copied. The caller's own would not do: it could
// set O_DIRECT meanwhile, and the kernel would then make uncharged pages. An open would break the caller's lease.
static int reopen_for_reference(struct end *end) {
    if (end->file.stx_size <= COPIED_FILE_BYTES || !is_sandboxs_own(end)) return -1;
    int mode = fcntl(end->fd, F_GETFL);
    if (mode & O_PATH || (mode & O_ACCMODE) == O_WRONLY || (mode & O_ACCMODE) == O_ACCMODE || fcntl(end->fd, F_GETLEASE) == F_WRLCK) return -1;
    char path[32];
    snprintf(path, sizeof path, "self/fd/%d", end->fd);
    use_capabilities(1u << CAP_DAC_OVERRIDE);
    int fd = openat(PROC_FD, path, O_RDONLY | O_NONBLOCK | O_CLOEXEC);
    use_capabilities(0);
    return fd;
}

// Returns how much of the buffer the destination has taken. Only a splice can be told not to wait for a pipe.
static ssize_t deliver(struct transfer *t, ssize_t size) {
    if (size <= 0) return size;
    if (is(&t->to, S_IFSOCK)) return write(t->to.fd, t->buffer, size);
    if (t->stage[0] < 0 && (pipe2(t->stage, O_CLOEXEC) < 0 || fcntl(t->stage[1], F_SETFL, O_NONBLOCK) < 0)) return -1;
    ssize_t staged = write(t->stage[1], t->buffer, size);
    return staged <= 0 ? staged : splice(t->stage[0], NULL, t->to.fd, NULL, staged, t->flags);
}

// We hear of a caller's death only at the next look. What has come since then is for another reader.
static ssize_t unless_killed(struct transfer *t, ssize_t peeked) { return peeked <= 0 || caller_waits(t->call) ? peeked : refuse(EINTR); }

// Bytes leave the socket only once the pipe has taken them.
static long copy_from_socket(struct transfer *t) {
    if (t->from.offset_address || !is(&t->to, S_IFIFO)) return refuse(EINVAL);
    ssize_t peeked = unless_killed(t, recv(t->from.fd, t->buffer, MIN(t->size, PIPE_BYTES), MSG_PEEK));
    ssize_t moved = deliver(t, peeked);
    if (moved > 0) recv(t->from.fd, t->buffer, moved, MSG_DONTWAIT);
    return moved;
}

static long copy_pages(struct transfer *t, off_t start) {
    size_t done = 0;
    ssize_t got, moved;
    do {
        got = pread(t->from.fd, t->buffer, MIN(t->size - done, PIPE_BYTES), start + done);
        moved = deliver(t, got);
        done += MAX(moved, 0);
        if (is(&t->to, S_IFIFO)) t->flags |= SPLICE_F_NONBLOCK; // a pipe is waited for only until it takes something
    } while (moved > 0 && moved == got && done < t->size && !t->call->interruption);
    return done > 0 ? (long)done : moved;
}

static long copy_from_file(struct transfer *t) {
    off_t start = position_of(&t->from), at = start;
    if (start < 0 || !(is(&t->from, S_IFREG) || is(&t->from, S_IFCHR))) return refuse(EINVAL); // such as a terminal
    long moved = 0;
    if ((t->reopened = reopen_for_reference(&t->from)) >= 0)
        moved = is(&t->to, S_IFIFO) ? splice(t->reopened, &at, t->to.fd, NULL, t->size, t->flags) : sendfile(t->to.fd, t->reopened, &at, t->size);
    if (t->reopened < 0 || (moved < 0 && errno == EINVAL)) moved = copy_pages(t, start);
    if (moved <= 0) return moved;
    t->from.offset = start + moved;
    if (!t->from.offset_address) lseek(t->from.fd, t->from.offset, SEEK_SET);
    return moved;
}

// A short count is a right answer, so this takes no more than a usual pipe holds.
static long copy_from_memory(struct transfer *t) {
    struct call *call = t->call;
    size_t word = call->abi->pointer_bytes, gathered = 0;
    if (!is(&t->to, S_IFIFO)) return refuse(EBADF);
    if (call->args[2] > UIO_MAXIOV) return refuse(EINVAL);
    for (uint64_t part = 0, at = call->args[1]; part < call->args[2] && gathered < PIPE_BYTES; part++, at += 2 * word) {
        uint64_t base = 0, size = 0;
        if (!read_caller(call, at, &base, word) || !read_caller(call, at + word, &size, word)) return -1;
        size = MIN(size, PIPE_BYTES - gathered);
        if (!read_caller(call, base, t->buffer + gathered, size)) return -1;
        gathered += size;
    }
    return deliver(t, gathered);
}

// Waits for a pipe's next byte as the caller's splice would, and leaves it there. Returns 0 at the pipe's end.
static long peek_at_pipe(struct transfer *t) {
    struct pollfd pipe = {t->from.fd, POLLIN, 0};
    if (poll(&pipe, 1, 0) > 0 && pipe.revents & POLLIN) return unless_killed(t, 1);
    bool must_not_wait = is(&t->to, S_IFIFO) && fcntl(t->to.fd, F_GETFL) & O_NONBLOCK;
    if (pipe2(t->stage, O_CLOEXEC) < 0) return -1;
    return unless_killed(t, tee(t->from.fd, t->stage[1], 1, t->flags | (must_not_wait ? SPLICE_F_NONBLOCK : 0)));
}

// A file that is at its limit is an error only if there is something to write.
static long refuse_to_grow(struct transfer *t) {
    long has_more = is(&t->from, S_IFIFO) ?: pread(t->from.fd, t->buffer, 1, position_of(&t->from));
    if (has_more <= 0) return has_more;
    t->signal = SIGXFSZ;
    return refuse(EFBIG);
}

static bool is_at_its_end(struct transfer *t) {
    uint64_t size = t->from.file.stx_size;
    off_t at = position_of(&t->from);
    return is(&t->from, S_IFREG) && size > 0 && at >= 0 && (uint64_t)at >= size && pread(t->from.fd, t->buffer, 1, at) == 0;
}

static long move_bytes(struct transfer *t) {
    bool is_splice = t->call->kind == SPLICE, from_pipe = is(&t->from, S_IFIFO), to_pipe = is(&t->to, S_IFIFO);
    if (from_pipe && !is_splice) return refuse(EINVAL);
    if (from_pipe && t->size > 0 && !t->from.offset_address) {
        long has_more = peek_at_pipe(t);
        if (has_more <= 0) return has_more;
    }
    if (is(&t->to, S_IFREG) && is_at_its_end(t)) t->size = 0; // as in the last call of each copy, which then needs no limit
    if (is(&t->to, S_IFREG) && t->size > 0) { // the kernel would go by our RLIMIT_FSIZE, and not the caller's
        uint64_t limit, position = MAX(position_of(&t->to), 0);
        if (!read_file_size_limit(t->call, &limit)) return -1;
        if (position >= limit) return refuse_to_grow(t);
        t->size = MIN(t->size, limit - position);
    }
    // What is in a pipe is charged already, and any other destination keeps no page.
    if (is_splice && (from_pipe || !to_pipe))
        return splice(t->from.fd, offset_of(&t->from), t->to.fd, offset_of(&t->to), t->size, t->flags);
    if (t->call->kind != VMSPLICE && !to_pipe && !is(&t->to, S_IFSOCK))
        return sendfile(t->to.fd, t->from.fd, offset_of(&t->from), t->size);

    if (t->to.offset_address) return refuse(ESPIPE);
    if (t->call->kind == VMSPLICE) return copy_from_memory(t);
    if (t->size == 0) return 0;
    return is(&t->from, S_IFSOCK) ? copy_from_socket(t) : copy_from_file(t);
}

static bool open_ends(struct transfer *t) {
    struct call *call = t->call;
    uint64_t *args = call->args;
    if (call->kind == VMSPLICE) {
        t->flags = args[3];
        return open_end(call, &t->to, args[0], 0);
    }
    if (call->kind == SPLICE) {
        t->size = args[4];
        t->flags = args[5];
        return open_end(call, &t->from, args[0], args[1]) && open_end(call, &t->to, args[2], args[3]);
    }
    t->size = args[3];
    return open_end(call, &t->to, args[0], 0) && open_end(call, &t->from, args[1], args[2]);
}

static bool return_offset(struct call *call, struct end *end) {
    return !end->offset_address || write_caller(call, end->offset_address, &end->offset, offset_bytes(call));
}

long serve_transfer(struct call *call) {
    char buffer[PIPE_BYTES];
    struct transfer t = {.call = call, .buffer = buffer, .from.fd = -1, .to.fd = -1, .stage = {-1, -1}, .reopened = -1};
    long moved = -1;
    if (open_ends(&t)) {
        t.size = MIN(t.size, INT32_MAX & -getpagesize()); // as the kernel does
        use_capabilities(0);
        moved = move_bytes(&t);
    }
    if (moved > 0 && !(return_offset(call, &t.from) && return_offset(call, &t.to))) moved = -1;
    int error = errno, fds[] = {t.from.fd, t.to.fd, t.stage[0], t.stage[1], t.reopened};
    for (size_t i = 0; i < COUNT(fds); i++)
        if (fds[i] >= 0) close(fds[i]);
    if (moved < 0 && error == EPIPE) t.signal = SIGPIPE;
    if (t.signal) {
        use_capabilities(OVER_CALLERS);
        syscall(SYS_pidfd_send_signal, call->pidfd, t.signal, NULL, 0);
    }
    errno = error;
    return moved;
}
