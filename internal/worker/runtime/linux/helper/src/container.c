// The root of a sandbox that has an image: an overlay of its scratch disk on the image, owned by a user
// namespace of its own. It covers a copy of its slot's base: see ../../pool/bases.go.
// ../../container/container.go is the other side.
#include "helper.h"
#include <limits.h>
#include <linux/mount.h>
#include <linux/securebits.h>
#include <sys/resource.h>
#include <sys/sysmacros.h>

// Directories that every template has.
#define IMAGE "/tmp"
#define SCRATCH "/dev/shm"

enum base_part { MOUNTS, PROGRAM_USERS, CLERK_USERS };
enum { NAMESPACES = 2, MAKER_STACK_BYTES = 4096 };

static int end_at_once(void *unused) { return unused != NULL; }

// Only a new process can have a new user namespace, and it keeps that until it is reaped, so nobody waits
// for these to run. The kernel charges what a namespace's users have (processes, inotify watches, queued
// signals) to whoever made it, up to the maker's limits. So for a moment we are the container's root.
static void make_user_namespaces(pid_t makers[NAMESPACES]) {
    static char stacks[NAMESPACES][MAKER_STACK_BYTES] SELDOM_USED;
    struct rlimit ours;
    must(getrlimit(RLIMIT_NPROC, &ours), "getrlimit");
    must(setrlimit(RLIMIT_NPROC, &(struct rlimit){sandbox.max_processes ?: ours.rlim_max, ours.rlim_max}), "limit processes");
    must(prctl(PR_SET_SECUREBITS, SECBIT_NO_SETUID_FIXUP), "keep capabilities");
    must(syscall(SYS_setresuid, sandbox.uid, sandbox.uid, 0), "setresuid");
    for (int i = 0; i < NAMESPACES; i++)
        makers[i] = must(clone(end_at_once, stacks[i] + MAKER_STACK_BYTES,
                               CLONE_NEWUSER | CLONE_VM | CLONE_FILES, NULL),
                         "make a user namespace");
    must(syscall(SYS_setresuid, 0, 0, 0), "setresuid");
    must(prctl(PR_SET_SECUREBITS, 0), "restore securebits");
    must(setrlimit(RLIMIT_NPROC, &ours), "restore the limit on processes");
}

// Gives a namespace the container's users, and returns it.
static int map_users(pid_t maker) {
    char path[64], map[64];
    snprintf(map, sizeof map, "0 %u %d", sandbox.uid, IDS_PER_CONTAINER);
    // Any process may write a map of projects that is still empty, and the slot's next container would read it.
    const char *kinds[] = {"uid", "gid", "projid"};
    for (size_t i = 0; i < COUNT(kinds); i++) {
        snprintf(path, sizeof path, "proc/%d/%s_map", maker, kinds[i]);
        write_text(AT_FDCWD, path, map);
    }
    snprintf(path, sizeof path, "proc/%d/ns/user", maker);
    return must(open(path, O_RDONLY | O_CLOEXEC), path);
}

static void make_users(void) {
    pid_t makers[NAMESPACES];
    make_user_namespaces(makers);
    sandbox.program_users = map_users(makers[0]);
    sandbox.clerk_users = map_users(makers[1]);
    if (!sandbox.may_stay) { // or else they end with us, since the worker does not yet know which run they will serve
        send_parts(FRAME_BASE, PROGRAM_USERS, NULL, 0, sandbox.program_users);
        send_parts(FRAME_BASE, CLERK_USERS, NULL, 0, sandbox.clerk_users);
    }
    for (int i = 0; i < NAMESPACES; i++) waitpid(makers[i], NULL, __WALL); // they send no signal, which would pass for an orphan's
}

