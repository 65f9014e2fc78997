// A warm job's program is given a saved Python, as a descriptor. Its own dynamic linker loads that, after the exec and so with
// no privilege, and the code there closes it before the job's begins: see ../../../../warm.
#include "helper.h"

char **name_saved_python(char **variables) {
    static char last[48];
    if (!sandbox.saved_python) return variables;
    size_t count = 0;
    while (variables[count]) count++;
    variables = grow(variables, (count + 2) * sizeof *variables);
    snprintf(last, sizeof last, "LD_AUDIT=/proc/self/fd/%d", sandbox.saved_python);
    variables[count] = last;
    variables[count + 1] = NULL;
    return variables;
}

void pass_saved_python(void) {
    if (sandbox.saved_python) must(fcntl(sandbox.saved_python, F_SETFD, 0), "pass a saved Python");
}

void close_saved_python(void) {
    if (sandbox.saved_python) close(sandbox.saved_python);
    sandbox.saved_python = 0;
}
