// The rules of the filters in seccomp.c. Whoever includes this has chosen the calls' numbers, __NR_*. So one text serves
// 64-bit and 32-bit programs, and what is refused to one is refused to the other.
#include "filter.h"
#include <errno.h>
#include <fcntl.h>
#include <linux/audit.h>
#include <linux/net.h>
#include <linux/netlink.h>
#include <linux/personality.h>
#include <linux/seccomp.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <netinet/udp.h>
#include <sched.h>
#include <string.h>
#include <sys/inotify.h>
#include <sys/ioctl.h>
#include <sys/ptrace.h>
#include <sys/resource.h>

// Later calls have not been reviewed, so they do not exist. Nor do x32's.
enum { CACHESTAT = 451, FCHMODAT2, LAST_REVIEWED_CALL = FCHMODAT2 };
enum { SOCKET_TYPE_MASK = 0xf, ICMP_TYPES = 1, OLD_SETOPTIONS = 21 };
enum { MAX_ATTRIBUTE_BYTES = 4064 }; // a little more than ext4 has room for
enum { MAX_LEAN_ATTRIBUTE_BYTES = 256 }; // only its memory limits a lean sandbox's files, and each is charged about 1 KiB
#define ASK_PERSONALITY 0xffffffff
#define MAP_EXTENTS 0xc020660b // FS_IOC_FIEMAP
#define GET_NAMESPACE_ID _IOR(0xb7, 13, __u64)
#define GET_MOUNT_NAMESPACE_ID _IOR(0xb7, 5, __u64)

// clang-format off
#define LOAD(field)       BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, field))
#define ALLOW             BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)
#define REFUSE(error)     BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | (error))
#define LENGTH(...)       (sizeof((struct sock_filter[]){__VA_ARGS__}) / sizeof(struct sock_filter))
// Each of these runs the instructions given if the loaded word passes the test.
#define IF_EQUAL(k, ...)  BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, k, 0, LENGTH(__VA_ARGS__)), __VA_ARGS__
#define IF_NOT(k, ...)    BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, k, LENGTH(__VA_ARGS__), 0), __VA_ARGS__
#define IF_ABOVE(k, ...)  BPF_JUMP(BPF_JMP | BPF_JGT | BPF_K, k, 0, LENGTH(__VA_ARGS__)), __VA_ARGS__
#define IF_ANY(bits, ...) BPF_JUMP(BPF_JMP | BPF_JSET | BPF_K, bits, 0, LENGTH(__VA_ARGS__)), __VA_ARGS__

#define ALLOWED(name) IF_EQUAL(__NR_##name, ALLOW)
#define NEVER(name)   IF_EQUAL(__NR_##name, REFUSE(EPERM))
#define IS(value)     IF_EQUAL(value, ALLOW)
#define SMALL_ATTRIBUTE(name, bytes) IF_EQUAL(__NR_##name, LOAD(args[3]), IF_ABOVE(bytes, REFUSE(ENOSPC)), ALLOW)
#define SMALL_ATTRIBUTES(bytes) SMALL_ATTRIBUTE(setxattr, bytes), SMALL_ATTRIBUTE(lsetxattr, bytes), SMALL_ATTRIBUTE(fsetxattr, bytes)
#define OPTIONS_OF(level, ...) IF_EQUAL(level, LOAD(args[2]), __VA_ARGS__, REFUSE(ENOPROTOOPT))
#define LOAD_HIGH(field)  BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, field) + 4)
#define LOAD_SOCKET_TYPE  LOAD(args[1]), BPF_STMT(BPF_ALU | BPF_AND | BPF_K, SOCKET_TYPE_MASK)
#define ASK_BROKER        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_USER_NOTIF)
#define BROKERED(name)    IF_EQUAL(__NR_##name, ASK_BROKER)
#define ALLOW_IF(condition, error) BPF_STMT(BPF_RET | BPF_K, (condition) ? SECCOMP_RET_ALLOW : SECCOMP_RET_ERRNO | (error))

#define BUILDING_CALLS(verdict) \
    verdict(unshare), verdict(setns), verdict(mount), verdict(umount2), verdict(pivot_root), \
    verdict(mount_setattr), verdict(open_tree), verdict(move_mount), verdict(sethostname), \
    verdict(fsopen), verdict(fsconfig), verdict(fsmount), verdict(fanotify_mark), verdict(pidfd_getfd)

