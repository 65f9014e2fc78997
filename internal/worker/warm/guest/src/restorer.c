// The restorer turns a Python that has just been executed into a copy of a template's. The dynamic linker loads it, as
// LD_AUDIT, before any library. So it has no C library, and no right that the job's program lacks.
// If anything but a clash of addresses goes wrong, it executes the same command again, cold, with this file as its importer.
#if defined(RESTORER) && defined(__x86_64__)
#include "layout.h"
#include "importer.h"
#include <asm/prctl.h>
#include <elf.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <time.h>

#define RESTORER_VARIABLE "LD_AUDIT=/proc/self/fd/"
#define TOP_OF_MEMORY 0x7ffffffff000
// The kernel maps 128 KiB below a new process's arguments, and keeps 1 MiB free below a stack.
enum { NEW_STACK_BYTES = 256 << 10, STACK_GAP_BYTES = 1280 << 10 };

extern char __ehdr_start[] __attribute__((visibility("hidden"))), _end[] __attribute__((visibility("hidden")));

static long call(long number, const long arguments[6]) {
    register long r10 __asm__("r10") = arguments[3], r8 __asm__("r8") = arguments[4], r9 __asm__("r9") = arguments[5];
    __asm__ volatile("syscall"
                     : "+a"(number)
                     : "D"(arguments[0]), "S"(arguments[1]), "d"(arguments[2]), "r"(r10), "r"(r8), "r"(r9)
                     : "rcx", "r11", "memory");
    return number;
}
#define CALL(name, ...) call(SYS_##name, (const long[6]){__VA_ARGS__})

static struct arrival arrival;
static struct image image;
static int template;
static char **own_variable, *restorer, importer[48] = IMPORTER_VARIABLE; // its place in the environment, its value, and that for a cold start

static void execute_with(char *variable) {
    *own_variable = variable;
    CALL(fcntl, template, F_SETFD, 0);
    CALL(execve, (long)arrival.executable, (long)arrival.argv, (long)arrival.environment);
    CALL(exit_group, 127);
}

static void require(bool holds) {
    if (!holds) execute_with(importer);
}

// Another exec draws other addresses. A host that does not draw them is found out by the CPU time, which outlasts an exec.
static void avoid_clash(void) {
    enum { RETRY_NS = 100 * 1000 * 1000 };
    struct timespec used;
    CALL(clock_gettime, CLOCK_PROCESS_CPUTIME_ID, (long)&used);
    execute_with(used.tv_sec == 0 && used.tv_nsec < RETRY_NS ? restorer : importer);
}

static uint64_t page_of(const void *address) { return (uint64_t)address & -PAGE; }
static bool overlap(struct span a, struct span b) { return a.start < b.end && b.start < a.end; }

// Takes our own variable, which is the last, out of the environment. Returns the address of the vDSO.
static uint64_t look_around(void) {
    char **last = own_variable, *digit = importer + sizeof IMPORTER_VARIABLE - 1;
    for (const char *c = *last + sizeof RESTORER_VARIABLE - 1; *c; c++) template = template * 10 + (*digit++ = *c) - '0';
    restorer = *last;
    *last = 0;
    CALL(fcntl, template, F_SETFD, FD_CLOEXEC);
    uint64_t vdso = 0;
    for (Elf64_auxv_t *entry = (Elf64_auxv_t *)(last + 2); entry->a_type != AT_NULL; entry++) {
        if (entry->a_type == AT_EXECFN) arrival.executable = (const char *)entry->a_un.a_val;
        if (entry->a_type == AT_SYSINFO_EHDR) vdso = entry->a_un.a_val;
    }
    const char *top = arrival.executable; // only a null pointer lies above it
    while (*top) top++;
    arrival.stack = (struct span){page_of(arrival.argv) - NEW_STACK_BYTES, page_of(top) + PAGE};
    arrival.restorer = (struct span){page_of(__ehdr_start), page_of(_end + PAGE - 1)};
    return vdso;
}

static void read_template(void *into, long bytes, long offset) { require(CALL(pread64, template, (long)into, bytes, offset) == bytes); }
static void read_part(void *part, long bytes) { read_template(part, bytes, IMAGE_AT + ((char *)part - (char *)&image)); }

static void read_image(void) {
    read_part(&image, (char *)image.regions - (char *)&image);
    read_part(image.regions, image.count * sizeof *image.regions);
    read_part(image.names, image.names_bytes);
}

