// A chown to a user or group that a container lacks. The kernel would refuse it, and so fail any tar that root runs on an
// archive from a larger system. The seal sends only those calls here, and they give the file to nobody.
// A broker follows no path of the sandbox's. So a child of it does, with the caller's rights and no others.
#include "broker.h"
#include <limits.h>

enum { FS_ID = 3, IDS_IN_STATUS }; // after the real, effective and saved ones

struct change {
    int root, start; // the caller's root, and its descriptor or working directory
    char path[PATH_MAX];
    uid_t owner, group;
    int flags;
    struct account caller;
    uint32_t capabilities;
    int error;
};

static bool read_path(struct call *call, uint64_t address, char path[PATH_MAX]) {
    ssize_t size = pread(call->memory, path, PATH_MAX, address); // which stops where the memory does
    errno = size == PATH_MAX ? ENAMETOOLONG : EFAULT;
    return size > 0 && memchr(path, '\0', size);
}

// Libraries use such a path for a descriptor that fchown does not take. In the child it would lead nowhere.
static bool names_descriptor(const char *path, int *fd) {
    int number;
    char more;
    if (sscanf(path, "/proc/self/fd/%9d%c", &number, &more) != 1) return false;
    *fd = number;
    return true;
}

static uid_t own_or_unchanged(uid_t id) { return id == (uid_t)-1 ? id : own_id(id); }

// Each form is read as fchownat's.
static bool read_arguments(struct call *call, struct change *change) {
    const uint64_t *args = call->args;
    int start = call->kind == FCHOWN || call->kind == FCHOWNAT ? (int)*args++ : AT_FDCWD;
    if (call->kind != FCHOWN && !read_path(call, *args++, change->path)) return false;
    change->owner = own_or_unchanged(args[0]);
    change->group = own_or_unchanged(args[1]);
    change->flags = call->kind == FCHOWNAT ? (int)args[2] : call->kind == LCHOWN ? AT_SYMLINK_NOFOLLOW : 0;
    if ((change->root = open_in_proc(call->thread, "root", O_PATH)) < 0) return false;
    bool is_descriptor = call->kind == FCHOWN || (!change->flags && names_descriptor(change->path, &start));
    if (is_descriptor) {
        change->path[0] = '\0';
        change->flags = AT_EMPTY_PATH;
    }
    bool has_descriptor = is_descriptor || (start != AT_FDCWD && change->path[0] != '/');
    change->start = has_descriptor ? borrow_fd(call, start) : open_in_proc(call->thread, "cwd", O_PATH);
    return change->start >= 0;
}

// The status has the host's numbers.
static bool read_rights(struct call *call, struct change *change) {
    struct account *caller = &change->caller;
    uid_t uids[IDS_IN_STATUS], gids[IDS_IN_STATUS];
    if (!(caller->groups = malloc(NGROUPS_MAX * sizeof *caller->groups))) return false;
    if (status_ids(call->status, "\nUid:", uids, IDS_IN_STATUS) < IDS_IN_STATUS || status_ids(call->status, "\nGid:", gids, IDS_IN_STATUS) < IDS_IN_STATUS)
        return false;
    caller->uid = own_id(uids[FS_ID] - sandbox.uid);
    caller->gid = own_id(gids[FS_ID] - sandbox.uid);
    caller->group_count = status_ids(call->status, "\nGroups:", caller->groups, NGROUPS_MAX);
    for (size_t i = 0; i < caller->group_count; i++) caller->groups[i] = own_id(caller->groups[i] - sandbox.uid);
    change->capabilities = status_field(call->status, "\nCapEff:", 16);
    return true;
}

// No path is followed while one of the broker's descriptors is open, since it could lead through /proc/self/fd.
// One that is absolute can lead through /proc/self/cwd.
static bool change_owner(struct change *change) {
    if (!*change->path) return fchownat(change->start, "", change->owner, change->group, change->flags) == 0;
    return (fchdir(change->start) == 0 || *change->path == '/') && syscall(SYS_close_range, 0, ~0U, 0) == 0 &&
           fchownat(AT_FDCWD, change->path, change->owner, change->group, change->flags) == 0;
}

// This borrows the broker's memory.
static int change_as_caller(void *argument) {
    struct change *change = argument;
    bool is_done = become_callers_clerk(change->root, &change->caller, change->capabilities) && change_owner(change);
    change->error = is_done ? 0 : errno;
    return 0;
}

long serve_chown(struct call *call) {
    struct change change = {.root = -1, .start = -1, .error = ENOMEM}; // if the child is killed
    // If the caller still waits, its pid was its own when its directories were opened.
    if (!(read_arguments(call, &change) && read_rights(call, &change) && caller_waits(call) && run_brokers_child(change_as_caller, &change)))
        change.error = errno;
    free(change.caller.groups);
    close(change.root);
    close(change.start);
    errno = change.error;
    return errno ? -1 : 0;
}
