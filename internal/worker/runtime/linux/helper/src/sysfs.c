// A sandbox's /sys, from which programs learn their size. ../../size.go writes the recipe.
//
// Every mount takes a lock of the whole host. So what all sandboxes see is built once, and is part of
// each template. A start only adds its own cgroups, by cloning mounts that are read-only already.
#include "helper.h"
#include <linux/mount.h>

enum { MAX_HIERARCHIES = 8 };

static int namespace; // it has /sys, and the worker's cgroups as /cgroups/0, /cgroups/1...
static char *cgroup_paths[MAX_HIERARCHIES]; // where a sandbox sees each
static int hierarchies;
static int sys_clone = -1, cgroup_clones[MAX_HIERARCHIES], cgroups_cloned;

void build_sys(struct request *setup) {
    if (lean) return;
    namespace = build_template(setup);
    hierarchies = take_number(setup);
    for (int i = 0; i < hierarchies; i++) cgroup_paths[i] = strdup(take_string(setup));
}

static int clone_mount(const char *path, int flags) {
    return must(syscall(SYS_open_tree, AT_FDCWD, path, OPEN_TREE_CLONE | OPEN_TREE_CLOEXEC | flags), path);
}

void attach(int mount, const char *path) {
    must(syscall(SYS_move_mount, mount, "", AT_FDCWD, path, MOVE_MOUNT_F_EMPTY_PATH), path);
    close(mount);
}

void clone_sys(const char *slot, bool whole) {
    if (lean) return;
    int ours = whole ? open_own_mounts() : -1;
    must(setns(namespace, CLONE_NEWNS), "find /sys");
    for (; *slot && cgroups_cloned < hierarchies; cgroups_cloned++) {
        char path[64];
        snprintf(path, sizeof path, "/cgroups/%d/%s", cgroups_cloned, slot);
        cgroup_clones[cgroups_cloned] = clone_mount(path, 0);
    }
    if (!whole) return;
    sys_clone = clone_mount("/sys", AT_RECURSIVE);
    must(setns(ours, CLONE_NEWNS), "leave /sys");
    close(ours);
}

bool sys_has_its_cgroups(void) {
    for (int i = 0; i < hierarchies; i++) {
        char path[128];
        snprintf(path, sizeof path, "%s/cgroup.procs", cgroup_paths[i]);
        if (access(path, F_OK) < 0) return false;
    }
    return true;
}

void close_sys(void) {
    if (!lean) close(namespace);
}

void attach_sys(void) {
    if (sys_clone >= 0) attach(sys_clone, "/sys");
    sys_clone = -1;
    for (int i = 0; i < cgroups_cloned; i++) attach(cgroup_clones[i], cgroup_paths[i]);
    cgroups_cloned = 0;
}
