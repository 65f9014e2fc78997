// Requests from the worker and frames to it, over Unix stream sockets. The worker is trusted, so
// requests are not checked. No sandbox's program ever holds one of these sockets.
#include "helper.h"
#include <sys/socket.h>

enum { MAX_FAILURE_BYTES = 1024, THREAD_STACK_BYTES = 2 * PIPE_BYTES };

int channel;

union passed_fds {
    struct cmsghdr header;
    char space[CMSG_SPACE(MAX_PASSED_FDS * sizeof(int))];
};

static bool receive(void *into, size_t size, int fds[MAX_PASSED_FDS]) {
    union passed_fds passed;
    struct iovec part = {into, size};
    struct msghdr message = {
        .msg_iov = &part, .msg_iovlen = 1, .msg_control = &passed, .msg_controllen = sizeof passed};
    if (recvmsg(channel, &message, MSG_CMSG_CLOEXEC) != (ssize_t)size) return false;
    if (message.msg_controllen > 0)
        memcpy(fds, CMSG_DATA(&passed.header), passed.header.cmsg_len - CMSG_LEN(0));
    return true;
}

bool receive_order(struct order *order) {
    int64_t numbers[2];
    int fds[MAX_PASSED_FDS] = {-1};
    if (!receive(numbers, sizeof numbers, fds)) return false;
    *order = (struct order){numbers[0], numbers[1], fds[0]};
    return true;
}

static void receive_body(struct request *request, int64_t size) {
    request->buffer = request->next = grow(NULL, size);
    request->size = size;
    for (ssize_t got = 0, n; got < size; got += n)
        if ((n = read(channel, request->buffer + got, size - got)) <= 0) _exit(1);
}

struct request receive_request(void) {
    struct request request = {0};
    int64_t size;
    if (!receive(&size, sizeof size, request.fds)) _exit(1);
    receive_body(&request, size);
    return request;
}

// Orders that were meant for the last sandbox may come first.
bool receive_next_request(struct request *request, int stop) {
    for (int64_t order[2];; close(request->fds[0])) {
        *request = (struct request){.fds = {-1}};
        struct pollfd events[] = {{stop, POLLIN, 0}, {channel, POLLIN, 0}};
        if (poll(events, COUNT(events), -1) < 0 || events[0].revents) return false;
        if (!receive(order, sizeof order, request->fds)) return false;
        if (order[0] != ORDER_NEXT) continue;
        receive_body(request, order[1]);
        return true;
    }
}

int64_t take_number(struct request *request) {
    int64_t number;
    memcpy(&number, request->next, sizeof number);
    request->next += sizeof number;
    return number;
}

char *take_bytes(struct request *request, size_t *size) {
    *size = take_number(request);
    char *bytes = request->next;
    request->next += *size + 1; // a NUL follows
    return bytes;
}

char *take_string(struct request *request) { return take_bytes(request, &(size_t){0}); }

char **take_strings(struct request *request) {
    int64_t count = take_number(request);
    char **strings = grow(NULL, (count + 1) * sizeof *strings);
    for (int64_t i = 0; i < count; i++) strings[i] = take_string(request);
    strings[count] = NULL;
    return strings;
}

int take_fd(struct request *request) {
    return take_number(request) ? request->fds[request->fds_taken++] : -1;
}

struct frame_header {
    uint32_t kind, size;
    int64_t value;
};

void send_bare_frame(int to, enum frame_kind kind) {
    send(to, &(struct frame_header){.kind = kind}, sizeof(struct frame_header), MSG_NOSIGNAL);
}

void send_parts(enum frame_kind kind, int64_t value, const struct iovec *parts, int count, int fd) {
    struct frame_header header = {kind, 0, value};
    struct iovec all[1 + count];
    all[0] = (struct iovec){&header, sizeof header};
    for (int i = 0; i < count; i++) {
        all[1 + i] = parts[i].iov_base ? parts[i] : (struct iovec){0};
        header.size += parts[i].iov_len;
    }
    struct msghdr message = {.msg_iov = all, .msg_iovlen = 1 + count};
    union passed_fds passed = {
        .header = {CMSG_LEN(sizeof fd), .cmsg_level = SOL_SOCKET, .cmsg_type = SCM_RIGHTS}};
    if (fd >= 0) {
        memcpy(CMSG_DATA(&passed.header), &fd, sizeof fd);
        message.msg_control = &passed;
        message.msg_controllen = CMSG_SPACE(sizeof fd);
    }
    // A stop signal can cut a send short. An error means that the worker has hung up, which
    // the caller finds out when it next looks at the channel.
    while (message.msg_iovlen > 0) {
        ssize_t sent = sendmsg(channel, &message, MSG_NOSIGNAL);
        if (sent < 0) return;
        message.msg_controllen = 0;
        for (; message.msg_iovlen > 0 && (size_t)sent >= message.msg_iov->iov_len;
             message.msg_iovlen--)
            sent -= message.msg_iov++->iov_len;
        if (sent > 0)
            *message.msg_iov = (struct iovec){(char *)message.msg_iov->iov_base + sent,
                                              message.msg_iov->iov_len - sent};
    }
}

void send_frame(enum frame_kind kind, int64_t value, const void *body, size_t size) {
    send_parts(kind, value, &(struct iovec){(void *)body, size}, 1, -1);
}

_Thread_local bool sandbox_decides;

// A damaged disk, or no more open files on the whole host.
bool only_host_causes(int error) {
    return error == EIO || error == EBADMSG || error == EUCLEAN || error == ENFILE;
}

// The frame is short enough to be sent whole or not at all, even by a process that is being killed.
void fail(const char *what) {
    enum frame_kind kind = sandbox_decides && !only_host_causes(errno) ? FRAME_REJECTED : FRAME_FAILED;
    send_frame(kind, errno, what, strnlen(what, MAX_FAILURE_BYTES));
    _exit(127);
}

void reject(const char *what) {
    sandbox_decides = true;
    fail(what);
}

void refuse_branch(int fd) {
    int own = channel;
    channel = fd;
    send_frame(FRAME_FAILED, errno, "fork", strlen("fork"));
    channel = own;
}

void *grow(void *memory, size_t size) {
    if (!(memory = realloc(memory, size))) fail("allocate memory");
    return memory;
}

bool try_thread(pthread_t *thread, void *(*run)(void *), void *argument) {
    pthread_attr_t attributes;
    pthread_attr_init(&attributes);
    pthread_attr_setstacksize(&attributes, THREAD_STACK_BYTES);
    errno = pthread_create(thread, &attributes, run, argument);
    return errno == 0;
}

pthread_t start_thread(void *(*run)(void *), void *argument) {
    pthread_t thread;
    if (!try_thread(&thread, run, argument)) fail("start a thread");
    return thread;
}

bool worker_has_hung_up(void) { return poll(&(struct pollfd){channel, POLLRDHUP, 0}, 1, 0) > 0; }

int64_t now_us(clockid_t clock) {
    struct timespec now;
    clock_gettime(clock, &now);
    return now.tv_sec * 1000000 + now.tv_nsec / 1000;
}
