// A sandbox's network is its loopback alone. To let something in or out, the worker is given a socket
// there. A namespace is the dearest part of a sandbox to make, so an unused one is used again.
#include "helper.h"
#include <linux/mount.h>
#include <linux/sockios.h>
#include <net/if.h>
#include <netinet/in.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

// These sockets are the worker's, so no sandbox is charged for their buffers.
enum { SOCKET_BUFFER_BYTES = 64 << 10, CONNECT_SECONDS = 5 };
// By this the firewall knows a connection inwards, which must not go to the host's port of the same number.
enum { INWARD_TTL = 253 };

int mount_private_proc(void) {
    int context = syscall(SYS_fsopen, "proc", FSOPEN_CLOEXEC);
    syscall(SYS_fsconfig, context, FSCONFIG_CMD_CREATE, NULL, NULL, 0);
    int proc = syscall(SYS_fsmount, context, FSMOUNT_CLOEXEC, 0);
    close(context);
    return proc;
}

bool try_setting(int proc, const char *path, const char *value) {
    int setting = openat(proc, path, O_WRONLY | O_CLOEXEC);
    bool is_set = write(setting, value, strlen(value)) > 0;
    close(setting);
    return is_set;
}

// Every user may listen on low ports, and ping. This needs a /proc of its own: in the host's, each namespace
// would cache one more entry of the same name, and every look-up walks them all under one lock of the host's.
// It fails only where /proc cannot be mounted for writing.
void permit_everyone(int own_proc) {
    int proc = own_proc >= 0 ? own_proc : mount_private_proc();
    try_setting(proc, LOWEST_PORT_SETTING, "0");
    // Containers' groups start at 2^31, which is beyond this setting before Linux 6.4.
    const char *pingers = "sys/net/ipv4/ping_group_range";
    if (!try_setting(proc, pingers, rootless ? "0 0" : "0 4294967294")) try_setting(proc, pingers, "0 2147483647");
    if (proc != own_proc) close(proc); // which waits for every CPU
}

static void add_loopback_address(int fd, in_addr_t address) {
    struct ifreq alias = {.ifr_name = "lo:0"};
    memcpy(&alias.ifr_addr, &(struct sockaddr_in){AF_INET, 0, {address}, {0}}, sizeof(struct sockaddr_in));
    must(ioctl(fd, SIOCSIFADDR, &alias), "add an address to loopback");
}

static int open_own_network(void *fd) { return (*(int *)fd = open("/proc/self/ns/net", O_RDONLY | O_CLOEXEC)) < 0; }

// The kernel offers each event of a device, such as a loop device, to every network namespace of the first user namespace,
// under one lock. So where the host allows it, a spare belongs to a user namespace that has no process.
// Its maker takes a pid, which an init that serves only one sandbox cannot spare. See journal/starts-in-images.md.
static int make_network(bool is_spare) {
    static char stack[4096] SELDOM_USED;
    int flags = CLONE_NEWUSER | CLONE_NEWNET | CLONE_VM | CLONE_FILES | CLONE_VFORK, network = -1;
    pid_t maker = rootless || !is_spare ? -1 : clone(open_own_network, stack + sizeof stack, flags, &network);
    if (maker < 0) {
        must(unshare(CLONE_NEWNET), "make a network namespace");
        open_own_network(&network);
    } else {
        waitpid(maker, NULL, __WALL);
    }
    must(setns(must(network, "open the network namespace"), 0), "enter a network namespace");
    return network;
}

// Enters the pooled namespace, or a new one if that is -1, and returns its descriptor. A new one then needs permit_everyone.
int enter_network(int pooled, bool is_spare) {
    if (pooled >= 0) {
        must(setns(pooled, 0), "enter a network namespace");
        return pooled;
    }
    int network = make_network(is_spare);
    int fd = must(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0), "socket");
    must(ioctl(fd, SIOCSIFFLAGS, &(struct ifreq){.ifr_name = "lo", .ifr_flags = IFF_UP}),
         "start loopback");
    add_loopback_address(fd, htonl(SECOND_LOOPBACK_ADDRESS));
    close(fd);
    return network;
}

static int make_socket(int family, int type) {
    int fd = socket(family, type | SOCK_CLOEXEC, 0);
    setsockopt(fd, SOL_SOCKET, SO_RCVBUF, &(int){SOCKET_BUFFER_BYTES}, sizeof(int));
    setsockopt(fd, SOL_SOCKET, SO_SNDBUF, &(int){SOCKET_BUFFER_BYTES}, sizeof(int));
    return fd;
}

int own_network(void) { return must(ioctl(make_socket(AF_INET, SOCK_DGRAM), SIOCGSKNS), "open the network namespace"); }

static int try_to_connect(const struct sockaddr *address, socklen_t size) {
    int fd = make_socket(address->sa_family, SOCK_STREAM);
    if (fd < 0 && errno == EAFNOSUPPORT) return -1;
    must(fd, "socket");
    setsockopt(fd, SOL_IP, IP_TTL, &(int){INWARD_TTL}, sizeof(int));
    setsockopt(fd, SOL_SOCKET, SO_SNDTIMEO, &(struct timeval){CONNECT_SECONDS, 0}, sizeof(struct timeval));
    return connect(fd, address, size) == 0 ? fd : -1;
}

// A server that listens on "localhost" may have chosen either family.
int connect_to_port(int port) {
    struct sockaddr_in v4 = {AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}, {0}};
    struct sockaddr_in6 v6 = {AF_INET6, htons(port), 0, IN6ADDR_LOOPBACK_INIT, 0};
    int fd = try_to_connect((struct sockaddr *)&v4, sizeof v4), why_not = errno;
    if (fd < 0 && why_not == ECONNREFUSED) fd = try_to_connect((struct sockaddr *)&v6, sizeof v6);
    errno = why_not;
    if (fd < 0) reject("connect");
    return fd;
}

static int devices, sockets; // files of /proc

void open_network_counters(void) {
    if (devices) return;
    devices = openat(sandbox.proc, "1/net/dev", O_RDONLY | O_CLOEXEC);
    sockets = openat(sandbox.proc, "1/net/sockstat", O_RDONLY | O_CLOEXEC);
}

static bool counter_is_zero(int fd, const char *label) {
    char text[1024];
    ssize_t size = pread(fd, text, sizeof text - 1, 0);
    text[size > 0 ? size : 0] = '\0';
    const char *at = strstr(text, label);
    if (!at) return false;
    for (at += strlen(label); *at == ' ';) at++;
    return *at == '0';
}

bool has_sent_packets(void) {
    open_network_counters();
    return !counter_is_zero(devices, " lo:");
}

static bool has_sockets(void) { return !counter_is_zero(sockets, "sockets: used"); }

// A connection can outlive its process, but not without having sent a packet. A Unix socket can
// too, by being sent through itself.
bool network_is_unused(void) { return !has_sent_packets() && !has_sockets(); }
