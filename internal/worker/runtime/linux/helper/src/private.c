// A private view of a read-only root. Locks and watches belong to an inode, so each sandbox gets inodes of its own,
// from overlays that have no upper layer. ../../rootfs/view.go writes the steps, and ../../rootfs/changes.go reads the events.
#include "helper.h"
#include <linux/mount.h>
#include <linux/securebits.h>
#include <sys/fanotify.h>

struct view_step {
    bool is_overlay, is_watched; // any other step is a bind
    char *source, *target;
};

static struct view {
    bool has_sys;
    int step_count;
    struct view_step *steps;
} *views; // for each root

enum { LONGEST_TICK_NS = 10 * 1000 * 1000 };

// An init's.
static struct {
    const struct view *view;
    int64_t made_ns;
    bool is_new; // we have just made all of it, so it has cached no names
} own;
static char *overlay_options;
static int opens = -1; // a fanotify group

// The kernel counts groups for each user, so this one is counted with the rest of what the worker's sandboxes use.
static void watch_opens(uid_t owner) {
    must(prctl(PR_SET_SECUREBITS, SECBIT_NO_SETUID_FIXUP), "keep capabilities");
    must(syscall(SYS_setresuid, -1, owner, -1), "setresuid");
    opens = must(fanotify_init(FAN_CLOEXEC | FAN_NONBLOCK | FAN_UNLIMITED_MARKS,
                               O_RDONLY | O_CLOEXEC | O_NONBLOCK),
                 "watch roots for changes, which needs fanotify");
    must(syscall(SYS_setresuid, -1, 0, -1), "setresuid");
    must(prctl(PR_SET_SECUREBITS, 0), "restore securebits");
    must(prctl(PR_SET_DUMPABLE, 1), "prctl");
}

// Returns false if the source has left the host since the worker began.
static bool follow(const struct view_step *step) {
    int result;
    if (step->is_overlay) { // the options name "." since a path may have a comma or a colon
        long flags = MS_RDONLY | MS_NOSUID | (strcmp(step->source, "/") ? MS_NODEV : 0);
        result = chdir(step->source);
        if (result == 0) result = mount_on(step->target, "root", "overlay", flags, overlay_options);
    } else {
        result = mount_on(step->target, step->source, NULL, MS_BIND, NULL);
    }
    if (result < 0 && errno != ENOENT) fail(step->source);
    return result == 0;
}

// Returns the mount's ID.
static int32_t watch(int directory, const char *path) {
    struct statx status;
    uint64_t events = FAN_OPEN | FAN_CLOSE_NOWRITE | FAN_ONDIR;
    must(fanotify_mark(opens, FAN_MARK_ADD | FAN_MARK_MOUNT, events, directory, path), "watch the root");
    must(statx(directory, path, 0, STATX_MNT_ID, &status), path);
    return status.stx_mnt_id;
}

int prepare_views(struct request *setup) {
    int count = take_number(setup);
    if (count == 0) return -1;
    watch_opens(take_number(setup));
    overlay_options = strdup(take_string(setup));
    views = grow(NULL, count * sizeof *views);
    int host = must(open("/proc/self/ns/mnt", O_RDONLY | O_CLOEXEC), "open the mount namespace");
    for (int root = 0; root < count; root++) {
        struct view *view = &views[root];
        view->has_sys = take_number(setup);
        view->step_count = take_number(setup);
        view->steps = grow(NULL, view->step_count * sizeof *view->steps);
        // Each is tried now, so that a root which no overlay can show stops the worker and not its sandboxes.
        enter_template(root);
        must(unshare(CLONE_NEWNS), "make a mount namespace");
        for (struct view_step *step = view->steps; step < view->steps + view->step_count; step++) {
            step->is_overlay = take_number(setup);
            step->is_watched = take_number(setup);
            step->source = strdup(take_string(setup));
            step->target = strdup(take_string(setup));
            if (!lean) follow(step);
        }
    }
    must(setns(host, 0), "return to the host's mounts");
    close(host);
    return opens;
}

static struct request writable_overlays; // their count and paths, if the root is writable

void watch_writable_root(struct request *request) {
    writable_overlays = *request;
    int count = take_number(request);
    int32_t watched[count];
    for (int i = 0; i < count; i++) {
        const char *path = take_string(request);
        if (views) watched[i] = watch(AT_FDCWD, path);
    }
    if (views) send_frame(FRAME_WATCHED_MOUNTS, 0, watched, sizeof watched);
}

static const char *view_at = ""; // unless it is a container's

// Where a step's mount is once the view is in place. The next call overwrites it.
static const char *path_of(const struct view *view, const struct view_step *step) {
    static char path[PATH_MAX] SELDOM_USED;
    snprintf(path, sizeof path, "%s%s", view_at, step->target + strlen(view->steps[0].target));
    return path;
}

// A file's time can be a tick behind the clock.
static bool is_unchanged(const char *path, int64_t since_ns) {
    struct stat status;
    return stat(path, &status) == 0 && status.st_ctim.tv_sec * 1000000000L + status.st_ctim.tv_nsec + LONGEST_TICK_NS < since_ns;
}

// A mount holds on to what it shows and to the directories above it, even if the host replaces those.
static bool is_current_at(const char *path, bool is_watched, int64_t made_ns) {
    struct stat status;
    // A FIFO's own time moves with each write.
    if (is_watched ? !is_unchanged(path, made_ns) : stat(path, &status) < 0 || status.st_nlink == 0) return false;
    char above[strlen(path) + 1];
    strcpy(above, path);
    for (char *slash; (slash = strrchr(above, '/')) > above;) {
        *slash = '\0';
        if (!is_unchanged(above, made_ns)) return false;
    }
    return true;
}

