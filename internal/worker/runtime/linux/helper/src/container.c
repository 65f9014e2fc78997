// The root of a sandbox that has an image: an overlay of its scratch disk on the image, owned by a user
// namespace of its own. It is put together in a copy of a template, and then covers that.
// ../../container.go is the other side.
#include "helper.h"
#include <limits.h>
#include <linux/mount.h>
#include <linux/securebits.h>
#include <sys/resource.h>
#include <sys/sysmacros.h>

// Directories that every template has. The overlay is mounted over the image.
#define IMAGE "/tmp"
#define SCRATCH WORK_DIR
#define ROOT IMAGE

enum { NAMESPACES = 2, MAKER_STACK_BYTES = 4096 };

static int end_at_once(void *unused) { return unused != NULL; }

// Only a new process can have a new user namespace, and it keeps that until it is reaped, so nobody waits
// for these to run. The kernel charges what a namespace's users have (processes, inotify watches, queued
// signals) to whoever made it, up to the maker's limits. So for a moment we are the container's root.
static void make_user_namespaces(pid_t makers[NAMESPACES]) {
    static char stacks[NAMESPACES][MAKER_STACK_BYTES] __attribute__((aligned(16)));
    struct rlimit ours;
    must(getrlimit(RLIMIT_NPROC, &ours), "getrlimit");
    must(setrlimit(RLIMIT_NPROC, &(struct rlimit){sandbox.max_processes ?: ours.rlim_max, ours.rlim_max}), "limit processes");
    must(prctl(PR_SET_SECUREBITS, SECBIT_NO_SETUID_FIXUP), "keep capabilities");
    must(syscall(SYS_setresuid, sandbox.uid, sandbox.uid, 0), "setresuid");
    for (int i = 0; i < NAMESPACES; i++)
        makers[i] = must(clone(end_at_once, stacks[i] + MAKER_STACK_BYTES,
                               CLONE_NEWUSER | CLONE_VM | CLONE_FILES | SIGCHLD, NULL),
                         "make a user namespace");
    must(syscall(SYS_setresuid, 0, 0, 0), "setresuid");
    must(prctl(PR_SET_SECUREBITS, 0), "restore securebits");
    must(setrlimit(RLIMIT_NPROC, &ours), "restore the limit on processes");
}

// Gives a namespace the container's users, and returns it.
static int map_users(pid_t maker) {
    char path[64], map[64];
    snprintf(map, sizeof map, "0 %u %d", sandbox.uid, IDS_PER_CONTAINER);
    for (const char *kind = "ug"; *kind; kind++) {
        snprintf(path, sizeof path, "/proc/%d/%cid_map", maker, *kind);
        write_text(AT_FDCWD, path, map);
    }
    snprintf(path, sizeof path, "/proc/%d/ns/user", maker);
    return must(open(path, O_RDONLY | O_CLOEXEC), path);
}

// The image may have a link or a file there, which is replaced and never followed.
static const char *mount_point(const char *path) {
    struct stat found;
    bool exists = lstat(path, &found) == 0;
    if (exists && S_ISDIR(found.st_mode)) return path;
    if (exists) must(unlink(path), path);
    must(mkdir(path, 0755), path);
    return path;
}

// The overlay is volatile: nothing in it outlives the sandbox, so fsync has nothing to do.
static void mount_overlay(int image, int scratch, const char *directory) {
    struct mount_attr owners = {.attr_set = MOUNT_ATTR_IDMAP, .userns_fd = sandbox.program_users};
    must(syscall(SYS_mount_setattr, image, "", AT_EMPTY_PATH, &owners, sizeof owners),
         "map the image's owners");
    attach(image, IMAGE);
    attach(scratch, SCRATCH);
    must(chdir(SCRATCH), SCRATCH);
    must(chdir(directory), directory);
    must(chown("upper", sandbox.uid, sandbox.uid), "give the root to the sandbox");
    // A directory keeps its inode number only with xino. Package convert spaces the image's numbers to suit it.
    const char *options = "upperdir=upper,workdir=work,volatile,redirect_dir=on,xino=on,lowerdir=" IMAGE;
    must(mount_on(ROOT, "overlay", "overlay", MS_NODEV, options), "mount an overlay");
}

// /dev is in memory. The container's root may add to it, as syslog does, but the devices belong to the host's root.
static void make_devices(void) {
    static const struct {
        const char *name;
        int major, minor;
    } devices[] = {{"null", 1, 3},   {"zero", 1, 5},    {"full", 1, 7},
                   {"random", 1, 8}, {"urandom", 1, 9}, {"tty", 5, 0}};
    static const char *links[][2] = {{"ptmx", "pts/ptmx"},         {"fd", "/proc/self/fd"},
                                     {"stdin", "/proc/self/fd/0"}, {"stdout", "/proc/self/fd/1"},
                                     {"stderr", "/proc/self/fd/2"}};
    mount_scratch(ROOT "/dev", 0);
    must(chdir(ROOT "/dev"), "/dev");
    for (size_t i = 0; i < COUNT(devices); i++)
        must(mknod(devices[i].name, S_IFCHR | 0666, makedev(devices[i].major, devices[i].minor)),
             "make a device");
    for (size_t i = 0; i < COUNT(links); i++) must(symlink(links[i][1], links[i][0]), links[i][0]);
    must(chown(".", sandbox.uid, sandbox.uid), "/dev");
    must(mkdir("shm", 01777), "/dev/shm");
    must(mkdir("pts", 0755), "/dev/pts");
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

void enter_container(struct request *request, int root) {
    int image = take_fd(request), scratch = take_fd(request);
    const char *scratch_directory = take_string(request);
    sandbox.shows_template = take_number(request);
    sandbox.working_dir = take_string(request);
    int template = -1;
    if (sandbox.shows_template)
        template = must(open(mount_view(root), O_PATH | O_CLOEXEC), "open the named root");

    long proc_flags = MS_NOSUID | MS_NODEV | MS_NOEXEC;
    must(mount_on("/proc", "proc", "proc", proc_flags, NULL), "mount /proc");
    pid_t makers[NAMESPACES];
    make_user_namespaces(makers);
    sandbox.program_users = map_users(makers[0]);
    sandbox.clerk_users = map_users(makers[1]);
    // The network namespace is not the container's own, so its root has no capability there.
    write_text(AT_FDCWD, "/proc/" LOWEST_PORT_SETTING, "0");

    // The converter has made /dev and /proc plain directories: see package convert.
    mount_overlay(image, scratch, scratch_directory);
    if (sandbox.shows_template) attach(template, mount_point(ROOT "/mnt"));
    make_devices();
    make_working_dir_in_memory();
    must(mount_on(ROOT "/proc", "/proc", NULL, MS_MOVE, NULL), "move /proc");
    must(mount_on(mount_point(ROOT "/sys"), "/sys", NULL, MS_MOVE, NULL), "move /sys");
    cover_root(ROOT);
    sandbox.proc = must(open("/proc", O_PATH | O_CLOEXEC), "/proc");
    // The worker asks the overlay whether any write to the scratch disk has failed.
    int overlay = must(open("/", O_RDONLY | O_CLOEXEC), "open the root");
    send_parts(FRAME_OVERLAY, 0, NULL, 0, overlay);
    close(overlay);
    for (int i = 0; i < NAMESPACES; i++) waitpid(makers[i], NULL, 0);
}
