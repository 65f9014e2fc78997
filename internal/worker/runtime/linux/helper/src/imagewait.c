// A read of an image waits for as long as the store is down. A start waits with it, but a kill and a timeout do not.
// Only the worker knows of such waits: see ../../container/imagewait.go.
#include "helper.h"
#include <sys/eventfd.h>
#include <sys/mman.h>

// A clerk is stuck if it has been at one file for STUCK_LOOKS, and the image has waited for most of each.
enum { ANSWER_MS = 1000, LOOK_MS = 1000, STUCK_LOOKS = 3 };

int64_t image_wait_us(int64_t *seen_us) {
    int answer = in_container() ? eventfd(0, EFD_CLOEXEC) : -1;
    if (answer < 0) return 0;
    send_parts(FRAME_ASKS_OF_IMAGE, 0, NULL, 0, answer);
    int64_t before_us = *seen_us;
    eventfd_t one_more;
    if (poll(&(struct pollfd){answer, POLLIN, 0}, 1, ANSWER_MS) > 0 && eventfd_read(answer, &one_more) == 0) *seen_us = one_more - 1;
    close(answer);
    return *seen_us - before_us;
}

// Shared with the clerk, and NULL unless one is watched.
static struct {
    sem_t channel_is_free;
    int64_t finished_files;
} *progress;
static bool is_sending;
static int clerks_life[2];

pid_t fork_watched_clerk(void) {
    progress = mmap(NULL, sizeof *progress, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    if (progress == MAP_FAILED) fail("map memory");
    sem_init(&progress->channel_is_free, true, 1);
    must(pipe2(clerks_life, O_CLOEXEC), "make a pipe");
    pid_t clerk = must(fork(), "fork");
    close(clerks_life[clerk != 0]);
    return clerk;
}

void begin_sending(void) {
    while (progress && !is_sending) is_sending = sem_wait(&progress->channel_is_free) == 0;
}

void finish_file(void) {
    if (!progress) return;
    begin_sending();
    progress->finished_files++;
    is_sending = false;
    sem_post(&progress->channel_is_free);
}

int64_t watch_clerk(pid_t clerk, bool is_overdue) {
    int64_t finished = 0, seen_us = 0;
    int looks = 0;
    while (looks < STUCK_LOOKS && poll(&(struct pollfd){clerks_life[0], POLLIN, 0}, 1, LOOK_MS) <= 0) {
        if (!(is_overdue || worker_has_hung_up()) || sem_trywait(&progress->channel_is_free) < 0) continue;
        bool has_waited = image_wait_us(&seen_us) > LOOK_MS * 1000 / 2;
        looks = has_waited && progress->finished_files == finished ? looks + 1 : 0;
        finished = progress->finished_files;
        if (looks < STUCK_LOOKS) sem_post(&progress->channel_is_free);
    }
    if (looks == STUCK_LOOKS) kill(clerk, SIGKILL);
    close(clerks_life[0]);
    munmap(progress, sizeof *progress);
    progress = NULL;
    return looks == STUCK_LOOKS ? finished : -1;
}
