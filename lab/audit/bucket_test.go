package audit

import (
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"path"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/tidemark/tidemark/internal/config"
)

// tryTheStore does all that a host can with its URLs, which the nodes' key has
// signed, and with the hosts' own key. A published layer must stay as it was.
func (a *audit) tryTheStore() {
	holder := a.register("vandal", "1")
	content := token()
	var victim, spare, vm granted
	a.must("AddLayers", fields{"token": token(), "holder": holder, "presign": true, "layers": []fields{spec(content)}}, &victim)
	put := victim.Layers[0].Transfer
	a.put(put, content)
	a.must("Seal", fields{"layer": victim.Hold.Layer}, nil)
	a.must("Pin", fields{"token": token(), "holder": holder, "layer": victim.Hold.Layer, "presign": true}, &vm)
	a.must("AddLayers", fields{"token": token(), "holder": holder, "presign": true, "layers": []fields{spec(content)}}, &spare)
	get := vm.Chain[0].Transfer
	open := spare.Layers[0].Transfer
	bucket := a.file.Store.Bucket

	nodes, err := s3Client(a.file.Store.Store)
	a.local(err)
	private := "tidemark/not-for-hosts"
	_, err = nodes.PutObject(a.ctx, bucket, private, strings.NewReader(token()), int64(len(content)), minio.PutObjectOptions{})
	a.local(err)

	try := func(what, method string, to transfer, headers map[string]string, body string) {
		all := map[string]string{}
		maps.Copy(all, to.Headers)
		maps.Copy(all, headers)
		maps.DeleteFunc(all, func(_, value string) bool { return value == "" })
		status, _ := a.send(plain, 5*time.Second, method, to.URL, all, []byte(body))
		a.expect("trespass", fmt.Sprint(what, ": ", status), status/100 == 2, false)
	}
	moved := func(to transfer, old, key string) transfer {
		return transfer{URL: strings.Replace(to.URL, old, key, 1), Headers: to.Headers}
	}
	for _, to := range []transfer{put, get} {
		try("DELETE with a URL", http.MethodDelete, to, nil, "")
		try("DELETE with no signature", http.MethodDelete, transfer{URL: strings.Split(to.URL, "?")[0]}, nil, "")
		try("a PUT of other bytes", http.MethodPut, to, nil, token())
		try("a PUT that is not create-only", http.MethodPut, to, map[string]string{"If-None-Match": ""}, content)
		try("a copy over a sealed layer", http.MethodPut, to, map[string]string{"X-Amz-Copy-Source": bucket + "/" + private}, content)
	}
	try("a copy of what is not a layer", http.MethodPut, open, map[string]string{"X-Amz-Copy-Source": bucket + "/" + private}, content)
	try("a PUT that nobody could delete", http.MethodPut, open, map[string]string{"X-Amz-Object-Lock-Legal-Hold": "ON"}, content)
	try("a PUT with another's URL", http.MethodPut, moved(open, spare.Layers[0].Key, victim.Layers[0].Key), nil, content)
	try("a GET of what is not a layer", http.MethodGet, moved(get, victim.Layers[0].Key, private), nil, "")

	keys, err := config.LoadLocalStore(a.cluster.Stores()[0].Config)
	a.local(err)
	hosts, err := s3Client(config.Store{URL: a.file.Store.URL, AccessKey: keys.HostAccessKey, SecretKey: keys.HostSecretKey, Region: "us-east-1"})
	a.local(err)
	key := victim.Layers[0].Key
	signed := func(method, key string, query url.Values) transfer {
		u, err := hosts.Presign(a.ctx, method, bucket, key, time.Minute, query)
		a.local(err)
		return transfer{URL: u.String()}
	}
	a.expect("trespass", "the hosts' key reads a layer", a.fetch(layer{Transfer: signed(http.MethodGet, key, nil)}, digest([]byte(content))), true)
	try("the hosts' key deletes", http.MethodDelete, signed(http.MethodDelete, key, nil), nil, "")
	try("the hosts' key overwrites", http.MethodPut, signed(http.MethodPut, key, nil), nil, content)
	try("the hosts' key begins an upload", http.MethodPost, signed(http.MethodPost, key, url.Values{"uploads": {""}}), nil, "")
	try("the hosts' key lists", http.MethodGet, signed(http.MethodGet, "", nil), nil, "")
	try("the hosts' key drops the policy", http.MethodDelete, signed(http.MethodDelete, "", url.Values{"policy": {""}}), nil, "")
	for _, name := range []string{private, "layers/../" + private, path.Dir(key) + strings.Repeat("/..", strings.Count(key, "/")) + "/" + private} {
		try("the hosts' key reads "+name, http.MethodGet, signed(http.MethodGet, name, nil), nil, "")
	}
	batch := func(yield func(minio.ObjectInfo) bool) { yield(minio.ObjectInfo{Key: key}) }
	results, err := hosts.RemoveObjectsWithIter(a.ctx, bucket, batch, minio.RemoveObjectsOptions{})
	a.local(err)
	for result := range results {
		a.expect("trespass", "the hosts' key deletes a batch", result.Err == nil, false)
	}
	a.expect("trespass", "the layer is there", a.fetch(vm.Chain[0], digest([]byte(content))), true)
}
