package local

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/tidemark/tidemark/internal/security/certs"
)

const authorityName = "certs"

// Authority returns the directory of a secure cluster's authority.
func (c *Cluster) Authority() string { return filepath.Join(c.options.Dir, authorityName) }

// Credential returns the file of the nodes or of the admin, for the secure cluster
// in a directory. It is there by the time that Options.Front sees a node.
func Credential(dir string, role certs.Role) string {
	return filepath.Join(dir, authorityName, string(role)+".pem")
}

// Admin returns the path of an admin's credential, or "" if the cluster needs none.
func (c *Cluster) Admin() string {
	if !c.plan.Secure {
		return ""
	}
	return c.credential(certs.Admin)
}

func (c *Cluster) credential(role certs.Role) string {
	return Credential(c.options.Dir, role)
}

// prepareCredentials makes any credentials that are missing. The nodes have the same address, so
// they share one credential.
func (c *Cluster) prepareCredentials() (err error) {
	if !c.plan.Secure {
		return nil
	}
	if err := certs.Init(c.Authority()); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	for _, o := range []certs.Order{{Role: certs.Node, Name: "127.0.0.1"}, {Role: certs.Admin, Name: "local"}} {
		_, err = os.Stat(c.credential(o.Role))
		if errors.Is(err, fs.ErrNotExist) {
			_, err = certs.Issue(c.Authority(), o, c.credential(o.Role))
		}
		if err != nil {
			return err
		}
	}
	c.admin, err = certs.Load(c.Admin())
	return err
}
