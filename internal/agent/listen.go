package agent

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/http"
	"net/http/pprof"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"time"

	"connectrpc.com/connect"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client/agentclient"
	"github.com/tidemark/tidemark/internal/agent/remote"
	"github.com/tidemark/tidemark/internal/agent/volume"
	"github.com/tidemark/tidemark/internal/base/strictjson"
	"github.com/tidemark/tidemark/internal/base/waits"
)

const maxRequestBytes = 1 << 20

// listen serves the API until stop is called. Only the agent's user may connect,
// because a caller acts with the host's credential.
func (a *agent) listen() (stop func(), err error) {
	path := filepath.Join(a.State, agentclient.SocketName)
	err = os.Remove(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	listener, err := net.Listen("unix", path)
	if err != nil {
		return nil, fmt.Errorf("listening on %s: %w", path, err)
	}
	err = os.Chmod(path, 0o600)
	if err != nil {
		return nil, err
	}
	mux := a.calls(connect.UnaryInterceptorFunc(withReasons))
	mux.Handle("GET /metrics", a.reporter.metricsHandler())
	mux.HandleFunc("GET /debug/pprof/", pprof.Index)
	mux.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
	server := &http.Server{Handler: api.RequireProtocol(mux), ReadHeaderTimeout: time.Minute}
	go func() { _ = server.Serve(listener) }() // it ends only when stop is called
	stopRemote := remote.Server{
		Options: a.Remote, Check: a.Client.Raw().CheckPass, Health: &a.health, Log: a.Log, AwaitReady: a.awaitReady,
		Volumes: namesOf(a, func(*volume.Volume) bool { return true }),
		VMs:     namesOf(a, func(v *volume.Volume) bool { return a.starter.machineOf(v) != "" }),
		Handler: func(rules connect.Interceptor) http.Handler {
			return api.RequireProtocol(a.calls(connect.UnaryInterceptorFunc(withReasons), rules))
		},
	}.Start()
	return func() {
		ctx, cancel := context.WithTimeout(context.Background(), callGrace)
		defer cancel()
		var stopping sync.WaitGroup
		defer stopping.Wait()
		stopping.Go(func() { stopRemote(ctx) })
		_ = server.Shutdown(ctx) // the exit of the process ends what is left
	}, nil
}

// namesOf returns a function that lists some of the volumes whose names have a prefix.
func namesOf(a *agent, counts func(*volume.Volume) bool) func(prefix string) []string {
	return func(prefix string) (names []string) {
		for _, v := range a.manager.Volumes() {
			if strings.HasPrefix(v.Name(), prefix) && counts(v) {
				names = append(names, v.Name())
			}
		}
		return names
	}
}

// A service has the API's calls, each from the type whose job it is.
type service struct {
	*agent
	*closer
	*importer
	*qemus
	*reporter
	*scheduler
	*starter
	*suspender
}

// calls returns a router that has the API, and nothing else yet.
func (a *agent) calls(interceptors ...connect.Interceptor) *http.ServeMux {
	mux := http.NewServeMux()
	mux.Handle(api.NewAgentServiceHandler(service{a, &a.closer, &a.importer, &a.qemus, &a.reporter, &a.schedules, a.starter, &a.suspender},
		connect.WithCodec(strictjson.Codec(strictjson.Plain)), connect.WithCodec(strictjson.Codec(strictjson.UTF8)),
		connect.WithReadMaxBytes(maxRequestBytes), connect.WithInterceptors(interceptors...)))
	return mux
}

// withReasons gives each error the same api.Reason that a node would give it.
func withReasons(call connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, req connect.AnyRequest) (connect.AnyResponse, error) {
		resp, err := call(ctx, req)
		if err != nil {
			return nil, stateReason(err)
		}
		return resp, nil
	}
}

func stateReason(err error) error {
	switch {
	case errors.Is(err, volume.ErrFenced):
		return api.Errorf(api.HolderFenced, "%v", err)
	case errors.Is(err, volume.ErrClosed):
		return api.Errorf(api.NotFound, "%v", err)
	case errors.Is(err, context.DeadlineExceeded), errors.Is(err, context.Canceled):
		return api.Errorf(api.Unavailable, "%v", err)
	}
	if reason, found := api.ReasonIn(err); found {
		return api.CauseOf(err).Errorf(reason, "%s", strings.TrimPrefix(err.Error(), string(reason)+": "))
	}
	if _, isStated := api.StatedReason(err); isStated {
		return err
	}
	if errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
		return api.Errorf(api.Unavailable, "%v; make room on this host's disk, and repeat the call", err)
	}
	return connect.NewError(connect.CodeFailedPrecondition, err)
}

// awaitReady waits until the server has adopted its volumes.
func (a *agent) awaitReady(ctx context.Context) error {
	wait := waits.For("the agent to start")
	defer wait.End()
	for {
		select {
		case <-a.ready:
			return nil
		case <-ctx.Done():
			return api.Errorf(api.Unavailable, "the agent is still starting; `tidemark agent status` says why")
		case <-time.After(time.Second):
		}
		var causes []error
		for _, p := range a.health.Problems() {
			causes = append(causes, errors.New(p.What))
		}
		wait.Failed(errors.Join(causes...))
	}
}
