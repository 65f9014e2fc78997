# A sandbox took the host's memory with socket options

**How it showed.** One of 32 MiB held 256 MiB in `TCP_MD5SIG` keys (`socket_options_take_host_memory`).

**Cause.** The kernel charges options to no cgroup, and the filter refused only three.

**Mend.** The filter lists the options that are allowed. Any other gets `ENOPROTOOPT`, as on a kernel without it.

**Test.** `TestCannotUseUpOrChangeWhatTheKernelShares`.

**Cost.** A program cannot use `SO_ZEROCOPY`, or another rare option. Netlink answers, spliced pages, file locks and overlayfs listings are [another entry](uncharged-memory.md).

**Attacked by a non-author.** Python, pip, Node.js, Java, Go, gRPC, curl, wget, git, ssh, apt's http method and `ip` still work on loopback, and every option was compared with the host's. Joining an IPv6 group fails in Node.js and Java (`ipv6_multicast_is_refused`), as does joining one source of an IPv4 group.

**A bug that this brought.** Joining an IPv6 multicast group failed (`ipv6_multicast_is_refused`). It now succeeds and does nothing, since a sandbox's loopback cannot send to such a group anyway. The same test has it.
