// When a sandbox ends, its init kills the visitors too, and with them any output that they have yet to
// send. So it first has them drain their commands' pipes. One pair of sockets carries both signals: the
// init shuts its end down to ask, and hears a hang-up once every visitor has closed the other.
#include "helper.h"
#include <sys/mman.h>
#include <sys/socket.h>

// A drain takes under a millisecond. A visitor gives it up by itself if the sandbox holds the lock of a pipe
// (output.c). So this bound is met only by a visitor that its host does not run, or whose file is slow to be
// overwritten. Its call then fails.
enum { DRAIN_US = 5 * 1000 * 1000 };

static int init_end = -1;
int drain_request = -1;

// If this fails, there is no drain.
void prepare_for_drain(void) {
    int ends[2];
    if (init_end >= 0 || socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends) < 0) return;
    init_end = ends[0];
    drain_request = ends[1];
}

bool drain_visitors(void) {
    if (init_end < 0) return true;
    shutdown(init_end, SHUT_WR);
    leave_drain();
    for (int64_t until_us = running_us() + DRAIN_US; running_us() < until_us;)
        if (poll(&(struct pollfd){init_end, POLLIN, 0}, 1, TICK_MS) != 0) return true;
    return false;
}

bool is_draining(void) { return poll(&(struct pollfd){drain_request, POLLIN, 0}, 1, 0) > 0; }

// A channel is writable only while it is mostly empty. So a frame that waits for that is never stuck halfway, and
// leaves room for small ones. Once the init has asked for a drain, output that would have to wait goes into a file
// in memory instead, which the worker reads when we have ended.
void send_output(int stream, const char *data, size_t size) {
    static int files[2] = {-1, -1};
    if (files[0] < 0 && files[1] < 0) {
        struct pollfd events[] = {{channel, POLLOUT, 0}, {drain_request, POLLIN, 0}};
        must(poll(events, COUNT(events), -1), "poll");
        if (events[0].revents) return send_frame(FRAME_STDOUT + stream, 0, data, size);
    }
    if (files[stream] < 0) {
        files[stream] = must(memfd_create("output", MFD_CLOEXEC), "keep the last output");
        send_parts(FRAME_LAST_OUTPUT, stream, NULL, 0, files[stream]);
    }
    for (size_t done = 0; done < size;)
        done += must(write(files[stream], data + done, size - done), "keep the last output");
}

void leave_drain(void) {
    close(drain_request);
    drain_request = -1;
}