static void require_same_file(const struct region *region, const struct stat *found) {
    require(found->st_size == region->file_bytes && modified_ns(found) == region->file_time_ns);
}

// A file's regions are neighbours, so one descriptor at a time is enough.
static int file = -1;

static int open_file(const struct region *region) {
    static uint32_t name;
    if (file >= 0 && name == region->name) return file;
    CALL(close, file);
    name = region->name;
    file = CALL(open, (long)(image.names + name), O_RDONLY | O_CLOEXEC);
    static struct stat found;
    require(CALL(fstat, file, (long)&found) == 0);
    require_same_file(region, &found);
    return file;
}

static void restore(const struct region *region, uint64_t vdso) {
    long start = region->at.start, bytes = region->at.end - start, flags = MAP_PRIVATE | MAP_FIXED;
    switch (region->source) {
    case KERNELS:
        return require(CALL(mremap, vdso + region->offset, bytes, bytes, MREMAP_MAYMOVE | MREMAP_FIXED, start) == start);
    case FROM_FILE:
        return require(CALL(mmap, start, bytes, region->protection, flags, open_file(region), region->offset) == start);
    case FROM_IMAGE:
        return require(CALL(mmap, start, bytes, region->protection, flags, template, region->offset) == start);
    }
    flags |= MAP_ANONYMOUS | (region->source == STACK ? MAP_GROWSDOWN : 0);
    require(CALL(mmap, start, bytes, region->protection, flags, -1) == start);
    if (region->source != ZEROS) read_template((void *)start, bytes, region->offset);
}

// Both processes have their addresses at random, so about one job in 5,000 finds something of its own in the way.
static void make_room(uint64_t vdso) {
    struct span kernels = {vdso, vdso};
    for (struct region *region = image.regions; region < image.regions + image.count; region++) {
        if (region->source != KERNELS) continue;
        if (vdso + region->offset < kernels.start) kernels.start = vdso + region->offset;
        kernels.end = vdso + region->offset + region->at.end - region->at.start;
    }
    enum { KEPT = 3 };
    const struct span kept[KEPT] = {arrival.stack, arrival.restorer, kernels};
    for (struct region *region = image.regions; region < image.regions + image.count; region++) {
        struct span wanted = region->at;
        if (region->source == STACK) wanted.start -= STACK_GAP_BYTES + arrival.stack.end - arrival.stack.start;
        for (int i = 0; i < KEPT; i++)
            if (overlap(wanted, kept[i])) avoid_clash();
    }
    // The kernel writes to a thread's rseq area, and kills it if that has gone.
    uint64_t thread_pointer = 0;
    CALL(arch_prctl, ARCH_GET_FS, (long)&thread_pointer);
    require(!image.rseq_bytes || CALL(rseq, thread_pointer + image.rseq_offset, image.rseq_bytes, RSEQ_UNREGISTER, RSEQ_SIGNATURE) == 0);
    for (uint64_t from = 0; from < TOP_OF_MEMORY;) {
        struct span next = {TOP_OF_MEMORY, TOP_OF_MEMORY};
        for (int i = 0; i < KEPT; i++)
            if (kept[i].start >= from && kept[i].end > from && kept[i].start < next.start) next = kept[i];
        require(next.start == from || CALL(munmap, from, next.start - from) == 0);
        from = next.end;
    }
}

__attribute__((constructor)) static void become_template(int argc, char **argv, char **environment) {
    for (own_variable = environment; own_variable[1];) own_variable++;
    if (!starts_with(*own_variable, RESTORER_VARIABLE)) return prepare_imports();
    arrival = (struct arrival){.argc = argc, .argv = argv, .environment = environment};
    uint64_t vdso = look_around();
    read_image();
    static struct stat executable;
    require(CALL(stat, (long)"/proc/self/exe", (long)&executable) == 0);
    require_same_file(&image.executable, &executable);
    make_room(vdso);
    for (int i = 0; i < image.count; i++) restore(&image.regions[i], vdso);
    require(CALL(arch_prctl, ARCH_SET_FS, image.thread_pointer) == 0);
    CALL(close, file);
    CALL(close, template);
    __asm__ volatile("mov %0, %%rsp; push $0; jmp *%1" : : "r"(image.stack_pointer), "r"(image.wake), "D"(&arrival) : "memory");
}
#endif
