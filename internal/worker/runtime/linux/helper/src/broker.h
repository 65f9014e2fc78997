// A broker carries out the few system calls that a filter can neither allow nor refuse, because what matters is not in
// their arguments. The kernel holds the caller meanwhile: see seccomp_unotify(2).
#pragma once
#include "helper.h"
#include <linux/capability.h>
#include <linux/seccomp.h>

// A broker's descriptors: the listener of one program's seal, a /proc of the sandbox that can be written, and an epoll
// that has the sandbox's ICMP sockets.
enum { LISTENER_FD, PROC_FD, ICMP_SOCKETS_FD };

// With these it reaches into a caller. It has none while it uses what it has taken from there.
#define OVER_CALLERS (1u << CAP_SYS_PTRACE | 1u << CAP_DAC_OVERRIDE | 1u << CAP_KILL)

// One system call, whose thread waits for the answer.
struct call {
    uint64_t id, args[6], from_address;
    const struct abi *abi;
    enum brokered kind;
    pid_t thread, process;
    // These name the caller even if its pid is used again.
    int status, memory, pidfd, limits;
    bool can_be_kept;         // they can serve the same thread's next transfer
    int error;                // why those could not be opened, or 0
    _Atomic int interruption; // the errno that the call is to end with, if it has done nothing yet
    bool goes_to_kernel;
};

// ---- caller.c. Each fails with errno set. ----

#define NO_CALL ((struct call){.status = -1, .memory = -1, .pidfd = -1, .limits = -1})
bool open_caller(struct call *, struct call *last); // which it closes, or takes its descriptors from
void close_caller(struct call *);
bool caller_waits(struct call *);
uint64_t status_field(int status, const char *label, int base); // of a /proc/PID/status; 0 if it has gone
size_t status_ids(int status, const char *label, uid_t *into, size_t most); // returns how many
int open_in_proc(pid_t, const char *name, int mode);
int open_status(pid_t);
bool read_file_size_limit(struct call *, uint64_t *limit);
int borrow_fd(struct call *, int fd);
int give_fd(struct call *, int fd, bool close_on_exec); // and closes ours
bool read_caller(struct call *, uint64_t address, void *into, size_t size);
bool write_caller(struct call *, uint64_t address, const void *from, size_t size);

// ---- transfer.c, mediate.c and chown.c. Each returns what the system call would. ----

extern struct timespec sandbox_began;
long serve_transfer(struct call *);
long serve_socket(struct call *);
long serve_chown(struct call *);
long serve_flock(struct call *);
long serve_socketcall(struct call *);
void prepare_for_tracers(void); // in an init, before its first broker
long serve_trace_exits(struct call *);

// ---- broker.c ----

void run_broker(struct request *);
bool run_brokers_child(int (*run)(void *), void *argument); // which borrows our memory; returns once it has ended
