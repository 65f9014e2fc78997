// payload MILLISECONDS BYTES: sleeps, prints, and exits with 0.
#include <stdio.h>
#include <stdlib.h>
#include <time.h>

int main(int count, char **arguments) {
    if (count != 3) return 2;
    long ms = atol(arguments[1]);
    nanosleep(&(struct timespec){ms / 1000, ms % 1000 * 1000000}, NULL);
    for (long left = atol(arguments[2]); left > 0; left--) putchar(rand());
    return 0;
}
