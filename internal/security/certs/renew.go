package certs

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"os"
	"time"
)

// A version is what a credential's file had at one time.
type version struct {
	pair      tls.Certificate
	authority *x509.Certificate
	// renewed is when it replaced an earlier version. It is zero for the first.
	renewed time.Time
}

// readVersion reads a credential's file, and checks that it is in date.
func readVersion(path string) (*version, error) {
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
	v := &version{pair: pair, authority: authority}
	if _, err := pair.Leaf.Verify(x509.VerifyOptions{Roots: v.roots(), KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}}); err != nil {
		return nil, fmt.Errorf("credential: %s: %w; make another with `tidemark certs issue`", path, err)
	}
	return v, nil
}

func (v *version) roots() *x509.CertPool {
	pool := x509.NewCertPool()
	pool.AddCert(v.authority)
	return pool
}

// Reload loads a renewed certificate from the credential's file. Every handshake calls it, so
// nobody else has to. If the file is not a valid renewal, as when it is half written, the
// credential stays as it was and the error says why.
func (c *Credential) Reload() error {
	info, err := os.Stat(c.path)
	if err != nil {
		return fmt.Errorf("credential: %w", err)
	}
	c.reloading.Lock()
	defer c.reloading.Unlock()
	if c.read != nil && os.SameFile(info, c.read) && info.ModTime().Equal(c.read.ModTime()) && info.Size() == c.read.Size() {
		return nil
	}
	next, err := readVersion(c.path)
	if err != nil {
		return err
	}
	present := c.current.Load()
	who := IdentityOf(next.pair.Leaf)
	if who.Role != c.Role || who.Name != c.Name || !next.authority.Equal(present.authority) {
		return fmt.Errorf("credential: %s is now for another role, name or authority, and that takes a restart", c.path)
	}
	c.read = info
	if !next.pair.Leaf.Equal(present.pair.Leaf) {
		next.renewed = time.Now()
		c.current.Store(next)
	}
	return nil
}

// Current returns the identity in the certificate that is in use.
func (c *Credential) Current() *Identity { return IdentityOf(c.current.Load().pair.Leaf) }

// Renewed returns when the certificate in use replaced an earlier one, or the zero time.
func (c *Credential) Renewed() time.Time { return c.current.Load().renewed }

// certificate returns the certificate to present in a handshake.
func (c *Credential) certificate() *tls.Certificate {
	_ = c.Reload() // on failure, the current certificate may still be good
	return &c.current.Load().pair
}
