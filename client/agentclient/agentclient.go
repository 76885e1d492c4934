// Package agentclient calls a host's agent on its Unix socket, or over TLS.
//
// A call is repeated while the agent is restarting, until its context ends. It is
// for the volume that had the name when it began, and never reaches a later one. A
// refusal matches its reason, as in errors.Is(err, api.NotFound).
package agentclient

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"math"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/base/clock"
)

// SocketName is the name of the socket in the agent's state directory.
const SocketName = "agent.sock"

// NoVolume is an ID that no volume has. A call carries it if no volume had its name when it began.
const NoVolume = math.MaxUint64

const (
	retryInterval = 20 * time.Millisecond
	// maxAbsence is how long a call keeps retrying while nothing listens on the socket. A restart
	// takes much less time, so after this long we conclude that the agent is not running.
	maxAbsence = 10 * time.Second
)

// A Client has the methods of the agent's API. It is safe for concurrent use.
type Client struct {
	api.AgentServiceClient
	http *http.Client
	host string
}

// New returns a client of the agent at path, which is its socket or its state
// directory. It does not wait for the agent.
func New(path string) *Client {
	dial := func(ctx context.Context, _, _ string) (net.Conn, error) {
		socket := path
		info, err := os.Stat(path)
		if err == nil && info.IsDir() {
			socket = filepath.Join(path, SocketName)
		}
		return new(net.Dialer).DialContext(ctx, "unix", socket)
	}
	return newClient("http://agent", "", &http.Transport{DialContext: dial})
}

func newClient(url, authorization string, transport *http.Transport) *Client {
	transport.MaxIdleConnsPerHost = 32
	client := &http.Client{Transport: transport}
	retries := connect.WithInterceptors(connect.UnaryInterceptorFunc(retrying))
	return &Client{AgentServiceClient: api.NewAgentServiceClient(withHeaders{client, authorization}, url, retries), http: client}
}

type withHeaders struct {
	http          *http.Client
	authorization string
}

func (s withHeaders) Do(req *http.Request) (*http.Response, error) {
	if s.authorization != "" {
		req.Header.Set("Authorization", s.authorization)
	}
	api.StateProtocol(req.Header)
	return s.http.Do(req)
}

// OpenVolume sends a new token if the request has none, so that only the repeats of this call find
// the volume that it has opened. It also looks up the ID of a volume to fork.
func (c *Client) OpenVolume(ctx context.Context, req *api.OpenVolumeRequest) (*api.OpenVolumeResponse, error) {
	req = proto.CloneOf(req)
	req.StartedUnixMs = cmp.Or(req.StartedUnixMs, time.Now().UnixMilli())
	req.Token = cmp.Or(req.Token, rand.Text())
	err := c.identify(ctx, req.ForkOf, &req.ForkOfId)
	if err != nil {
		return nil, err
	}
	return c.AgentServiceClient.OpenVolume(ctx, req)
}

// CreateVolume sends a token as OpenVolume does.
func (c *Client) CreateVolume(ctx context.Context, req *api.CreateVolumeRequest) (*api.CreateVolumeResponse, error) {
	req = proto.CloneOf(req)
	req.StartedUnixMs = cmp.Or(req.StartedUnixMs, time.Now().UnixMilli())
	req.Token = cmp.Or(req.Token, rand.Text())
	return c.AgentServiceClient.CreateVolume(ctx, req)
}

// CheckpointVolume sends a new token if the request has none, so that the repeats of this call make
// one snapshot. The caller's request stays as it is, and so makes another when it is sent again.
// It also looks the volume's ID up if the request has none.
func (c *Client) CheckpointVolume(ctx context.Context, req *api.CheckpointVolumeRequest) (*api.CheckpointVolumeResponse, error) {
	req = proto.CloneOf(req)
	req.IdIsLookedUp = req.Id == 0 && req.Token != "" // A token that is made here is no earlier volume's.
	req.StartedUnixMs = cmp.Or(req.StartedUnixMs, time.Now().UnixMilli())
	req.Token = cmp.Or(req.Token, rand.Text())
	err := c.identify(ctx, req.Name, &req.Id)
	if err != nil {
		return nil, err
	}
	return c.AgentServiceClient.CheckpointVolume(ctx, req)
}

