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
