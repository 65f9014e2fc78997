// What a sandbox sees of the filesystem. The worker writes the recipes: see ../../rootfs/roots.go.
#include "helper.h"
#include <linux/mount.h>
#include <sys/sendfile.h>

enum step { END, DIRECTORY, SYMLINK, TEXT, BIND, DEVICE, TMPFS, OVERLAY, COPY };
enum { BYTES_PER_INODE = 4096 };
// Lean sandboxes keep their files in their template's tmpfs, which none of them may be able to fill. With no limit it would show no free room.
#define SHARED_OPTIONS "mode=755,huge=never,size=1024t,nr_inodes=1t"

int mount_on(const char *target, const char *source, const char *type, long flags,
             const char *data) {
    return syscall(SYS_mount, source, target, type, flags, data);
}

void write_text(int directory, const char *path, const char *text) {
    int fd = must(openat(directory, path, O_WRONLY | O_CREAT | O_CLOEXEC, 0644), path);
    must(write(fd, text, strlen(text)), path);
    close(fd);
}

static void copy_file(const char *source, const char *path) {
    int from = open(source, O_RDONLY | O_CLOEXEC);
    if (from < 0 && errno == ENOENT) return; // it has left the host since the worker began
    must(from, source);
    int to = must(open(path, O_WRONLY | O_CREAT | O_CLOEXEC, 0644), path);
    while (must(sendfile(to, from, NULL, PIPE_BYTES), source) > 0) continue;
    close(from);
    close(to);
}

static void make_directory(const char *path, mode_t mode) {
    if (mkdir(path, mode) < 0 && errno != EEXIST) fail(path);
}

// Without root there is one uid, which owns everything already.
static void give_to_sandbox(const char *path) {
    if (!rootless) must(lchown(path, sandbox.uid, sandbox.uid), path);
}

static void set_attributes(int fd, const char *path, int flags, struct mount_attr attributes) {
    must(syscall(SYS_mount_setattr, fd, path, flags, &attributes, sizeof attributes),
         *path ? path : "map owners, which a writable root needs of its filesystem");
}

static void bind_read_only(const char *source, const char *path, uint64_t more_attributes) {
    struct stat status;
    must(stat(source, &status), source);
    if (S_ISDIR(status.st_mode))
        make_directory(path, 0755);
    else
        must(mknod(path, S_IFREG | 0644, 0), path);
    must(mount_on(path, source, NULL, MS_BIND | MS_REC, NULL), source);
    uint64_t attributes = MOUNT_ATTR_RDONLY | MOUNT_ATTR_NOSUID | more_attributes;
    set_attributes(AT_FDCWD, path, AT_RECURSIVE, (struct mount_attr){.attr_set = attributes});
}

// A device is made anew where that is allowed. In a template that saves a mount, which would be copied for
// each sandbox under a lock of the whole host. In a writable root it keeps the sandbox's locks and watches
// off the host's inode; that root can hold no device, so it is shown one from a filesystem beside it.
static void add_device(const char *source, const char *path) {
    struct stat status;
    must(stat(source, &status), source);
    bool in_template = sandbox.uid == 0;
    if (in_template && mknod(path, status.st_mode, status.st_rdev) == 0) return;
    char own[NAME_MAX];
    snprintf(own, sizeof own, "devices%s", strrchr(source, '/'));
    if (!in_template && mkdir("devices", 0700) == 0)
        must(mount_on("devices", "tmpfs", "tmpfs", MS_NOSUID, "size=4k"), "mount the devices");
    bool is_own = !in_template && mknod(own, status.st_mode, status.st_rdev) == 0;
    bind_read_only(is_own ? own : source, path, 0);
}

void set_mount_option(int context, const char *name, const char *value) {
    must(syscall(SYS_fsconfig, context, value ? FSCONFIG_SET_STRING : FSCONFIG_SET_FLAG, name, value, 0), name);
}

int make_mount(int context, int attributes, const char *what) {
    must(syscall(SYS_fsconfig, context, FSCONFIG_CMD_CREATE, NULL, NULL, 0), what);
    int mount = must(syscall(SYS_fsmount, context, FSMOUNT_CLOEXEC, attributes), what);
    close(context);
    return mount;
}

static char *scratch_options(void) {
    static char options[96];
    snprintf(options, sizeof options, "mode=755,huge=never,size=%ld,nr_inodes=%ld",
             sandbox.scratch_bytes, sandbox.scratch_bytes / BYTES_PER_INODE);
    return options;
}

