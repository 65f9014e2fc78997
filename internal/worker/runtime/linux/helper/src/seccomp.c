// Two system call filters. The main one is the long one, an allow-list. It is compiled once, in the
// spawner, so helpers inherit it too, and it has to allow the few calls that build a sandbox. The
// second, the seal, refuses those, and sends a few others to a broker: each program gets it just before it runs.
// A filter is for good, and neither has a way round. rules.h has what they say.
#include "helper.h"
#include "rules.h"

#if defined(__x86_64__)
const struct abi native_abi = {AUDIT_ARCH_X86_64, 8, write_rules, name_call};
static const struct abi *const abis[] = {&native_abi, &i386_abi};
#elif defined(__aarch64__)
const struct abi native_abi = {AUDIT_ARCH_AARCH64, 8, write_rules, name_call};
static const struct abi *const abis[] = {&native_abi};
#else
#error "the filter knows only x86-64 and arm64"
#endif

const struct abi *abi_of(unsigned architecture) {
    return architecture == native_abi.architecture ? &native_abi : abis[COUNT(abis) - 1];
}

static int install(enum filter filter, struct filter_options options, unsigned flags) {
    struct sock_filter program[BPF_MAXINSNS], *end = program;
    *end++ = (struct sock_filter)LOAD(arch);
    for (size_t i = 0; i < COUNT(abis); i++) {
        size_t length = abis[i]->write_rules(filter, options, end + 2);
        if (filter == SEAL && !(length = index_rules(end + 2, length))) {
            errno = EINVAL;
            fail("index the seal's rules");
        }
        *end++ = (struct sock_filter)BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, abis[i]->architecture, 1, 0);
        *end++ = (struct sock_filter)BPF_STMT(BPF_JMP | BPF_JA, length);
        end += length;
    }
    *end++ = (struct sock_filter)REFUSE(ENOSYS);
    return must(syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, flags, &(struct sock_fprog){end - program, program}),
                filter == SEAL ? "install a seccomp listener, which needs Linux 5.19, and a host that has put none on the worker"
                               : "install the seccomp filter");
}

// A host on which no broker could work must stop the worker, and not fail its programs. A child tries, and tells the worker.
static void check_for_brokers(void) {
    char scope = '0';
    int yama = open("/proc/sys/kernel/yama/ptrace_scope", O_RDONLY | O_CLOEXEC);
    errno = EPERM;
    if (yama >= 0 && read(yama, &scope, 1) == 1 && scope == '3') fail("reach into programs: lower kernel.yama.ptrace_scope");
    close(yama);
    pid_t child = must(fork(), "fork");
    if (child == 0) _exit(install_seal() < 0);
    waitpid(child, NULL, 0);
}

void install_filter(bool may_dump_core) {
    check_for_brokers();
    struct filter_options options = {.may_dump_core = may_dump_core};
    if (lean) install(LEAN_FILTER, options, 0);
    install(MAIN_FILTER, options, 0);
}

// Without the second flag, a signal would restart a call that the broker has already carried out.
int install_seal(void) {
    struct filter_options options = {.in_container = in_container(), .shares_inodes = sandbox.shares_root || sandbox.shows_template};
    options.shares_locks = sandbox.shares_root && (lean || rootless);
    options.init_may_stay = sandbox.may_stay;
    return install(SEAL, options, SECCOMP_FILTER_FLAG_NEW_LISTENER | SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV);
}