#define NEW_NAMESPACES (CLONE_NEWNS | CLONE_NEWCGROUP | CLONE_NEWUTS | CLONE_NEWIPC | \
                        CLONE_NEWUSER | CLONE_NEWPID | CLONE_NEWNET)

#define WRITE(rules) (memcpy(into, rules, sizeof rules), sizeof rules / sizeof *rules)

// Lean sandboxes share network and ipc namespaces, so they may name nothing in either.
static size_t write_lean_rules(struct sock_filter *into) {
    struct sock_filter rules[] = {
        LOAD(nr),
        NEVER(socket), NEVER(bind), NEVER(connect),
        IF_EQUAL(__NR_socketpair, // one of datagrams could send to a name
            LOAD_SOCKET_TYPE, IF_NOT(SOCK_STREAM, IF_NOT(SOCK_SEQPACKET, REFUSE(EPERM))), ALLOW),
        NEVER(shmget), NEVER(semget), NEVER(msgget), NEVER(mq_open),
        SMALL_ATTRIBUTES(MAX_LEAN_ATTRIBUTE_BYTES),
#ifdef FOR_I386
        NEVER(ipc),
        IF_EQUAL(__NR_socketcall, LOAD(args[0]), IF_NOT(SYS_BIND, IF_NOT(SYS_CONNECT, ALLOW)), REFUSE(EPERM)),
#endif
        ALLOW,
    };
    return WRITE(rules);
}

// This advice would drop the root's pages from the cache that all share.
#define KEEP_CACHE(name, advice) IF_EQUAL(__NR_##name, LOAD(args[advice]), IF_NOT(POSIX_FADV_DONTNEED, ALLOW), REFUSE(0))

