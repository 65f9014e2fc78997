// A network namespace is the dearest part of a sandbox to make, so an unused one is used again.
#include "helper.h"
#include <net/if.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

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
    return must(open("/proc/self/ns/net", O_RDONLY | O_CLOEXEC), "open the network namespace");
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

// A connection can outlive its process, but not without having sent a packet. A Unix socket can
// too, by being sent through itself.
bool network_is_unused(void) {
    return counter_is_zero("1/net/dev", " lo:") &&
           counter_is_zero("1/net/sockstat", "sockets: used");
}
