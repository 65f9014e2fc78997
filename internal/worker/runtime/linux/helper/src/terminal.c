// A command's terminal. Each sandbox has a devpts of its own, so it sees no other's.
#include "helper.h"
#include <linux/magic.h>
#include <linux/mount.h>
#include <linux/openat2.h>
#include <sys/ioctl.h>
#include <sys/vfs.h>

#define TERMINALS_DIR "/dev/pts"

enum { TTY_GROUP = 5 };

// These owners, modes and times are all that a devpts keeps once its terminals are closed.
void renew_terminals(void) {
    static const struct {
        const char *path;
        mode_t mode;
    } files[] = {{TERMINALS_DIR, 0755}, {TERMINALS_DIR "/ptmx", 0666}};
    for (size_t i = 0; i < COUNT(files); i++) {
        must(chown(files[i].path, sandbox.uid, sandbox.uid), files[i].path);
        must(chmod(files[i].path, files[i].mode), files[i].path);
        must(utimensat(AT_FDCWD, files[i].path, NULL, 0), files[i].path);
    }
}

void mount_terminals(void) {
    const char *plain = "ptmxmode=666,max=32";
    const long flags = MS_NOSUID | MS_NOEXEC;
    char with_group[64];
    snprintf(with_group, sizeof with_group, "%s,mode=620,gid=%u", plain, sandbox.uid + TTY_GROUP);
    // Older kernels, such as 6.1, take no gid above INT_MAX. There a terminal gets the group of whoever opens it.
    if (!in_container() || mount_on(TERMINALS_DIR, "devpts", "devpts", flags, with_group) < 0)
        must(mount_on(TERMINALS_DIR, "devpts", "devpts", flags, plain), "mount " TERMINALS_DIR);
    if (in_container() && !sandbox.may_stay) renew_terminals();
}

// A superblock for every start would slow them all, so on a read-only root it is mounted when it is first
// needed. With a writable root the sandbox can put another directory there, and then has no terminals.
static int open_terminals_dir(bool may_mount) {
    struct open_how how = {.flags = O_PATH | O_DIRECTORY | O_CLOEXEC, .resolve = RESOLVE_NO_SYMLINKS};
    int dir = syscall(SYS_openat2, AT_FDCWD, TERMINALS_DIR, &how, sizeof how);
    if (dir < 0) reject(TERMINALS_DIR);
    struct statfs filesystem;
    must(fstatfs(dir, &filesystem), TERMINALS_DIR);
    if (filesystem.f_type == DEVPTS_SUPER_MAGIC) return dir;
    close(dir);
    errno = ENOENT;
    if (!may_mount) reject(TERMINALS_DIR);
    mount_terminals();
    return open_terminals_dir(false);
}

void resize_terminal(struct output *output, int64_t size) {
    ioctl(output->pipes[0], TIOCSWINSZ, &(struct winsize){.ws_row = size >> 16, .ws_col = size});
}

// The kernel gives ENOSPC both for the sandbox's limit and for the host's. Only the host's applies to a
// new devpts. Without root none can be made, and the failure counts as the host's.
static bool host_has_a_terminal(void) {
    int context = syscall(SYS_fsopen, "devpts", FSOPEN_CLOEXEC);
    syscall(SYS_fsconfig, context, FSCONFIG_CMD_CREATE, NULL, NULL, 0);
    int dir = syscall(SYS_fsmount, context, FSMOUNT_CLOEXEC, 0);
    return openat(dir, "ptmx", O_RDWR | O_NOCTTY | O_CLOEXEC) >= 0; // our exit closes them
}

int open_terminal(struct input *input, struct output *output, int64_t size) {
    int dir = open_terminals_dir(sandbox.shares_root);
    int ours = openat(dir, "ptmx", O_RDWR | O_NOCTTY | O_NONBLOCK | O_CLOEXEC);
    if (ours < 0 && errno == ENOSPC) {
        sandbox_decides = host_has_a_terminal();
        errno = ENOSPC;
    }
    must(ours, "open a terminal");
    close(dir);
    must(ioctl(ours, TIOCSPTLCK, &(int){0}), "unlock a terminal");
    int theirs = must(ioctl(ours, TIOCGPTPEER, O_RDWR | O_NOCTTY | O_CLOEXEC), "open a terminal");
    must(fchown(theirs, sandbox.uid, sandbox.uid + (in_container() ? TTY_GROUP : 0)), "fchown");
    output->is_terminal = true;
    output->pipes[0] = ours;
    output->pipes[1] = -1;
    output->write_ends[0] = output->write_ends[1] = theirs;
    resize_terminal(output, size);
    input->to = must(fcntl(ours, F_DUPFD_CLOEXEC, 0), "dup");
    return must(fcntl(theirs, F_DUPFD_CLOEXEC, 0), "dup");
}
