// A sandbox's network is its loopback alone. To let something in or out, the worker is given a socket
// there. A namespace is the dearest part of a sandbox to make, so an unused one is used again.
#include "helper.h"
#include <linux/mount.h>
#include <net/if.h>
#include <netinet/in.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

// These sockets are the worker's, so no sandbox is charged for their buffers.
enum { SOCKET_BUFFER_BYTES = 64 << 10, MAX_WAITING_CONNECTIONS = 128, CONNECT_SECONDS = 5 };

// A container does this too, and leaves it so. It needs a /proc of its own: in the host's, each namespace
// would cache one more entry of the same name, and every look-up walks them all under one lock of the host's.
// It fails only where /proc cannot be mounted for writing.
static void open_low_ports(void) {
    int context = syscall(SYS_fsopen, "proc", FSOPEN_CLOEXEC);
    syscall(SYS_fsconfig, context, FSCONFIG_CMD_CREATE, NULL, NULL, 0);
    int proc = syscall(SYS_fsmount, context, FSMOUNT_CLOEXEC, 0);
    int setting = openat(proc, LOWEST_PORT_SETTING, O_WRONLY | O_CLOEXEC);
    syscall(SYS_write, setting, "0", 1);
    close(setting);
    close(proc);
    close(context);
}

// Enters the pooled namespace, or a new one if that is -1, and returns its descriptor.
int enter_network(int pooled) {
    if (pooled >= 0) {
        must(setns(pooled, 0), "enter a network namespace");
        return pooled;
    }
    must(unshare(CLONE_NEWNET), "make a network namespace");
    int fd = must(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0), "socket");
    must(ioctl(fd, SIOCSIFFLAGS, &(struct ifreq){.ifr_name = "lo", .ifr_flags = IFF_UP}),
         "start loopback");
    close(fd);
    open_low_ports();
    return must(open("/proc/self/ns/net", O_RDONLY | O_CLOEXEC), "open the network namespace");
}

static int make_socket(int family, int type) {
    int fd = socket(family, type | SOCK_CLOEXEC, 0);
    setsockopt(fd, SOL_SOCKET, SO_RCVBUF, &(int){SOCKET_BUFFER_BYTES}, sizeof(int));
    setsockopt(fd, SOL_SOCKET, SO_SNDBUF, &(int){SOCKET_BUFFER_BYTES}, sizeof(int));
    return fd;
}

static void add_loopback_address(int fd, int number, struct sockaddr_in address) {
    struct ifreq alias = {0};
    snprintf(alias.ifr_name, sizeof alias.ifr_name, "lo:%hu", number);
    memcpy(&alias.ifr_addr, &address, sizeof address);
    must(ioctl(fd, SIOCSIFADDR, &alias), "add an address to loopback");
}

int send_listeners(struct request *request) {
    int count = take_number(request);
    for (int i = 0; i < count; i++) {
        bool is_tcp = take_number(request), is_new_address = take_number(request);
        struct sockaddr_in address = {.sin_family = AF_INET};
        address.sin_addr.s_addr = htonl(take_number(request));
        address.sin_port = htons(take_number(request));
        int fd = must(make_socket(AF_INET, is_tcp ? SOCK_STREAM : SOCK_DGRAM), "socket");
        if (is_new_address) add_loopback_address(fd, i, address);
        must(bind(fd, (struct sockaddr *)&address, sizeof address), "bind");
        if (is_tcp) must(listen(fd, MAX_WAITING_CONNECTIONS), "listen");
        send_parts(FRAME_LISTENER, i, NULL, 0, fd);
        close(fd);
    }
    return count;
}

static int try_to_connect(const struct sockaddr *address, socklen_t size) {
    int fd = make_socket(address->sa_family, SOCK_STREAM);
    if (fd < 0 && errno == EAFNOSUPPORT) return -1;
    must(fd, "socket");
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

static bool counter_is_zero(const char *path, const char *label) {
    char text[1024];
    int fd = openat(sandbox.proc, path, O_RDONLY | O_CLOEXEC);
    ssize_t size = read(fd, text, sizeof text - 1);
    close(fd);
    text[size > 0 ? size : 0] = '\0';
    const char *at = strstr(text, label);
    if (!at) return false;
    for (at += strlen(label); *at == ' ';) at++;
    return *at == '0';
}

static bool has_sent_packets(void) { return !counter_is_zero("1/net/dev", " lo:"); }
static bool has_sockets(void) { return !counter_is_zero("1/net/sockstat", "sockets: used"); }

bool network_may_have_connections(void) { return has_sent_packets() && has_sockets(); }

// A connection can outlive its process, but not without having sent a packet. A Unix socket can
// too, by being sent through itself.
bool network_is_unused(void) { return !has_sent_packets() && !has_sockets(); }
