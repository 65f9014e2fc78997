// A lean sandbox's /work, /tmp and /dev/shm are directories of its root's template, and not a tmpfs of its own. Every memory cgroup
// has a table with a place for each superblock of the host, so those of N sandboxes would take 16 N² bytes. Its memory cgroup is
// charged for all that it puts there. Its init removes that, or else another does: see ../../sharedscratch.go and journal/memory-of-a-full-host.md.
#include "helper.h"
#include <linux/fs.h>
#include <linux/mount.h>
#include <sys/ioctl.h>
#include <sys/xattr.h>

static int shared = -1; // the directory that has a directory for each of a worker's sandboxes, named after its uid

bool has_shared_scratch(void) { return shared >= 0; }

// The caller is in the template's new tmpfs, beside ./root.
void prepare_shared_scratch(void) {
    must(mkdir("scratch", 0700), "make scratch space");
    must(mount_on("root/tmp", "scratch", NULL, MS_BIND, NULL), "mount scratch space");
    must(mount_on("root/tmp", NULL, NULL, MS_REMOUNT | MS_BIND | MS_NOSUID | MS_NODEV, NULL), "mount scratch space");
}

static int open_entry(int parent, const char *name) {
    return openat(parent, name, O_RDONLY | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC);
}

// Removes each entry of a directory, but moves a directory that is not empty into top, under the next number.
static void empty_into(int directory, int top, long *moved) {
    _Alignas(struct dirent64) char entries[2048];
    for (ssize_t size; (size = must(getdents64(directory, entries, sizeof entries), "list scratch space")) > 0;) {
        for (struct dirent64 *entry = (void *)entries; (char *)entry < entries + size; entry = (void *)entry + entry->d_reclen) {
            const char *name = entry->d_name;
            if (!strcmp(name, ".") || !strcmp(name, "..") || unlinkat(directory, name, entry->d_type == DT_DIR ? AT_REMOVEDIR : 0) == 0) continue;
            char number[24];
            snprintf(number, sizeof number, "%ld", (*moved)++);
            must(renameat(directory, name, top, number), "clear scratch space");
        }
    }
}

static const char *own_name(const char *suffix) {
    static char name[32];
    snprintf(name, sizeof name, "%u%s", sandbox.uid, suffix);
    return name;
}

// A tree is flattened as it is removed, so however deep it is, that takes no memory, and a few calls for each file. Directories wait in
// a heap of their own. One that is found there already was left by an init that was killed at this work, and joins the tree.
static int open_heap(void) {
    enum { NAME_BYTES = 32 };
    char tree[NAME_BYTES], heap[NAME_BYTES];
    strcpy(tree, own_name(""));
    strcpy(heap, own_name("-heap"));
    if (mkdirat(shared, heap, 0700) < 0) {
        char inside[2 * NAME_BYTES];
        snprintf(inside, sizeof inside, "%s/%lld", tree, (long long)now_us(CLOCK_MONOTONIC));
        mkdirat(shared, tree, 0700); // it may be there
        must(renameat(shared, heap, shared, inside), "clear scratch space");
        must(mkdirat(shared, heap, 0700), "clear scratch space");
    }
    return must(open_entry(shared, heap), "clear scratch space");
}

static void remove_heap(int top, long moved) {
    for (long next = 0; next < moved; next++) {
        char number[24];
        snprintf(number, sizeof number, "%ld", next);
        int directory = must(open_entry(top, number), "clear scratch space");
        empty_into(directory, top, &moved);
        close(directory);
        must(unlinkat(top, number, AT_REMOVEDIR), "clear scratch space");
    }
    close(top);
    must(unlinkat(shared, own_name("-heap"), AT_REMOVEDIR), "clear scratch space");
}

static void remove_tree(void) {
    int top = open_heap();
    remove_heap(top, renameat(shared, own_name(""), top, "0") == 0);
}

static const char *const places[][2] = {{"/work", WORK_DIR}, {"/shm", "/dev/shm"}, {"/tmp", "/tmp"}};

// WORK_DIR as it was made.
static struct work_state {
    struct stat status;
    long flags, attribute_bytes;
} new_work;

static struct work_state look_at_work(void) {
    struct work_state work = {0};
    int fd = must(open_entry(AT_FDCWD, WORK_DIR), WORK_DIR);
    must(fstat(fd, &work.status), WORK_DIR);
    ioctl(fd, FS_IOC_GETFLAGS, &work.flags); // a kernel may have none
    work.attribute_bytes = flistxattr(fd, NULL, 0);
    close(fd);
    return work;
}

static void open_shared(void) { shared = must(open("/tmp", O_PATH | O_CLOEXEC), "/tmp"); }

// The last of these covers the way to the other sandboxes' directories.
void bind_shared_scratch(void) {
    open_shared();
    must(fchdir(shared), "/tmp");
    if (mkdir(own_name(""), 0700) < 0) {
        remove_tree();
        must(mkdir(own_name(""), 0700), "make scratch space");
    }
    for (size_t i = 0; i < COUNT(places); i++) {
        const char *source = own_name(places[i][0]);
        must(mkdir(source, i == 0 ? 0755 : 01777), "make scratch space");
        must(mount_on(places[i][1], source, NULL, MS_BIND, NULL), places[i][1]);
    }
    must(chdir(WORK_DIR), WORK_DIR);
    must(chown(".", sandbox.uid, sandbox.uid), WORK_DIR);
    if (sandbox.may_stay) new_work = look_at_work();
}

// An init that stays keeps the three directories, since an unmount waits for every CPU. A directory's size counts its entries.
// The sandbox owns only WORK_DIR, so nothing else about the others can have changed but their times.
bool empty_shared_scratch(void) {
    struct work_state work = look_at_work();
    if (work.status.st_mode != new_work.status.st_mode || work.flags != new_work.flags || work.attribute_bytes != new_work.attribute_bytes) return false;
    bool is_empty = true;
    int top = -1;
    long moved = 0;
    for (size_t i = 0; i < COUNT(places); i++) {
        struct stat status = work.status;
        if (i > 0) must(stat(places[i][1], &status), places[i][1]);
        if (status.st_size == new_work.status.st_size) continue;
        if (top < 0) top = open_heap();
        int directory = must(open_entry(shared, own_name(places[i][0])), "clear scratch space");
        empty_into(directory, top, &moved);
        is_empty &= fstat(directory, &status) == 0 && status.st_size == new_work.status.st_size;
        close(directory);
    }
    if (top >= 0) remove_heap(top, moved);
    return is_empty;
}

void renew_shared_scratch(void) {
    for (size_t i = 0; i < COUNT(places); i++) must(utimensat(AT_FDCWD, places[i][1], NULL, 0), places[i][1]);
}

// No process of the sandbox may be left.
void remove_shared_scratch(void) {
    if (!has_shared_scratch()) return;
    for (size_t i = 0; i < COUNT(places); i++)
        if (unlinkat(shared, own_name(places[i][0]), AT_REMOVEDIR) < 0) return remove_tree();
    must(unlinkat(shared, own_name(""), AT_REMOVEDIR), "clear scratch space");
}

void remove_abandoned_scratch(struct request *request) {
    enter_template(take_number(request));
    sandbox.uid = take_number(request);
    open_shared();
    remove_tree();
    send_frame(FRAME_OK, 0, NULL, 0);
}
