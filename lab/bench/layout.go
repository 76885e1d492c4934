package bench

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"

	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/local/clusterfile"
	"github.com/tidemark/tidemark/internal/security/certs"
	"github.com/tidemark/tidemark/internal/security/keyring"
	"github.com/tidemark/tidemark/lab/bench/memstore"
)

// LayOut makes the directory Local.Dir, with the files of a cluster whose nodes and memory stores have these addresses.
// Their paths are relative, so each program must run in its machine's copy of the directory.
func LayOut(o Options, nodes, stores []string) error {
	dir := o.Local.Dir
	if dir == "" || min(len(nodes), len(stores)) == 0 {
		return errors.New("give --dir, --node-at and --store-at")
	}
	for _, address := range slices.Concat(nodes, stores) {
		if _, _, err := net.SplitHostPort(address); err != nil {
			return err
		}
	}
	if err := os.Mkdir(dir, 0o700); err != nil {
		return err
	}
	node := config.Default()
	o.configure(&node)
	node.Shards = cmp.Or(o.Local.Shards, node.Shards)
	node.MasterKey = "master.key"
	_, err := keyring.AddMaster(filepath.Join(dir, node.MasterKey))
	errs := []error{err, memstore.Choose(dir, o.storeSettings())}

	var listed []clusterfile.Store
	for i, address := range stores {
		s := config.LocalStore{Listen: address, Dir: fmt.Sprint("store", i+1), Bucket: "tidemark", AccessKey: rand.Text(), SecretKey: rand.Text()}
		errs = append(errs, s.Save(filepath.Join(dir, s.Dir+".toml")))
		bucket := config.Store{URL: "http://" + address, Bucket: s.Bucket, AccessKey: s.AccessKey, SecretKey: s.SecretKey}
		node.Stores = append(node.Stores, bucket)
		listed = append(listed, clusterfile.Store{Store: bucket})
	}
	file := clusterfile.File{Store: listed[0], MoreStores: listed[1:]}
	scheme := "http://"
	if o.Workload.Grants {
		scheme = "https://"
		errs = append(errs, issueCredentials(dir, nodes))
	}
	for _, address := range nodes {
		file.Nodes = append(file.Nodes, clusterfile.Node{URL: scheme + address})
	}
	node.Founders = file.URLs()
	for i, url := range node.Founders {
		node.URL, node.Listen, node.Dir = url, nodes[i], fmt.Sprint("node", i+1)
		if o.Workload.Grants {
			node.Credential = node.Dir + ".pem"
		}
		errs = append(errs, node.Save(filepath.Join(dir, node.Dir+".toml")))
	}
	return errors.Join(append(errs, file.Save(filepath.Join(dir, clusterfile.Name)))...)
}

// issueCredentials makes an authority in dir/certs, dir/admin.pem, and a credential for each node.
func issueCredentials(dir string, nodes []string) error {
	authority := filepath.Join(dir, "certs")
	if err := certs.Init(authority); err != nil {
		return err
	}
	orders := map[string]certs.Order{"admin": {Role: certs.Admin, Name: "bench"}}
	for i, address := range nodes {
		host, _, _ := net.SplitHostPort(address) // LayOut has checked it
		orders[fmt.Sprint("node", i+1)] = certs.Order{Role: certs.Node, Name: host}
	}
	for name, order := range orders {
		if _, err := certs.Issue(authority, order, filepath.Join(dir, name+".pem")); err != nil {
			return err
		}
	}
	return nil
}
