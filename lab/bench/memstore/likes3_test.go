package memstore

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/valyala/fasthttp"
)

func TestEachPrefixHasItsOwnLimits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for model, wantOther := range map[Model]int{S3: writesPerPrefix, UnsplitS3: 0} {
			limits := &throttle{model: model}
			allowed := func(key string, reading bool) (n int) {
				for range 10_000 {
					if limits.allows(key, reading) {
						n++
					}
				}
				return n
			}
			got := []int{allowed("layers/a/1", false), allowed("layers/a/2", true), allowed("layers/b/1", false), allowed("log/1", false)}
			if want := []int{writesPerPrefix, readsPerPrefix, wantOther, writesPerPrefix}; !slices.Equal(got, want) {
				t.Errorf("%s has allowed %v, and not %v", model, got, want)
			}
		}
	})
}

func TestTheModelsDelays(t *testing.T) {
	for _, c := range []struct {
		method, ifMatch string
		median          time.Duration
	}{{"GET", "", readTime}, {"HEAD", "", readTime}, {"PUT", "", writeTime}, {"PUT", "etag", overwriteTime}} {
		var r fasthttp.RequestCtx
		r.Request.Header.SetMethod(c.method)
		r.Request.Header.Set("If-Match", c.ifMatch)
		delays := make([]time.Duration, 100_000)
		for i := range delays {
			delays[i] = Settings{Like: S3}.delayOf(&r)
		}
		slices.Sort(delays)
		if (delays[50_000]-c.median).Abs() > c.median/50 || delays[98_500] >= slowTime || delays[99_500] != slowTime {
			t.Errorf("%+v: the median is %v, and the slowest begin with %v and %v", c, delays[50_000], delays[98_500], delays[99_500])
		}
	}
}