// The clocks of pid 1's CPU time would include what an init has used for earlier sandboxes.
#define FIRST_CLOCK_OF_INIT 0xfffffff0
#define NO_CLOCK_OF_INIT(name) \
    IF_EQUAL(__NR_##name, LOAD(args[0]), BPF_STMT(BPF_ALU | BPF_AND | BPF_K, ~3u), IF_NOT(FIRST_CLOCK_OF_INIT, ALLOW), REFUSE(EINVAL))

static size_t write_main_rules(struct filter_options options, struct sock_filter *into) {
    struct sock_filter rules[] = {
        LOAD(nr), IF_ABOVE(LAST_REVIEWED_CALL, REFUSE(ENOSYS)),

        // A terminal's other line disciplines are drivers that few have looked at.
        // The serial numbers of namespaces, which a kernel may lack, would show how old an init is.
        // Where a file lies on its scratch disk would show how much the last sandbox wrote. Not every filesystem tells.
        IF_EQUAL(__NR_ioctl, LOAD(args[1]), IF_EQUAL(TIOCSETD, REFUSE(EPERM)), IF_EQUAL(MAP_EXTENTS, REFUSE(EOPNOTSUPP)),
                 IF_NOT(GET_NAMESPACE_ID, IF_NOT(GET_MOUNT_NAMESPACE_ID, ALLOW)), REFUSE(ENOTTY)),
#ifdef FOR_I386
        KEEP_CACHE(fadvise64, 4), KEEP_CACHE(fadvise64_64, 5),
        NO_CLOCK_OF_INIT(clock_gettime64), NO_CLOCK_OF_INIT(clock_nanosleep_time64),
#else
        KEEP_CACHE(fadvise64, 3),
#endif
        NO_CLOCK_OF_INIT(clock_gettime), NO_CLOCK_OF_INIT(clock_nanosleep), NO_CLOCK_OF_INIT(timer_create),
        // A file in memory could keep an access list of 64 KiB, which is charged to no cgroup. A filter cannot read the name.
        SMALL_ATTRIBUTES(MAX_ATTRIBUTE_BYTES),
        // These would flush the host's disks. A sandbox has nothing to flush.
        IF_EQUAL(__NR_sync, REFUSE(0)), IF_EQUAL(__NR_syncfs, REFUSE(0)),
        // Where the host would get a sandbox's dumps, a new limit on them is accepted and ignored: see limits.c.
        IF_EQUAL(__NR_setrlimit, LOAD(args[0]), IF_NOT(RLIMIT_CORE, ALLOW), ALLOW_IF(options.may_dump_core, 0)),
        IF_EQUAL(__NR_prlimit64,
            LOAD(args[1]), IF_NOT(RLIMIT_CORE, ALLOW),
            LOAD(args[2]), IF_EQUAL(0, LOAD_HIGH(args[2]), IF_EQUAL(0, ALLOW)),
            ALLOW_IF(options.may_dump_core, 0)),

        // Unix sockets, TCP, UDP, ICMP, and the lists of interfaces and sockets. Some other families, such as vsock,
        // reach beyond a network namespace.
        IF_EQUAL(__NR_socketpair, LOAD(args[0]), IF_NOT(AF_UNIX, REFUSE(EAFNOSUPPORT)), ALLOW),
        IF_EQUAL(__NR_socket,
            LOAD(args[0]),
            IF_EQUAL(AF_UNIX, ALLOW),
            IF_EQUAL(AF_NETLINK, LOAD(args[2]), IS(NETLINK_ROUTE), IS(NETLINK_SOCK_DIAG), REFUSE(EPROTONOSUPPORT)),
            IF_NOT(AF_INET, IF_NOT(AF_INET6, REFUSE(EAFNOSUPPORT))),
            LOAD_SOCKET_TYPE,
            IF_EQUAL(SOCK_RAW, LOAD(args[2]), IS(IPPROTO_ICMP), IS(IPPROTO_ICMPV6), REFUSE(EPERM)),
            IF_ABOVE(SOCK_DGRAM, REFUSE(EPERM)),
            LOAD(args[2]), IS(IPPROTO_ICMPV6), IF_ABOVE(IPPROTO_UDP, REFUSE(EPROTONOSUPPORT)),
            ALLOW),
        // Options are listed, since some keep up to 128 KiB on a socket that is charged to no cgroup. A socket's filter
        // is compiled into memory of which the whole host has one quota. A flow label would linger in a pooled
        // network namespace without a packet being sent. The refusal is that of a kernel without the option.
        IF_EQUAL(__NR_setsockopt,
            LOAD(args[1]),
            OPTIONS_OF(SOL_SOCKET,
                IS(SO_REUSEADDR), IS(SO_REUSEPORT), IS(SO_KEEPALIVE), IS(SO_LINGER), IS(SO_BROADCAST), IS(SO_DEBUG),
                IS(SO_SNDBUF), IS(SO_RCVBUF), IS(SO_SNDBUFFORCE), IS(SO_RCVBUFFORCE), IS(SO_SNDLOWAT), IS(SO_RCVLOWAT),
                IS(SO_SNDTIMEO), IS(SO_RCVTIMEO), IS(SO_OOBINLINE), IS(SO_DONTROUTE), IS(SO_PRIORITY), IS(SO_PASSCRED),
                IS(SO_BINDTODEVICE), IS(SO_TIMESTAMP), IS(SO_TIMESTAMPNS), IS(SO_RXQ_OVFL), IS(SO_PEEK_OFF),
                IS(SO_MARK), IS(SO_MAX_PACING_RATE), IS(SO_INCOMING_CPU), IS(SO_NO_CHECK), IS(SO_PASSSEC),
                IS(SO_RCVTIMEO_NEW), IS(SO_SNDTIMEO_NEW), IS(SO_TIMESTAMP_NEW), IS(SO_TIMESTAMPNS_NEW)),
            OPTIONS_OF(IPPROTO_IP, // a socket can join only 20 groups
                IS(IP_TOS), IS(IP_TTL), IS(IP_PKTINFO), IS(IP_MTU_DISCOVER), IS(IP_RECVERR), IS(IP_RECVTTL),
                IS(IP_RECVTOS), IS(IP_FREEBIND), IS(IP_RECVORIGDSTADDR), IS(IP_BIND_ADDRESS_NO_PORT),
                IS(IP_MULTICAST_IF), IS(IP_MULTICAST_TTL), IS(IP_MULTICAST_LOOP), IS(IP_MULTICAST_ALL),
                IS(IP_ADD_MEMBERSHIP), IS(IP_DROP_MEMBERSHIP), IS(IP_RECVOPTS), IS(IP_RETOPTS), IS(IP_MINTTL)),
            OPTIONS_OF(IPPROTO_IPV6, // loopback carries none of its multicast, so joining a group need do nothing
                IF_EQUAL(IPV6_JOIN_GROUP, REFUSE(0)), IF_EQUAL(IPV6_LEAVE_GROUP, REFUSE(0)),
                IS(IPV6_V6ONLY), IS(IPV6_UNICAST_HOPS), IS(IPV6_MULTICAST_IF), IS(IPV6_MULTICAST_HOPS),
                IS(IPV6_MULTICAST_LOOP), IS(IPV6_MTU_DISCOVER), IS(IPV6_MTU), IS(IPV6_RECVERR), IS(IPV6_RECVPKTINFO),
                IS(IPV6_RECVHOPLIMIT), IS(IPV6_DONTFRAG), IS(IPV6_RECVTCLASS), IS(IPV6_TCLASS),
                IS(IPV6_CHECKSUM), IS(IPV6_2292HOPLIMIT), IS(IPV6_2292PKTINFO), IS(IPV6_RECVPATHMTU), IS(IPV6_FREEBIND)),
            OPTIONS_OF(IPPROTO_TCP,
                IS(TCP_NODELAY), IS(TCP_MAXSEG), IS(TCP_CORK), IS(TCP_KEEPIDLE), IS(TCP_KEEPINTVL), IS(TCP_KEEPCNT),
                IS(TCP_SYNCNT), IS(TCP_LINGER2), IS(TCP_DEFER_ACCEPT), IS(TCP_WINDOW_CLAMP), IS(TCP_QUICKACK),
                IS(TCP_CONGESTION), IS(TCP_USER_TIMEOUT), IS(TCP_FASTOPEN), IS(TCP_FASTOPEN_CONNECT),
                IS(TCP_NOTSENT_LOWAT), IS(TCP_INQ)),
            OPTIONS_OF(IPPROTO_UDP, IS(UDP_CORK), IS(UDP_SEGMENT), IS(UDP_GRO)),
            OPTIONS_OF(SOL_RAW, IS(ICMP_TYPES), IS(IPV6_CHECKSUM)), OPTIONS_OF(IPPROTO_ICMPV6, IS(ICMP_TYPES)),
            OPTIONS_OF(SOL_NETLINK,
                IS(NETLINK_ADD_MEMBERSHIP), IS(NETLINK_DROP_MEMBERSHIP), IS(NETLINK_PKTINFO), IS(NETLINK_NO_ENOBUFS),
                IS(NETLINK_CAP_ACK), IS(NETLINK_EXT_ACK), IS(NETLINK_GET_STRICT_CHK)),
            REFUSE(ENOPROTOOPT)),
        // A sandbox has no swap, so locking could only keep a neighbour's cached pages from being evicted.
        IF_EQUAL(__NR_mlock, REFUSE(0)), IF_EQUAL(__NR_mlock2, REFUSE(0)), IF_EQUAL(__NR_mlockall, REFUSE(0)),
        IF_EQUAL(__NR_personality,
            LOAD(args[0]), IS(PER_LINUX), IS(PER_LINUX32), IS(UNAME26), IS(UNAME26 | PER_LINUX32), IS(ASK_PERSONALITY),
            REFUSE(EPERM)),
        // One quota of AIO serves the whole host. Programs do without these if the kernel has none.
        IF_EQUAL(__NR_io_setup, REFUSE(ENOSYS)), IF_EQUAL(__NR_memfd_secret, REFUSE(ENOSYS)), IF_EQUAL(CACHESTAT, REFUSE(ENOSYS)),

#include "allowed.h"
        IF_EQUAL(FCHMODAT2, ALLOW),
        ALLOWED(clone), ALLOWED(clone3), ALLOWED(chroot),
#ifndef FOR_I386 // which no helper is
        BUILDING_CALLS(ALLOWED),
#endif
        REFUSE(EPERM),
    };
    return WRITE(rules);
}

// Each reader of a shared directory, as those of /sys are, delivers every notice that was asked for on it.
// A lease holds up whoever opens the file. A kernel may lack both.
#define OWN_NOTICES(name) \
    IF_EQUAL(__NR_##name, LOAD(args[1]), IF_EQUAL(F_NOTIFY, REFUSE(EINVAL)), IF_NOT(F_SETLEASE, ALLOW), \
             ALLOW_IF(options.in_container && !options.shares_inodes, EINVAL))

// An ipc namespace remembers how many objects it has had, so an init does not stay after one: see has_had_no_broker.
#define TELL_INIT BPF_STMT(BPF_RET | BPF_K, options.init_may_stay ? SECCOMP_RET_USER_NOTIF : SECCOMP_RET_ALLOW)
// The kernel's serial numbers of mounts and processes would show how old an init is.
#define HIDE_AGE(error) ALLOW_IF(!options.init_may_stay, error)
enum { UNIQUE_MOUNT_ID = 0x4000 };
enum { IPC_CALL_MASK = 0xffff, IPC_SEMGET = 2, IPC_MSGGET = 13, IPC_SHMGET = 23 };

// See chown.c. An ID of -1 changes nothing.
#define IF_HIGH_ID(arg)       LOAD(args[arg]), IF_NOT(0xffffffff, IF_ABOVE(IDS_PER_CONTAINER - 1, ASK_BROKER))
#define OWN_IDS(name, first)  IF_EQUAL(__NR_##name, IF_HIGH_ID(first), IF_HIGH_ID(first + 1), ALLOW)

static size_t write_container_rules(struct sock_filter *into) {
    struct sock_filter rules[] = {
        LOAD(nr),
        OWN_IDS(fchownat, 2),
#ifdef FOR_I386 // whose older forms have 16 bits
        OWN_IDS(chown32, 1), OWN_IDS(lchown32, 1), OWN_IDS(fchown32, 1),
#else
        OWN_IDS(fchown, 1),
#ifdef __NR_chown
        OWN_IDS(chown, 1), OWN_IDS(lchown, 1),
#endif
#endif
    };
    return WRITE(rules);
}

static size_t write_seal_rules(struct filter_options options, struct sock_filter *into) {
    struct sock_filter rules[] = {
        LOAD(nr),
        OWN_NOTICES(fcntl),
        IF_EQUAL(__NR_clone, LOAD(args[0]), IF_ANY(NEW_NAMESPACES, REFUSE(EPERM)), ALLOW),
        // A filter cannot read clone3's flags; libc falls back to clone.
        IF_EQUAL(__NR_clone3, REFUSE(ENOSYS)),
        IF_EQUAL(__NR_chroot, ALLOW_IF(options.in_container, EPERM)),
        // Reading is all that can happen to a shared root, and each reader would pay for every watch on it.
        IF_EQUAL(__NR_inotify_add_watch,
            LOAD(args[2]), IF_ANY(IN_ACCESS | IN_OPEN | IN_CLOSE_NOWRITE, ALLOW_IF(!options.shares_inodes, EPERM)), ALLOW),

        // The kernel allows a second listener once the first has closed, as at an init's death. It could answer for the broker.
        IF_EQUAL(__NR_seccomp, LOAD(args[1]), IF_ANY(SECCOMP_FILTER_FLAG_NEW_LISTENER, REFUSE(EBUSY)), ALLOW),
        // transfer.c and mediate.c say why each of these needs a broker.
        BROKERED(sendfile), BROKERED(splice), BROKERED(vmsplice),
        IF_EQUAL(__NR_flock, BPF_STMT(BPF_RET | BPF_K, options.shares_locks ? SECCOMP_RET_USER_NOTIF : SECCOMP_RET_ALLOW)),
        IF_EQUAL(__NR_socket, LOAD(args[0]), IF_NOT(AF_INET, IF_NOT(AF_INET6, ALLOW)),
                 LOAD(args[2]), IF_NOT(IPPROTO_ICMP, IF_NOT(IPPROTO_ICMPV6, ALLOW)), ASK_BROKER),
        IF_EQUAL(__NR_ptrace,
            LOAD(args[0]), IF_NOT(PTRACE_SEIZE, IF_NOT(PTRACE_SETOPTIONS, IF_NOT(OLD_SETOPTIONS, ALLOW))),
            LOAD(args[3]), IF_ANY(PTRACE_O_TRACEEXIT, ASK_BROKER), ALLOW),
        IF_EQUAL(__NR_shmget, TELL_INIT), IF_EQUAL(__NR_semget, TELL_INIT), IF_EQUAL(__NR_msgget, TELL_INIT),
        IF_EQUAL(__NR_mq_open, LOAD(args[1]), IF_ANY(O_CREAT, TELL_INIT), ALLOW),
        IF_EQUAL(__NR_statx, LOAD(args[3]), IF_ANY(UNIQUE_MOUNT_ID, HIDE_AGE(ENOSYS)), ALLOW),
        IF_EQUAL(__NR_name_to_handle_at, HIDE_AGE(EOPNOTSUPP)),
        IF_EQUAL(__NR_pidfd_open, LOAD(args[0]),
                 IF_NOT(1, IF_NOT(FIRST_PARKED_PID, IF_NOT(FIRST_PARKED_PID + 1, IF_NOT(FIRST_PARKED_PID + 2, ALLOW)))), HIDE_AGE(EPERM)),
#ifdef FOR_I386
        IF_EQUAL(__NR_ipc, LOAD(args[0]), BPF_STMT(BPF_ALU | BPF_AND | BPF_K, IPC_CALL_MASK),
                 IF_NOT(IPC_SEMGET, IF_NOT(IPC_MSGGET, IF_NOT(IPC_SHMGET, ALLOW))), TELL_INIT),
        OWN_NOTICES(fcntl64), BROKERED(sendfile64),
        IF_EQUAL(__NR_socketcall, LOAD(args[0]), IF_NOT(SYS_SOCKET, IF_NOT(SYS_SOCKETPAIR, IF_NOT(SYS_SETSOCKOPT, ALLOW))), ASK_BROKER),
#else
        // A container's program has yet to enter its user namespace. It can get hold of no other.
        IF_EQUAL(__NR_setns, LOAD(args[1]), IF_NOT(CLONE_NEWUSER, REFUSE(EPERM)), ALLOW_IF(options.in_container, EPERM)),
        // A program that has inherited its seal has yet to do this. It takes a capability, which it then gives up for good.
        IF_EQUAL(__NR_unshare, LOAD(args[0]), IF_NOT(CLONE_NEWCGROUP, REFUSE(EPERM)), ALLOW),
        BUILDING_CALLS(NEVER),
#endif
        ALLOW,
    };
    return WRITE(rules);
}
// clang-format on

static size_t write_rules(enum filter filter, struct filter_options options, struct sock_filter *into) {
    if (filter == LEAN_FILTER) return write_lean_rules(into);
    if (filter == MAIN_FILTER) return write_main_rules(options, into);
    size_t written = options.in_container ? write_container_rules(into) : 0;
    return written + write_seal_rules(options, into + written);
}

static enum brokered name_call(int number) {
    switch (number) {
#ifdef FOR_I386
    case __NR_ipc:
#endif
    case __NR_shmget:
    case __NR_semget:
    case __NR_msgget:
    case __NR_mq_open:
        return LEAVES_TRACE;
    case __NR_splice:
        return SPLICE;
    case __NR_vmsplice:
        return VMSPLICE;
    case __NR_socket:
        return ICMP_SOCKET;
    case __NR_flock:
        return FLOCK;
    case __NR_ptrace:
        return TRACE_EXITS;
    case __NR_fchownat:
        return FCHOWNAT;
#ifdef FOR_I386
    case __NR_chown32:
        return CHOWN;
    case __NR_lchown32:
        return LCHOWN;
    case __NR_fchown32:
        return FCHOWN;
    case __NR_socketcall:
        return SOCKETCALL;
    case __NR_sendfile:
        return SENDFILE_32;
#else
    case __NR_fchown:
        return FCHOWN;
#ifdef __NR_chown
    case __NR_chown:
        return CHOWN;
    case __NR_lchown:
        return LCHOWN;
#endif
#endif
    default:
        return SENDFILE;
    }
}
