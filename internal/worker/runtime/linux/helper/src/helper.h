// The processes between a worker and its sandboxes. ../helper.go draws the tree, and has the three
// rules that they keep once a program is running. Each file calls only those declared above its own.
#pragma once
#define _GNU_SOURCE
#include <dirent.h>
#include <errno.h>
#include <fcntl.h>
#include <linux/capability.h>
#include <poll.h>
#include <pthread.h>
#include <sched.h>
#include <semaphore.h>
#include <signal.h>
#include <stdbool.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/param.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

#include "filter.h"

#define COUNT(array) (sizeof(array) / sizeof *(array))
#define WORK_DIR "/work"
// The linker sorts variables by alignment. This keeps a large one from spreading the others over pages, which each init would copy.
#define SELDOM_USED __attribute__((aligned(4096)))

// Output, input and files move in pieces of this size, which is what a pipe holds.
enum { PIPE_BYTES = 64 << 10 };

// What the worker passes: two sockets, and two lock files that stay open while a program can start.
enum { LEASE_FD = 3, SPAWN_FD, FIRST_LOCK_FD, LAST_LOCK_FD, EXECUTABLE_FD };

// ---- wire.c: talking to the worker. ../../wire/wire.go is the other side. ----

// The socket of this process: each of the spawner, an init and a visitor has its own.
extern int channel;

enum { UMOUNT_DETACH = 2 };
enum { MAX_PASSED_FDS = 24 };

// A request is a sequence of numbers and strings, and the descriptors that came with it.
struct request {
    char *buffer, *next;
    size_t size;
    int fds[MAX_PASSED_FDS], fds_taken;
};
struct request receive_request(void);
bool receive_next_request(struct request *, int stop); // after an ORDER_NEXT; false if the worker hangs up, or stop is readable
int64_t take_number(struct request *);
char *take_bytes(struct request *, size_t *size);
char *take_string(struct request *);
char **take_strings(struct request *); // ends with NULL
int take_fd(struct request *);         // -1 if the worker sent none

// An order comes after a request, or in the spawner's case instead of one.
struct order {
    enum {
        ORDER_BRANCH,  // fork a helper, whose channel is fd
        ORDER_EXTEND,  // add value microseconds to the deadline
        ORDER_TIMEOUT, // move the deadline to value microseconds from now, and answer on fd;
                       // to a visitor, that the worker has been awake for its command's timeout
        ORDER_SIGNAL,
        ORDER_RESIZE,
        ORDER_PING, // to the spawner or an init, which answers with FRAME_OK
        ORDER_NEXT, // to a helper that has stayed; a request of value bytes follows
        ORDER_FINAL, // the deadline needs no more extensions if value is 1, and may again if it is 0
        ORDER_TOO_LATE, // to a visitor whose command has ended in its grace, and has timed out all the same
        ORDER_LOGS      // send the output so far on fd; value has the offset of stdout above the 32 bits of stderr's
    } kind;
    int64_t value;
    int fd;
};
bool receive_order(struct order *); // false if the worker has hung up

enum frame_kind {
    FRAME_OK,
    FRAME_FAILED,
    FRAME_STDOUT,
    FRAME_STDERR,
    FRAME_FILE,
    FRAME_ENDED,
    FRAME_GONE,
    FRAME_UNREAD_FILE,
    FRAME_LISTENER,
    FRAME_SLOW_TO_DIE,
    FRAME_ASKS_OF_IMAGE,
    FRAME_EXECUTED,
    FRAME_REJECTED,
    FRAME_OVERLAY,
    FRAME_LAST_OUTPUT,
    FRAME_DRAINED,
    FRAME_WANTS_BROKER,
    FRAME_BASE,
    FRAME_WATCHED_MOUNTS,
    FRAME_VIEW,
    FRAME_STAYS,
    FRAME_AWAITS_FILTER,
    FRAME_IMPORTED,
    FRAME_PRINTED
};
// Sends a frame whose body is the parts joined, with fd unless that is -1. The caller sends next those at the end that have no address.
void send_parts(enum frame_kind, int64_t value, const struct iovec *parts, int count, int fd);
void send_frame(enum frame_kind, int64_t value, const void *body, size_t size);
void send_bare_frame(int to, enum frame_kind); // for a thread beside the one that changes channel

