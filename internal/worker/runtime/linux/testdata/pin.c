// Takes the steps that its arguments name, with the file /large of a shared root.
#define _GNU_SOURCE
#include <fcntl.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/sendfile.h>
#include <sys/socket.h>
#include <unistd.h>

enum { PIECE = 64 << 10 };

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

int main(int count, char **steps) {
    static char buffer[PIECE];
    int file = open("/large", O_RDONLY);
    posix_fadvise(file, 0, 0, POSIX_FADV_RANDOM);
    for (int i = 1; i < count; i++) {
        off_t at = 0;
        while (!strcmp(steps[i], "read") && read(file, buffer, PIECE) > 0) continue;
        while (!strcmp(steps[i], "pin") && pin_piece(file, &at) > 0) continue;
        while (!strcmp(steps[i], "wait") && access("go", F_OK)) usleep(10000);
        if (!strcmp(steps[i], "grow")) memset(mmap(NULL, 16 << 20, PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), 1, 16 << 20);
        close(creat(steps[i], 0600));
    }
    return 0;
}
