package certs

import (
	"crypto/tls"
	"fmt"
	"regexp"
)

// agentDomain is reserved, so no node's URL can lie in it. A host's certificate therefore passes for no node's.
const agentDomain = ".host.invalid"

var servingName = regexp.MustCompile(`^[a-z0-9]([a-z0-9-]*[a-z0-9])?(\.[a-z0-9]([a-z0-9-]*[a-z0-9])?)*$`)

// AgentName returns the name in a host's certificate, which callers of its agent expect at whatever address they reach it.
func AgentName(host string) string { return host + agentDomain }

// AgentTLS returns the configuration with which a host's agent serves remote callers.
func (c *Credential) AgentTLS() (*tls.Config, error) {
	switch {
	case c.Role != Host:
		return nil, fmt.Errorf("credential: it is for the %s %q; make a host's with `tidemark certs issue host`", c.Role, c.Name)
	case !servingName.MatchString(c.Name):
		return nil, fmt.Errorf("credential: callers could not check the name %q; use one of lower-case letters, digits, hyphens and dots", c.Name)
	case c.certificate().Leaf.VerifyHostname(AgentName(c.Name)) != nil:
		return nil, fmt.Errorf("credential: it was made before 0.4, and cannot serve; renew it with `tidemark certs issue host %s`", c.Name)
	}
	return &tls.Config{
		MinVersion:     tls.VersionTLS13,
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return c.certificate(), nil },
	}, nil
}
