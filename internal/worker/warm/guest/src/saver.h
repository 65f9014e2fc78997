// The saver is a library that a template's Python preloads. It is linked to nothing, so that it takes the C library
// and the interpreter of whichever image it finds itself in.
#pragma once
#include "layout.h"

// ---- memory.c: saving a process, and waking as a job ----

// Writes the process to a file. In each job that is restored from it, run is called with that job's arguments and environment.
void save_process(const char *path, void (*run)(int argc, char **argv));
_Noreturn void refuse(const char *why); // in a template
_Noreturn void run_cold(void);          // in a job, before its program has begun
