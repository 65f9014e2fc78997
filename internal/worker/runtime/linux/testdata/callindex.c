// Checks that index_rules changes no verdict of a seal, for each set of options. FOR_I386 chooses the calls' numbers.
#define _GNU_SOURCE
#if defined(FOR_I386) && defined(__x86_64__)
#include <asm/unistd_32.h>
#else
#undef FOR_I386
#include <sys/syscall.h>
#endif
#include "../helper/src/callindex.c"
#include "../helper/src/rules.h"
#include <assert.h>
#include <stdlib.h>

static unsigned verdict(const struct sock_filter *at, const struct seccomp_data *call, long *steps) {
    for (unsigned word = 0;; at++, ++*steps) {
        switch (at->code) {
        case BPF_RET | BPF_K: return at->k;
        case BPF_LD | BPF_W | BPF_ABS: memcpy(&word, (const char *)call + at->k, sizeof word); break;
        case BPF_ALU | BPF_AND | BPF_K: word &= at->k; break;
        case BPF_JMP | BPF_JEQ | BPF_K: at += word == at->k ? at->jt : at->jf; break;
        case BPF_JMP | BPF_JGT | BPF_K: at += word > at->k ? at->jt : at->jf; break;
        case BPF_JMP | BPF_JGE | BPF_K: at += word >= at->k ? at->jt : at->jf; break;
        case BPF_JMP | BPF_JSET | BPF_K: at += word & at->k ? at->jt : at->jf; break;
        default: abort();
        }
    }
}

int main(void) {
    long chained_steps = 0, indexed_steps = 0;
    for (int bits = 0; bits < 16; bits++) {
        struct filter_options options = {.in_container = bits & 1, .shares_inodes = bits & 2, .shares_locks = bits & 4, .init_may_stay = bits & 8};
        struct sock_filter chained[BPF_MAXINSNS], indexed[BPF_MAXINSNS];
        size_t length = write_rules(SEAL, options, chained);
        assert(index_rules(indexed, write_rules(SEAL, options, indexed)) > 0);
        for (int number = -1; number < 512; number++) {
            for (int try = 0; try < 500; try++) {
                struct seccomp_data call = {.nr = number};
                for (int i = 0; i < 6; i++) call.args[i] = chained[rand() % length].k; // the values that the rules name
                assert(verdict(chained, &call, &chained_steps) == verdict(indexed, &call, &indexed_steps));
            }
        }
    }
    assert(indexed_steps < chained_steps / 2);
}
