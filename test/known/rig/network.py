"""Machines, and the faults of the links between nodes."""

import functools
import itertools
import subprocess
import sys
from pathlib import Path

from .script import cleanups, need, sh, spawn

SLOW_LINK = Path(__file__).parents[2] / "independent/slowlink.py"
ROUTER = "10.9.0.1"

_subnets = itertools.count(1)


@functools.cache
def router():
    """Makes the test's own namespace route between machines. Returns its address."""
    sh(f"ip address add {ROUTER} dev lo; echo 1 >/proc/sys/net/ipv4/ip_forward")
    return ROUTER


def add_machine(file):
    """Makes a network namespace, kept at the file. Returns its address and how to enter it."""
    subnet = next(_subnets)
    link, gateway, address = f"veth{subnet}", f"10.9.{subnet}.1", f"10.9.{subnet}.2"
    sh(f"touch {file}; unshare --net={file} true")
    cleanups.callback(sh, f"umount --lazy {file}")
    outside = f"""
        link add {link} type veth peer name eth0 netns {file}
        address add {gateway}/24 dev {link}
        link set {link} up
        route add {address} dev {link} src {router()}
    """
    inside = f"""
        link set lo up
        address add {address}/24 dev eth0
        link set eth0 up
        route add default via {gateway}
    """
    sh("ip -batch -", outside)
    sh(f"nsenter --net={file} ip -batch -", inside)
    return address, ["nsenter", f"--net={file}"]


def cut(callers, callees, answers_too=False):
    """Drops what the callers send on their connections to the callees, until heal().

    The nodes must be on loopback. Packets are dropped as they arrive, so senders get no error.
    """
    groups = _set(node.options["group"] for node in callers)
    sent = f"meta skgid {groups} tcp dport {_set(node.port for node in callees)}"
    if answers_too:
        _add_rules("output", f"{sent} ct mark set 1", "ct mark 1 meta mark set 1")
    else:
        _add_rules("output", f"{sent} meta mark set 1")
    _add_rules("input", "meta mark 1 drop")


def cut_port(port):
    """Drops every packet to or from a port on loopback, until heal()."""
    _add_rules("input", f"tcp dport {port} drop", f"tcp sport {port} drop")


def delay(some, others, seconds):
    """Delays each packet between two sets of nodes, both ways, until heal().

    The nodes must have machines of their own. Bandwidth is not limited, and nothing is lost.
    """
    link = spawn([sys.executable, SLOW_LINK, "slow", seconds, 0], stdout=subprocess.PIPE)
    need(link.stdout.readline(), "the slow link did not start")
    sh("""
        for file in /proc/sys/net/ipv4/conf/*/rp_filter; do echo 0 >$file; done
        ip link set slow up txqueuelen 20000
        ip route add default dev slow table 100
        ip rule add fwmark 1 table 100
    """)
    here = _set(node.host for node in some)
    there = _set(node.host for node in others)
    _add_rules(
        "prerouting",
        f'iifname != "slow" ip saddr {here} ip daddr {there} meta mark set 1',
        f'iifname != "slow" ip saddr {there} ip daddr {here} meta mark set 1',
    )


def heal():
    # Connections stay tracked. One that was dialled during a cut and completed unseen would pass through the next.
    sh("nft -f -", "flush ruleset; table inet faults { chain tracking { ct state new; }; }")


def _add_rules(hook, *rules):
    chain = "; ".join([f"type filter hook {hook} priority 0", *rules])
    sh("nft -f -", f"table inet faults {{ chain on_{hook} {{ {chain}; }}; }}")


def _set(items):
    return "{ " + ", ".join(map(str, items)) + " }"