static void mount_scratch(const char *path) {
    must(mount_on(path, "scratch", "tmpfs", MS_NOSUID | MS_NODEV, scratch_options()), "mount scratch space");
}

int make_scratch(void) {
    int context = must(syscall(SYS_fsopen, "tmpfs", FSOPEN_CLOEXEC), "mount scratch space");
    set_mount_option(context, "source", "scratch");
    for (char *rest = scratch_options(), *name; (name = strsep(&rest, "="));) set_mount_option(context, name, strsep(&rest, ","));
    return make_mount(context, MOUNT_ATTR_NOSUID, "mount scratch space");
}

// Returns a user namespace for an idmapped mount in which root's files are the sandbox user's.
// Only a process can make one, and only a /proc of our own pid namespace can name that process.
static int ownership_map(void) {
    make_directory("proc", 0755);
    must(mount_on("proc", "proc", "proc", 0, NULL), "mount /proc");
    pid_t pid =
        must(syscall(SYS_clone, CLONE_NEWUSER | SIGCHLD, 0, 0, 0, 0), "make a user namespace");
    while (pid == 0) pause();
    char path[64], map[64];
    snprintf(map, sizeof map, "0 %u 1\n1 1 65535\n", sandbox.uid);
    for (const char *kind = "ug"; *kind; kind++) {
        snprintf(path, sizeof path, "proc/%d/%cid_map", pid, *kind);
        write_text(AT_FDCWD, path, map);
    }
    snprintf(path, sizeof path, "proc/%d/ns/user", pid);
    int fd = must(open(path, O_RDONLY | O_CLOEXEC), path);
    kill(pid, SIGKILL);
    waitpid(pid, NULL, 0);
    return fd;
}

static char uppers[32] = "."; // the directory of its upper layers
static int owners = -1; // made for a root's first overlay, and closed after its last

static void overlay(const char *source, const char *path) {
    static int layers;
    char lower[16], upper[64], work[64], options[192];
    snprintf(lower, sizeof lower, "lower%d", layers);
    snprintf(upper, sizeof upper, "%s/upper%d", uppers, layers);
    snprintf(work, sizeof work, "%s/work%d", uppers, layers++);
    const char *directories[] = {lower, upper, work, path};
    for (size_t i = 0; i < COUNT(directories); i++) make_directory(directories[i], 0755);
    give_to_sandbox(upper);

    int flags = OPEN_TREE_CLONE | OPEN_TREE_CLOEXEC;
    int tree = must(syscall(SYS_open_tree, AT_FDCWD, source, flags), source);
    if (!rootless) {
        if (owners < 0) owners = ownership_map();
        set_attributes(tree, "", AT_EMPTY_PATH,
                       (struct mount_attr){.attr_set = MOUNT_ATTR_IDMAP, .userns_fd = owners});
    }
    must(syscall(SYS_move_mount, tree, "", AT_FDCWD, lower, MOVE_MOUNT_F_EMPTY_PATH), source);
    close(tree);
    snprintf(options, sizeof options, "lowerdir=%s,upperdir=%s,workdir=%s,xino=on%s", lower, upper, work,
             rootless ? ",userxattr" : ",volatile");
    must(mount_on(path, "overlay", "overlay", MS_NOSUID | MS_NODEV, options), "mount an overlay");
}

static void follow(enum step step, const char *path, const char *argument) {
    switch (step) {
    case DIRECTORY:
        return make_directory(path, 0755);
    case SYMLINK:
        return (void)must(symlink(argument, path), path);
    case TEXT:
        return write_text(AT_FDCWD, path, argument);
    case BIND:
        return bind_read_only(argument, path, MOUNT_ATTR_NODEV);
    case DEVICE:
        return add_device(argument, path);
    case TMPFS:
        return (void)must(mount_on(path, "tmpfs", "tmpfs", MS_NOSUID | MS_NODEV, argument), path);
    case OVERLAY:
        return overlay(argument, path);
    case COPY:
        return copy_file(argument, path);
    case END:
        return;
    }
}

