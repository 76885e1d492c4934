// Package certs makes and reads credentials. A credential is one PEM file: a
// certificate that says who its bearer is, its key, and the certificate of the
// cluster's authority. The key never leaves the machine that has the file.
package certs

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"os"
	"regexp"
	"time"
)

// A Role says which calls a credential may make.
type Role string

// The roles. Package access has their rules.
const (
	Host  Role = "host"
	User  Role = "user"
	Admin Role = "admin"
	Node  Role = "node"
)

// An Identity is what a certificate says of its bearer.
type Identity struct {
	ID         string // the role and the serial number
	Role       Role
	Name       string
	Namespaces []string // of a user
	Expires    time.Time
}

const serialSize = 10

// RenewWithin is how long before its end a credential is worth a warning.
const RenewWithin = 30 * 24 * time.Hour

var idForm = regexp.MustCompile(`^(host|user|admin|node)-[0-9a-f]{20}$`)

// IsID reports whether id has the form of a credential's ID.
func IsID(id string) bool { return idForm.MatchString(id) }

// IdentityOf reads a certificate. It does not verify it.
func IdentityOf(c *x509.Certificate) *Identity {
	who := &Identity{Name: c.Subject.CommonName, Namespaces: c.Subject.Organization, Expires: c.NotAfter}
	if roles := c.Subject.OrganizationalUnit; len(roles) == 1 {
		who.Role = Role(roles[0])
	}
	who.ID = fmt.Sprintf("%s-%0*x", who.Role, 2*serialSize, c.SerialNumber)
	return who
}

// A Credential proves an identity, and knows which authority to trust.
type Credential struct {
	*Identity
	// Vet may refuse a node that the bearer calls. Set it before the first call.
	Vet func(*Identity) error

	own       tls.Certificate
	authority *x509.CertPool
}

// Load reads a credential, and checks that it is in date.
func Load(path string) (*Credential, error) {
	pair, err := loadPair(path)
	if err != nil {
		return nil, fmt.Errorf("credential: %w", err)
	}
	if len(pair.Certificate) != 2 {
		return nil, fmt.Errorf("credential: %s is not one; make it with `tidemark certs issue`", path)
	}
	authority, err := x509.ParseCertificate(pair.Certificate[1])
	if err != nil {
		return nil, fmt.Errorf("credential: %s: %w", path, err)
	}
	pair.Certificate = pair.Certificate[:1]
	c := &Credential{Identity: IdentityOf(pair.Leaf), own: pair, authority: x509.NewCertPool()}
	c.authority.AddCert(authority)
	if _, err := pair.Leaf.Verify(x509.VerifyOptions{Roots: c.authority, KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}}); err != nil {
		return nil, fmt.Errorf("credential: %s: %w; make another with `tidemark certs issue`", path, err)
	}
	return c, nil
}

func loadPair(path string) (tls.Certificate, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return tls.Certificate{}, err
	}
	pair, err := tls.X509KeyPair(text, text)
	if err != nil {
		return pair, fmt.Errorf("%s: %w", path, err)
	}
	return pair, nil
}

// Serves returns an error unless this is the credential of a node at that host name or address.
func (c *Credential) Serves(host string) error {
	if c.Role != Node || c.own.Leaf.VerifyHostname(host) != nil {
		return fmt.Errorf("credential: it is for the %s %q; make this node's with `tidemark certs issue node %s`", c.Role, c.Name, host)
	}
	return nil
}

// ClientTLS returns a new configuration for reaching nodes. That of a nil
// Credential is nil, which is Go's default.
func (c *Credential) ClientTLS() *tls.Config {
	if c == nil {
		return nil
	}
	return &tls.Config{
		MinVersion: tls.VersionTLS13, Certificates: []tls.Certificate{c.own}, RootCAs: c.authority,
		VerifyConnection: func(s tls.ConnectionState) error {
			if c.Vet == nil {
				return nil
			}
			return c.Vet(IdentityOf(s.PeerCertificates[0]))
		},
	}
}

// ServerTLS lets in a client with no certificate too, so that it can ask for
// the node's health, and be told why all else is refused.
func (c *Credential) ServerTLS() *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13, Certificates: []tls.Certificate{c.own},
		ClientCAs: c.authority, ClientAuth: tls.VerifyClientCertIfGiven,
	}
}
