// A program can keep a pipe's lock for as long as it likes, by splicing into it from an idle socket
// for one. Whoever then reads, asks about or closes that pipe sleeps, whatever its flags, and no
// signal wakes it. So while anything of the sandbox is alive, a pipe is touched only by a thread that
// has no other duty: the reader. Polling takes no lock.
#include "helper.h"
#include <sys/eventfd.h>
#include <sys/ioctl.h>

// A terminal does not say how much it holds, but it is less than this.
enum { TERMINAL_BYTES = 2 * PIPE_BYTES };
// This is less than a terminal gives in one read.
enum { SMALL_WRITE_BYTES = 2048 };
// The spawner's stdout, which sandboxes never see.
enum { DEV_NULL_FD = STDOUT_FILENO };

// The program owns its pipes, or it could not open /dev/stdin and /dev/stdout.
void open_pipe(int ends[2]) {
    must(pipe2(ends, O_CLOEXEC), "pipe");
    must(fchown(ends[0], sandbox.uid, sandbox.uid), "fchown");
}

// We keep the write ends open too, so no read ever finds the end.
void open_output(struct output *output) {
    for (int stream = 0; stream < 2; stream++) {
        int ends[2];
        open_pipe(ends);
        // The program could empty a pipe between our poll and our read, which must not wait for more.
        must(fcntl(ends[0], F_SETFL, O_NONBLOCK), "fcntl");
        output->pipes[stream] = ends[0];
        output->write_ends[stream] = ends[1];
    }
}

void close_output(struct output *output) {
    for (int stream = 0; stream < 2; stream++) {
        close(output->pipes[stream]);
        close(output->write_ends[stream]);
    }
    if (output->has_reader) close(output->stop);
}

// Reads no more than is there now, since a command's children may go on writing.
void read_remaining_output(struct output *output) {
    for (int stream = 1; stream >= 0; stream--) {
        int left = TERMINAL_BYTES, pipe = output->pipes[stream];
        if (!output->is_terminal) ioctl(pipe, FIONREAD, &left);
        for (ssize_t size; left > 0 && (size = output->read(stream, pipe)) > 0;) left -= size;
    }
}

static void *run_reader(void *argument) {
    struct output *output = argument;
    struct pollfd events[] = {
        {output->stop, POLLIN, 0}, {output->pipes[0], POLLIN, 0}, {output->pipes[1], POLLIN, 0}};
    while (must(poll(events, COUNT(events), -1), "poll") && !events[0].revents) {
        ssize_t size = 0;
        // Stderr goes first, so a reader who is cut off has any error that came before its last stdout.
        for (int stream = 1; stream >= 0; stream--)
            if (events[1 + stream].revents) size += output->read(stream, output->pipes[stream]);
        if (size < SMALL_WRITE_BYTES) poll(events, 1, OUTPUT_REST_US / 1000);
    }
    read_remaining_output(output);
    return NULL;
}

void start_reader(struct output *output) {
    output->stop = must(eventfd(0, EFD_CLOEXEC), "eventfd");
    if (!run_parked(READER, run_reader, output)) output->reader = start_thread(run_reader, output);
    output->has_reader = true;
}

void stop_reader(struct output *output) { must(eventfd_write(output->stop, 1), "stop a reader"); }

ssize_t discard_output(int stream, int pipe) {
    (void)stream;
    return splice(pipe, NULL, DEV_NULL_FD, NULL, PIPE_BYTES, SPLICE_F_NONBLOCK);
}