// Tells the worker errno and what was being done, and exits. A failure is the platform's unless
// sandbox_decides is set, as it is once each step depends on the request and on the sandbox's files.
_Noreturn void fail(const char *what);
extern _Thread_local bool sandbox_decides;
_Noreturn void reject(const char *what); // fails at a step that the sandbox decides
bool only_host_causes(int error);
void refuse_branch(int fd); // says why there is no helper for this channel
static inline long must(long result, const char *what) {
    if (result < 0) fail(what);
    return result;
}
void *grow(void *memory, size_t size);
bool try_thread(pthread_t *, void *(*run)(void *), void *argument);
pthread_t start_thread(void *(*run)(void *), void *argument);
int64_t now_us(clockid_t);
bool worker_has_hung_up(void);

// ---- clock.c: the time that counts against a timeout ----

enum { TICK_MS = 200 };
void start_clock(void); // in the holder, which must then tick at least every TICK_MS
void tick(void);
void protect_clock(void);
void start_endless_clock(void); // in a guest, which keeps no deadline
void show_deadline(int64_t us); // in the holder, on CLOCK_BOOTTIME
bool lease_is_over(void);       // whether or not the holder has run since
int64_t longest_freeze_us(int64_t since_us); // of the host, since a time on CLOCK_MONOTONIC
int64_t running_us(void);      // it leaves out pauses of the host
int64_t program_time_us(void); // it also leaves out this process's waits for the worker
void begin_waiting_for_worker(void);
void end_waiting_for_worker(void);
int64_t waits_for_worker_us(void);
void count_waits_for_worker(void); // past and future
void forget_waits_for_worker(void);

// ---- inherited.c: what a helper sets for those that it forks ----

extern int lifeline; // a pipe that the holder closes before it kills anything
bool fence_has_begun(void);

extern bool rootless;
extern bool lean;         // sandboxes have no /proc, and may use no sockets or System V IPC
extern int child_signals; // readable when a child of whichever process reads it has ended

// The sandbox that this process belongs to.
extern struct sandbox {
    uid_t uid; // on the host; in a container, that of its root
    int64_t max_processes, scratch_bytes, cpu_millis;
    int proc;         // its /proc, or -1
    const char *working_dir; // a container's
    bool shows_template; // a container has a shared root at /mnt
    bool shares_root; // other sandboxes see the same inodes
    // A container is a sandbox that has an image. It has two user namespaces with the same users, so
    // that its root has no power over a clerk. Other sandboxes have 0 here.
    int program_users, clerk_users;
    // A pipe that a forked program holds until its exec. Each end is 0 once it is closed, or if there is none.
    int starting[2];
    bool may_stay; // its init may, for another sandbox
    int listeners_out; // a socket, by which a new program hands its init the listener of its seal
    int saved_python;  // the template of a warm job that is starting, the importer of a cold one, or 0
    bool is_warm;
    int imports[2];    // a cold job's socket: the init's end, and the importer's
} sandbox;
static inline bool in_container(void) { return sandbox.program_users; }
// A container's user or group for any number. See MaxID in package sandbox.
static inline uid_t own_id(uint64_t id) { return id < IDS_PER_CONTAINER ? id : NOBODY; }

// ---- parked.c: the threads of an init or a visitor that stays. The launcher forks its programs. ----

enum parked_thread { READER, LAUNCHER, REAPER, PARKED_THREADS };
pid_t park_thread(enum parked_thread);
bool is_parked(enum parked_thread);
bool await_parked_for(enum parked_thread, int64_t wait_us); // false if it has yet to return by then
// These return false, and do nothing, in a process that has no such thread.
bool run_parked(enum parked_thread, void *(*run)(void *), void *argument);
bool await_parked(enum parked_thread);
void end_parked(enum parked_thread); // once it has returned from what it was given

