// telltale TOKEN LIFE_MS EXIT_CODE BYTES is trial.py's sandbox. It prints a nonce and random bytes,
// and tells /fifo, without the system's help, when it starts (S), is alive (B) and ends (E).
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/random.h>
#include <time.h>
#include <unistd.h>

static char out[1 << 16];

static double now(void) {
  struct timespec t;
  clock_gettime(CLOCK_REALTIME, &t);
  return t.tv_sec + t.tv_nsec / 1e9;
}

int main(int argc, char **argv) {
  int fifo = open("/fifo", O_WRONLY), size = 16 + atoi(argv[4]);
  unsigned long nonce;
  if (fifo < 0 || getrandom(&nonce, 8, 0) != 8) return 99;
  sprintf(out, "%016lx", nonce);
  if (getrandom(out + 16, size - 16, 0) != size - 16) return 99;
  unsigned crc = ~0u;
  for (int i = 0; i < size; i++) {
    crc ^= (unsigned char)out[i];
    for (int bit = 0; bit < 8; bit++) crc = crc >> 1 ^ (crc & 1 ? 0xedb88320 : 0);
  }
  double end = now() + atoi(argv[2]) / 1e3, left;
  dprintf(fifo, "S %016lx %.4f %s %s %u\n", nonce, now(), argv[1], argv[3], ~crc);
  if (write(1, out, size) != size) return 99;
  while ((left = end - now()) > 0) {
    usleep(1e6 * (left < 0.2 ? left : 0.2));
    dprintf(fifo, "B %016lx %.4f\n", nonce, now());
  }
  dprintf(fifo, "E %016lx %.4f\n", nonce, now());
  return atoi(argv[3]);
}
