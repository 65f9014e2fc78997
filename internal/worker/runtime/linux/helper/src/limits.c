// The resource limits that every sandbox inherits.
#include "helper.h"
#include <sys/resource.h>

// Open files are charged to a sandbox's memory. The soft limit is lower because some programs close every number below it.
enum { OPEN_FILES = 1 << 16, MAX_OPEN_FILES = 1 << 20, MAX_PENDING_SIGNALS = 4096 };
// Unlike 0, this also keeps dumps from the host's crash handler.
enum { NO_CORE = 1 };

// Neither goes above the worker's own hard limit.
static void set_limit(int resource, rlim_t soft, rlim_t hard) {
    struct rlimit limit;
    must(getrlimit(resource, &limit), "getrlimit");
    must(setrlimit(resource, &(struct rlimit){MIN(soft, limit.rlim_max), MIN(hard, limit.rlim_max)}), "setrlimit");
}

// A pattern can also name a program or a socket of the host. Or it is an absolute path, which for a set-user-ID program is the host's.
static bool cores_stay_inside(void) {
    char first;
    int pattern = open("/proc/sys/kernel/core_pattern", O_RDONLY | O_CLOEXEC);
    bool is_relative = read(pattern, &first, 1) == 1 && !strchr("|@/", first);
    close(pattern);
    return is_relative;
}

bool set_resource_limits(void) {
    bool may_dump_core = cores_stay_inside();
    set_limit(RLIMIT_CORE, NO_CORE, may_dump_core ? RLIM_INFINITY : NO_CORE);
    set_limit(RLIMIT_NOFILE, OPEN_FILES, MAX_OPEN_FILES);
    set_limit(RLIMIT_SIGPENDING, MAX_PENDING_SIGNALS, MAX_PENDING_SIGNALS);
    set_limit(RLIMIT_MEMLOCK, 0, 0); // for MAP_LOCKED; the filter has mlock
    set_limit(RLIMIT_NICE, 0, 0);
    set_limit(RLIMIT_RTPRIO, 0, 0);
    return may_dump_core;
}