// Builds ./root on a new tmpfs, and makes it all that this mount namespace holds.
void build_root(struct request *recipe, bool writable) {
    int disk = writable ? take_fd(recipe) : -1; // see ../../container/upper.go
    if (disk >= 0) snprintf(uppers, sizeof uppers, "disk/%s", take_string(recipe));
    const char *stage = take_string(recipe);
    must(mount_on("/", NULL, NULL, MS_PRIVATE | MS_REC, NULL), "make mounts private");
    if (writable)
        mount_scratch(stage);
    else
        must(mount_on(stage, "root", "tmpfs", MS_NOSUID, lean ? SHARED_OPTIONS : "mode=755"), stage);
    must(chdir(stage), stage);
    if (disk >= 0) {
        make_directory("disk", 0700);
        attach(disk, "disk");
    }
    for (enum step step; (step = take_number(recipe)) != END;) {
        const char *path = take_string(recipe);
        follow(step, path, take_string(recipe));
        if (writable && (step == DIRECTORY || step == TEXT)) give_to_sandbox(path);
    }
    if (owners >= 0) close(owners);
    if (lean && !writable) prepare_shared_scratch();
    must(mount_on("root", "root", NULL, MS_BIND | MS_REC, NULL), "bind the root");
    must(chdir("root"), "enter the root");
    must(syscall(SYS_pivot_root, ".", "."), "pivot_root");
    must(syscall(SYS_umount2, ".", UMOUNT_DETACH), "detach the host's mounts");
    if (!writable)
        set_attributes(AT_FDCWD, "/", 0, (struct mount_attr){.attr_set = MOUNT_ATTR_RDONLY});
}

static int *templates, template_count; // a mount namespace for each root

void enter_template(int root) { must(setns(templates[root], 0), "enter the root"); }

void close_templates(void) {
    close_sys();
    for (int i = 0; i < template_count; i++) close(templates[i]);
}

int open_own_mounts(void) {
    return must(open("/proc/self/ns/mnt", O_RDONLY | O_CLOEXEC), "open the mount namespace");
}

int build_template(struct request *recipe) {
    int host = open_own_mounts();
    must(unshare(CLONE_NEWNS), "make a mount namespace");
    int template = open_own_mounts();
    build_root(recipe, false);
    attach_sys();
    must(setns(host, 0), "return to the host's mounts");
    close(host);
    return template;
}

void build_templates(struct request *setup) {
    look_at_hosts_proc();
    build_sys(setup);
    template_count = take_number(setup);
    templates = grow(NULL, template_count * sizeof *templates);
    for (int i = 0; i < template_count; i++) {
        clone_sys("", true);
        templates[i] = build_template(setup);
        if (lean) send_parts(FRAME_VIEW, 0, NULL, 0, templates[i]); // see ../../sharedscratch.go
    }
}

// /proc is read-only, since what a process may write there is not all its own: its autogroup is the
// helpers' too. Returns /proc, or -1 for a lean sandbox.
int mount_proc(void) {
    if (lean) return -1;
    must(mount_on("/proc", "proc", "proc", PROC_FLAGS, NULL), "mount /proc");
    return must(open("/proc", O_PATH | O_CLOEXEC), "/proc");
}

// Every program that is given no input inherits this.
void open_empty_stdin(void) {
    close(STDIN_FILENO);
    must(open("/dev/null", O_RDONLY), "/dev/null");
}

// One tmpfs holds all three writable directories, so they share one limit.
void mount_private_directories(void) {
    if (lean && sandbox.shares_root) return bind_shared_scratch();
    mount_scratch("/tmp");
    make_directory("/tmp/work", 0755);
    make_directory("/tmp/shm", 01777);
    make_directory("/tmp/tmp", 01777);
    give_to_sandbox("/tmp/work");
    must(mount_on(WORK_DIR, "/tmp/work", NULL, MS_BIND, NULL), "mount " WORK_DIR);
    must(mount_on("/dev/shm", "/tmp/shm", NULL, MS_BIND, NULL), "mount /dev/shm");
    must(mount_on("/tmp", "/tmp/tmp", NULL, MS_BIND, NULL), "mount /tmp");
    must(chdir(WORK_DIR), WORK_DIR);
}

// Without root every sandbox has the same uid on the host. A user namespace of its own gives it
// a process count of its own, and a uid that is not 0. self is our directory in a /proc that can be
// written, and is closed.
void enter_user_namespace(int self) {
    char map[32];
    snprintf(map, sizeof map, "%u 0 1", sandbox.uid);
    must(unshare(CLONE_NEWUSER), "make a user namespace");
    write_text(self, "uid_map", map);
    write_text(self, "gid_map", map);
    close(self);
    empty_bounding_set();
    must(prctl(PR_SET_DUMPABLE, 0), "hide init's memory");
}