// ---- seccomp.c ----

void install_filter(bool may_dump_core);
int install_seal(void); // returns its listener
const struct abi *abi_of(unsigned architecture);

// ---- cpus.c ----

void keep_to_few_cpus(void);
void use_all_cpus(void);

// ---- limits.c ----

bool set_resource_limits(void); // returns whether programs may dump core

// ---- files.c ----

void enter_working_dir(void);
char *from_working_dir(const char *path);
void write_file(struct request *);
void make_parents(char *path);
bool make_executable(int fd);
bool write_all(int fd, const char *content, size_t size);
int open_regular_file(const char *path, int flags, uint64_t resolve, struct stat *);
ssize_t read_file(int fd, void *into, size_t size);

// ---- replace.c: writing a file whole or not at all ----

bool give_up_write(void); // false if the file is already being changed in place
void prepare_for_write(void); // before either of the next two, whose requests go on with the file's path
void replace_file(struct request *, int source);
void remove_draft(struct request *); // of a writer that was killed

// ---- accounts.c ----

struct account {
    uid_t uid;
    gid_t gid, *groups;
    size_t group_count;
    char home[256];
};
enum if_unknown { FAIL, BE_NOBODY };
// user is NAME[:GROUP], by name or number, or empty for root.
void find_account(char *user, enum if_unknown, struct account *);

// ---- confine.c: coming under the sandbox's limits, and giving up privileges ----

// What a new process shares with its parent until it calls exec.
enum birth { FORKED, BORROWS_MEMORY };
// Runs task in a child, within the cgroups that come next in the request.
pid_t spawn(enum birth, const int stdio[3], void (*task)(struct request *), struct request *);
extern _Atomic pid_t newest_child; // of spawn, from before it joins a cgroup
void close_all_but_channel(void);
void empty_bounding_set(void);
void seal_thread(void); // unless it has a seal
void *settle_thread(void *request); // in the cgroups that come next in it, for the programs that it forks to inherit
// Only a container heeds user. A program's returns that user's home, or NULL elsewhere.
const char *become_program(char *user);
void become_clerk(char *user, enum if_unknown);
const char *become_user(char *user); // the last step of become_program
void become_bystander(void);         // who has no right over any file or process of the sandbox's
#define OVER_FILES (1u << CAP_CHOWN | 1u << CAP_DAC_OVERRIDE | 1u << CAP_FOWNER | 1u << CAP_FSETID)
void keep_only(uint32_t capabilities);
void become_broker(void);
bool become_callers_clerk(int root, const struct account *, uint32_t capabilities); // in a child of a broker
void use_capabilities(uint32_t effective); // in one thread of a broker

// ---- rootfs.c ----

int open_own_mounts(void);
int build_template(struct request *recipe); // returns its mount namespace, and leaves us in ours
void build_templates(struct request *setup);
void enter_template(int root);
void close_templates(void);
void build_root(struct request *recipe, bool writable);
#define PROC_FLAGS (MS_RDONLY | MS_NOSUID | MS_NODEV | MS_NOEXEC)
int mount_proc(void);
void open_empty_stdin(void);
void mount_private_directories(void);
void enter_user_namespace(int self);
void write_text(int directory, const char *path, const char *text);
int mount_on(const char *target, const char *source, const char *type, long flags, const char *data);
void set_mount_option(int context, const char *name, const char *value); // a flag has no value
int make_mount(int context, int attributes, const char *what);     // which is attached nowhere; it closes the context
int make_scratch(void);                                            // likewise, and it may hold devices

// ---- sharedscratch.c ----

void prepare_shared_scratch(void);
void bind_shared_scratch(void);
bool has_shared_scratch(void);
bool empty_shared_scratch(void); // for the next sandbox; false if the last has left more than files
void renew_shared_scratch(void); // as that one begins
void remove_shared_scratch(void);
void remove_abandoned_scratch(struct request *); // of an init that has died

