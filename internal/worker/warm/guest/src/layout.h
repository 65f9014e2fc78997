// A template is one file: the restorer, then at IMAGE_AT a struct image, then the pages that its regions name.
// The saver writes all but the restorer.
#pragma once
#define _GNU_SOURCE
#include <stdbool.h>
#include <stdint.h>
#include <sys/stat.h>

enum { PAGE = 4096, IMAGE_AT = 64 << 10, MAX_REGIONS = 4096, NAMES_BYTES = 128 << 10 };
enum { RSEQ_SIGNATURE = 0x53053053, RSEQ_UNREGISTER = 1 };

enum source {
    ZEROS,
    FROM_FILE,  // an unchanged part of a file of the sandbox's root
    FROM_IMAGE, // pages of the template, which all its jobs share until they write to them
    COPIED,     // pages of the template, read into anonymous memory
    STACK,      // the same, and it grows down
    KERNELS     // the vDSO or its data, which is moved here; offset is from the vDSO
};

struct span { uint64_t start, end; };

struct region {
    struct span at;
    int64_t offset, file_bytes, file_time_ns;
    uint32_t source, protection, name; // name is an index in names
};

// What the restorer tells the saver, when that wakes in a job.
struct arrival {
    int argc;
    char **argv, **environment;
    const char *executable;
    struct span stack, restorer; // both are to be unmapped
};

struct image {
    uint64_t thread_pointer, stack_pointer;
    void (*wake)(struct arrival *);
    int64_t rseq_offset, rseq_bytes, count, names_bytes;
    struct region executable, regions[MAX_REGIONS];
    char names[NAMES_BYTES];
};

static inline int64_t modified_ns(const struct stat *file) { return file->st_mtim.tv_sec * 1000000000 + file->st_mtim.tv_nsec; }
