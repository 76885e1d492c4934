package apikey

import "strings"

// HasHost reports whether a scope of hosts names a host, or the machine of which that host is a part.
// No pattern covers another key's holders.
func (s Scope) HasHost(host string) bool {
	machine, _, _ := strings.Cut(host, "/")
	return s.Has(machine) && !IsID(machine)
}
