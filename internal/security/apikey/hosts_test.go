package apikey

import "testing"

func TestAKeyNamesHostsOrTheirPrefixes(t *testing.T) {
	for host, isValid := range map[string]bool{"vm-1": true, "pool-a-*": true, "*": false, "": false, "vm-1/cli": false, "*-a": false} {
		claims := Claims{Name: "scheduler", Write: Scope{"acme"}, Hosts: Scope{host}}
		if err := claims.Check(); (err == nil) != isValid {
			t.Errorf("a key for the hosts %q got %v", host, err)
		}
	}
}