void take_base(int root, const char *slot, struct request *request) {
    sandbox.shows_template = take_number(request);
    int64_t made_ns = take_number(request);
    int mounts = take_fd(request);
    sandbox.program_users = take_fd(request);
    sandbox.clerk_users = take_fd(request);
    int proc = must(open("/proc", O_PATH | O_CLOEXEC), "/proc");
    if (mounts >= 0) {
        must(setns(mounts, CLONE_NEWNS), "enter the base");
        close(mounts);
    }
    if (mounts < 0 || !sys_has_its_cgroups() || (sandbox.shows_template && !find_containers_view(root, made_ns))) {
        clone_sys(slot, false);
        enter_template(root);
        must(unshare(CLONE_NEWNS), "make a mount namespace");
        attach_sys();
        bool is_whole = !sandbox.shows_template || mount_containers_view(root);
        mounts = must(openat(proc, "self/ns/mnt", O_RDONLY | O_CLOEXEC), "open the mount namespace");
        if (is_whole) send_parts(FRAME_BASE, MOUNTS, NULL, 0, mounts); // what has left the host may come back
        close(mounts);
    }
    close(proc);
}

// The image may have a link or a file there, which is replaced and never followed.
static void make_mount_point(const char *path) {
    struct stat found;
    bool exists = lstat(path, &found) == 0;
    if (exists && S_ISDIR(found.st_mode)) return;
    if (exists) must(unlink(path), path);
    must(mkdir(path, 0755), path);
}

static bool attaches_layers; // first, as they must be before Linux 6.15

static void map_owners(int layer) {
    struct mount_attr owners = {.attr_set = MOUNT_ATTR_IDMAP, .userns_fd = sandbox.program_users};
    must(syscall(SYS_mount_setattr, layer, "", AT_EMPTY_PATH, &owners, sizeof owners), "map the image's owners");
}

static void add_layer(int context, const char *kind, int layer) {
    must(syscall(SYS_fsconfig, context, FSCONFIG_SET_FD, kind, NULL, layer), "add the image's layer");
}

// What snapshots have above their image, the highest first: see ../../container/layer.go, and snapshots/delta.go.
enum { MAX_LAYERS = 2 * 4 };
struct layers {
    int count, roots[MAX_LAYERS], deltas[MAX_LAYERS];
};

static void take_layer(struct request *request, struct layers *above) {
    const char *what = "mount a snapshot";
    int shared = take_fd(request), disk = take_fd(request);
    int delta = must(syscall(SYS_open_tree, shared, "", OPEN_TREE_CLONE | OPEN_TREE_CLOEXEC | AT_EMPTY_PATH), what);
    close(shared);
    map_owners(delta);
    if (disk >= 0) { // stubs get an overlay of their own, since one that follows them also makes them, in place of copies
        int context = must(syscall(SYS_fsopen, "overlay", FSOPEN_CLOEXEC), what);
        int stubs = must(openat(delta, "files", O_PATH | O_CLOEXEC), what);
        add_layer(context, "lowerdir+", stubs);
        add_layer(context, "datadir+", disk);
        set_mount_option(context, "metacopy", "on");
        set_mount_option(context, "redirect_dir", "on");
        above->deltas[above->count] = -1;
        above->roots[above->count++] = make_mount(context, MOUNT_ATTR_NODEV, what);
        close(stubs);
        close(disk);
    }
    above->deltas[above->count] = delta;
    above->roots[above->count++] = must(openat(delta, disk >= 0 ? "orders" : ".", O_PATH | O_CLOEXEC), what);
}

static void close_layers(const struct layers *above) {
    for (int i = 0; i < above->count; i++) {
        close(above->roots[i]);
        close(above->deltas[i]);
    }
}

// Returns a mount that is attached nowhere. It is volatile: nothing in it outlives the sandbox, so fsync has nothing to do.
static int make_overlay(int image, int scratch, const char *directory, const struct layers *above) {
    map_owners(image);
    struct stat lower;
    must(fstat(above->count ? above->roots[0] : image, &lower), "look at the image");
    int context = must(syscall(SYS_fsopen, "overlay", FSOPEN_CLOEXEC), "mount an overlay");
    must(fchdir(scratch), "enter the scratch disk");
    if (attaches_layers) {
        attach(image, IMAGE);
        attach(scratch, SCRATCH);
        set_mount_option(context, "lowerdir", IMAGE);
    } else {
        close(scratch);
        for (int i = 0; i < above->count; i++) add_layer(context, "lowerdir+", above->roots[i]);
        add_layer(context, "lowerdir+", image);
    }
    must(chdir(directory), directory);
    // An overlay's root is its upper directory. Only a snapshot's is not root's, or has another mode.
    must(chown("upper", lower.st_uid, lower.st_gid), "give the root to the sandbox");
    if ((lower.st_mode & 07777) != 0755) must(chmod("upper", lower.st_mode & 07777), "set the root's mode");
    // A directory keeps its inode number only with xino. Package convert spaces the image's numbers to suit it.
    static const char *options[][2] = {{"source", "overlay"},  {"upperdir", "upper"}, {"workdir", "work"}, {"volatile", NULL},
                                       {"redirect_dir", "on"}, {"metacopy", "off"},   {"index", "off"},    {"xino", "on"}};
    for (size_t i = 0; i < COUNT(options); i++) set_mount_option(context, options[i][0], options[i][1]);
    return make_mount(context, MOUNT_ATTR_NODEV, "mount an overlay");
}

