// The importer makes a cold job import its preloaded modules first, as a warm one has. The dynamic linker loads it, as LD_PRELOAD.
// Python's own code still runs the program. In anything but CPython 3.8 or later, it only removes its variables and its descriptors.
#ifdef IMPORTER
#include "importer.h"
#include <stdbool.h>
#include <stddef.h>

typedef struct object object;
enum { FILE_INPUT = 257 };

// All are weak, since a template's file has this code too, and as LD_AUDIT it has no library.
#define WEAK __attribute__((weak, visibility("default"))) extern
WEAK char **environ;
WEAK int close(int), PySys_AddAuditHook(int (*)(const char *, object *, void *), void *);
WEAK object *PyDict_New(void), *PyRun_StringFlags(const char *, int, object *, object *, void *);
WEAK object *PyLong_FromLong(long);
WEAK int PyDict_SetItemString(object *, const char *, object *);
WEAK void PyErr_Clear(void);

// The worker writes the script over this mark: see WithImports in ../guest.go.
static char script[16 << 10] = "# the importer's script";

static int init; // a socket to it, or -1

bool starts_with(const char *text, const char *prefix) {
    while (*prefix && *text == *prefix) text++, prefix++;
    return !*prefix;
}

// Python raises one of cpython.run_command, run_file, run_module and run_stdin when it is about to run the program.
static int import_before_program(const char *event, object *arguments, void *unused) {
    (void)arguments, (void)unused;
    static bool has_begun;
    if (has_begun || !starts_with(event, "cpython.run_")) return 0;
    has_begun = true;
    object *globals = PyDict_New();
    PyDict_SetItemString(globals, "init", PyLong_FromLong(init));
    if (!PyRun_StringFlags(script, FILE_INPUT, globals, globals, NULL)) PyErr_Clear();
    return 0;
}

// Removes the last variable that has a prefix, and returns the descriptor whose number follows that, or -1.
static int take_descriptor(const char *prefix) {
    char **ours = 0;
    for (char **variable = environ; *variable; variable++)
        if (starts_with(*variable, prefix)) ours = variable;
    if (!ours) return -1;
    int fd = 0;
    for (char *c = *ours; *c; c++)
        if (*prefix)
            prefix++;
        else
            fd = fd * 10 + *c - '0';
    for (volatile char *c = *ours; *c; c++) *c = '\0'; // for /proc/self/environ
    for (char **volatile variable = ours; *variable; variable++) variable[0] = variable[1];
    return fd;
}

#ifndef RESTORER // whose own constructor calls it
__attribute__((constructor))
#endif
void prepare_imports(void) {
    int library = take_descriptor(IMPORTER_VARIABLE);
    if (library < 0) return;
    close(library);
#ifdef RESTORER
    init = -1;
#else
    init = take_descriptor("SWARMBOX_IMPORTS=");
#endif
    if (PySys_AddAuditHook)
        PySys_AddAuditHook(import_before_program, NULL);
    else
        close(init);
}
#endif
