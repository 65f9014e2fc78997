// What a container has as a service of a group: its own name, its peers' names, and volumes. ../../site.go is the other side.
// This runs in the container's root, before its program. The image has chosen the links on each path, and the group's other
// services may be changing the volumes, so every step is taken from a descriptor that has been looked at.
#include "helper.h"
#include <limits.h>
#include <linux/magic.h>
#include <linux/mount.h>
#include <linux/openat2.h>
#include <linux/securebits.h>
#include <sys/vfs.h>

enum { MAX_MOUNTS = 64 };
// The volumes' disk is attached here for as long as mounts are cloned from it. Terminals are mounted later.
#define DISK "/dev/pts"

static int find(int dir, const char *path, uint64_t resolve) {
    struct open_how how = {.flags = O_PATH | O_CLOEXEC, .resolve = resolve | RESOLVE_NO_MAGICLINKS};
    return syscall(SYS_openat2, dir, path, &how, sizeof how);
}

// The request has chosen the paths, so their failures are its own.
static int must_or_reject(int outcome, const char *path) {
    if (outcome < 0 && (errno == ENOMEM || errno == EMFILE)) fail(path);
    if (outcome < 0) reject(path);
    return outcome;
}

// Helpers trust /dev, /proc and /sys, so nothing is made in them or mounted on them.
static int refuse_special(int fd, const char *path) {
    struct statfs found;
    must(fstatfs(fd, &found), path);
    errno = EPERM;
    if (found.f_type != OVERLAYFS_SUPER_MAGIC && found.f_type != EXT4_SUPER_MAGIC) reject(path);
    return fd;
}

// Opens an absolute path, and first makes what is missing of it.
static int make_path(const char *path, mode_t kind) {
    int found = find(AT_FDCWD, path, 0);
    if (found >= 0 || errno != ENOENT) return must_or_reject(found, path);
    const char *name = strrchr(path, '/') + 1;
    char *above = strndup(path, MAX(name - path - 1, 1));
    int parent = refuse_special(make_path(above, S_IFDIR), path);
    int made = S_ISDIR(kind) ? mkdirat(parent, name, 0755) : mknodat(parent, name, S_IFREG | 0644, 0);
    if (errno != EEXIST) must_or_reject(made, path); // another service may have been quicker
    close(parent);
    free(above);
    return must_or_reject(find(AT_FDCWD, path, 0), path);
}

static void rewrite_file(int dir, const char *name, const char *text) {
    unlinkat(dir, name, 0);
    int file = must_or_reject(openat(dir, name, O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0644), name);
    must(write(file, text, strlen(text)), name);
    close(file);
}

static void mount_volumes(struct request *request, int64_t count) {
    int detached = take_fd(request), read_only[MAX_MOUNTS], read_only_count = 0;
    struct mount_attr owners = {.attr_set = MOUNT_ATTR_IDMAP, .userns_fd = sandbox.program_users};
    must(syscall(SYS_mount_setattr, detached, "", AT_EMPTY_PATH, &owners, sizeof owners), "map the volumes' owners");
    attach(detached, DISK);
    int disk = must(find(AT_FDCWD, DISK, 0), DISK), sources[MAX_MOUNTS];
    struct request again = *request;
    for (int64_t i = 0; i < count; i++) {
        const char *from = take_string(request), *to = take_string(request);
        take_number(request);
        int source = must_or_reject(find(disk, from, RESOLVE_BENEATH | RESOLVE_NO_SYMLINKS), to);
        sources[i] = must_or_reject(syscall(SYS_open_tree, source, "", AT_EMPTY_PATH | OPEN_TREE_CLONE | OPEN_TREE_CLOEXEC), to);
        close(source);
    }
    close(disk);
    must(syscall(SYS_umount2, DISK, UMOUNT_DETACH), DISK); // before any path of the image's could lead into it

    for (int64_t i = 0; i < count; i++) {
        take_string(&again);
        const char *to = take_string(&again);
        struct stat source;
        must(fstat(sources[i], &source), to);
        int target = refuse_special(make_path(to, source.st_mode), to);
        must_or_reject(syscall(SYS_move_mount, sources[i], "", target, "", MOVE_MOUNT_F_EMPTY_PATH | MOVE_MOUNT_T_EMPTY_PATH), to);
        close(target);
        if (take_number(&again))
            read_only[read_only_count++] = sources[i];
        else
            close(sources[i]);
    }
    // This comes last, since a later mount may need a place in an earlier one.
    for (int i = 0; i < read_only_count; i++) {
        must(syscall(SYS_mount_setattr, read_only[i], "", AT_EMPTY_PATH, &(struct mount_attr){.attr_set = MOUNT_ATTR_RDONLY}, sizeof owners),
             "make a volume read-only");
        close(read_only[i]);
    }
}

// What is made from now on has this owner.
static void make_files_as(uid_t id) {
    syscall(SYS_setfsgid, id);
    syscall(SYS_setfsuid, id);
}

void join_group(struct request *request) {
    const char *hostname = take_string(request);
    must(sethostname(hostname, strlen(hostname)), "sethostname");
    must(prctl(PR_SET_SECUREBITS, SECBIT_NO_SETUID_FIXUP), "keep capabilities");
    make_files_as(sandbox.uid);

    int etc = refuse_special(make_path("/etc", S_IFDIR), "/etc");
    rewrite_file(etc, "hostname", take_string(request));
    rewrite_file(etc, "hosts", take_string(request));
    close(etc);
    int64_t mounts = take_number(request);
    if (mounts > 0) mount_volumes(request, MIN(mounts, MAX_MOUNTS));
    const char *working_dir = take_string(request);
    if (*working_dir) close(make_path(working_dir, S_IFDIR));

    make_files_as(0);
    must(prctl(PR_SET_SECUREBITS, 0), "restore securebits");
}
