// Package egress lets a sandbox reach what its policy allows, and nothing else.
//
// A sandbox's network namespace has no device but its loopback, so a bug here fails closed. A group's service has one more, which
// leads only to the group's others. A firewall there hands the worker
// the connections that may be allowed, and refuses the rest. The worker checks each, and makes the real connection itself.
// It serves DNS there too. So programs need no proxy settings, and TLS works from end to end.
//
// gateway.go has one sandbox's policy and connections, firewall.go its rules in the kernel, resolver.go its DNS,
// relay.go the passing on of data, and host.go what a worker's sandboxes share.
package egress
