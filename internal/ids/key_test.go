package ids

import (
	"strings"
	"testing"
)

func TestEveryPartHasAKeyOfItsOwnInItsLayersBucket(t *testing.T) {
	const r = Repository("r")
	seen := map[string]bool{}
	for serial := range uint64(40) {
		l := Layer{Shard: 3, Serial: 1 + serial}
		for n := 1; n < MaxParts; n++ {
			for _, isSpread := range []bool{false, true} {
				key := r.PartKey(l, PartNumber(n, isSpread))
				if parsed, ours := r.ParseKey(key); !ours || parsed != l || seen[key] {
					t.Fatalf("%s is repeated, or is not a key of %v", key, l)
				}
				seen[key] = true
			}
			if key := r.PartKey(l, PartNumber(n, true)); !strings.HasPrefix(key, r.Prefix(l.Shard, l.SpreadPrefix(n))) {
				t.Fatalf("%s has a wrong prefix", key)
			}
			for buckets := 1; buckets <= HashPrefixes; buckets++ {
				if CanSpread(buckets) && l.SpreadPrefix(n)%buckets != l.Bucket(buckets) {
					t.Fatalf("part %d of %v would be listed in another of %d buckets", n, l, buckets)
				}
			}
		}
		for _, suffix := range []string{".1000", ".1001", ".1512", ".999"} {
			if _, ours := r.ParseKey(r.Key(l) + suffix); ours {
				t.Fatalf("a key that ends in %s was taken for a part", suffix)
			}
		}
	}
}
