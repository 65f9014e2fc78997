// What seccomp.c asks of rules.h, which is compiled once for each kind of program that the machine runs.
#pragma once
#include <linux/filter.h>
#include <stdbool.h>
#include <stddef.h>

// See seccomp.c for what each is for.
enum filter { LEAN_FILTER, MAIN_FILTER, SEAL };

struct filter_options {
    bool in_container;
    bool shares_inodes;  // with other sandboxes, through a root
    bool shares_locks;   // it has no overlay on that root
    bool may_dump_core;
    bool init_may_stay;
};

// The calls that the seal sends to a broker.
enum brokered { SENDFILE, SENDFILE_32, SPLICE, VMSPLICE, ICMP_SOCKET, SOCKETCALL, TRACE_EXITS, FLOCK, LEAVES_TRACE, CHOWN, LCHOWN, FCHOWN, FCHOWNAT };

enum { IDS_PER_CONTAINER = 1 << 16, NOBODY = 65534 };

struct abi {
    unsigned architecture, pointer_bytes;
    // Returns how many instructions it has written. They end with a verdict on every path.
    size_t (*write_rules)(enum filter, struct filter_options, struct sock_filter *into);
    enum brokered (*name_call)(int number);
};
extern const struct abi native_abi, i386_abi;

// Takes rules that each test the call's number and end with a verdict, and then ALLOW. Returns their new length, or 0 if they have another form.
size_t index_rules(struct sock_filter *program, size_t length);

// An init's two parked threads have pids that few programs reach, and that the lowest usual kernel.pid_max allows.
enum { FIRST_PARKED_PID = 32001 };