// ---- sysfs.c ----

void attach(int mount, const char *path); // and closes it
void build_sys(struct request *setup);
// Clones a slot's cgroups, unless its name is empty. The caller must enter a template next. Or it takes the whole
// of /sys too, and stays where it is.
void clone_sys(const char *slot, bool whole);
bool sys_has_its_cgroups(void); // false if they have been removed since it was made
void close_sys(void);
void attach_sys(void); // what has been cloned

// ---- private.c: a sandbox's own view of a read-only root ----

int prepare_views(struct request *setup); // returns the fanotify group that watches them, or -1
// A container has its view at WORK_DIR, in a copy of the template.
bool mount_containers_view(int root); // returns whether it is whole
bool find_containers_view(int root, int64_t made_ns); // returns whether it is current
// Any other sandbox enters a mount namespace whose root is the view, copies that, and then begins to use it.
void take_view(int root, const char *slot, struct request *);
void begin_view(int root);
bool refresh_view(void); // for an init's next sandbox; false if it no longer shows the host's root
void watch_writable_root(struct request *);
void watch_copy_of_root(int root); // in another mount namespace, before any program has run
void close_views(void);
void cover_root(const char *new_root);

// ---- container.c ----

void look_at_hosts_proc(void); // once, in the spawner
void take_base(int root, const char *slot, struct request *); // whose mount namespace the caller must then copy
void enter_container(struct request *, int root); // an init that may stay only prepares to
void join_group(struct request *);
void enter_next_container(struct request *);
bool leave_container(void); // once it has no processes

// ---- network.c ----

#define LOWEST_PORT_SETTING "sys/net/ipv4/ip_unprivileged_port_start" // in /proc
int mount_private_proc(void); // one that can be written, and that no path leads to; or -1
bool try_setting(int proc, const char *path, const char *value);
int enter_network(int pooled, bool is_spare);
void permit_everyone(int own_proc); // a container's, or -1
// The C library takes a machine whose only address is 127.0.0.1 to have no IPv4, and AI_ADDRCONFIG then finds no name.
#define SECOND_LOOPBACK_ADDRESS (INADDR_LOOPBACK + 1)
int own_network(void);
void make_gateway(void); // in gateway.c; it does not return
int connect_to_port(int port);
void open_network_counters(void); // before /proc/1 is covered
bool has_sent_packets(void);
bool network_is_unused(void);

// ---- join.c: waiting until a command is in its cgroups ----

void expect_join(void); // of the next child
void announce_join(void);
void await_join(int stop); // or for its death, a hang-up, or stop to be readable

// ---- output.c: reading a program's stdout and stderr ----

// After a small write the pipes are left alone for OUTPUT_REST_US, so that a program cannot use
// more of our CPU than of its own by writing a byte at a time.
enum { OUTPUT_REST_US = 2000 };

struct output {
    // Reads from a pipe, and returns what read(2) did.
    ssize_t (*read)(int stream, int pipe);
    int pipes[2], write_ends[2];
    bool is_terminal, has_reader;
    pthread_t reader;
    int stop; // an eventfd
};
void open_pipe(int ends[2]);
void open_output(struct output *);
void close_output(struct output *); // once its reader has ended
void start_reader(struct output *);
// Has the reader end, once it has read what is in the pipes now.
void stop_reader(struct output *);
void read_remaining_output(struct output *);
ssize_t discard_output(int stream, int pipe);

// ---- input.c: feeding a command's stdin ----

struct input {
    int from, to;    // the worker's socket, and our end of the command's pipe or terminal
    int program_end; // the other end, which the feeder closes
    int stop;        // readable once the command has ended
    sem_t forked;    // the feeder waits until the command has its own copy of program_end
};
int open_input_pipe(struct input *); // returns the command's end
void start_feeder(struct input *);

// ---- terminal.c ----

void renew_terminals(void); // a container's, before it runs
void mount_terminals(void);
// A size is its rows times 65,536, plus its columns. Opening returns the command's stdin.
int open_terminal(struct input *, struct output *, int64_t size);
void resize_terminal(struct output *, int64_t size);

