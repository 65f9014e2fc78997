// Takes the steps that its arguments name, with the file /large of a shared root.
#define _GNU_SOURCE
#include <fcntl.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/sendfile.h>
#include <sys/socket.h>
#include <unistd.h>

enum { PIECE = 64 << 10, UNPACED_PACKETS = 10 };

// The pages go into a socket that is then sent to itself, so that they outlive this process for a moment.
static long pin_piece(int file, off_t *at) {
    int ends[2];
    socketpair(AF_UNIX, SOCK_STREAM, 0, ends);
    long size = sendfile(ends[0], file, at, PIECE);
    struct {
        struct cmsghdr head;
        int fd;
    } rights = {{CMSG_LEN(sizeof(int)), SOL_SOCKET, SCM_RIGHTS}, ends[1]};
    struct msghdr message = {.msg_iov = &(struct iovec){"x", 1}, .msg_iovlen = 1, .msg_control = &rights, .msg_controllen = sizeof rights};
    sendmsg(ends[0], &message, 0);
    return size;
}

// The pages go into a connection that is too slow to send them, and that outlives this process.
static long strand_piece(int file, off_t *at) {
    struct sockaddr_in address = {.sin_family = AF_INET, .sin_addr.s_addr = htonl(INADDR_LOOPBACK)};
    int listener = socket(AF_INET, SOCK_STREAM, 0), sender = socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0);
    bind(listener, (void *)&address, sizeof address);
    listen(listener, 1);
    getsockname(listener, (void *)&address, &(socklen_t){sizeof address});
    setsockopt(sender, SOL_SOCKET, SO_MAX_PACING_RATE, &(int){1}, sizeof(int));
    connect(sender, (void *)&address, sizeof address);
    int receiver = accept(listener, NULL, NULL);
    setsockopt(sender, IPPROTO_TCP, TCP_NODELAY, &(int){1}, sizeof(int));
    for (int i = 0; i < UNPACED_PACKETS; i++) {
        write(sender, "x", 1);
        read(receiver, &(char){0}, 1);
    }
    return sendfile(sender, file, at, 16 * PIECE);
}

int main(int count, char **steps) {
    static char buffer[PIECE];
    int file = open("/large", O_RDONLY);
    posix_fadvise(file, 0, 0, POSIX_FADV_RANDOM);
    for (int i = 1; i < count; i++) {
        off_t at = 0;
        while (!strcmp(steps[i], "read") && read(file, buffer, PIECE) > 0) continue;
        while (!strcmp(steps[i], "pin") && pin_piece(file, &at) > 0) continue;
        while (!strcmp(steps[i], "strand") && strand_piece(file, &at) > 0) continue;
        while (!strcmp(steps[i], "wait") && access("go", F_OK)) usleep(10000);
        if (!strcmp(steps[i], "grow")) memset(mmap(NULL, 16 << 20, PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), 1, 16 << 20);
        for (int n = 0; steps[i][0] == '/' && n < 8192; n++) close(open(steps[i], O_RDONLY));
        close(creat(steps[i], 0600));
    }
    return 0;
}
