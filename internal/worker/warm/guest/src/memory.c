// Saves a process's memory, with what the kernel keeps of its one thread, and puts the latter back in a job.
#if defined(SAVER) && defined(__x86_64__)
#include "saver.h"
#include <alloca.h>
#include <asm/prctl.h>
#include <fcntl.h>
#include <signal.h>
#include <string.h>
#include <sys/auxv.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

enum { MAX_SMAPS_BYTES = 8 << 20, MIN_RSEQ_BYTES = 32 };
// A shorter run of zeros is not worth a mapping of its own.
enum { MIN_ZERO_BYTES = 16 * PAGE };

extern const long __rseq_offset __attribute__((weak)); // since glibc 2.35
extern const unsigned __rseq_size __attribute__((weak));

// What a job finds in its memory.
static struct {
    void (*run)(int argc, char **argv);
    struct prctl_mm_map bounds;
    int *thread_id;
    void *robust_list;
    size_t robust_list_bytes;
    uint64_t actions[NSIG][4];
    stack_t signal_stack;
} saved;

static struct arrival job;

// What only the saving needs. It is a shared mapping, so that it merges with no other and can be left out.
static struct workspace {
    struct image image;
    int out;
    int64_t written;
    char text[MAX_SMAPS_BYTES];
} *work;

void refuse(const char *why) {
    syscall(SYS_write, STDERR_FILENO, why, strlen(why));
    _exit(1);
}

void run_cold(void) {
    execve(job.executable, job.argv, job.environment);
    _exit(127);
}

static char *copy_strings(char **to, char **from, char *text) {
    for (; *from; from++) text = stpcpy(*to++ = text, *from) + 1;
    *to = NULL;
    return text;
}

static void restore_thread(void) {
    *saved.thread_id = syscall(SYS_set_tid_address, saved.thread_id);
    syscall(SYS_set_robust_list, saved.robust_list, saved.robust_list_bytes);
    for (int number = 1; number < NSIG; number++)
        if (saved.actions[number][0]) syscall(SYS_rt_sigaction, number, saved.actions[number], NULL, NSIG / 8);
    if (saved.signal_stack.ss_sp) sigaltstack(&saved.signal_stack, NULL);
}

static long rseq_bytes(void) {
    if (!&__rseq_size || !__rseq_size) return 0;
    return __rseq_size < MIN_RSEQ_BYTES ? MIN_RSEQ_BYTES : __rseq_size;
}

// The job's arguments move to the template's stack, which the C library knows. Its own would be in the way of a deep recursion.
static void wake(struct arrival *arrival) {
    job = *arrival;
    size_t variables = 0;
    while (job.environment[variables]) variables++;
    char *text = alloca(job.stack.end - (uint64_t)job.argv[0]);
    char **argv = alloca((job.argc + variables + 2) * sizeof *argv), **environment = argv + job.argc + 1;
    char *middle = copy_strings(argv, job.argv, text), *end = copy_strings(environment, job.environment, middle);
    job.executable = strcpy(end, job.executable);
    job.argv = argv;
    job.environment = environ = environment;
    saved.bounds.arg_start = (uint64_t)text;
    saved.bounds.arg_end = saved.bounds.env_start = (uint64_t)middle;
    saved.bounds.env_end = (uint64_t)end;
    if (prctl(PR_SET_MM, PR_SET_MM_MAP, &saved.bounds, sizeof saved.bounds, 0) < 0 ||
        munmap((void *)job.stack.start, job.stack.end - job.stack.start) < 0 ||
        munmap((void *)job.restorer.start, job.restorer.end - job.restorer.start) < 0 ||
        (rseq_bytes() && syscall(SYS_rseq, (char *)__builtin_thread_pointer() + __rseq_offset, rseq_bytes(), 0, RSEQ_SIGNATURE) < 0))
        run_cold();
    restore_thread();
    saved.run(job.argc, argv);
}