// ---- leftovers.c: the output of what a command leaves in the background ----

void prepare_for_leftovers(void); // in an init, before it forks a visitor
void forget_leftovers(void);
void discard_leftovers(struct output *); // in a visitor, whose channel is closed; it may never return

// ---- filters.c: output that is still on its way when a command exits ----

struct program;
ino_t inode_of(int fd); // or 0
void await_filters(struct program *command, ino_t input, bool (*tell_worker)(void)); // input is the pipe that it was given as stdin

// ---- drain.c: sending the last output of commands whose sandbox is ending ----

void prepare_for_drain(void); // in an init, before it forks a visitor
bool drain_visitors(void);    // in an init, before it kills them
extern int drain_request;     // readable in a visitor once the init has asked
bool is_draining(void);
void send_output(int stream, const char *data, size_t size); // during a drain it never waits
void leave_drain(void);     // the init no longer waits for this process

// ---- children.c: watching, killing and reaping them ----

struct children {
    pid_t first; // the program; the others are orphans and visitors
    _Atomic bool first_has_exited;
    _Atomic int exit_code;
    _Atomic long largest_kib; // of those that have been seen to exit
    _Atomic int64_t first_cpu_us;
    bool is_reaped_last; // only a reaper takes any of them before they are measured
    bool has_reaper;
    _Atomic bool reaper_must_end;
    sem_t news;
};
bool first_child_has_exited(struct children *);
bool has_live_children(void);
bool await_child(int wait_ms); // false if none has ended within the time
void reap_in_background(struct children *);
void stop_reaper(struct children *);
bool await_no_live_children(int64_t until_us, int stop); // true if none is, or stop is readable, by that time
// What the kernel has counted for the first child and those that have been reaped.
struct usage { int64_t cpu_us, peak_kib; } children_usage(struct children *);
void forget_usage(void); // of the children that have been reaped so far
void kill_every_process(void);

// ---- imagewait.c: what an init does while reads of its image wait for the store ----

// Returns for how long they have waited since the last call, or else since the sandbox began. *seen_us is 0 at first.
int64_t image_wait_us(int64_t *seen_us);
// Forks a container's clerk. It calls begin_sending before each of its frames, and finish_file after each file.
pid_t fork_watched_clerk(void);
void begin_sending(void);
void finish_file(void);
// Returns -1 once the clerk has ended. But if it is stuck, and the sandbox is overdue or has been killed,
// this kills it and returns how many files it has finished.
int64_t watch_clerk(pid_t clerk, bool is_overdue);

// ---- threads.c ----

int open_proc(void); // the sandbox's, or -1
DIR *open_directory(int parent, const char *path);
pid_t next_id(DIR *); // the next entry that is a number above 0, or else 0
void stop_programs(void);
struct thread_times { int64_t ran_ns, waited_ns, runnable, waiting_for_io; } read_thread_times(void); // sums over the sandbox's

// ---- warm.c ----

char **name_saved_python(char **variables); // returns them, with those that name it if there is one
void pass_saved_python(void);               // in a program
void close_saved_python(void);
void close_imports(void);
enum import_news { NO_NEWS, IMPORTS_BEGAN, IMPORTS_OVER } hear_importer(pid_t importer); // when sandbox.imports[0] is readable

// ---- program.c: running something as the sandbox's user, and watching it ----

// The values are those of Reason in api.proto.
enum reason { COMPLETED = 1, TIMEOUT = 2, KILLED = 4 };

