package audit

import (
	"context"
	"flag"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
	"github.com/tidemark/tidemark/lab/localceph"
)

var onCeph = flag.Bool("ceph", false, "keep the bucket in a new Ceph, whose programs `make ceph` installs")

func (a *audit) startOnCeph(t *testing.T, o local.Options) {
	starting, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	ceph, err := localceph.Start(starting, t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(ceph.Close)
	bucket, err := ceph.NewBucket(starting)
	if err != nil {
		t.Fatal(err)
	}
	configure := o.Configure
	o.Configure = func(i int, c *config.Node) {
		configure(i, c)
		c.Stores = []config.Store{bucket}
	}
	a.ceph = ceph
	a.binary = localtest.Binary(t)
	a.cluster = localtest.Start(t, o)
	file := a.cluster.File()
	file.Store.Store = bucket
	a.join(t, file, a.cluster.Admin())
}

func (a *audit) breakCeph() {
	random := rand.New(rand.NewPCG(*seed, 2))
	for time.Sleep(time.Second); a.stormy(); time.Sleep(2*silence + spell(random)) {
		e := a.begin(event{Op: "fault", Name: "kill Ceph's gateway"})
		a.ceph.KillGateway()
		time.Sleep(spell(random))
		e.Err = message(a.ceph.StartGateway(a.ctx))
		a.end(e)
	}
}