static char *read_text(const char *path) {
    int fd = open(path, O_RDONLY);
    size_t size = 0;
    for (ssize_t got; (got = read(fd, work->text + size, sizeof work->text - 1 - size)) != 0; size += got)
        if (got < 0 || size + got == sizeof work->text - 1) refuse("it cannot read its own /proc");
    close(fd);
    work->text[size] = '\0';
    return work->text;
}

// Takes a number and the character after it. The headers' strtoul may be one that an older image's C library lacks.
static uint64_t take_number(char **text, int base) {
    static const char digits[] = "0123456789abcdef";
    uint64_t number = 0;
    *text += strspn(*text, " ");
    for (const char *digit; (digit = memchr(digits, *(*text)++, base));) number = number * base + (digit - digits);
    return number;
}

// The fields are numbered as in proc_pid_stat(5).
static uint64_t stat_field(char *stat, int field) {
    char *at = strrchr(stat, ')');
    for (int i = 2; i < field; i++) at = strchr(at, ' ') + 1;
    return take_number(&at, 10);
}

static void save_thread(void) {
    char *stat = read_text("/proc/self/stat");
    if (stat_field(stat, 20) != 1) refuse("a module has started a thread");
    saved.bounds = (struct prctl_mm_map){
        .start_code = stat_field(stat, 26), .end_code = stat_field(stat, 27), .start_stack = stat_field(stat, 28),
        .start_data = stat_field(stat, 45), .end_data = stat_field(stat, 46), .start_brk = stat_field(stat, 47),
        .brk = syscall(SYS_brk, 0), .exe_fd = -1};
    if (prctl(PR_GET_TID_ADDRESS, &saved.thread_id) < 0) refuse("the kernel lacks CONFIG_CHECKPOINT_RESTORE");
    if (!saved.thread_id || *saved.thread_id != getpid()) refuse("its C library is not one that can be restored");
    syscall(SYS_get_robust_list, 0, &saved.robust_list, &saved.robust_list_bytes);
    for (int number = 1; number < NSIG; number++) syscall(SYS_rt_sigaction, number, NULL, saved.actions[number], NSIG / 8);
    sigaltstack(NULL, &saved.signal_stack);
    work->image.thread_pointer = (uint64_t)__builtin_thread_pointer();
    work->image.rseq_bytes = rseq_bytes();
    work->image.rseq_offset = rseq_bytes() ? __rseq_offset : 0;
}

static void write_at(const void *from, size_t bytes, int64_t offset) {
    if (pwrite(work->out, from, bytes, offset - IMAGE_AT) != (ssize_t)bytes) refuse("it is too large for its memory_mib");
}

static struct region *add(enum source source, struct span at, int protection) {
    if (work->image.count == MAX_REGIONS) refuse("it has too many mappings");
    struct region *region = &work->image.regions[work->image.count++];
    *region = (struct region){.at = at, .source = source, .protection = protection, .offset = work->written};
    if (source == FROM_IMAGE || source == COPIED || source == STACK) {
        write_at((void *)at.start, at.end - at.start, work->written);
        work->written += at.end - at.start;
    }
    return region;
}

static void identify_file(struct region *region, const char *path) {
    struct stat file;
    if (syscall(SYS_stat, path, &file) < 0 || !S_ISREG(file.st_mode)) refuse("a module has mapped what is not a file");
    region->file_bytes = file.st_size;
    region->file_time_ns = modified_ns(&file);
}

static void add_file(struct span at, int protection, const char *path, uint64_t offset) {
    struct image *image = &work->image;
    size_t bytes = strlen(path) + 1;
    char *name = memmem(image->names, image->names_bytes, path, bytes);
    if (!name) {
        if (image->names_bytes + bytes > NAMES_BYTES) refuse("it has mapped too many files");
        name = strcpy(image->names + image->names_bytes, path);
        image->names_bytes += bytes;
    }
    struct region *region = add(FROM_FILE, at, protection);
    region->name = name - image->names;
    region->offset = offset;
    identify_file(region, path);
}

