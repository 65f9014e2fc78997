// runsc starts the sentry by way of this program: prewarmer PATH ARGUMENT... CONTAINER. The Go module has no source for its own.
// It grows the table of descriptors while there is one thread, which later would take a wait for every CPU.
// And it adds the flags in /boot-flags, if there is such a file, after runsc's own. See internal/worker/runtime/linux/gvisor.
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

enum { DESCRIPTORS = 1024, MOST_FLAGS = 16 };

int main(int count, char **given) {
    if (count < 4) return 2;
    close(fcntl(STDERR_FILENO, F_DUPFD, DESCRIPTORS - 1));
    char *arguments[count + MOST_FLAGS];
    int length = count - 3;
    memcpy(arguments, given + 2, length * sizeof *given);
    FILE *flags = fopen("/boot-flags", "re");
    for (int i = 0; flags && i < MOST_FLAGS && fscanf(flags, "%ms", &arguments[length]) == 1; i++) length++;
    arguments[length++] = given[count - 1];
    arguments[length] = NULL;
    execv(given[1], arguments);
    perror(given[1]);
    return 127;
}
