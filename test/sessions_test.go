package test

import (
	"bytes"
	"fmt"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/files"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
	"github.com/tidemark/tidemark/lab/fakeaws"
)

// sessionLife is short enough for a test to outlast several sessions.
const sessionLife = 6 * time.Second

// A cloud has a store that takes only temporary credentials, and the services that issue them.
type cloud struct {
	issuer      *fakeaws.Issuer
	issuerURL   string
	front       *fakeaws.Front
	store       config.Store // with no keys
	environment []string     // it hides the machine's own AWS settings
}

func newCloud(t *testing.T, life time.Duration) *cloud {
	c := &cloud{issuer: fakeaws.NewIssuer(life)}
	bucket := localtest.Bucket(t)
	var err error
	c.front, err = fakeaws.NewFront(c.issuer, bucket)
	check(t, err)
	issuing := httptest.NewServer(c.issuer)
	t.Cleanup(issuing.Close)
	serving := httptest.NewServer(c.front)
	t.Cleanup(serving.Close)
	c.issuerURL = issuing.URL
	c.store = config.Store{URL: serving.URL, Bucket: bucket.Bucket}
	c.environment = []string{"HOME=" + t.TempDir(), "AWS_EC2_METADATA_SERVICE_ENDPOINT=" + issuing.URL, "AWS_ENDPOINT_URL_STS=" + issuing.URL}
	return c
}

// webIdentity returns the variables that Kubernetes gives a pod with a role.
func (c *cloud) webIdentity(t *testing.T) []string {
	path := filepath.Join(t.TempDir(), "token")
	check(t, os.WriteFile(path, []byte(fakeaws.WebIdentity), 0o600))
	return []string{"AWS_WEB_IDENTITY_TOKEN_FILE=" + path, "AWS_ROLE_ARN=arn:aws:iam::123456789012:role/tidemark", "AWS_EC2_METADATA_DISABLED=true"}
}

// Doctor has no file here, so this also shows that a node's settings can come from the environment.
func TestEachSourceOfCredentials(t *testing.T) {
	t.Parallel()
	c := newCloud(t, time.Hour)
	session := c.issuer.Issue()
	profiles := filepath.Join(t.TempDir(), "credentials")
	const profile = "[snapshots]\naws_access_key_id = %s\naws_secret_access_key = %s\naws_session_token = %s\n"
	check(t, os.WriteFile(profiles, fmt.Appendf(nil, profile, session.AccessKeyID, session.SecretAccessKey, session.SessionToken), 0o600))
	const noRole = "AWS_EC2_METADATA_DISABLED=true"
	keys := []string{noRole, "AWS_ACCESS_KEY_ID=" + session.AccessKeyID, "AWS_SECRET_ACCESS_KEY=" + session.SecretAccessKey}

	w := &world{T: t, ctx: t.Context()}
	doctor := func(code int, variables ...string) string {
		cmd := w.bareCommand("doctor")
		cmd.Env = slices.Concat(c.environment, variables, []string{
			"TIDEMARK_SERVE_URL=http://127.0.0.1:1", "TIDEMARK_SERVE_DIR=unused",
			"TIDEMARK_SERVE_STORE_URL=" + c.store.URL, "TIDEMARK_SERVE_STORE_BUCKET=" + c.store.Bucket,
		})
		return w.run(cmd, code)
	}
	doctor(0) // the instance's role
	doctor(0, c.webIdentity(t)...)
	doctor(0, noRole, "AWS_SHARED_CREDENTIALS_FILE="+profiles, "AWS_PROFILE=snapshots")
	doctor(0, append(keys, "AWS_SESSION_TOKEN="+session.SessionToken)...)
	doctor(0, noRole, "TIDEMARK_SERVE_STORE_ACCESS_KEY="+session.AccessKeyID, "TIDEMARK_SERVE_STORE_SECRET_KEY="+session.SecretAccessKey,
		"TIDEMARK_SERVE_STORE_SESSION_TOKEN="+session.SessionToken)
	w.wantText(doctor(5, keys...), "AccessDenied")
	w.wantText(doctor(5, noRole), "the AWS credential chain failed")
}

func TestSessionsEndUnderARunningHost(t *testing.T) {
	t.Parallel()
	c := newCloud(t, sessionLife)
	w := enter(t, localtest.Start(t, local.Options{
		Nodes: 1, Shards: 2, NodeEnvironment: slices.Concat(withoutAWS(os.Environ()), c.environment),
		Configure: func(_ int, n *config.Node) {
			n.CacheMiB = 32
			n.Stores = []config.Store{c.store}
		},
	}))
	want := map[string][]byte{"disk": noise(4 * block)}
	hold := w.pin(w.pushFile(files.PushOptions{}, "disk", want["disk"]).Id)
	late := w.add("", client.Bytes("disk", noise(16<<20))) // its URL will be dead by the time that it is used
	read := func() {
		w.Helper()
		dir := w.TempDir()
		_, err := files.Restore(w.within(timeout), hold, dir, files.RestoreOptions{})
		w.check(err)
		w.wantDir(dir, want)
	}

	renewed, err := w.sdk.Raw().GetHold(w.ctx, &api.GetHoldRequest{Hold: hold.ID()})
	w.check(err)
	w.expect(renewed.Renewal.AfterMs <= sessionLife.Milliseconds()/3, "a renewal that comes after the session's end")

	stop := w.checkpointing(1)
	for began := time.Now(); time.Since(began) < 2*sessionLife; time.Sleep(100 * time.Millisecond) {
		read()
	}
	stop()
	expired := c.front.Expired.Load()
	t.Logf("%d requests came with an expired session; there should be none on an idle machine", expired)
	w.expect(c.issuer.Issued() >= 2 && c.issuer.Issued() < 100, fmt.Sprint(c.issuer.Issued(), " sessions"))
	_, err = late.Publish(w.ctx, w.namespace(), nil)
	w.check(err)
	w.expect(c.front.Expired.Load() > expired, "a URL that outlives its session")

	// While no session can be had, status says so and reads wait.
	c.issuer.SetDown(true)
	eventually(w, "status reports the credentials", func() bool {
		out, _ := w.command(localtest.Binary(w), "status").CombinedOutput()
		return bytes.Contains(out, []byte("the AWS credential chain failed"))
	})
	time.AfterFunc(time.Second, func() { c.issuer.SetDown(false) })
	read()
	w.expect(c.front.Forged.Load() == 0, "requests with a wrong signature or token")
}

func withoutAWS(environment []string) []string {
	return slices.DeleteFunc(environment, func(entry string) bool { return strings.HasPrefix(entry, "AWS_") })
}
