package certs

import (
	"cmp"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"math/big"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/tidemark/tidemark/internal/base/textfile"
)

// The files in an authority's directory.
const (
	authorityFile = "authority.key" // with its certificate
	// PublicFile is the authority's certificate, for clients that have no credential.
	PublicFile = "authority.crt"
	// IssuedFile has a line for each credential, so that a lost one can be revoked.
	IssuedFile = "issued.txt"
)

const (
	year = 365 * 24 * time.Hour
	// A certificate starts this long before it is made, for clocks that are behind.
	backdating = 30 * 24 * time.Hour
)

// Init makes a new authority in dir.
func Init(dir string) error {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	template := newTemplate(pkix.Name{CommonName: "Tidemark authority " + rand.Text()[:8]}, 20*year)
	template.IsCA = true
	template.MaxPathLenZero = true
	template.KeyUsage = x509.KeyUsageCertSign
	certificate, key, err := sign(template, template, nil)
	if err != nil {
		return err
	}
	if err := write(filepath.Join(dir, authorityFile), os.O_EXCL, slices.Concat(certificate, key)); err != nil {
		return err
	}
	return write(filepath.Join(dir, PublicFile), os.O_TRUNC, certificate)
}

// An Order describes the credential to make.
type Order struct {
	Role Role
	// Name is that of the host or person, or the host name or address in a node's URL.
	Name       string
	Namespaces []string
	// Valid defaults to a year, and to ten for a node.
	Valid time.Duration
}

func (o Order) check() error {
	switch {
	case !slices.Contains([]Role{Host, User, Admin, Node, Mirror}, o.Role):
		return fmt.Errorf("role: use %s, %s, %s, %s or %s", Host, User, Admin, Node, Mirror)
	case o.Name == "" || strings.ContainsAny(o.Name, "/ \t\n"):
		return errors.New("name: give one with no slash and no space")
	case o.Role == Host && strings.HasPrefix(o.Name, "key-"):
		return errors.New("name: those that begin with key- are for the holders of API keys")
	case (o.Role == User) != (len(o.Namespaces) > 0) || slices.Contains(o.Namespaces, ""):
		return errors.New("namespace: give one or more for a user, and none for another role")
	case strings.Contains(strings.Join(o.Namespaces, ""), "/"):
		return errors.New("namespace: give none with a slash, because the names under a/b/ belong to the users of a")
	}
	return nil
}

// Issue writes a credential to a new file, signed by the authority in dir.
func Issue(dir string, o Order, path string) (*Identity, error) {
	who, credential, err := Make(dir, o)
	if err != nil {
		return nil, err
	}
	// The record comes first, so that no credential exists without one.
	record := fmt.Sprintf("%s\t%s\t%s\t%s\n", who.ID, who.Name, who.Expires.UTC().Format(time.DateOnly), strings.Join(who.Namespaces, ","))
	if err := write(filepath.Join(dir, IssuedFile), os.O_APPEND, []byte(record)); err != nil {
		return nil, err
	}
	return who, write(path, os.O_EXCL, credential)
}

// Make is Issue for a caller that keeps its own record. It writes nothing, and returns the text of the credential's file.
func Make(dir string, o Order) (_ *Identity, credential []byte, _ error) {
	if err := o.check(); err != nil {
		return nil, nil, err
	}
	authority, err := loadPair(filepath.Join(dir, authorityFile))
	if err != nil {
		return nil, nil, fmt.Errorf("%w; name the directory that `tidemark certs init` made", err)
	}
	template := o.template()
	certificate, key, err := sign(template, authority.Leaf, authority.PrivateKey)
	if err != nil {
		return nil, nil, err
	}
	return IdentityOf(template), slices.Concat(certificate, encode("CERTIFICATE", authority.Leaf.Raw), key), nil
}

// ReadAuthority reads a PublicFile.
func ReadAuthority(path string) (*x509.CertPool, error) {
	text, err := textfile.Read(path)
	if err != nil {
		return nil, fmt.Errorf("authority: %w", err)
	}
	roots := x509.NewCertPool()
	if found := roots.AppendCertsFromPEM(text); !found {
		return nil, fmt.Errorf("authority: %s has no certificate; give the %s that `tidemark certs init` made", path, PublicFile)
	}
	return roots, nil
}

// IsListed reports whether an IssuedFile has a credential.
func IsListed(file, id string) (bool, error) {
	text, err := textfile.Read(file)
	return strings.Contains("\n"+string(text), "\n"+id+"\t"), err
}

func (o Order) template() *x509.Certificate {
	subject := pkix.Name{CommonName: o.Name, OrganizationalUnit: []string{string(o.Role)}, Organization: o.Namespaces}
	if o.Role != Node {
		c := newTemplate(subject, cmp.Or(o.Valid, year))
		c.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth} // so it cannot pose as a node
		if o.Role == Host && servingName.MatchString(o.Name) {
			c.ExtKeyUsage = append(c.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
			c.DNSNames = []string{AgentName(o.Name)}
		}
		return c
	}
	c := newTemplate(subject, cmp.Or(o.Valid, 10*year))
	c.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth, x509.ExtKeyUsageServerAuth}
	if ip := net.ParseIP(o.Name); ip != nil {
		c.IPAddresses = []net.IP{ip}
	} else {
		c.DNSNames = []string{o.Name}
	}
	return c
}

func newTemplate(subject pkix.Name, valid time.Duration) *x509.Certificate {
	var serial [serialSize]byte
	rand.Read(serial[:])
	return &x509.Certificate{
		SerialNumber: new(big.Int).SetBytes(serial[:]), Subject: subject,
		NotBefore: time.Now().Add(-backdating), NotAfter: time.Now().Add(valid),
		KeyUsage: x509.KeyUsageDigitalSignature, BasicConstraintsValid: true,
	}
}

// sign makes a key and its certificate, in PEM. With no signer, the new key signs. The curve is
// P-256 because it is the fastest that browsers support.
func sign(template, parent *x509.Certificate, signer any) (certificate, key []byte, err error) {
	private, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, nil, err
	}
	if signer == nil {
		signer = private
	}
	certificate, err = x509.CreateCertificate(rand.Reader, template, parent, private.Public(), signer)
	if err != nil {
		return nil, nil, err
	}
	key, err = x509.MarshalPKCS8PrivateKey(private)
	return encode("CERTIFICATE", certificate), encode("PRIVATE KEY", key), err
}

func encode(kind string, der []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der})
}

// write makes a file that only its owner can read.
func write(path string, mode int, data []byte) error {
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|mode, 0o600)
	if err != nil {
		return err
	}
	_, err = f.Write(data)
	return errors.Join(err, f.Sync(), f.Close())
}
