// The test program: payload KEY LIFETIME_US BYTES ZERO_WORDS EXIT_CODE OPTIONS.
// See ../payload.go for its output and ../report.go for how it is observed.
// It uses no libc, because what it costs to start bounds the benchmark.

typedef unsigned long u64;
typedef unsigned int u32;

#if defined(__x86_64__)
enum { WRITE = 1, BRK = 12, NANOSLEEP = 35, GETPID = 39, CLONE = 56, FCNTL = 72, SETSID = 112,
       CLOCK_GETTIME = 228, EXIT_GROUP = 231, OPENAT = 257, READ = 0, LSEEK = 8 };
__asm__(".text\n.globl _start\n_start: mov %rsp, %rdi\ncall run");
static long sys(long n, long a, long b, long c) {
	__asm__ volatile("syscall" : "+a"(n) : "D"(a), "S"(b), "d"(c) : "rcx", "r11", "memory");
	return n;
}
#elif defined(__aarch64__)
enum { WRITE = 64, BRK = 214, NANOSLEEP = 101, GETPID = 172, CLONE = 220, FCNTL = 25, SETSID = 157,
       CLOCK_GETTIME = 113, EXIT_GROUP = 94, OPENAT = 56, READ = 63, LSEEK = 62 };
__asm__(".text\n.globl _start\n_start: mov x0, sp\nbl run");
static long sys(long n, long a, long b, long c) {
	register long x8 __asm__("x8") = n, x0 __asm__("x0") = a, x1 __asm__("x1") = b, x2 __asm__("x2") = c;
	__asm__ volatile("svc 0" : "+r"(x0) : "r"(x8), "r"(x1), "r"(x2) : "memory");
	return x0;
}
#else
#error "the payload is written for x86-64 and arm64"
#endif

enum { AT_FDCWD = -100, AT_RANDOM = 25, O_RDWR = 2, O_NONBLOCK = 04000, F_OFD_SETLK = 37,
       CLOCK_MONOTONIC = 1, SIGCHLD = 17, EINTR = 4 };
enum { STARTED = 1, FINISHED = 2 };
enum { OPTION_DESCENDANT = 1, OPTION_SPIN = 2, OPTION_READ = 4, HOLD_MIB_SHIFT = 8 };
enum { CHECKED_WORDS = 4 << 20, READ_WORDS = 4096, READS = 4 };
enum { BLOCK_WORDS = 32, BUFFER_WORDS = 4096, TEXT_BYTES = 48, BROKEN = 125 };

struct timespec { long s, ns; };
struct flock { short type, whence; long start, len; int pid; };
struct report { u32 event, pid; u64 nonce, lock, at_ns; char id[TEXT_BYTES], key[TEXT_BYTES]; };

static void quit(long code) {
	for (;;) sys(EXIT_GROUP, code, 0, 0);
}

static u64 number(const char *s) {
	u64 n = 0;
	while (*s) n = n * 10 + (*s++ - '0');
	return n;
}

static void copy_text(char *to, const char *from) {
	for (int i = 0; i < TEXT_BYTES; i++) to[i] = *from ? *from++ : 0;
}

static const char *after_prefix(const char *s, const char *prefix) {
	while (*prefix)
		if (*s++ != *prefix++) return 0;
	return s;
}

static void write_all(long fd, const char *p, long n) {
	while (n > 0) {
		long wrote = sys(WRITE, fd, (long)p, n);
		if (wrote == -EINTR) continue;
		if (wrote < 0) quit(BROKEN);
		p += wrote, n -= wrote;
	}
}

static void sleep_us(u64 us) {
	struct timespec left = {us / 1000000, us % 1000000 * 1000};
	while (us && sys(NANOSLEEP, (long)&left, (long)&left, 0) == -EINTR) {}
}

static u64 now_ns(void) {
	struct timespec now;
	sys(CLOCK_GETTIME, CLOCK_MONOTONIC, (long)&now, 0);
	return now.s * 1000000000 + now.ns;
}

static void spin_us(u64 us) {
	for (u64 end = now_ns() + us * 1000; now_ns() < end;)
		for (volatile int i = 0; i < 100000; i++) {}
}

// take_memory is slow enough for an observer to follow.
static void take_memory(u64 mib) {
	enum { MIB = 1 << 20, PAGE = 4096, US_PER_MIB = 10000 };
	for (long end = mib ? sys(BRK, 0, 0, 0) : 0; mib > 0; mib--, end += MIB) {
		if (sys(BRK, end + MIB, 0, 0) != end + MIB) quit(BROKEN);
		for (long at = end; at < end + MIB; at += PAGE) *(volatile char *)at = 1;
		sleep_us(US_PER_MIB);
	}
}

