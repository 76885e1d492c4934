package memstore

import (
	"encoding/json"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/valyala/fasthttp"
)

// CountsPath is where a memory store says, as JSON, how many requests of each kind it has had. A kind is like "HEAD layer".
const CountsPath = "/counts"

type kind struct{ method, object string }

type counts struct {
	byKind  sync.Map // of *atomic.Int64
	refused atomic.Int64
}

func (c *counts) count(r *fasthttp.RequestCtx, key string) {
	k := kind{method: "PUT", object: "other"}
	switch {
	case r.IsHead():
		k.method = "HEAD"
	case r.IsGet():
		k.method = "GET"
	case !r.IsPut():
		k.method = "DELETE"
	}
	switch {
	case key == "":
		k.object = "bucket" // A GET is then a listing, and a DELETE has many keys.
	case strings.HasPrefix(key, "layers/"):
		k.object = "layer"
	case strings.Contains(key, "/owners/"), strings.Contains(key, "/log/"):
		k.object = "log"
	}
	n, known := c.byKind.Load(k)
	if !known {
		n, _ = c.byKind.LoadOrStore(k, new(atomic.Int64))
	}
	n.(*atomic.Int64).Add(1)
}

func (c *counts) serve(r *fasthttp.RequestCtx) {
	all := map[string]int64{"refused": c.refused.Load()}
	for key, n := range c.byKind.Range {
		k := key.(kind)
		all[k.method+" "+k.object] = n.(*atomic.Int64).Load()
	}
	_ = json.NewEncoder(r).Encode(all) // it writes to memory
}
