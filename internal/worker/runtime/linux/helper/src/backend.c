// The native backend, under which programs are ordinary children on the host's kernel. guest.c has the other.
#include "helper.h"

static void measure_children(struct program *program) { program->usage = children_usage(&program->children); }

const struct backend native_backend = {
    .start = start_child,
    .signal = signal_program,
    .kill = kill_command,
    .kill_rest = kill_children,
    .measure = measure_children,
    .forget = forget_program,
    .open_terminal = open_terminal,
    .resize_terminal = resize_terminal,
    .write_file = serve_write,
    .become_program = become_program,
    .become_clerk = become_clerk,
};

const struct backend *backend = &native_backend;
