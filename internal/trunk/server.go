package trunk

import (
	"context"
	"errors"
	"net/http"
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

// A Handler accepts trunks.
type Handler struct {
	wrap    Wrapper
	methods [methods]method
}

type method struct {
	procedure string
	call      func(ctx context.Context, request []byte) (proto.Message, error)
}

// NewHandler returns a handler to mount at Path.
func NewHandler(s Services, wrap Wrapper) *Handler {
	return &Handler{wrap, [methods]method{
		pin:            serve(api.RepositoryServicePinProcedure, s.Pin),
		release:        serve(api.RepositoryServiceReleaseProcedure, s.Release),
		addLayers:      serve(api.RepositoryServiceAddLayersProcedure, s.AddLayers),
		publish:        serve(api.RepositoryServicePublishProcedure, s.Publish),
		deleteSnapshot: serve(api.RepositoryServiceDeleteSnapshotProcedure, s.DeleteSnapshot),
		addForwarded:   serve(api.PeerServiceAddForwardedProcedure, s.AddForwarded),
		pinForLink:     serve(api.PeerServicePinForLinkProcedure, s.PinForLink),
		releaseLink:    serve(api.PeerServiceReleaseLinkProcedure, s.ReleaseLink),
	}}
}

func serve[Req any, Reply proto.Message](procedure string, call func(context.Context, *Req) (Reply, error)) method {
	return method{procedure, func(ctx context.Context, request []byte) (proto.Message, error) {
		req := new(Req)
		if err := proto.Unmarshal(request, any(req).(proto.Message)); err != nil {
			return nil, api.Errorf(api.InvalidArgument, "request: %v", err)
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
	l := newLine(conn, buffered)
	_, err = conn.Write([]byte("HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: " + protocol + "\r\n\r\n"))
	defer func() { l.end(err) }()
	ctx := req.Context() // it ends with this function, or with the server
	defer context.AfterFunc(ctx, func() { l.end(ctx.Err()) })()

	idle := make(chan frame)
	for err == nil {
		var f frame
		if f, err = l.read(); err != nil || f.kind >= methods {
			err = errors.Join(err, errors.ErrUnsupported)
		} else if f.kind == ping {
			err = l.send(f.call, succeeded, nil, nil)
		} else {
			select {
			case idle <- f:
			default:
				go h.work(ctx, l, req.Header, f, idle)
			}
		}
	}
}

func (h *Handler) work(ctx context.Context, l *line, header http.Header, f frame, idle <-chan frame) {
	for retire := time.After(workerLife); ; {
		h.answer(ctx, l, header, f)
		select {
		case f = <-idle:
		case <-retire:
			return
		}
	}
}

func (h *Handler) answer(ctx context.Context, l *line, header http.Header, f frame) {
	defer f.done()
	var reply proto.Message
	m := h.methods[f.kind]
	leader, err := h.wrap(ctx, m.procedure, header, func(ctx context.Context) (err error) {
		reply, err = m.call(ctx, *f.payload)
		return err
	})
	prefix := append(be.AppendUint16(make([]byte, 0, 64), uint16(len(leader))), leader...)
	if err == nil {
		if err = l.send(f.call, succeeded, prefix, reply); err == nil {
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
	if err := l.send(f.call, kind, append(prefix, message...), nil); err != nil {
		l.end(err)
	}
}