struct program {
    struct children children;
    bool idle; // it only writes the sandbox's files, and its success ends nothing
    bool output_is_verdict; // so it may have failed though it exits with 0
    int stop;  // the program is to be killed once this is readable; -1 for none
    int64_t timeout_us, deadline_us, ended_us; // the deadline is in program_time_us
    int64_t began_us, frozen_us;               // on CLOCK_MONOTONIC; and the longest freeze from then until its end
    int64_t executed_us;                       // on CLOCK_MONOTONIC too
    bool is_slow_to_start;                     // so its worker heard of it before its exec
    bool is_importing;                         // its preload, which counts as part of its start
    bool deadline_is_final;                    // by the worker's word
    int64_t overdue_since_us;                  // in running_us; 0 unless it runs on past its deadline, for want of that word
    int64_t grace_us;                          // how long it may
    struct usage usage;    // for its ending
    struct thread_times last_threads; // likewise, if it has failed
    struct {
        int64_t held_up_us; // its output and input, by the worker
        int64_t lived_us, overdue_us;
    } times; // likewise
    bool is_undrained; // likewise: its sandbox's visitors were killed at their work
    bool is_unreported; // likewise: its guest has not said how it ended
    enum { KILL_SESSION, KILL_PROCESS, KILL_DESCENDANTS } kill_scope; // a command's, as ExecRequest.KillScope in api.proto
    struct output *output; // NULL if it has none
    void (*obey)(struct program *, struct order);
};
// With an input of -1 the program has our stdin, which is empty.
void start_program(struct program *, enum birth, int input, struct request *);
pid_t start_child(struct program *, enum birth, int input, struct request *);
void forget_program(void); // once it has been reaped
enum reason watch_program(struct program *);
void signal_program(struct program *, int signal); // and its process group, unless it has ended
void send_ending(struct program *, enum reason, bool truncated, const struct iovec output[2]);

// ---- listeners.c: giving each program a broker when it needs one. broker.h has the rest. ----

void prepare_for_brokers(void);
void note_sandbox_began(void); // files made since then are its own
int broker_events(void); // in an init, a descriptor that is readable when tend_listeners has work; elsewhere -1
bool tend_listeners(void); // false if it had none
bool has_had_no_broker(void); // once every program has been reaped
void keep_broker(struct request *); // in a visitor

// ---- stay.c: an init that serves one sandbox after another ----

void prepare_to_stay(struct request *); // before its first
bool clear_for_next(void);              // false if something may be left
// Waits for the next sandbox, and replaces the request with that one's. Returns false if there is to be none.
bool stay(struct request *, size_t output_bytes, int locks[2]); // the bytes are what the last one's output took of the heap

// ---- backend.c: the kernel that a sandbox's programs call ----

// A backend starts a program, signals it and waits for it. It keeps no deadline and reads no output, and nothing that it does waits
// for long on the sandbox. Whoever has started a program has a child, children.first, which exits when and as the program does.
extern const struct backend {
    pid_t (*start)(struct program *, enum birth, int input, struct request *); // returns its pid in the sandbox, or 0
    void (*signal)(struct program *, int signal);
    void (*kill)(struct program *command);
    bool (*kill_rest)(struct program *command, int wait_ms); // of its scope; returns whether any may still live
    void (*measure)(struct program *);                       // completes it for its ending
    void (*forget)(void);                                    // the last program, before another
    int (*open_terminal)(struct input *, struct output *, int64_t size);
    void (*resize_terminal)(struct output *, int64_t size);
    void (*write_file)(struct request *);
    // These are for the processes that start_child and serve_write make.
    const char *(*become_program)(char *user);
    void (*become_clerk)(char *user, enum if_unknown);
} *backend, native_backend;

// ---- guest.c, guestboot.c and agent.c: a sandbox that has a kernel of its own. guest.h has the rest. ----

void boot_guest(struct request *); // in an init, whose backend it changes
_Noreturn void run_agent(void);

// ---- visitor.c, init.c, spawner.c and hurry.c. holder.c has main. ----

void serve_write(struct request *);
void kill_command(struct program *);
bool kill_listed_children(struct program *command, int wait_ms);
bool kill_children(struct program *command, int wait_ms);
void obey_for_command(struct program *, struct order);
bool was_too_late(void);
void start_visitor(int fd);
_Noreturn void run_init(void);
void block_signals(void);
_Noreturn void run_spawner(void);
bool hurry_deaths(struct request *cgroups, int64_t until_us);
