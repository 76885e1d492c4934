package shipper

import (
	"testing"

	"github.com/tidemark/tidemark/internal/engine/bucketlog"
)

func TestAnUpgradedShardShipsNothingBeforeItsFirstBase(t *testing.T) {
	for name, leftBehind := range map[string]func(*world) []byte{
		"PlainRecord": func(*world) []byte { return []byte(`{"epoch":"e","number":1}`) },
		"HeadWithNoBase": func(w *world) []byte { // Row format 11 shipped such heads.
			at := w.shard.Committed()
			data, err := w.archive().SealHead(bucketlog.Head{Record: "record", Lineage: 1, Start: at, End: at})
			w.check(err)
			return data
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.elect().commit(100)
			w.Set(bucketlog.HeadName, leftBehind(w))
			for range 2 {
				l := w.elect()
				l.commit(2)
				l.wantRefusal(ErrAwaitsBase)
			}
			l := w.elect()
			l.wantRefusal(ErrAwaitsBase)
			l.run(1, 2)
		})
	}
}
