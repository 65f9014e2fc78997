// A command's input comes from the worker over a socket, and a thread passes it on. As with output
// (output.c), only a thread that has no other duty may touch a pipe that the sandbox can lock.
#include "helper.h"

// Returns false if the command has ended first.
static bool await_ready(struct input *input, int fd, short event) {
    struct pollfd events[] = {{input->stop, POLLIN, 0}, {fd, event, 0}};
    return poll(events, COUNT(events), -1) > 0 && !events[0].revents;
}

static bool await_worker(struct input *input) {
    begin_waiting_for_worker();
    bool is_ready = await_ready(input, input->from, POLLIN);
    end_waiting_for_worker();
    return is_ready;
}

static bool pass_on(struct input *input, const char *data, ssize_t size) {
    while (size > 0 && await_ready(input, input->to, POLLOUT)) {
        ssize_t written = write(input->to, data, size);
        if (written < 0 && errno != EAGAIN) return false;
        data += MAX(written, 0);
        size -= MAX(written, 0);
    }
    return size == 0;
}

static void *run_feeder(void *argument) {
    struct input *input = argument;
    char chunk[PIPE_BYTES];
    sem_wait(&input->forked);
    close(input->program_end);
    while (await_worker(input)) {
        ssize_t size = read(input->from, chunk, sizeof chunk);
        if (size <= 0 || !pass_on(input, chunk, size)) break;
    }
    close(input->from);
    close(input->to);
    return NULL;
}

int open_input_pipe(struct input *input) {
    int ends[2];
    open_pipe(ends);
    must(fcntl(ends[1], F_SETFL, O_NONBLOCK), "fcntl");
    input->to = ends[1];
    return ends[0];
}

void start_feeder(struct input *input) {
    sem_init(&input->forked, 0, 0);
    start_thread(run_feeder, input);
}
