package trunk

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"runtime/debug"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/tidemark/tidemark/api"
)

// Services are what a node answers calls with.
type Services interface {
	api.RepositoryServiceHandler
	api.PeerServiceHandler
}

// A Wrapper runs each call that comes with these headers, and returns the URL
// of the node that it was relayed to, if any. It is the trunk's interceptor.
type Wrapper func(ctx context.Context, procedure string, header http.Header, call func(context.Context) error) (leader string, err error)

// A Handler accepts trunks. Closing an http.Server does not end them; ending
// its BaseContext does.
type Handler struct {
	wrap    Wrapper
	check   Check
	methods [methods]method
}

// A Check may refuse a call, once its request is decoded.
type Check func(ctx context.Context, procedure string, request any) error

// Checking returns a handler like h, whose calls must pass check.
func (h *Handler) Checking(check Check) *Handler { return &Handler{h.wrap, check, h.methods} }

type method struct {
	procedure string
	call      func(ctx context.Context, request []byte, check Check) (proto.Message, error)
}

// NewHandler returns a handler to mount at Path.
func NewHandler(s Services, wrap Wrapper) *Handler {
	return &Handler{wrap, nil, [methods]method{
		pin:            serve(api.RepositoryServicePinProcedure, s.Pin),
		release:        serve(api.RepositoryServiceReleaseProcedure, s.Release),
		addLayers:      serve(api.RepositoryServiceAddLayersProcedure, s.AddLayers),
		publish:        serve(api.RepositoryServicePublishProcedure, s.Publish),
		deleteSnapshot: serve(api.RepositoryServiceDeleteSnapshotProcedure, s.DeleteSnapshot),
		seal:           serve(api.RepositoryServiceSealProcedure, s.Seal),
		getLayer:       serve(api.RepositoryServiceGetLayerProcedure, s.GetLayer),
		getSnapshot:    serve(api.RepositoryServiceGetSnapshotProcedure, s.GetSnapshot),
		heartbeat:      serve(api.RepositoryServiceHeartbeatProcedure, s.Heartbeat),
		addForwarded:   serve(api.PeerServiceAddForwardedProcedure, s.AddForwarded),
		pinForLink:     serve(api.PeerServicePinForLinkProcedure, s.PinForLink),
		releaseLink:    serve(api.PeerServiceReleaseLinkProcedure, s.ReleaseLink),
	}}
}

func serve[Req any, Reply proto.Message](procedure string, call func(context.Context, *Req) (Reply, error)) method {
	return method{procedure, func(ctx context.Context, request []byte, check Check) (proto.Message, error) {
		req := new(Req)
		if err := proto.Unmarshal(request, any(req).(proto.Message)); err != nil {
			return nil, api.Errorf(api.InvalidArgument, "request: %v", err)
		}
		if check != nil {
			if err := check(ctx, procedure, req); err != nil {
				return nil, err
			}
		}
		return call(ctx, req)
	}}
}

// workerLife is how long a goroutine waits for another call. Using it again
// saves growing a new stack, and ending it frees what a burst has left behind.
const workerLife = 5 * time.Second

func (h *Handler) ServeHTTP(w http.ResponseWriter, req *http.Request) {
	if req.Header.Get("Upgrade") != protocol {
		http.Error(w, "this node speaks "+protocol, http.StatusUpgradeRequired)
		return
	}
	conn, buffered, err := http.NewResponseController(w).Hijack()
	if err != nil {
		http.Error(w, "a trunk needs HTTP/1.1", http.StatusUpgradeRequired)
		return
	}
	s := h.newSession(newLine(conn, buffered), req.Header)
	if _, err := conn.Write([]byte("HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: " + protocol + "\r\n\r\n")); err != nil {
		s.end(err)
	}
	s.serve(req.Context())
}

// A session is the node's end of a line.
type session struct {
	*Handler
	*line
	header http.Header
	idle   chan job

	calls   sync.Mutex
	running map[uint32]context.CancelFunc
}

type job struct {
	frame
	ctx context.Context
}

func (h *Handler) newSession(l *line, header http.Header) *session {
	return &session{Handler: h, line: l, header: header, idle: make(chan job), running: map[uint32]context.CancelFunc{}}
}

// serve answers calls until the line or ctx ends, and then cancels the rest.
func (s *session) serve(ctx context.Context) {
	defer context.AfterFunc(ctx, func() { s.end(ctx.Err()) })()
	for {
		f, err := s.read()
		if err == nil {
			err = s.dispatch(f)
		}
		if err != nil {
			s.end(err)
			break
		}
	}
	s.calls.Lock()
	defer s.calls.Unlock()
	for _, cancel := range s.running {
		cancel()
	}
}

func (s *session) dispatch(f frame) error {
	s.calls.Lock()
	defer s.calls.Unlock()
	cancel, running := s.running[f.call]
	switch {
	case f.kind == ping:
		return s.send(f.call, succeeded, nil, nil)
	case f.kind == abandon:
		if running {
			cancel()
		}
		return nil
	case f.kind >= methods || running:
		return errors.ErrUnsupported
	}
	// The calls have no parent context, whose lock they would all contend for.
	j := job{frame: f}
	j.ctx, s.running[f.call] = context.WithCancel(context.Background())
	select {
	case s.idle <- j:
	default:
		go s.work(j)
	}
	return nil
}

func (s *session) work(j job) {
	for retire := time.After(workerLife); ; {
		s.answer(j)
		select {
		case j = <-s.idle:
		case <-retire:
			return
		case <-s.ended:
			return
		}
	}
}

// run survives a panic, as net/http does: a request that meets a bug would be
// retried on every node in turn.
func (s *session) run(j job) (reply proto.Message, leader string, err error) {
	m := s.methods[j.kind]
	defer func() {
		if bug := recover(); bug != nil {
			slog.Error("panic serving a call", "procedure", m.procedure, "panic", bug, "stack", string(debug.Stack()))
			err = fmt.Errorf("%s met a bug; see the node's log", m.procedure)
		}
		j.done()
		s.calls.Lock()
		defer s.calls.Unlock()
		s.running[j.call]()
		delete(s.running, j.call)
	}()
	leader, err = s.wrap(j.ctx, m.procedure, s.header, func(ctx context.Context) (err error) {
		reply, err = m.call(ctx, *j.payload, s.check)
		return err
	})
	return reply, leader, err
}

func (s *session) answer(j job) {
	reply, leader, err := s.run(j)
	prefix := append(be.AppendUint16(make([]byte, 0, 64), uint16(len(leader))), leader...)
	if err == nil {
		if err = s.send(j.call, succeeded, prefix, reply); err == nil {
			return
		}
	}
	kind, message := failed, string(api.Unavailable)+": "+err.Error()
	if _, stated := api.StatedReason(err); stated {
		ce, _ := errors.AsType[*connect.Error](err)
		if message = ce.Message(); api.IsElsewhere(err) {
			kind = failedElsewhere
		}
	}
	if len(message) > maxMessage {
		message = strings.ToValidUTF8(message[:maxMessage], "") + "..."
	}
	if err := s.send(j.call, kind, append(prefix, message...), nil); err != nil {
		s.end(err)
	}
}
