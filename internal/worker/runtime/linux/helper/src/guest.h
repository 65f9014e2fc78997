// A guest is a kernel that runs as the only tenant of a sandbox's cgroups. The init and its visitors stay outside, where they
// keep the deadlines and the output, and read the files. So a guest that is starved, frozen or dead delays no ending.
//
//	init or visitor                                          the guest
//	└─ stand-in   exits as the program does  <- control ->   agent           its pid 1
//	                                                         └─ monitor      one program, or one write
//	                                                            └─ program   with the host's pipes as its stdio
//
// Helpers outside trust nothing that a guest sends.
#pragma once
#include "helper.h"

// A ticket asks the agent for a monitor, over the door: the socket that is the agent's stdin. It is sent as a request, in one piece.
struct ticket {
    enum errand { SET_UP, RUN_PROGRAM, RUN_COMMAND, WRITE_INTO_FILE } errand;
    int64_t body_bytes;
    union {
        struct {
            int64_t uid, max_processes, is_container; // the body is its working directory
        } set_up;
        struct {
            int64_t timeout_us, is_idle, terminal_size, kill_scope; // the body is what start_child reads
        } run;
    };
    bool has_fd[6];
};
// BODY is a file in memory. A write's content comes by INPUT. STARTING is sandbox.starting[1].
enum ticket_fd { CONTROL, BODY, INPUT, STDOUT, STDERR, STARTING, TICKET_FDS };

// A monitor takes a visitor's orders on its control socket. It sends FRAME_OK with a pid, any failure, and FRAME_ENDED with an exit
// code and a usage. For a write it sends what a visitor would.

// Where a guest has the sandbox's root, and the root's /dev/shm. Package backend has the same names.
#define GUESTS_SANDBOX "/sandbox"

// guest.c, for guestboot.c
extern int door;
extern const struct backend guest_backend;
void send_ticket(struct ticket, int fds[TICKET_FDS], const void *body, size_t size); // -1 for a descriptor that it lacks

// guestboot.c, for agent.c too
int make_user_namespace(const char *map); // of users and of groups. It needs /proc.
