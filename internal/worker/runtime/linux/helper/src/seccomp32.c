// The filters' rules for 32-bit programs. Their calls have numbers of their own, so this file must not include helper.h.
#define _GNU_SOURCE
#ifdef __x86_64__
#include <asm/unistd_32.h>
#define FOR_I386
#include "rules.h"

const struct abi i386_abi = {AUDIT_ARCH_I386, 4, write_rules, name_call};
#endif
