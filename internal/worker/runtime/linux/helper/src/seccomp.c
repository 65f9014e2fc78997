// Two system call filters. The first is the long one, an allow-list. It is compiled once, in the
// spawner, so helpers inherit it too, and it has to allow the few calls that build a sandbox. The
// second, the seal, refuses those: each program gets it just before it runs. A filter is for good,
// and neither has a way round.
#include "helper.h"
#include <linux/audit.h>
#include <linux/filter.h>
#include <linux/netlink.h>
#include <linux/personality.h>
#include <linux/seccomp.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <netinet/udp.h>
#include <stddef.h>
#include <sys/inotify.h>
#include <sys/ioctl.h>

#if defined(__x86_64__)
#define ARCHITECTURE AUDIT_ARCH_X86_64
#elif defined(__aarch64__)
#define ARCHITECTURE AUDIT_ARCH_AARCH64
#else
#error "the filter knows only x86-64 and arm64"
#endif

// Later calls have not been reviewed, so they do not exist. Nor do x32's.
enum { FCHMODAT2 = 452, LAST_REVIEWED_CALL = FCHMODAT2 };
enum { SOCKET_TYPE_MASK = 0xf };
enum { MAX_ATTRIBUTE_BYTES = 4064 }; // a little more than ext4 has room for
#define ASK_PERSONALITY 0xffffffff

// clang-format off
#define LOAD(field)       BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, field))
#define ALLOW             BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)
#define REFUSE(error)     BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | (error))
#define LENGTH(...)       COUNT(((struct sock_filter[]){__VA_ARGS__}))
// Each of these runs the instructions given if the loaded word passes the test.
#define IF_EQUAL(k, ...)  BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, k, 0, LENGTH(__VA_ARGS__)), __VA_ARGS__
#define IF_NOT(k, ...)    BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, k, LENGTH(__VA_ARGS__), 0), __VA_ARGS__
#define IF_ABOVE(k, ...)  BPF_JUMP(BPF_JMP | BPF_JGT | BPF_K, k, 0, LENGTH(__VA_ARGS__)), __VA_ARGS__
#define IF_ANY(bits, ...) BPF_JUMP(BPF_JMP | BPF_JSET | BPF_K, bits, 0, LENGTH(__VA_ARGS__)), __VA_ARGS__

#define ALLOWED(name) IF_EQUAL(SYS_##name, ALLOW)
#define NEVER(name)   IF_EQUAL(SYS_##name, REFUSE(EPERM))
#define IS(value)     IF_EQUAL(value, ALLOW)
#define SMALL_ATTRIBUTES(name) IF_EQUAL(SYS_##name, LOAD(args[3]), IF_ABOVE(MAX_ATTRIBUTE_BYTES, REFUSE(ENOSPC)), ALLOW)
#define OPTIONS_OF(level, ...) IF_EQUAL(level, LOAD(args[2]), __VA_ARGS__, REFUSE(ENOPROTOOPT))

#define ONLY_IN_CONTAINERS \
    BPF_STMT(BPF_RET | BPF_K, in_container() ? SECCOMP_RET_ALLOW : SECCOMP_RET_ERRNO | EPERM)

