// Package certs makes and reads credentials. A credential is one PEM file: a
// certificate that says who its bearer is, its key, and the certificate of the
// cluster's authority. The key never leaves the machine that has the file.
package certs

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/hex"
	"errors"
	"fmt"
	"math/big"
	"os"
	"path/filepath"
	"regexp"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/internal/base/textfile"
)

// A Role says which calls a credential may make.
type Role string

// The roles. Package auth has their rules.
const (
	Host  Role = "host"
	User  Role = "user"
	Admin Role = "admin"
	Node  Role = "node"
	// Mirror may read the catalog only as encrypted pages, and no layer.
	Mirror Role = "mirror"
)

// An Identity is what a certificate or an API key says of its bearer.
type Identity struct {
	ID         string // of a certificate: the role and the serial number
	Role       Role
	Name       string
	Namespaces []string // those that a user may read and write
	Expires    time.Time

	// The rest is only for API keys.
	IsKey       bool
	Root        string   // the ID of the root key that signed it
	ReadOnly    []string // namespaces that it may only read
	SignsGrants bool
	Metrics     bool     // it may scrape the metrics of every namespace
	Hosts       []string // those that it may list and fence
	ShownTo     string   // of a bound key: the ID of the certificate to which its client sent it
}

const serialSize = 10

// RenewWithin is how long before a credential's expiry we start to warn about it.
const RenewWithin = 30 * 24 * time.Hour

var idForm = regexp.MustCompile(`^(host|user|admin|node|mirror)-[0-9a-f]{20}$`)

// IsID reports whether id has the form of a credential's ID.
func IsID(id string) bool { return idForm.MatchString(id) }

// ID returns the ID of a certificate.
func ID(role Role, serial *big.Int) string {
	if serial.Sign() < 0 || serial.BitLen() > 8*serialSize {
		return fmt.Sprintf("%s-%0*x", role, 2*serialSize, serial)
	}
	var raw [serialSize]byte // Connections between nodes ask for this at every read and write.
	return string(role) + "-" + hex.EncodeToString(serial.FillBytes(raw[:]))
}

// IdentityOf reads a certificate. It does not verify it.
func IdentityOf(c *x509.Certificate) *Identity {
	who := &Identity{Name: c.Subject.CommonName, Namespaces: c.Subject.Organization, Expires: c.NotAfter}
	if roles := c.Subject.OrganizationalUnit; len(roles) == 1 {
		who.Role = Role(roles[0])
	}
	who.ID = ID(who.Role, c.SerialNumber)
	return who
}

// A Credential proves an identity, and knows which authority to trust. When its file is
// replaced by a renewed one, new connections use that.
type Credential struct {
	// Identity is as it was loaded. A renewal has the same role and name; see Current.
	*Identity
	// OtherClock, if set, is a second opinion on the time, for the certificates of the bearer's callers.
	OtherClock func() time.Time

	path      string
	authority *x509.CertPool
	current   atomic.Pointer[version]
	vet       atomic.Pointer[func(*Identity) error]

	reloading sync.Mutex
	read      os.FileInfo // the file as it was when Reload last accepted it
}

// Load reads a credential, and checks that it is in date.
func Load(path string) (*Credential, error) {
	first, err := readVersion(path)
	if err != nil {
		return nil, err
	}
	absolute, err := filepath.Abs(path)
	if err != nil {
		return nil, fmt.Errorf("credential: %w", err)
	}
	c := &Credential{Identity: IdentityOf(first.pair.Leaf), path: absolute, authority: first.roots()}
	c.current.Store(first)
	return c, nil
}

func loadPair(path string) (tls.Certificate, error) {
	text, err := textfile.Read(path)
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
	if c.Role != Node || c.current.Load().pair.Leaf.VerifyHostname(host) != nil {
		return fmt.Errorf("credential: it is for the %s %q; make this node's with `tidemark certs issue node %s`", c.Role, c.Name, host)
	}
	return nil
}

// ClientTLS returns a new configuration for reaching nodes. For a nil Credential it returns nil,
// which means Go's default.
func (c *Credential) ClientTLS() *tls.Config {
	if c == nil {
		return nil
	}
	return &tls.Config{
		MinVersion: tls.VersionTLS13, RootCAs: c.authority,
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return c.certificate(), nil },
		VerifyConnection: func(s tls.ConnectionState) error {
			vet := c.vet.Load()
			if vet == nil {
				return nil
			}
			return (*vet)(IdentityOf(s.PeerCertificates[0]))
		},
	}
}

// SetVet gives a function that may refuse a node that the bearer calls. It applies to later connections.
func (c *Credential) SetVet(vet func(*Identity) error) { c.vet.Store(&vet) }

// ServerTLS returns the configuration for serving. It also accepts a client with no certificate,
// which can then ask for the node's health, or be told why its other requests are refused.
func (c *Credential) ServerTLS() *tls.Config {
	return &tls.Config{
		MinVersion:     tls.VersionTLS13,
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return c.certificate(), nil },
		ClientCAs:      c.authority, ClientAuth: tls.RequestClientCert, VerifyConnection: c.verifyCaller,
	}
}

// verifyCaller fails a handshake unless the authority has issued the caller's certificate, if it has
// given one. It is enough that either clock finds that in date. A caller takes a failed handshake as
// final, whereas a call can be told to try again.
func (c *Credential) verifyCaller(s tls.ConnectionState) error {
	if len(s.PeerCertificates) == 0 {
		return nil
	}
	options := x509.VerifyOptions{Roots: c.authority, KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}}
	_, err := s.PeerCertificates[0].Verify(options)
	if err != nil && c.OtherClock != nil {
		options.CurrentTime = c.OtherClock()
		_, err = s.PeerCertificates[0].Verify(options)
	}
	return err
}

// HostsTLS returns the configuration with which a host serves other hosts, and calls them. Each end accepts only
// a host of the same authority. A host's certificate names no address, so any host will do.
func (c *Credential) HostsTLS() *tls.Config {
	return &tls.Config{
		MinVersion:           tls.VersionTLS13,
		GetCertificate:       func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return c.certificate(), nil },
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return c.certificate(), nil },
		ClientAuth:           tls.RequireAnyClientCert,
		InsecureSkipVerify:   true, // VerifyConnection takes its place
		VerifyConnection: func(s tls.ConnectionState) error {
			if len(s.PeerCertificates) == 0 || IdentityOf(s.PeerCertificates[0]).Role != Host {
				return errors.New("the other end is not a host")
			}
			return c.verifyCaller(s)
		},
	}
}
