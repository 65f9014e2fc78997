// Makes the worker's sockets in a sandbox's network namespace: see ../../gateway.go. The worker runs this part by
// itself, since the filter that every other helper has refuses a firewall's socket.
#include "helper.h"
#include <linux/rtnetlink.h>
#include <netinet/in.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <linux/nsfs.h>

enum { WORKER_FD = 3, NAMESPACE_FD, LOOPBACK_INDEX = 1, GATEWAY_PORT = 53, MAX_WAITING_CONNECTIONS = 128 };
#define GATEWAY_ADDRESS 0x7f350000 // 127.53.0.0

// No sandbox is charged for these sockets' buffers. It can fill the one for receiving without any peer's help.
enum { RECEIVE_BUFFER_BYTES = 64 << 10, SEND_BUFFER_BYTES = 512 << 10 };

// Every address is reached through the loopback, from an address that is the sandbox's own.
static void add_default_route(void) {
    struct number {
        struct rtattr head;
        uint32_t value;
    };
    struct {
        struct nlmsghdr head;
        struct rtmsg route;
        struct number device, source;
    } request = {
        {sizeof request, RTM_NEWROUTE, NLM_F_REQUEST | NLM_F_CREATE | NLM_F_REPLACE | NLM_F_ACK, 0, 0},
        {.rtm_family = AF_INET, .rtm_table = RT_TABLE_MAIN, .rtm_protocol = RTPROT_BOOT, .rtm_scope = RT_SCOPE_LINK, .rtm_type = RTN_UNICAST},
        {{sizeof(struct number), RTA_OIF}, LOOPBACK_INDEX},
        {{sizeof(struct number), RTA_PREFSRC}, htonl(SECOND_LOOPBACK_ADDRESS)},
    };
    struct {
        struct nlmsghdr head;
        struct nlmsgerr outcome;
    } answer;
    int fd = must(socket(AF_NETLINK, SOCK_RAW, NETLINK_ROUTE), "socket");
    must(write(fd, &request, sizeof request), "add a route");
    must(read(fd, &answer, sizeof answer), "add a route");
    errno = -answer.outcome.error;
    if (errno) fail("add a route");
}

static int bind_transparent(int type) {
    int fd = must(socket(AF_INET, type, 0), "socket");
    must(setsockopt(fd, SOL_IP, IP_TRANSPARENT, &(int){1}, sizeof(int)), "make a socket transparent");
    setsockopt(fd, SOL_IP, IP_PKTINFO, &(int){type == SOCK_DGRAM}, sizeof(int));
    setsockopt(fd, SOL_SOCKET, SO_RCVBUF, &(int){RECEIVE_BUFFER_BYTES}, sizeof(int));
    setsockopt(fd, SOL_SOCKET, SO_SNDBUF, &(int){SEND_BUFFER_BYTES}, sizeof(int));
    struct sockaddr_in address = {AF_INET, htons(GATEWAY_PORT), {htonl(GATEWAY_ADDRESS)}, {0}};
    must(bind(fd, (struct sockaddr *)&address, sizeof address), "bind");
    return fd;
}

void make_gateway(void) {
    channel = WORKER_FD;
    setns(ioctl(NAMESPACE_FD, NS_GET_USERNS), CLONE_NEWUSER); // it fails for root, who is there already
    must(setns(NAMESPACE_FD, CLONE_NEWNET), "enter a network namespace");
    int firewall = must(socket(AF_NETLINK, SOCK_RAW, NETLINK_NETFILTER), "open the firewall");
    int diagnostics = must(socket(AF_NETLINK, SOCK_RAW, NETLINK_SOCK_DIAG), "open the list of sockets");
    int sockets[] = {firewall, bind_transparent(SOCK_STREAM), bind_transparent(SOCK_DGRAM), diagnostics};
    must(listen(sockets[1], MAX_WAITING_CONNECTIONS), "listen");
    add_default_route();
    // By default a closed socket drops its data after five minutes with a shut window. Above tcp_retries2, it waits for as long as
    // the gateway does. This fails only where /proc cannot be mounted for writing.
    int proc = mount_private_proc();
    try_setting(proc, "sys/net/ipv4/tcp_orphan_retries", "16");
    try_setting(proc, "sys/net/ipv6/conf/eth0/disable_ipv6", "1"); // a group's service has that device, and its firewall is for IPv4
    for (size_t i = 0; i < COUNT(sockets); i++) send_parts(FRAME_LISTENER, 0, NULL, 0, sockets[i]);
    _exit(0);
}