// ExtendVolume looks the volume's ID up if the request has none.
func (c *Client) ExtendVolume(ctx context.Context, req *api.ExtendVolumeRequest) (*api.ExtendVolumeResponse, error) {
	req = proto.CloneOf(req)
	err := c.identify(ctx, req.Name, &req.Id)
	if err != nil {
		return nil, err
	}
	return c.AgentServiceClient.ExtendVolume(ctx, req)
}

// PrepareQemu looks the volume's ID up if the request has none.
func (c *Client) PrepareQemu(ctx context.Context, req *api.PrepareQemuRequest) (*api.PrepareQemuResponse, error) {
	req = proto.CloneOf(req)
	err := c.identify(ctx, req.Name, &req.Id)
	if err != nil {
		return nil, err
	}
	return c.AgentServiceClient.PrepareQemu(ctx, req)
}

// AttachFirecracker looks the volume's ID up if the request has none.
func (c *Client) AttachFirecracker(ctx context.Context, req *api.AttachFirecrackerRequest) (*api.AttachFirecrackerResponse, error) {
	req = proto.CloneOf(req)
	err := c.identify(ctx, req.Name, &req.Id)
	if err != nil {
		return nil, err
	}
	return c.AgentServiceClient.AttachFirecracker(ctx, req)
}

// CloseVolume looks the volume's ID up if the request has none.
func (c *Client) CloseVolume(ctx context.Context, req *api.CloseVolumeRequest) (*api.CloseVolumeResponse, error) {
	req = proto.CloneOf(req)
	err := c.identify(ctx, req.Name, &req.Id)
	if err != nil {
		return nil, err
	}
	return c.AgentServiceClient.CloseVolume(ctx, req)
}

// identify sets *id to the ID of the volume that has a name now, unless it is set or no name is given.
// A call that carries the ID cannot reach a later volume of that name when it is repeated, and
// neither can the lookup, which carries the time.
func (c *Client) identify(ctx context.Context, name string, id *uint64) error {
	if *id != 0 || name == "" {
		return nil
	}
	listed, err := c.ListVolumes(ctx, &api.ListVolumesRequest{Name: name, StartedUnixMs: time.Now().UnixMilli()})
	if err != nil {
		return err
	}
	*id = NoVolume // the agent still checks the name
	for _, v := range listed.Volumes {
		if v.Name == name {
			*id = v.Id
		}
	}
	return nil
}

// Close closes the client's idle connections. Volumes stay open.
func (c *Client) Close() { c.http.CloseIdleConnections() }

// retrying repeats a call until the agent itself has answered it.
func retrying(call connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, req connect.AnyRequest) (connect.AnyResponse, error) {
		lastReached := time.Now()
		for {
			resp, err := call(ctx, req)
			if err == nil {
				return resp, nil
			}
			if connect.IsWireError(err) {
				return nil, refusalOf(err)
			}
			if connect.CodeOf(err) == connect.CodeUnimplemented {
				return nil, fmt.Errorf("the agent is too old for this call, so upgrade it: %w", err)
			}
			if untrusted, is := errors.AsType[*tls.CertificateVerificationError](err); is {
				return nil, fmt.Errorf("%w; give the cluster's authority.crt, and the host's name as in https://NAME@ADDRESS:PORT", untrusted)
			}
			if _, isPlain := errors.AsType[tls.RecordHeaderError](err); isPlain || errors.Is(err, http.ErrSchemeMismatch) {
				return nil, fmt.Errorf("%w; give the address of the agent's --listen", err)
			}
			if errors.Is(err, os.ErrPermission) {
				return nil, fmt.Errorf("%w: %w", api.PermissionDenied, err)
			}
			network, isNetwork := errors.AsType[*net.OpError](err)
			if !isNetwork || network.Op != "dial" {
				lastReached = time.Now()
			}
			if time.Since(lastReached) > maxAbsence || !clock.Sleep(ctx, retryInterval) {
				return nil, fmt.Errorf("%w: no answer from the agent: %w", api.Unavailable, err)
			}
		}
	}
}

// A refusal is an error that the agent sent.
type refusal struct {
	message string
	reason  api.Reason
}

func refusalOf(err error) error {
	sent, _ := errors.AsType[*connect.Error](err)
	reason, _ := api.StatedReason(err)
	return &refusal{message: sent.Message(), reason: reason}
}

func (r *refusal) Error() string        { return r.message }
func (r *refusal) Is(target error) bool { return target == r.reason }