static uint64_t skip_zeros(uint64_t from, uint64_t end) {
    static const char zeros[PAGE];
    while (from < end && !memcmp((void *)from, zeros, PAGE)) from += PAGE;
    return from;
}

// realloc grows a large block with mremap, which in a mapping of the template would run past the file's end.
// If the block's first page is a mapping apart, mremap fails and realloc copies instead.
static bool may_begin_large_block(uint64_t page) {
    enum { IS_MMAPPED = 2 };
    const uint64_t *header = (const uint64_t *)page;
    return header[0] == 0 && header[1] > PAGE && header[1] % PAGE == IS_MMAPPED;
}

static void add_pages(struct span at, int protection) {
    uint64_t pending = at.start;
    for (uint64_t page = at.start; page < at.end;) {
        uint64_t next = skip_zeros(page, at.end);
        bool is_hole = next - page >= MIN_ZERO_BYTES;
        if (next == page) next += PAGE;
        if (is_hole || (protection & PROT_WRITE && may_begin_large_block(page))) {
            if (pending < page) add(FROM_IMAGE, (struct span){pending, page}, protection);
            add(is_hole ? ZEROS : COPIED, (struct span){page, next}, protection);
            pending = next;
        }
        page = next;
    }
    if (pending < at.end) add(FROM_IMAGE, (struct span){pending, at.end}, protection);
}

static char *after(char *text, const char *label) { return strstr(text, label) + strlen(label); }

// Adds one entry of /proc/self/smaps, and returns the next.
static char *add_mapping(char *text) {
    struct span at;
    at.start = take_number(&text, 16);
    at.end = take_number(&text, 16);
    int protection = (text[0] == 'r' ? PROT_READ : 0) | (text[1] == 'w' ? PROT_WRITE : 0) | (text[2] == 'x' ? PROT_EXEC : 0);
    text += strlen("rwxp");
    uint64_t offset = take_number(&text, 16);
    char *name = after(after(text, " "), " "), *details = after(text, "\n");
    name += strspn(name, " ");
    details[-1] = '\0';
    char *anonymous = after(details, "Anonymous:"), *flags = after(details, "VmFlags:"), *next = after(flags, "\n");
    bool is_changed = take_number(&anonymous, 10) > 0 || take_number(&(char *){after(details, "\nSwap:")}, 10) > 0;
    next[-1] = '\0';

    if (at.start == (uint64_t)work || !strcmp(name, "[vsyscall]")) return next;
    if (!strncmp(name, "[v", 2))
        add(KERNELS, at, protection)->offset = at.start - getauxval(AT_SYSINFO_EHDR);
    else if (strstr(flags, " sh"))
        refuse("a module keeps shared memory");
    else if (strstr(flags, " wf") || strstr(flags, " dc")) // as the state of a generator of secrets is
        refuse("a module keeps memory that must not be copied");
    else if (!strcmp(name, "[stack]"))
        add(STACK, at, protection);
    else if (name[0] == '/' && !is_changed && !strstr(name, " (deleted)"))
        add_file(at, protection, name, offset);
    else if (protection & PROT_READ)
        add_pages(at, protection);
    else if (is_changed)
        refuse("a module keeps memory that cannot be read");
    else
        add(ZEROS, at, protection);
    return next;
}

void save_process(const char *path, void (*run)(int argc, char **argv)) {
    saved.run = run;
    work = mmap(NULL, sizeof *work, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    if (work == MAP_FAILED) refuse("it has no memory to spare");
    work->out = open(path, O_WRONLY | O_CREAT | O_EXCL, 0600);
    work->written = IMAGE_AT + (sizeof work->image + PAGE - 1) / PAGE * PAGE;
    work->image.wake = wake;
    work->image.stack_pointer = (uint64_t)__builtin_frame_address(0) & -16; // a job needs only our callers' frames
    save_thread();
    identify_file(&work->image.executable, "/proc/self/exe");
    for (char *text = read_text("/proc/self/smaps"); *text;) text = add_mapping(text);
    write_at(&work->image, sizeof work->image, IMAGE_AT);
    close(work->out);
}
#endif
