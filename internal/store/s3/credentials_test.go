package s3

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"

	"github.com/tidemark/tidemark/lab/knownbug"
)

// The end-to-end test cannot hold a busy machine to these bounds, so this one has a clock of its own.
func TestASessionIsReplacedAtHalfItsLife(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const life = 10 * time.Minute
		var fetches atomic.Int32
		cache := &credentialCache{
			clockOffset: func() time.Duration { return 0 },
			fetch: func(context.Context) (aws.Credentials, error) {
				fetches.Add(1)
				return aws.Credentials{CanExpire: true, Expires: time.Now().Add(life)}, nil
			},
		}
		for range 5 * life / time.Second {
			if left := cache.session().Left; left < life/2-time.Second {
				t.Fatalf("only %v is left of the session", left)
			}
			time.Sleep(time.Second)
		}
		synctest.Wait()
		if fetches.Load() > 10 {
			t.Errorf("it fetched %d sessions in the life of five", fetches.Load())
		}
	})
}

// EC2 promises new keys only five minutes before the old ones end.
func TestKeysThatAreReplacedLateAreReported(t *testing.T) {
	bug := knownbug.Open(t, "keys-that-are-replaced-late")
	cache := &credentialCache{
		clockOffset: func() time.Duration { return 0 },
		fetch: func(context.Context) (aws.Credentials, error) {
			return aws.Credentials{CanExpire: true, Expires: time.Now().Add(6 * time.Minute)}, nil
		},
	}
	if cache.current().err == nil {
		bug.Errorf("new URLs last %v, and nothing reports that", cache.session().Left)
	}
}
