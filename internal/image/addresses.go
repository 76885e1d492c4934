package image

import (
	"net/netip"
	"slices"
)

var (
	nat64      = netip.MustParsePrefix("64:ff9b::/96")
	sixToFour  = netip.MustParsePrefix("2002::/16")
	globalIPv6 = netip.MustParsePrefix("2000::/3")

	// specialNetworks are not public, although netip calls them global and not private.
	specialNetworks = []netip.Prefix{
		netip.MustParsePrefix("0.0.0.0/8"),
		netip.MustParsePrefix("100.64.0.0/10"), // private to a provider
		netip.MustParsePrefix("192.0.0.0/24"),  // for protocols
		netip.MustParsePrefix("198.18.0.0/15"), // for benchmarks
		netip.MustParsePrefix("240.0.0.0/4"),   // reserved, and private in some clouds
		netip.MustParsePrefix("2001::/32"),     // Teredo's tunnels
	}
)

// destinationOf returns the IPv4 address to which a gateway would pass an IPv6 address's packets, or else the address itself.
func destinationOf(address netip.Addr) netip.Addr {
	address = address.WithZone("") // No prefix contains an address that has a zone.
	switch raw := address.As16(); {
	case nat64.Contains(address):
		return netip.AddrFrom4([4]byte(raw[12:]))
	case sixToFour.Contains(address):
		return netip.AddrFrom4([4]byte(raw[2:6]))
	}
	return address
}

func isPublic(address netip.Addr) bool {
	if slices.ContainsFunc(specialNetworks, func(n netip.Prefix) bool { return n.Contains(address) }) {
		return false
	}
	if address.Is6() {
		return globalIPv6.Contains(address)
	}
	return address.IsGlobalUnicast() && !address.IsPrivate()
}
