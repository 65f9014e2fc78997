// Opening and writing a sandbox's files. The caller has already given up its privileges.
#include "helper.h"
#include <linux/magic.h>
#include <linux/openat2.h>
#include <sys/vfs.h>

static bool in_working_dir;

// As in Docker, a container's root enters the working directory, so its user needs no right to those above it.
// No link is followed, or the user could have itself taken anywhere.
void enter_working_dir(void) {
    struct open_how how = {.flags = O_PATH | O_DIRECTORY | O_CLOEXEC, .resolve = RESOLVE_NO_SYMLINKS};
    int dir = syscall(SYS_openat2, AT_FDCWD, sandbox.working_dir, &how, sizeof how);
    in_working_dir = dir >= 0 && fchdir(dir) == 0;
    close(dir);
}

// Returns the end of the path, if that leads to the same place from the working directory.
char *from_working_dir(const char *path) {
    size_t length = in_working_dir ? strlen(sandbox.working_dir) : 0;
    if (length <= 1 || strncmp(path, sandbox.working_dir, length) || (path[length] && path[length] != '/'))
        return (char *)path;
    path += length + strspn(path + length, "/");
    return *path ? (char *)path : ".";
}

// EIO from here means a disk. A terminal that has not been unlocked would give it too. The sandbox can change
// where the path leads between the two calls, but not in step with them so many times.
static int open_path(const char *path, struct open_how *how) {
    enum { TRIES = 16 };
    for (int try = 0; try < TRIES; try++) {
        int fd = syscall(SYS_openat2, AT_FDCWD, path, how, sizeof *how);
        if (fd >= 0 || errno != EIO) return fd;
        struct stat status;
        if (stat(path, &status) == 0 && S_ISCHR(status.st_mode)) {
            errno = ENXIO;
            return -1;
        }
    }
    errno = EIO;
    return -1;
}

// Refuses what could block, such as a FIFO, and the links of /proc that lead to our own files.
int open_regular_file(const char *path, int flags, uint64_t resolve, struct stat *status) {
    struct open_how how = {.flags = flags | O_CLOEXEC | O_NONBLOCK | O_NOCTTY,
                           .mode = flags & O_CREAT ? 0644 : 0,
                           .resolve = resolve | RESOLVE_NO_MAGICLINKS};
    // The whole path comes first: from a relative one, RESOLVE_NO_XDEV follows no absolute link.
    int fd = open_path(path, &how);
    if (fd < 0 && (errno == EACCES || errno == EXDEV) && from_working_dir(path) != path)
        fd = open_path(from_working_dir(path), &how);
    if (fd < 0 || (fstat(fd, status) == 0 && S_ISREG(status->st_mode))) return fd;
    close(fd);
    errno = S_ISDIR(status->st_mode) ? EISDIR : ENXIO;
    return -1;
}

// EIO from here means a disk. A link to a process's memory in /proc would give it too.
ssize_t read_file(int fd, void *into, size_t size) {
    ssize_t got = read(fd, into, size);
    struct statfs filesystem;
    if (got < 0 && errno == EIO && fstatfs(fd, &filesystem) == 0 && filesystem.f_type == PROC_SUPER_MAGIC)
        errno = EFAULT;
    return got;
}

void make_parents(char *path) {
    for (char *slash = path; *slash && (slash = strchr(slash + 1, '/')); *slash = '/') {
        *slash = '\0';
        if (mkdir(path, 0755) < 0 && errno != EEXIST) fail(path);
    }
}

bool make_executable(int fd) {
    struct stat status;
    return fstat(fd, &status) == 0 && fchmod(fd, status.st_mode | 0111) == 0;
}

bool write_all(int fd, const char *content, size_t size) {
    for (ssize_t written; size > 0; content += written, size -= written)
        if ((written = write(fd, content, size)) < 0) return false;
    return true;
}

// This is for a sandbox that has yet to start, and will not if it fails.
void write_file(struct request *request) {
    char *path = take_string(request);
    make_parents(from_working_dir(path));
    int fd = must(open_regular_file(path, O_WRONLY | O_CREAT | O_TRUNC, 0, &(struct stat){0}), path);
    if (take_number(request) && !make_executable(fd)) fail(path);
    size_t size;
    const char *content = take_bytes(request, &size);
    if (!write_all(fd, content, size)) fail(path);
    close(fd);
}
