package image

import (
	"errors"
	"net/netip"
	"testing"
)

func TestOnlyPublicAndAllowedOriginsPass(t *testing.T) {
	var o Origins
	check(t, errors.Join(o.Set("10.1.0.0/16"), o.Set("/srv/images")))
	for address, allowed := range map[string]bool{
		"192.0.2.1": true, "2001:db8::1": true, "10.1.2.3": true, "::ffff:10.1.2.3": true,
		"10.2.0.1": false, "127.0.0.1": false, "::1": false, "::ffff:127.0.0.1": false, "0.0.0.0": false,
		"169.254.0.7": false, "100.64.0.1": false, "fd00::1": false,
		"64:ff9b::192.0.2.1": true, "64:ff9b::10.1.2.3": true, "2002:c000:201::1": true,
		"64:ff9b::10.2.0.1": false, "64:ff9b::10.2.0.1%eth0": false, "64:ff9b::169.254.0.7": false, "64:ff9b:1::192.0.2.1": false,
		"2002:a02:1::1": false, "::10.2.0.1": false, "::ffff:0:10.2.0.1": false, "2001::1": false, "fec0::1": false,
		"0.0.0.1": false, "192.0.0.8": false, "198.18.0.1": false, "240.0.0.1": false,
	} {
		if err := o.checkAddress(netip.MustParseAddr(address)); (err == nil) != allowed {
			t.Errorf("%s: got %v", address, err)
		}
	}
	for path, allowed := range map[string]bool{
		"/srv/images": true, "/srv/images/a.tar": true, "/srv/images2": false, "/srv/images/link/../a.tar": false, "/srv": false,
	} {
		if err := o.checkPath(path); (err == nil) != allowed {
			t.Errorf("%s: got %v", path, err)
		}
	}
}
