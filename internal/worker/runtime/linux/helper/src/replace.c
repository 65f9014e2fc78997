// Writing a file into a live sandbox, so that a write which fails leaves the file that was there. The content goes
// into a draft beside it, which is then renamed. Where a rename would change more than the content, or there is no
// room for both, the file is overwritten once its room is reserved. The caller has already given up its privileges.
#include "helper.h"
#include <limits.h>
#include <linux/magic.h>
#include <linux/mman.h>
#include <linux/openat2.h>
#include <stdatomic.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/vfs.h>
#include <sys/xattr.h>

// A draft has a name from the start, since overlayfs has O_TMPFILE only from Linux 6.10.
static char draft_name[64];

// Shared by the writer and its visitor. Either the writer begins to change the file in place, or it is given up, but not both.
static atomic_bool *is_decided;

bool give_up_write(void) { return !atomic_exchange(is_decided, true); }

static void begin_overwriting(void) {
    static bool has_begun;
    if (has_begun) return;
    if (atomic_exchange(is_decided, true)) _exit(1);
    has_begun = true;
    send_frame(FRAME_FILE, 0, NULL, 0);
}

void prepare_for_write(void) {
    is_decided = mmap(NULL, sizeof *is_decided, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    if (is_decided == MAP_FAILED) fail("map memory");
    snprintf(draft_name, sizeof draft_name, ".swarmbox-write-%d-%llx", getpid(), (long long)now_us(CLOCK_REALTIME));
}

// Where a path leads, after its links. The file need not exist.
struct place {
    int directory;
    char name[PATH_MAX];
};

static bool find_place(const char *path, struct place *place) {
    enum { MAX_LINKS = 40 }; // as in the kernel
    struct open_how how = {.flags = O_PATH | O_DIRECTORY | O_CLOEXEC, .resolve = RESOLVE_NO_MAGICLINKS};
    char rest[PATH_MAX];
    snprintf(rest, sizeof rest, "%s", from_working_dir(path));
    place->directory = AT_FDCWD;
    for (int links = 0; links <= MAX_LINKS; links++) {
        char *name = basename(rest);
        strcpy(place->name, name);
        *name = '\0';
        place->directory = syscall(SYS_openat2, place->directory, *rest ? rest : ".", &how, sizeof how);
        if (place->directory < 0) return false;
        ssize_t size = readlinkat(place->directory, place->name, rest, sizeof rest - 1);
        if (size < 0) return errno == EINVAL || errno == ENOENT;
        rest[size] = '\0';
    }
    errno = ELOOP;
    return false;
}

static void unlink_draft(struct place *place) {
    int error = errno;
    unlinkat(place->directory, draft_name, 0);
    errno = error;
}

void remove_draft(struct request *request) {
    struct place place;
    if (find_place(take_string(request), &place)) unlink_draft(&place);
}

// A filesystem such as /proc has no size.
static bool has_room(int fd, int64_t bytes) {
    struct statfs space;
    return fstatfs(fd, &space) < 0 || space.f_blocks == 0 || bytes <= (int64_t)(space.f_bavail * space.f_bsize);
}

// Files of a tmpfs take the sandbox's memory, which its programs may need.
static bool has_room_for_both(int draft, size_t old_size, size_t size) {
    enum { METADATA_FRACTION = 256, SPARE_MEMORY_BYTES = 256 << 10 };
    struct statfs filesystem;
    bool is_in_memory = fstatfs(draft, &filesystem) == 0 && filesystem.f_type == TMPFS_MAGIC;
    return !(is_in_memory && MIN(old_size, size) > SPARE_MEMORY_BYTES) && has_room(draft, size + size / METADATA_FRACTION);
}

static bool copy_attributes(int from, int to) {
    static char names[XATTR_LIST_MAX] SELDOM_USED, value[XATTR_SIZE_MAX] SELDOM_USED;
    fremovexattr(to, "system.posix_acl_access"); // which it may have from its directory
    ssize_t size = flistxattr(from, names, sizeof names);
    if (size < 0) return errno == ENOTSUP;
    for (char *name = names; name < names + size; name += strlen(name) + 1) {
        if (!strcmp(name, "security.capability")) continue; // which a write removes
        ssize_t length = fgetxattr(from, name, value, sizeof value);
        if (length < 0 || fsetxattr(to, name, value, length, 0) < 0) return false;
    }
    return true;
}

// Makes the draft like the old file in all but its content, or returns false.
static bool take_after(int draft, int old, size_t size) {
    struct statx file;
    return statx(old, "", AT_EMPTY_PATH, STATX_BASIC_STATS, &file) == 0 && file.stx_nlink <= 1 &&
           !(file.stx_attributes & STATX_ATTR_MOUNT_ROOT) && has_room_for_both(draft, file.stx_size, size) &&
           fchown(draft, file.stx_uid, file.stx_gid) == 0 && copy_attributes(old, draft) &&
           fchmod(draft, file.stx_mode & ALLPERMS) == 0;
}

// What has been written is kept mapped, so that it counts as this process's. If the sandbox has no
// memory for the file, the kernel then kills the writer sooner than a smaller program.
static bool receive_content(int fd, int source, size_t size) {
    char chunk[PIPE_BYTES], *mapped = mmap(NULL, size, PROT_READ, MAP_SHARED, fd, 0);
    for (size_t done = 0; done < size;) {
        errno = EPIPE; // if the worker has given up
        ssize_t got = recv(source, chunk, sizeof chunk, MSG_WAITALL);
        if (got <= 0 || !write_all(fd, chunk, got)) return false;
        if (mapped != MAP_FAILED) madvise(mapped + done, got, MADV_POPULATE_READ);
        done += got;
    }
    if (mapped != MAP_FAILED) munmap(mapped, size); // a file that is open for writing cannot be run
    return true;
}

// What a write asks for beside its content. It is done first, since it may be refused.
struct permissions {
    bool executable, are_given;
    mode_t mode;
    uid_t uid;
    gid_t gid;
};

static bool set_permissions(int fd, const struct permissions *wanted) {
    if (wanted->are_given && (fchown(fd, wanted->uid, wanted->gid) < 0 || fchmod(fd, wanted->mode) < 0)) return false;
    return !wanted->executable || make_executable(fd);
}

// Returns false, having taken no content, if no draft can stand in for the old file. That is -1 if there is none.
static bool write_by_rename(const char *path, int old, const struct permissions *wanted, int source, size_t size) {
    struct place place;
    if (!find_place(path, &place)) return false;
    int draft = openat(place.directory, draft_name, O_RDWR | O_CREAT | O_EXCL | O_CLOEXEC, old < 0 ? 0644 : 0600);
    if (draft < 0) return false;
    if (old >= 0 && !take_after(draft, old, size)) {
        unlink_draft(&place);
        return false;
    }
    if (!set_permissions(draft, wanted) || !receive_content(draft, source, size) || close(draft) < 0 ||
        renameat(place.directory, draft_name, place.directory, place.name) < 0) {
        unlink_draft(&place);
        fail(path);
    }
    return true;
}

static void reserve(int fd, const struct stat *file, int64_t size, const char *path) {
    if (!has_room(fd, size - file->st_blocks * S_BLKSIZE)) {
        errno = ENOSPC;
        fail(path);
    }
    if (size == 0 || fallocate(fd, FALLOC_FL_KEEP_SIZE, 0, size) == 0 || errno == EOPNOTSUPP) return;
    int error = errno;
    must(ftruncate(fd, lseek(fd, 0, SEEK_END)), path); // frees the part that was reserved
    errno = error;
    fail(path);
}

// The worker has all of the content, so after the reservation only a kill or a bad disk can tear the file.
static void overwrite(const char *path, int old, const struct permissions *wanted, int source, size_t size) {
    struct stat file;
    int fd = open_regular_file(path, O_RDWR, 0, &file);
    if (fd < 0 && errno == ENOSPC && has_room(old, size)) { // it is an image's file, and only its old content does not fit the disk
        begin_overwriting();
        fd = open_regular_file(path, O_RDWR | O_TRUNC, 0, &file);
    }
    must(fd, path);
    reserve(fd, &file, size, path);
    if (!set_permissions(fd, wanted)) fail(path);
    begin_overwriting();
    if (!receive_content(fd, source, size)) fail(path);
    must(ftruncate(fd, size), path);
}

void replace_file(struct request *request, int source) {
    char *path = take_string(request);
    struct permissions wanted = {.executable = take_number(request)};
    size_t size = take_number(request);
    if ((wanted.are_given = take_number(request))) {
        wanted.mode = take_number(request) & ACCESSPERMS;
        wanted.uid = own_id(take_number(request));
        wanted.gid = own_id(take_number(request));
    }
    // Only memory limits a lean sandbox's files, and the kernel would kill its programs before it refused this one.
    errno = ENOSPC;
    if (has_shared_scratch() && (int64_t)size > sandbox.scratch_bytes) fail(path);
    make_parents(from_working_dir(path));
    // Opening an image's file for writing would copy all of it to the sandbox's disk.
    int old = open_regular_file(path, O_RDONLY, 0, &(struct stat){0});
    if (old < 0 && errno != ENOENT) fail(path);
    if (old >= 0) must(syscall(SYS_faccessat2, old, "", W_OK, AT_EMPTY_PATH | AT_EACCESS), path);
    if (write_by_rename(path, old, &wanted, source, size)) return;
    if (old < 0 || only_host_causes(errno)) fail(path);
    overwrite(path, old, &wanted, source, size);
}
