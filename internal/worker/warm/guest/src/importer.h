#pragma once
#include <stdbool.h>

// A descriptor's number follows.
#define IMPORTER_VARIABLE "LD_PRELOAD=/proc/self/fd/"

bool starts_with(const char *text, const char *prefix);
void prepare_imports(void);