static bool has_kcore;

void look_at_hosts_proc(void) { has_kcore = access("/proc/kcore", F_OK) == 0; }

static void give_to_root(int made, const char *path) {
    must(made, path);
    must(lchown(path, sandbox.uid, sandbox.uid), path);
}

// Returns /dev, attached nowhere, and leaves us in it. It is in memory, and has what runc puts there. Its shm and mqueue are
// plain directories, which saves each start two mounts.
static int make_devices(void) {
    static const struct {
        const char *name;
        int major, minor;
    } devices[] = {{"null", 1, 3},   {"zero", 1, 5},    {"full", 1, 7},
                   {"random", 1, 8}, {"urandom", 1, 9}, {"tty", 5, 0}};
    static const char *links[][2] = {{"ptmx", "pts/ptmx"},         {"fd", "/proc/self/fd"},
                                     {"stdin", "/proc/self/fd/0"}, {"stdout", "/proc/self/fd/1"},
                                     {"stderr", "/proc/self/fd/2"}};
    int dev = make_scratch();
    must(fchdir(dev), "/dev");
    for (size_t i = 0; i < COUNT(devices); i++)
        give_to_root(mknod(devices[i].name, S_IFCHR | 0666, makedev(devices[i].major, devices[i].minor)), devices[i].name);
    for (size_t i = 0; i < COUNT(links); i++) give_to_root(symlink(links[i][1], links[i][0]), links[i][0]);
    if (has_kcore) give_to_root(symlink("/proc/kcore", "core"), "core");
    must(chown(".", sandbox.uid, sandbox.uid), "/dev");
    give_to_root(mkdir("shm", 01777), "shm");
    give_to_root(mkdir("mqueue", 01777), "mqueue");
    must(mkdir("pts", 0755), "/dev/pts");
    return dev;
}

// /dev covers what the converter has made there. The path is clean, and nothing has run yet. It never goes through
// what /dev has already, but for shm, since that may be a link.
static void make_working_dir_in_memory(void) {
    char path[PATH_MAX];
    if (strncmp(sandbox.working_dir, "/dev/", strlen("/dev/"))) return;
    snprintf(path, sizeof path, "%s/", sandbox.working_dir + strlen("/dev/"));
    for (char *slash = strchr(path, '/'); slash; slash = strchr(slash + 1, '/')) {
        *slash = '\0';
        if (strcmp(path, "shm")) {
            int made = mkdir(path, 0755);
            if (made < 0 && errno == EEXIST) return; // the program's start then says what is wrong
            must(made, "make the working directory");
            must(chown(path, sandbox.uid, sandbox.uid), "make the working directory");
        }
        *slash = '/';
    }
}

static void mount_writable_proc(void) { must(mount_on("proc", "proc", "proc", MS_NOSUID | MS_NODEV | MS_NOEXEC, NULL), "mount /proc"); }

// What an init that stays carries from one root to the next. It holds them by descriptors, and so follows no path of a sandbox's.
static struct {
    const char *in_base;
    int mount;
} carried[] = {{"/proc", 0}, {"/dev/pts", 0}, {"/sys", 0}, {WORK_DIR, 0}};
static int base_root;

static size_t carried_count(void) { return COUNT(carried) - !sandbox.shows_template; }

static void move_from_base(const char *from, const char *to) { must(mount_on(to, from, NULL, MS_MOVE, NULL), from); }