static bool is_current(const struct view *view, int64_t made_ns) {
    const char *root = view->steps[0].target;
    for (const struct view_step *step = view->steps + 1; step < view->steps + view->step_count; step++) {
        bool is_inside = strncmp(step->target, root, strlen(root)) == 0;
        if (is_inside && !is_current_at(path_of(view, step), step->is_watched, made_ns)) return false;
    }
    return true;
}

void take_view(int root, const char *slot, struct request *request) {
    const struct view *view = &views[root];
    int kept = take_fd(request);
    int64_t made_ns = take_number(request);
    if (lean) return enter_template(root);
    int proc = must(open("/proc", O_PATH | O_CLOEXEC), "/proc");
    if (kept >= 0) must(setns(kept, CLONE_NEWNS), "enter the root");
    if (kept < 0 || !is_current(view, made_ns) || (view->has_sys && !sys_has_its_cgroups())) {
        if (kept >= 0) close(kept);
        made_ns = now_us(CLOCK_REALTIME) * 1000;
        if (view->has_sys) clone_sys(slot, false);
        enter_template(root);
        must(unshare(CLONE_NEWNS), "make a mount namespace");
        kept = must(openat(proc, "self/ns/mnt", O_RDONLY | O_CLOEXEC), "open the mount namespace");
        attach_sys();
        bool is_whole = true; // or else it is not kept, since what has left the host may come back
        for (int i = 0; i < view->step_count; i++) is_whole &= follow(&view->steps[i]);
        must(chdir(view->steps[0].target), "enter the root");
        must(view->has_sys ? mount_on("sys", "/sys", NULL, MS_MOVE, NULL) : syscall(SYS_umount2, "/sys", UMOUNT_DETACH), "move /sys");
        // Each start copies every mount that is left here, under a lock of the whole host.
        int staging = must(open("..", O_PATH | O_CLOEXEC), "open the view's parts");
        cover_root(".");
        must(fchdir(staging), "find the view's parts");
        must(syscall(SYS_umount2, ".", UMOUNT_DETACH), "detach the view's parts");
        close(staging);
        must(chdir("/"), "enter the root");
        own.is_new = is_whole;
        if (is_whole) send_parts(FRAME_VIEW, made_ns, NULL, 0, kept);
    }
    own.view = view;
    own.made_ns = made_ns;
    close(kept);
    close(proc);
}

// A remount drops the names that an overlay has cached, so the sandbox sees the root as it is now. It waits for every CPU.
static int forget_names(const char *path) { return mount_on(path, NULL, NULL, MS_REMOUNT | MS_RDONLY | MS_NOSUID | MS_NODEV, NULL); }

void begin_view(int root) {
    const struct view *view = &views[root];
    int32_t watched[view->step_count];
    int count = 0;
    for (const struct view_step *step = view->steps; step < view->steps + view->step_count; step++) {
        if (!step->is_watched) continue;
        const char *path = path_of(view, step);
        int result = lean || own.is_new ? access(path, F_OK) : forget_names(path);
        if (result < 0 && (errno == EINVAL || errno == ENOENT)) continue; // it has left the host, and is no mount
        must(result, path);
        watched[count++] = watch(AT_FDCWD, path);
    }
    send_frame(FRAME_WATCHED_MOUNTS, 0, watched, count * sizeof *watched);
}

static void watch_copy(int root, const char *above, const char *path) {
    char whole[PATH_MAX];
    snprintf(whole, sizeof whole, ".%s%s", above, path);
    if (faccessat(root, whole, F_OK, 0) == 0) send_frame(FRAME_WATCHED_MOUNTS, 0, &(int32_t){watch(root, whole)}, sizeof(int32_t));
}

void watch_copy_of_root(int root) {
    struct request overlays = writable_overlays;
    for (int left = views && overlays.buffer ? take_number(&overlays) : 0; left > 0; left--) watch_copy(root, "", take_string(&overlays));
    for (int i = 0; own.view && i < own.view->step_count; i++) {
        const struct view_step *step = &own.view->steps[i];
        if (step->is_watched) watch_copy(root, in_container() ? "/mnt" : "", path_of(own.view, step) + strlen(view_at));
    }
}

bool refresh_view(void) {
    const struct view *view = own.view;
    if (!view) return true; // a container need have none
    if (!is_current(view, own.made_ns)) return false;
    for (const struct view_step *step = view->steps; step < view->steps + view->step_count; step++)
        if (step->is_watched && forget_names(path_of(view, step)) < 0) return false;
    return true;
}

void close_views(void) {
    if (opens >= 0) close(opens);
}

bool mount_containers_view(int root) {
    const struct view *view = own.view = &views[root];
    own.made_ns = now_us(CLOCK_REALTIME) * 1000;
    bool is_whole = true;
    for (int i = 0; i < view->step_count; i++) is_whole &= follow(&view->steps[i]);
    must(chdir(view->steps[0].target), "enter the root");
    must(chdir(".."), "find the view's parts");
    must(mount_on(view_at = WORK_DIR, view->steps[0].target, NULL, MS_MOVE, NULL), "move the named root");
    must(syscall(SYS_umount2, ".", UMOUNT_DETACH), "detach the view's parts");
    must(chdir("/"), "leave the view's parts");
    return own.is_new = is_whole;
}

bool find_containers_view(int root, int64_t made_ns) {
    view_at = WORK_DIR;
    return is_current(own.view = &views[root], own.made_ns = made_ns);
}

// pivot_root would look at every thread of the host. What is covered here cannot be reached, even by leaving a chroot.
void cover_root(const char *new_root) {
    must(chdir(new_root), new_root);
    must(mount_on("/", ".", NULL, MS_MOVE, NULL), "move the root");
    must(chroot("."), "enter the root");
}
