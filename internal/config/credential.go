package config

import (
	"fmt"
	"net"
	"net/url"
	"slices"
	"strings"
)

// Access has the settings of a node that has a credential. Give all nodes the same.
type Access struct {
	// Grants makes hosts need grants. Only a fleet with one tenant should turn it off.
	Grants bool `toml:"grants"`
}

// Host returns the host name or address in the node's URL.
func (n Node) Host() string {
	self, err := url.Parse(n.URL)
	if err != nil {
		return ""
	}
	return self.Hostname()
}

func (n *Node) checkCredential() error {
	for _, node := range slices.Concat([]string{n.URL}, n.Founders, n.Join) {
		if n.Credential != "" && !strings.HasPrefix(node, "https://") {
			return fmt.Errorf("credential: with one, url, founders and join must start with https://, and %s does not", node)
		}
	}
	return nil
}

// CheckExposure returns an error if other machines could reach the node and
// would need no credential.
func (n Node) CheckExposure() error {
	if n.Credential != "" {
		return nil
	}
	address, err := net.ResolveTCPAddr("tcp", n.Listen)
	if err != nil {
		return fmt.Errorf("listen: %w", err)
	}
	if !address.IP.IsLoopback() {
		return fmt.Errorf("credential: the node has none and would listen on %s, where anybody could delete everything; give it one (docs/how-to/security.md), or pass --insecure", n.Listen)
	}
	return nil
}