// Until the chroot, a relative path is the container's, and an absolute one is the base's.
static void enter_image(struct request *request) {
    int image = take_fd(request), scratch = take_fd(request);
    attaches_layers = take_number(request);
    const char *scratch_directory = take_string(request);
    sandbox.working_dir = take_string(request);
    struct layers above = {0};
    for (int left = take_number(request); left > 0; left--) take_layer(request, &above);

    int dev = make_devices();
    make_working_dir_in_memory();
    int root = make_overlay(image, scratch, scratch_directory, &above);
    close_layers(&above);
    must(fchdir(root), "enter the overlay");
    // The converter has made /dev and /proc plain directories, and no layer above hides them: see package convert, and snapshots/delta.go.
    make_mount_point("sys");
    if (sandbox.shows_template) make_mount_point("mnt");

    // These come together, so that they queue for the host's lock on mounts only once.
    attach(root, "/");
    if (!attaches_layers) attach(image, IMAGE); // closing it would wait for every CPU
    move_from_base("/sys", "sys");
    if (sandbox.shows_template) move_from_base(WORK_DIR, "mnt");
    attach(dev, "dev");
    if (sandbox.may_stay) {
        move_from_base("/proc", "proc");
        move_from_base("/dev/pts", "dev/pts");
    } else {
        mount_writable_proc();
    }

    must(chroot("."), "enter the root"); // what it covers cannot be reached, even by leaving a chroot
    // The worker asks the overlay whether any write to the scratch disk has failed.
    int overlay = must(open("/", O_RDONLY | O_CLOEXEC), "open the root");
    send_parts(FRAME_OVERLAY, 0, NULL, 0, overlay);
    close(overlay);
}

// Until its first sandbox, an init holds two superblocks in place of the overlay's and /dev's: see ../../superblocks.go.
static int placeholders[2];

static void hold_superblocks(void) {
    for (size_t i = 0; i < COUNT(placeholders); i++) {
        placeholders[i] = syscall(SYS_fsopen, "ramfs", FSOPEN_CLOEXEC);
        syscall(SYS_fsconfig, placeholders[i], FSCONFIG_CMD_CREATE, NULL, NULL, 0); // it is only a saving
    }
}

void enter_container(struct request *request, int root) {
    if (sandbox.may_stay || sandbox.program_users < 0 || sandbox.clerk_users < 0) {
        mount_writable_proc();
        make_users();
    }
    if (sandbox.shows_template) begin_view(root);
    if (sandbox.may_stay) {
        hold_superblocks();
    } else {
        enter_image(request);
        if (take_number(request)) join_group(request);
    }
    sandbox.proc = must(open("/proc", O_PATH | O_CLOEXEC), "/proc");
}

void enter_next_container(struct request *request) {
    if (!base_root) {
        for (size_t i = 0; i < COUNT(placeholders); i++) close(placeholders[i]);
        base_root = must(open("/", O_PATH | O_CLOEXEC), "open the base");
        for (size_t i = 0; i < carried_count(); i++)
            carried[i].mount = must(open(carried[i].in_base, O_PATH | O_CLOEXEC), carried[i].in_base);
    }
    renew_terminals();
    enter_image(request);
    open_empty_stdin();
}

bool leave_container(void) {
    int overlay = open("/", O_PATH | O_CLOEXEC);
    bool is_out = overlay >= 0 && fchdir(base_root) == 0 && chroot(".") == 0 && fchdir(overlay) == 0;
    close(overlay);
    if (!is_out) return false;
    open_empty_stdin(); // the old one is in the container's /dev
    for (size_t i = 0; i < carried_count(); i++)
        if (syscall(SYS_move_mount, carried[i].mount, "", AT_FDCWD, carried[i].in_base, MOVE_MOUNT_F_EMPTY_PATH) < 0) return false;
    // Each unmount waits for every CPU, so the layers go with the overlay. No sandbox can replace a mount point.
    return mount_on("sys", IMAGE, NULL, MS_MOVE, NULL) == 0 && (!attaches_layers || mount_on("proc", SCRATCH, NULL, MS_MOVE, NULL) == 0) &&
           syscall(SYS_umount2, ".", UMOUNT_DETACH) == 0 && chdir("/") == 0;
}
