// A seal is installed for each program. The kernel then runs it once for each of some 700 calls, to find those that it always allows,
// and compiles it. So its rules are rewritten as a binary search, without those that would allow everything.
#include "filter.h"
#include <linux/seccomp.h>
#include <string.h>

enum { MOST_RULES = 64, MOST_INSTRUCTIONS = 320, RULES_IN_LEAF = 5 };

// A rule is a test of the call's number, and the instructions that it guards.
struct rule {
    const struct sock_filter *test;
    size_t length;
};

static bool is_verdict(struct sock_filter instruction) { return instruction.code == (BPF_RET | BPF_K); }

static bool only_allows(struct rule rule) {
    for (size_t i = 0; i < rule.length; i++)
        if (is_verdict(rule.test[i]) && rule.test[i].k != SECCOMP_RET_ALLOW) return false;
    return true;
}

// Returns the end of what it has written, or NULL if a jump is too long.
static struct sock_filter *write_search(const struct rule *rules, size_t count, struct sock_filter *into) {
    if (count <= RULES_IN_LEAF) {
        for (size_t i = 0; i < count; into += rules[i++].length) memcpy(into, rules[i].test, rules[i].length * sizeof *into);
        *into = (struct sock_filter)BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW);
        return into + 1;
    }
    size_t lower = count / 2;
    struct sock_filter *upper = write_search(rules, lower, into + 1);
    if (!upper || upper - into - 1 > 255) return NULL;
    *into = (struct sock_filter)BPF_JUMP(BPF_JMP | BPF_JGE | BPF_K, rules[lower].test->k, upper - into - 1, 0);
    return write_search(rules + lower, count - lower, upper);
}

size_t index_rules(struct sock_filter *program, size_t length) {
    static const struct sock_filter load_number = BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, nr));
    struct sock_filter chain[MOST_INSTRUCTIONS];
    if (length > MOST_INSTRUCTIONS) return 0;
    memcpy(chain, program, length * sizeof *program);
    const struct sock_filter *last = chain + length - 1;
    if (!is_verdict(*last) || last->k != SECCOMP_RET_ALLOW) return 0;

    struct rule rules[MOST_RULES];
    size_t count = 0, kept = 0;
    for (const struct sock_filter *at = chain; at < last; at += 1 + at->jf) {
        if (!memcmp(at, &load_number, sizeof *at)) continue;
        if (at->code != (BPF_JMP | BPF_JEQ | BPF_K) || at->jt || at + at->jf >= last || !is_verdict(at[at->jf]) || count == MOST_RULES) return 0;
        size_t place = 0;
        while (place < count && rules[place].test->k < at->k) place++;
        if (place < count && rules[place].test->k == at->k) continue; // the first rule for a call decides it
        memmove(rules + place + 1, rules + place, (count++ - place) * sizeof *rules);
        rules[place] = (struct rule){at, 1 + at->jf};
    }
    for (size_t i = 0; i < count; i++)
        if (!only_allows(rules[i])) rules[kept++] = rules[i];
    program[0] = load_number;
    struct sock_filter *end = write_search(rules, kept, program + 1);
    return end ? end - program : 0;
}
