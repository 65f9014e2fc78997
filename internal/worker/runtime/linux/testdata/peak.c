// Prints its peak of memory, padded to as many bytes as its first argument says.
#include <stdio.h>
#include <stdlib.h>
#include <sys/resource.h>

int main(int count, char **arguments) {
    struct rusage usage;
    getrusage(RUSAGE_SELF, &usage);
    return count < 2 || printf("%*ld\n", atoi(arguments[1]), usage.ru_maxrss) < 0;
}
