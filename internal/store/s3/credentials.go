package s3

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awsconfig "github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/smithy-go/logging"
	miniocredentials "github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/tidemark/tidemark/internal/config"
)

const (
	fetchTimeout = 10 * time.Second
	// leastRefresh is the minimum time between two fetches, whether or not the first succeeded.
	leastRefresh = time.Second
	// rereadEvery is for credentials that state no expiry. They come from a file, which
	// another program may rewrite at any time.
	rereadEvery = 30 * time.Second
	// leastSession is how long fresh credentials must last, for VMs to go on reading while all nodes are down.
	leastSession = 20 * time.Minute
)

// A Session says how long a bucket's present credentials last.
type Session struct {
	// Left is the time until they expire, and with them every URL that they have signed.
	// It is at most TransferLife.
	Left time.Duration
	// RefreshError says why the last attempt to get newer ones failed, or that those end soon.
	RefreshError error
}

// credentialCache has the keys with which a bucket's requests are signed. It fetches the next ones
// in the background when half of their life has passed, so no call waits for them except the very
// first.
type credentialCache struct {
	fetch func(context.Context) (aws.Credentials, error)
	// clockOffset is how far the system's clock is ahead of the store's. Credentials expire by the
	// store's clock.
	clockOffset func() time.Duration

	first      sync.Once
	latest     atomic.Pointer[fetched]
	refreshing atomic.Bool
}

// A fetched is the outcome of one fetch. After a failure it still has the earlier credentials.
type fetched struct {
	credentials *aws.Credentials // nil if no fetch has succeeded
	err         error
	refreshAt   time.Time // zero for never
}

// newCredentialCache uses the keys in the config or, if there are none, the AWS SDK's
// chain: the environment, a web identity, a profile, and a container's or an instance's role.
func newCredentialCache(c config.Store, region string, clockOffset func() time.Duration) *credentialCache {
	cache := &credentialCache{clockOffset: clockOffset}
	if c.AccessKey != "" {
		fixed := &aws.Credentials{AccessKeyID: c.AccessKey, SecretAccessKey: c.SecretKey, SessionToken: c.SessionToken}
		cache.first.Do(func() { cache.latest.Store(&fetched{credentials: fixed}) })
		return cache
	}
	cache.fetch = func(ctx context.Context) (aws.Credentials, error) {
		// Loading the whole configuration again rereads the files. It also bypasses the SDK's own
		// cache, which would keep a session until its last minutes. A window of 0 makes the SDK
		// report the real expiry time.
		chain, err := awsconfig.LoadDefaultConfig(ctx, awsconfig.WithDefaultRegion(region), awsconfig.WithLogger(logging.Nop{}),
			awsconfig.WithCredentialsCacheOptions(func(o *aws.CredentialsCacheOptions) { o.ExpiryWindow = 0 }))
		if err != nil {
			return aws.Credentials{}, err
		}
		return chain.Credentials.Retrieve(ctx)
	}
	return cache
}

// current returns the last fetch, and starts the next one if that is due.
func (c *credentialCache) current() *fetched {
	c.first.Do(c.refresh)
	latest := c.latest.Load()
	due := !latest.refreshAt.IsZero() && time.Now().After(latest.refreshAt)
	if due && c.refreshing.CompareAndSwap(false, true) {
		go func() {
			defer c.refreshing.Store(false)
			c.refresh()
		}()
	}
	return latest
}

func (c *credentialCache) refresh() {
	ctx, cancel := context.WithTimeout(context.Background(), fetchTimeout)
	defer cancel()
	credentials, err := c.fetch(ctx)
	next := &fetched{credentials: &credentials}
	wait := rereadEvery
	switch {
	case err != nil:
		next.credentials = nil
		if earlier := c.latest.Load(); earlier != nil {
			next.credentials = earlier.credentials
		}
		next.err = fmt.Errorf("the config has no access_key, and the AWS credential chain failed: %w", err)
		wait = 0
	case credentials.CanExpire:
		left := c.timeLeft(&credentials)
		wait = left / 2
		if left < leastSession {
			next.err = fmt.Errorf("the newest credentials end at %s, and all URLs with them", credentials.Expires.UTC().Format(time.RFC3339))
		}
	}
	next.refreshAt = time.Now().Add(max(wait, leastRefresh))
	c.latest.Store(next)
}

// timeLeft returns the time until the credentials expire, by this machine's clock or by the
// store's, whichever is ahead.
func (c *credentialCache) timeLeft(credentials *aws.Credentials) time.Duration {
	if !credentials.CanExpire {
		return TransferLife
	}
	return time.Until(credentials.Expires) + min(c.clockOffset(), 0)
}

// get returns the last credentials even if they seem to have expired. The store decides that, and
// AWS honours an instance's credentials for longer while it cannot issue new ones.
func (c *credentialCache) get() (*aws.Credentials, error) {
	latest := c.current()
	if latest.credentials == nil {
		return nil, latest.err
	}
	return latest.credentials, nil
}

func (c *credentialCache) session() Session {
	latest := c.current()
	session := Session{RefreshError: latest.err}
	if latest.credentials != nil {
		session.Left = min(max(c.timeLeft(latest.credentials), 0), TransferLife)
	}
	return session
}

// Retrieve and the methods after it make the cache a provider for the S3 client.
func (c *credentialCache) Retrieve() (miniocredentials.Value, error) {
	credentials, err := c.get()
	if err != nil {
		return miniocredentials.Value{}, err
	}
	return miniocredentials.Value{
		AccessKeyID: credentials.AccessKeyID, SecretAccessKey: credentials.SecretAccessKey, SessionToken: credentials.SessionToken,
		SignerType: miniocredentials.SignatureV4,
	}, nil
}

func (c *credentialCache) RetrieveWithCredContext(*miniocredentials.CredContext) (miniocredentials.Value, error) {
	return c.Retrieve()
}

// IsExpired always returns true, so that the S3 client does not cache the credentials itself.
func (c *credentialCache) IsExpired() bool { return true }
