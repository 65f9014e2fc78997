// A warm job's program is given a saved Python, and a cold one an importer, as a descriptor. Its own dynamic linker loads that, after the exec and so with
// no privilege, and the code there closes it before the job's begins: see ../../../../warm.
// An importer also gets a socket, on which it says when its imports begin and end: see guest/imports.py there, and ../../warm.go.
#include "helper.h"
#include <sys/socket.h>

static char last_step; // each is heard once, and in order

char **name_saved_python(char **variables) {
    static char library[48], imports[48];
    if (!sandbox.saved_python) return variables;
    size_t count = 0;
    while (variables[count]) count++;
    variables = grow(variables, (count + 3) * sizeof *variables);
    if (!sandbox.is_warm) {
        must(socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, sandbox.imports), "make a socket");
        snprintf(variables[count++] = imports, sizeof imports, "SWARMBOX_IMPORTS=%d", sandbox.imports[1]);
        last_step = 0;
    }
    snprintf(variables[count++] = library, sizeof library, "%s=/proc/self/fd/%d", sandbox.is_warm ? "LD_AUDIT" : "LD_PRELOAD", sandbox.saved_python);
    variables[count] = NULL;
    return variables;
}

void pass_saved_python(void) {
    if (sandbox.saved_python) must(fcntl(sandbox.saved_python, F_SETFD, 0), "pass a saved Python");
    if (sandbox.imports[1]) must(fcntl(sandbox.imports[1], F_SETFD, 0), "pass a socket");
}

static void close_if_open(int *fd) {
    if (*fd) close(*fd);
    *fd = 0;
}

void close_saved_python(void) {
    close_if_open(&sandbox.saved_python);
    close_if_open(&sandbox.imports[1]);
}

void close_imports(void) { close_if_open(&sandbox.imports[0]); }

// The importer waits after KEPT or DROPPED until the worker has answered, and then hangs up. The worker gets one frame in any case.
enum import_news hear_importer(pid_t importer) {
    enum { BEGAN = 'b', KEPT = 'k', DROPPED = 'd' };
    char step = 0, before = last_step;
    if (recv(sandbox.imports[0], &step, 1, MSG_DONTWAIT) < 0 && errno == EAGAIN) return NO_NEWS;
    last_step = step;
    if (step == BEGAN && !before) return IMPORTS_BEGAN;
    clockid_t clock;
    if (before == BEGAN && (step == KEPT || step == DROPPED)) {
        int64_t cpu_us = clock_getcpuclockid(importer, &clock) ? 0 : now_us(clock);
        send_parts(FRAME_IMPORTED, cpu_us << 1 | (step == KEPT), NULL, 0, sandbox.imports[0]);
        return NO_NEWS;
    }
    if (!before || before == BEGAN) send_frame(FRAME_IMPORTED, 0, NULL, 0);
    close_imports();
    return IMPORTS_OVER;
}
