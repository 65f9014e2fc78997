// One system call filter, compiled once in the spawner and inherited by every sandbox.
//
// An init inherits it too, and must still mount and unshare. So those calls pass if their unused
// sixth argument is a random token, which exec wipes from a program's memory. The token is not
// all that stands in the way: a program has no capabilities either.
#include "helper.h"
#include <linux/audit.h>
#include <linux/filter.h>
#include <linux/netlink.h>
#include <linux/seccomp.h>
#include <netinet/in.h>
#include <stddef.h>
#include <sys/random.h>

#if defined(__x86_64__)
#define ARCHITECTURE AUDIT_ARCH_X86_64
#elif defined(__aarch64__)
#define ARCHITECTURE AUDIT_ARCH_AARCH64
#else
#error "the filter knows only x86-64 and arm64"
#endif

// Calls after fchmodat2 have not been reviewed, so they do not exist. Nor do x32's.
enum { LAST_REVIEWED_CALL = 452, IPV6_FLOW_LABEL_MANAGER = 32, SOCKET_TYPE_MASK = 0xf };

static uint64_t token;

long privileged(long number, long a, long b, long c, long d, long e) {
    return syscall(number, a, b, c, d, e, token);
}

int new_namespaces(int flags) { return privileged(SYS_unshare, flags, 0, 0, 0, 0); }

int enter_namespace(int fd) { return privileged(SYS_setns, fd, 0, 0, 0, 0); }

int mount_on(const char *target, const char *source, const char *type, long flags,
             const char *data) {
    return privileged(SYS_mount, (long)source, (long)target, (long)type, flags, (long)data);
}

// clang-format off
#define LOAD(field)       BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, field))
#define LOAD_HIGH(field)  BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, field) + 4)
#define ALLOW             BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)
#define REFUSE(error)     BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | (error))
#define LENGTH(...)       COUNT(((struct sock_filter[]){__VA_ARGS__}))
// Each of these runs the instructions given if the loaded word passes the test.
#define IF_EQUAL(k, ...)  BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, k, 0, LENGTH(__VA_ARGS__)), __VA_ARGS__
#define IF_NOT(k, ...)    BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, k, LENGTH(__VA_ARGS__), 0), __VA_ARGS__
#define IF_ABOVE(k, ...)  BPF_JUMP(BPF_JMP | BPF_JGT | BPF_K, k, 0, LENGTH(__VA_ARGS__)), __VA_ARGS__
#define IF_ANY(bits, ...) BPF_JUMP(BPF_JMP | BPF_JSET | BPF_K, bits, 0, LENGTH(__VA_ARGS__)), __VA_ARGS__

#define NEEDS_TOKEN(error) \
    LOAD(args[5]),      IF_NOT((uint32_t)token, REFUSE(error)), \
    LOAD_HIGH(args[5]), IF_NOT((uint32_t)(token >> 32), REFUSE(error)), ALLOW
#define INIT_ONLY(name) IF_EQUAL(SYS_##name, NEEDS_TOKEN(EPERM))
#define NEVER(name)     IF_EQUAL(SYS_##name, REFUSE(EPERM))

#define NEW_NAMESPACES (CLONE_NEWNS | CLONE_NEWCGROUP | CLONE_NEWUTS | CLONE_NEWIPC | \
                        CLONE_NEWUSER | CLONE_NEWPID | CLONE_NEWNET)

#define INSTALL(filter) \
    must(syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, 0, &(struct sock_fprog){COUNT(filter), filter}), \
         "install the seccomp filter")

// Lean sandboxes share network and ipc namespaces, so they may name nothing in either.
static void install_lean_filter(void) {
    struct sock_filter filter[] = {
        LOAD(nr),
        NEVER(socket), NEVER(bind), NEVER(connect),
        IF_EQUAL(SYS_socketpair, // one of datagrams could send to a name
            LOAD(args[1]), BPF_STMT(BPF_ALU | BPF_AND | BPF_K, SOCKET_TYPE_MASK),
            IF_NOT(SOCK_STREAM, IF_NOT(SOCK_SEQPACKET, REFUSE(EPERM))), ALLOW),
        NEVER(shmget), NEVER(semget), NEVER(msgget), NEVER(mq_open),
        ALLOW,
    };
    INSTALL(filter);
}