// send never waits. The observer notices when the pipe has been full.
static void send(long pipe, struct report *r, u32 event) {
	r->event = event;
	r->at_ns = now_ns();
	sys(WRITE, pipe, (long)r, sizeof *r);
}

// emit is kept apart so that its buffer takes no memory while the payload sleeps.
__attribute__((noinline)) static void emit(const char *key, u64 nonce, u64 bytes, u64 zero_words) {
	u64 buffer[BUFFER_WORDS], state = nonce;
	char *line = (char *)buffer;
	for (int i = 0; i < 16; i++) line[i] = "0123456789abcdef"[nonce >> (60 - 4 * i) & 15];
	line[16] = ' ', line[17] = '0' + zero_words / 10, line[18] = '0' + zero_words % 10, line[19] = '\n';
	write_all(2, line, 20);

	while (*key) state = (state ^ (unsigned char)*key++) * 0x100000001b3;
	while (bytes) {
		u64 n = bytes < sizeof buffer ? bytes : sizeof buffer;
		for (u64 i = 0; i * 8 < n; i++) {
			u64 z = state += 0x9e3779b97f4a7c15;
			z = (z ^ z >> 30) * 0xbf58476d1ce4e5b9;
			buffer[i] = i % BLOCK_WORDS < BLOCK_WORDS - zero_words ? z ^ z >> 27 : 0;
		}
		write_all(1, (char *)buffer, n);
		bytes -= n;
	}
}

// read_checked reads some random parts of the file that CheckedFile of ../payload.go describes.
__attribute__((noinline)) static void read_checked(u64 random) {
	u64 buffer[READ_WORDS];
	long file = sys(OPENAT, AT_FDCWD, (long)"/checked", 0);
	for (int n = 0; n < READS; n++, random >>= 10) {
		u64 first = random % (CHECKED_WORDS - READ_WORDS);
		sys(LSEEK, file, first * 8, 0);
		if (sys(READ, file, (long)buffer, sizeof buffer) != sizeof buffer) quit(BROKEN);
		for (u64 i = 0; i < READ_WORDS; i++)
			if (buffer[i] != (first + i) * 0x9e3779b97f4a7c15) quit(BROKEN);
	}
}

void run(long *stack) {
	char **argv = (char **)stack + 1, **env = argv + stack[0] + 1;
	if (stack[0] != 7) quit(BROKEN);

	struct report r;
	const char *id = "", *value;
	for (; *env; env++)
		if ((value = after_prefix(*env, "SWARMBOX_ID="))) id = value;
	copy_text(r.id, id);
	copy_text(r.key, argv[1]);
	r.pid = sys(GETPID, 0, 0, 0);
	r.nonce = 1;
	for (u64 *aux = (u64 *)env + 1; *aux; aux += 2)
		if (*aux == AT_RANDOM) r.nonce |= *(u64 *)aux[1];
	r.lock = r.nonce >> 2;

	// Without the lock the observer would take this process for dead, so do not go on.
	struct flock lock = {.start = r.lock, .len = 1};
	if (sys(FCNTL, sys(OPENAT, AT_FDCWD, (long)"/alive", O_NONBLOCK), F_OFD_SETLK, (long)&lock)) quit(BROKEN);
	// Being a reader too keeps this from dying of SIGPIPE if a fault takes the observer first.
	long pipe = sys(OPENAT, AT_FDCWD, (long)"/reports", O_RDWR | O_NONBLOCK);
	send(pipe, &r, STARTED);

	u64 lifetime_us = number(argv[2]), options = number(argv[6]);
	if (options & OPTION_DESCENDANT && sys(CLONE, SIGCHLD, 0, 0) == 0) {
		sys(SETSID, 0, 0, 0);
		sleep_us(lifetime_us + 600000000);
		quit(0);
	}
	take_memory(options >> HOLD_MIB_SHIFT);
	(options & OPTION_SPIN ? spin_us : sleep_us)(lifetime_us);
	if (options & OPTION_READ) read_checked(r.nonce);
	emit(argv[1], r.nonce, number(argv[3]), number(argv[4]));
	send(pipe, &r, FINISHED);
	quit(number(argv[5]));
}
