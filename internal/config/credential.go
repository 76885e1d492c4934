package config

import (
	"fmt"
	"net/url"
	"strings"
)

// Host returns the host name or address in the node's URL.
func (n Node) Host() string {
	self, err := url.Parse(n.URL)
	if err != nil {
		return ""
	}
	return self.Hostname()
}

func (n *Node) checkCredential() error {
	for _, node := range append([]string{n.URL}, n.Founders...) {
		if n.Credential != "" && !strings.HasPrefix(node, "https://") {
			return fmt.Errorf("credential: with one, url and founders must start with https://, and %s does not", node)
		}
	}
	return nil
}
