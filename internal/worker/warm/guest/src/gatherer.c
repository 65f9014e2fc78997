// The gatherer moves the file on its stdin into huge pages. It never reads them. That call can wait for every CPU while it
// holds the lock on its process's memory, so a worker must not make it itself.
#ifdef GATHERER
#include <stdint.h>
#include <sys/mman.h>
#include <unistd.h>

enum { HUGE_PAGE = 2 << 20, COLLAPSE = 25 }; // MADV_COLLAPSE, since Linux 6.1

int main(void) {
    size_t size = lseek(STDIN_FILENO, 0, SEEK_END);
    char *room = mmap(NULL, size + HUGE_PAGE, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), *aligned = room + -(uintptr_t)room % HUGE_PAGE;
    return room == MAP_FAILED || mmap(aligned, size, PROT_READ, MAP_PRIVATE | MAP_FIXED, STDIN_FILENO, 0) == MAP_FAILED ||
           madvise(aligned, size, COLLAPSE) < 0;
}
#endif