#define BUILDING_CALLS(verdict) \
    verdict(unshare), verdict(setns), verdict(mount), verdict(umount2), verdict(pivot_root), \
    verdict(mount_setattr), verdict(open_tree), verdict(move_mount), \
    verdict(fsopen), verdict(fsconfig), verdict(fsmount), verdict(fanotify_mark)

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
    struct sock_filter filter[] = {
        LOAD(arch), IF_NOT(ARCHITECTURE, REFUSE(ENOSYS)),
        LOAD(nr),   IF_ABOVE(LAST_REVIEWED_CALL, REFUSE(ENOSYS)),

        // Sandboxes share the inodes of their root. Each reader of a directory delivers every notice that
        // was asked for on it, and a lease holds up whoever opens the file. A kernel may lack both.
        IF_EQUAL(SYS_fcntl,
            LOAD(args[1]), IF_NOT(F_NOTIFY, IF_NOT(F_SETLEASE, ALLOW)), REFUSE(EINVAL)),
        // A terminal's other line disciplines are drivers that few have looked at.
        IF_EQUAL(SYS_ioctl, LOAD(args[1]), IF_NOT(TIOCSETD, ALLOW), REFUSE(EPERM)),
        // This advice would drop the root's pages from the cache that all share.
        IF_EQUAL(SYS_fadvise64, LOAD(args[3]), IF_NOT(POSIX_FADV_DONTNEED, ALLOW), REFUSE(0)),
        // A file in memory could keep an access list of 64 KiB, which is charged to no cgroup. A filter cannot read the name.
        SMALL_ATTRIBUTES(setxattr), SMALL_ATTRIBUTES(lsetxattr), SMALL_ATTRIBUTES(fsetxattr),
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
        // Options are listed, since some keep up to 128 KiB on a socket that is charged to no cgroup. A socket's filter
        // is compiled into memory of which the whole host has one quota. A flow label would linger in a pooled
        // network namespace without a packet being sent. The refusal is that of a kernel without the option.
        IF_EQUAL(SYS_setsockopt,
            LOAD(args[1]),
            OPTIONS_OF(SOL_SOCKET,
                IS(SO_REUSEADDR), IS(SO_REUSEPORT), IS(SO_KEEPALIVE), IS(SO_LINGER), IS(SO_BROADCAST), IS(SO_DEBUG),
                IS(SO_SNDBUF), IS(SO_RCVBUF), IS(SO_SNDBUFFORCE), IS(SO_RCVBUFFORCE), IS(SO_SNDLOWAT), IS(SO_RCVLOWAT),
                IS(SO_SNDTIMEO), IS(SO_RCVTIMEO), IS(SO_OOBINLINE), IS(SO_DONTROUTE), IS(SO_PRIORITY), IS(SO_PASSCRED),
                IS(SO_BINDTODEVICE), IS(SO_TIMESTAMP), IS(SO_TIMESTAMPNS), IS(SO_RXQ_OVFL), IS(SO_PEEK_OFF),
                IS(SO_MARK), IS(SO_MAX_PACING_RATE), IS(SO_INCOMING_CPU)),
            OPTIONS_OF(IPPROTO_IP, // a socket can join only 20 groups
                IS(IP_TOS), IS(IP_TTL), IS(IP_PKTINFO), IS(IP_MTU_DISCOVER), IS(IP_RECVERR), IS(IP_RECVTTL),
                IS(IP_RECVTOS), IS(IP_FREEBIND), IS(IP_RECVORIGDSTADDR), IS(IP_BIND_ADDRESS_NO_PORT),
                IS(IP_MULTICAST_IF), IS(IP_MULTICAST_TTL), IS(IP_MULTICAST_LOOP), IS(IP_MULTICAST_ALL),
                IS(IP_ADD_MEMBERSHIP), IS(IP_DROP_MEMBERSHIP)),
            OPTIONS_OF(IPPROTO_IPV6, // loopback carries none of its multicast, so joining a group need do nothing
                IF_EQUAL(IPV6_JOIN_GROUP, REFUSE(0)), IF_EQUAL(IPV6_LEAVE_GROUP, REFUSE(0)),
                IS(IPV6_V6ONLY), IS(IPV6_UNICAST_HOPS), IS(IPV6_MULTICAST_IF), IS(IPV6_MULTICAST_HOPS),
                IS(IPV6_MULTICAST_LOOP), IS(IPV6_MTU_DISCOVER), IS(IPV6_MTU), IS(IPV6_RECVERR), IS(IPV6_RECVPKTINFO),
                IS(IPV6_RECVHOPLIMIT), IS(IPV6_DONTFRAG), IS(IPV6_RECVTCLASS), IS(IPV6_TCLASS)),
            OPTIONS_OF(IPPROTO_TCP,
                IS(TCP_NODELAY), IS(TCP_MAXSEG), IS(TCP_CORK), IS(TCP_KEEPIDLE), IS(TCP_KEEPINTVL), IS(TCP_KEEPCNT),
                IS(TCP_SYNCNT), IS(TCP_LINGER2), IS(TCP_DEFER_ACCEPT), IS(TCP_WINDOW_CLAMP), IS(TCP_QUICKACK),
                IS(TCP_CONGESTION), IS(TCP_USER_TIMEOUT), IS(TCP_FASTOPEN), IS(TCP_FASTOPEN_CONNECT),
                IS(TCP_NOTSENT_LOWAT), IS(TCP_INQ)),
            OPTIONS_OF(IPPROTO_UDP, IS(UDP_CORK), IS(UDP_SEGMENT), IS(UDP_GRO)),
            OPTIONS_OF(SOL_NETLINK,
                IS(NETLINK_ADD_MEMBERSHIP), IS(NETLINK_DROP_MEMBERSHIP), IS(NETLINK_PKTINFO), IS(NETLINK_NO_ENOBUFS),
                IS(NETLINK_CAP_ACK), IS(NETLINK_EXT_ACK), IS(NETLINK_GET_STRICT_CHK)),
            REFUSE(ENOPROTOOPT)),
        // A sandbox has no swap, so locking could only keep a neighbour's cached pages from being evicted.
        IF_EQUAL(SYS_mlock, REFUSE(0)), IF_EQUAL(SYS_mlock2, REFUSE(0)), IF_EQUAL(SYS_mlockall, REFUSE(0)),
        IF_EQUAL(SYS_personality,
            LOAD(args[0]), IF_EQUAL(PER_LINUX, ALLOW), IF_EQUAL(PER_LINUX32, ALLOW),
            IF_EQUAL(ASK_PERSONALITY, ALLOW), REFUSE(EPERM)),
        // One quota of AIO serves the whole host. Programs do without it if the kernel has none.
        IF_EQUAL(SYS_io_setup, REFUSE(ENOSYS)),

#include "allowed.h"
        IF_EQUAL(FCHMODAT2, ALLOW),
        BUILDING_CALLS(ALLOWED), ALLOWED(clone), ALLOWED(clone3), ALLOWED(chroot),
        REFUSE(EPERM),
    };
    INSTALL(filter);
}

void install_seal(void) {
    // Reading is all that can happen to a shared root, and each reader would pay for every watch on it.
    uint32_t shared_events = sandbox.shares_root || sandbox.shows_template ? IN_ACCESS | IN_OPEN | IN_CLOSE_NOWRITE : 0;
    struct sock_filter filter[] = {
        LOAD(nr),
        IF_EQUAL(SYS_clone, LOAD(args[0]), IF_ANY(NEW_NAMESPACES, REFUSE(EPERM)), ALLOW),
        // A filter cannot read clone3's flags; libc falls back to clone.
        IF_EQUAL(SYS_clone3, REFUSE(ENOSYS)),
        // A container's program has yet to enter its user namespace. It can get hold of no other.
        IF_EQUAL(SYS_setns, LOAD(args[1]), IF_NOT(CLONE_NEWUSER, REFUSE(EPERM)), ONLY_IN_CONTAINERS),
        IF_EQUAL(SYS_chroot, ONLY_IN_CONTAINERS),
        IF_EQUAL(SYS_inotify_add_watch, LOAD(args[2]), IF_ANY(shared_events, REFUSE(EPERM)), ALLOW),
        BUILDING_CALLS(NEVER),
        ALLOW,
    };
    INSTALL(filter);
}
// clang-format on
