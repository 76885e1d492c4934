package api

import (
	"errors"
	"fmt"
	"net"
	"net/url"
	"strconv"
)

// MaxPeers is how many readers of a layer FindPeers lists. Later ones fetch from those, and serve nobody.
const MaxPeers = 256

// maxPeerText bounds a host's address, and its zone.
const maxPeerText = 128

// CheckPeer returns an error unless a host may give this address and zone to FindPeers.
func CheckPeer(address, zone string) error {
	if len(address) > maxPeerText || len(zone) > maxPeerText {
		return fmt.Errorf("the address and the zone may each have %d bytes", maxPeerText)
	}
	parsed, err := url.Parse("//" + address)
	if err != nil || parsed.Host != address || parsed.Hostname() == "" {
		return fmt.Errorf("the address %q is not like 10.1.2.3:7410", address)
	}
	if port, err := strconv.ParseUint(parsed.Port(), 10, 16); err != nil || port == 0 {
		return fmt.Errorf("the address %q needs a port, as in 10.1.2.3:7410", address)
	}
	if net.ParseIP(parsed.Hostname()).IsUnspecified() {
		return errors.New("the address must be one at which other hosts reach this one, and not a wildcard")
	}
	return nil
}
