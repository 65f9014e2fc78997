"""Counts each rule's cases and failures, for the judges."""

import collections

cases, broken = collections.Counter(), collections.defaultdict(list)


def hold(rule, ok, *evidence):
    cases[rule] += 1
    if not ok:
        broken[rule].append(evidence)


def report():
    """Prints the verdict, and returns whether a rule broke."""
    print("held:", "; ".join(f"{rule} ({n})" for rule, n in cases.items() if rule not in broken))
    for rule, failures in broken.items():
        print(f"BROKEN {len(failures)} of {cases[rule]}: {rule}")
        for evidence in failures[:3]:
            print("   ", *evidence, sep="\n      ")
    return bool(broken)
