package sandbox

import (
	"net/netip"
	"slices"
)

var (
	// Unroutable are the addresses that no rule reaches, but for loopback: those of no single other machine, link-local ones,
	// and the metadata services of clouds that use another.
	Unroutable = prefixes("0.0.0.0/8", "169.254.0.0/16", "224.0.0.0/4", "255.255.255.255/32",
		"100.100.100.200/32", "168.63.129.16/32", "192.0.0.192/32", "fd00:ec2::254/128", "fd20:ce::254/128", "fd00:c1::a9fe:a9fe/128")

	// NotPublic adds loopback, the ranges that sites use inside, and those of IPv6 that wrap an IPv4 address.
	// The ranges for documentation count as public, so that tests can use them.
	NotPublic = append(prefixes("10.0.0.0/8", "100.64.0.0/10", "127.0.0.0/8", "172.16.0.0/12", "192.0.0.0/24", "192.168.0.0/16",
		"198.18.0.0/15", "240.0.0.0/4", "2001::/23", "2002::/16"), Unroutable...)

	globalIPv6 = netip.MustParsePrefix("2000::/3")
)

func prefixes(texts ...string) (list []netip.Prefix) {
	for _, text := range texts {
		list = append(list, netip.MustParsePrefix(text))
	}
	return list
}

func within(list []netip.Prefix, address netip.Addr) bool {
	return slices.ContainsFunc(list, func(p netip.Prefix) bool { return p.Contains(address.WithZone("")) })
}

func isRoutable(address netip.Addr) bool {
	return address.IsGlobalUnicast() && !within(Unroutable, address)
}

// IsPublic reports whether an address is on the internet.
func IsPublic(address netip.Addr) bool {
	address = address.Unmap()
	return (address.Is4() || globalIPv6.Contains(address)) && !within(NotPublic, address)
}
