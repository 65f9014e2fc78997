// Every fork, exit and wait of a host takes one lock, whose waiters queue in order and halt their CPUs. Under a hypervisor that steals,
// each hand-over then waits for a CPU to be run again, and the more CPUs queue, the more of them halt. The helpers take that lock
// for a sandbox seven times of eight, so they keep to a few CPUs, and only what they start has all. See journal/slow-hosts.md.
#include "helper.h"

enum { HELPERS_CPUS = 8 };

static cpu_set_t all;
static bool is_narrowed;

void keep_to_few_cpus(void) {
    if (sched_getaffinity(0, sizeof all, &all) < 0 || CPU_COUNT(&all) <= HELPERS_CPUS) return; // it fails with over 1,024
    cpu_set_t few = {0};
    for (int cpu = 0; CPU_COUNT(&few) < HELPERS_CPUS; cpu++)
        if (CPU_ISSET(cpu, &all)) CPU_SET(cpu, &few);
    is_narrowed = sched_setaffinity(0, sizeof few, &few) == 0;
}

void use_all_cpus(void) {
    if (is_narrowed) must(sched_setaffinity(0, sizeof all, &all), "use all CPUs");
}
