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
	errs := []error{err, memstore.Choose(dir, memstore.Settings{Delay: o.StoreDelay})}

	var listed []clusterfile.Store
	for i, address := range stores {
		s := config.LocalStore{Listen: address, Dir: fmt.Sprint("store", i+1), Bucket: "tidemark", AccessKey: rand.Text(), SecretKey: rand.Text()}
		errs = append(errs, s.Save(filepath.Join(dir, s.Dir+".toml")))
		bucket := config.Store{URL: "http://" + address, Bucket: s.Bucket, AccessKey: s.AccessKey, SecretKey: s.SecretKey}
		node.Stores = append(node.Stores, bucket)
		listed = append(listed, clusterfile.Store{Store: bucket})
	}
	file := clusterfile.File{Store: listed[0], MoreStores: listed[1:]}
	for _, address := range nodes {
		file.Nodes = append(file.Nodes, clusterfile.Node{URL: "http://" + address})
	}
	node.Founders = file.URLs()
	for i, url := range node.Founders {
		node.URL, node.Listen, node.Dir = url, nodes[i], fmt.Sprint("node", i+1)
		errs = append(errs, node.Save(filepath.Join(dir, node.Dir+".toml")))
	}
	return errors.Join(append(errs, file.Save(filepath.Join(dir, clusterfile.Name)))...)
}
