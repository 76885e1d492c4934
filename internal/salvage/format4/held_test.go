package format4

import (
	"errors"
	"maps"
	"slices"
	"testing"

	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

func TestAChainThatOnlyAHoldProtectedIsImportedOnce(t *testing.T) {
	ctx, i := newImporter(t, new([]string))
	var err error
	if i.done, err = openRecord(t.TempDir(), "old"); err != nil {
		t.Fatal(err)
	}
	defer i.done.Close()
	copies := map[string]string{}
	i.Copied = func(old, copied string) { copies[copied] = old }
	const open, sealed, child, disk, size = 1, 2, 1 << 3, 2, 4
	upload, sum := ids.Layer{Serial: 2}, make([]byte, 32)
	i.rows.Put(layerKey(tableLayer, head), append([]byte{sealed, 0, 1, disk, size}, sum...))
	i.rows.Put(layerKey(tableLayer, upload), append([]byte{open, child, 2, 1, disk, size}, sum...))
	if err := i.keep(0, schema.Table(tableHeld).Serial(upload.Serial).Serial(3), nil); err != nil {
		t.Fatal(err)
	}
	if err := errors.Join(i.copyAll(ctx), i.copyAll(ctx)); err != nil {
		t.Fatal(err)
	}
	if got := slices.Collect(maps.Values(copies)); !slices.Equal(got, []string{head.String()}) {
		t.Errorf("two imports made copies of %v", got)
	}
}
