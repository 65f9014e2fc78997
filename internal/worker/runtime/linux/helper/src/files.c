// Opening and writing a sandbox's files. The caller has already given up its privileges.
#include "helper.h"
#include <linux/magic.h>
#include <linux/mman.h>
#include <linux/openat2.h>
#include <sys/mman.h>
#include <sys/socket.h>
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

static void make_parents(char *path) {
    for (char *slash = path; *slash && (slash = strchr(slash + 1, '/')); *slash = '/') {
        *slash = '\0';
        if (mkdir(path, 0755) < 0 && errno != EEXIST) fail(path);
    }
}

static int create_file(char *path, int access, bool executable) {
    make_parents(from_working_dir(path));
    struct stat status;
    int fd = must(open_regular_file(path, access | O_CREAT | O_TRUNC, 0, &status), path);
    if (executable) must(fchmod(fd, status.st_mode | 0111), path);
    return fd;
}

static void write_all(int fd, const char *content, size_t size, const char *path) {
    for (size_t done = 0; done < size;) done += must(write(fd, content + done, size - done), path);
}

void write_file(struct request *request) {
    char *path = take_string(request);
    int fd = create_file(path, O_WRONLY, take_number(request));
    size_t size;
    const char *content = take_bytes(request, &size);
    write_all(fd, content, size, path);
    close(fd);
}

// What has been written is kept mapped, so that it counts as this process's. If the sandbox has no
// memory for the file, the kernel then kills the writer sooner than a smaller program.
void copy_to_file(struct request *request, int source) {
    char *path = take_string(request), chunk[PIPE_BYTES];
    int fd = create_file(path, O_RDWR, take_number(request));
    size_t size = take_number(request);
    char *mapped = mmap(NULL, size, PROT_READ, MAP_SHARED, fd, 0);
    for (size_t done = 0; done < size;) {
        ssize_t got = must(recv(source, chunk, sizeof chunk, MSG_WAITALL), path);
        if (got == 0) _exit(1); // the worker has given up
        write_all(fd, chunk, got, path);
        if (mapped != MAP_FAILED) madvise(mapped + done, got, MADV_POPULATE_READ);
        done += got;
    }
    close(fd);
}