void install_filter(void) {
    if (lean) install_lean_filter();
    must(getrandom(&token, sizeof token, 0), "getrandom");
    struct sock_filter filter[] = {
        LOAD(arch), IF_NOT(ARCHITECTURE, REFUSE(ENOSYS)),
        LOAD(nr),   IF_ABOVE(LAST_REVIEWED_CALL, REFUSE(ENOSYS)),

        // Namespaces and mounts. A filter cannot read clone3's flags; libc falls back to clone.
        IF_EQUAL(SYS_clone, LOAD(args[0]), IF_ANY(NEW_NAMESPACES, NEEDS_TOKEN(EPERM)), ALLOW),
        IF_EQUAL(SYS_clone3, NEEDS_TOKEN(ENOSYS)),
        INIT_ONLY(unshare), INIT_ONLY(setns), INIT_ONLY(mount), INIT_ONLY(umount2),
        INIT_ONLY(pivot_root), INIT_ONLY(mount_setattr),
        INIT_ONLY(open_tree), INIT_ONLY(move_mount),
        NEVER(chroot), NEVER(fsopen), NEVER(fsconfig), NEVER(fsmount), NEVER(fspick),
        NEVER(name_to_handle_at), NEVER(open_by_handle_at),

        // Other processes.
        NEVER(ptrace), NEVER(process_vm_readv), NEVER(process_vm_writev), NEVER(process_madvise),
        NEVER(pidfd_getfd), NEVER(kcmp), NEVER(migrate_pages), NEVER(move_pages),

        // Keyrings outlive a sandbox, and belong to its uid, which is used again.
        NEVER(add_key), NEVER(request_key), NEVER(keyctl),

        // Where most kernel exploits have begun.
        NEVER(bpf), NEVER(perf_event_open), NEVER(userfaultfd), NEVER(vmsplice), NEVER(memfd_secret),
        NEVER(io_uring_setup), NEVER(io_uring_enter), NEVER(io_uring_register), NEVER(fanotify_init),

        // The host's own business.
        NEVER(init_module), NEVER(finit_module), NEVER(delete_module), NEVER(kexec_load),
        NEVER(kexec_file_load), NEVER(reboot), NEVER(swapon), NEVER(swapoff), NEVER(acct),
        NEVER(syslog), NEVER(quotactl), NEVER(quotactl_fd), NEVER(settimeofday), NEVER(clock_settime),
        NEVER(sethostname), NEVER(setdomainname), NEVER(vhangup), NEVER(lookup_dcookie),
#ifdef __x86_64__
        NEVER(iopl), NEVER(ioperm), NEVER(modify_ldt), NEVER(uselib), NEVER(ustat), NEVER(sysfs),
#endif
        // These would flush the host's disks. A sandbox has nothing to flush.
        IF_EQUAL(SYS_sync, REFUSE(0)), IF_EQUAL(SYS_syncfs, REFUSE(0)),

        // Unix sockets, TCP, UDP, and the list of interfaces. Some other families, such as vsock,
        // reach beyond a network namespace.
        IF_EQUAL(SYS_socketpair, LOAD(args[0]), IF_NOT(AF_UNIX, REFUSE(EAFNOSUPPORT)), ALLOW),
        IF_EQUAL(SYS_socket,
            LOAD(args[0]),
            IF_EQUAL(AF_UNIX, ALLOW),
            IF_EQUAL(AF_NETLINK, LOAD(args[2]), IF_NOT(NETLINK_ROUTE, REFUSE(EPROTONOSUPPORT)), ALLOW),
            IF_NOT(AF_INET, IF_NOT(AF_INET6, REFUSE(EAFNOSUPPORT))),
            LOAD(args[1]), BPF_STMT(BPF_ALU | BPF_AND | BPF_K, SOCKET_TYPE_MASK),
            IF_ABOVE(SOCK_DGRAM, REFUSE(EPERM)),
            LOAD(args[2]), IF_ABOVE(IPPROTO_UDP, REFUSE(EPROTONOSUPPORT)),
            ALLOW),
        // A flow label would linger in a pooled network namespace without a packet being sent.
        IF_EQUAL(SYS_setsockopt,
            LOAD(args[1]), IF_NOT(IPPROTO_IPV6, ALLOW),
            LOAD(args[2]), IF_NOT(IPV6_FLOW_LABEL_MANAGER, ALLOW),
            REFUSE(EPERM)),
        ALLOW,
    };
    INSTALL(filter);
}
// clang-format on
