package image

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/url"
	"os"
	"path"
	"strings"
	"time"

	"oras.land/oras-go/v2/registry"
	"oras.land/oras-go/v2/registry/remote"
	"oras.land/oras-go/v2/registry/remote/auth"
	"oras.land/oras-go/v2/registry/remote/credentials"
	"oras.land/oras-go/v2/registry/remote/errcode"
	"oras.land/oras-go/v2/registry/remote/retry"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/base/waits"
)

// stallTimeout is how long a source may take over an image's description, or over the next bytes of a layer.
const stallTimeout = 2 * time.Minute

const waitedFor = "the image's source"

// fullName adds what Docker lets a name leave out: its registry, "library/" and its tag.
func fullName(name string) string {
	const hub = "docker.io"
	host, rest, hasSlash := strings.Cut(name, "/")
	looksLikeHost := host == "localhost" || strings.ContainsAny(host, ".:")
	if !hasSlash || !looksLikeHost {
		host, rest = hub, name
	}
	if host == hub && !strings.Contains(rest, "/") {
		rest = "library/" + rest
	}
	if !strings.Contains(path.Base(rest), ":") {
		rest += ":latest"
	}
	return host + "/" + rest
}

func openInRegistry(ctx context.Context, name string, from *api.ImageSource, wanted platform) (*Image, error) {
	parsed, err := registry.ParseReference(fullName(name))
	if err != nil {
		return nil, invalid("%w", err)
	}
	login, err := loginFor(parsed.Registry, from)
	if err != nil {
		return nil, err
	}
	host := (&url.URL{Host: parsed.Registry}).Hostname()
	repository := &remote.Repository{Reference: parsed}
	repository.PlainHTTP = host == "localhost" || net.ParseIP(host).IsLoopback()
	repository.Client = &auth.Client{Client: &http.Client{Transport: retry.NewTransport(originsOf(ctx).transport())}, Cache: auth.NewCache(), Credential: login}

	ctx, cancel := context.WithTimeout(ctx, stallTimeout)
	defer cancel()
	defer waits.Begin(waitedFor).End()
	manifest, err := repository.Resolve(ctx, parsed.ReferenceOrDefault())
	if err != nil {
		return nil, err
	}
	return openManifest(ctx, resuming{repository}, manifest, wanted)
}

// loginFor returns the caller's password, or else what `docker login` has stored. It may return nil.
func loginFor(host string, from *api.ImageSource) (auth.CredentialFunc, error) {
	if from.Password != "" {
		return auth.StaticCredential(host, auth.Credential{Username: from.Username, Password: from.Password}), nil
	}
	if os.Getenv("DOCKER_CONFIG") == "" && os.Getenv("HOME") == "" { // as under systemd
		return nil, nil
	}
	store, err := credentials.NewStoreFromDocker(credentials.StoreOptions{})
	if err != nil {
		return nil, err
	}
	return credentials.Credential(store), nil
}

func isDenial(err error) bool {
	if reply, found := errors.AsType[*errcode.ErrorResponse](err); found {
		return reply.StatusCode == http.StatusUnauthorized || reply.StatusCode == http.StatusForbidden
	}
	return errors.Is(err, auth.ErrBasicCredentialNotFound)
}

// isPassing reports whether a registry's failure may end by itself. A name that does not exist is rather a mistake.
func isPassing(err error) bool {
	if reply, found := errors.AsType[*errcode.ErrorResponse](err); found {
		return reply.StatusCode >= http.StatusInternalServerError || reply.StatusCode == http.StatusTooManyRequests
	}
	if lookup, found := errors.AsType[*net.DNSError](err); found {
		return !lookup.IsNotFound
	}
	_, ofNetwork := errors.AsType[*net.OpError](err)
	request, ofRequest := errors.AsType[*url.Error](err)
	return ofNetwork || ofRequest && (request.Timeout() || errors.Is(request, io.EOF))
}
