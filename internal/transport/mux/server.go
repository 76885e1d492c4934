package mux

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/base/panics"
	"github.com/tidemark/tidemark/internal/transport/door"
	"github.com/tidemark/tidemark/internal/transport/limit"
)

// Services are what a node answers calls with.
type Services interface {
	api.RepositoryServiceHandler
	api.PeerServiceHandler
}

// A Wrapper runs each call that comes with these headers, and returns its route. That is the URL of the node that it
// was relayed to, if any, which a space and the value of api.GroupHeader may follow. It is the mux connection's interceptor.
type Wrapper func(ctx context.Context, procedure string, header http.Header, call func(context.Context) error) (route string, err error)

// A Handler accepts mux connections. Closing an http.Server does not end them; ending
// its BaseContext does.
type Handler struct {
	// Door may turn calls away. Set it before the handler is used.
	Door *door.Door

	wrap    Wrapper
	allow   Allow
	check   Check
	methods [methods]method
	// idle sends a job to a worker goroutine that is waiting for one. All sessions share the
	// workers.
	idle chan job
}

// An Allow may delay or refuse a call before its request, of size bytes, is read. Either way, done
// is called with the call's outcome. For a ping or an abandon, the procedure is empty and done is
// not called.
type Allow func(procedure string, size int) (done func(error), err error)

// A Check runs once a call's request is decoded. It makes the call, and may refuse either the
// request or the reply.
type Check func(ctx context.Context, procedure string, request any, call func() (reply any, err error)) error

func allowAll(string, int) (done func(error), err error) { return func(error) {}, nil }

// Checking returns a handler like h, whose calls must pass allow and check.
func (h *Handler) Checking(allow Allow, check Check) *Handler {
	return &Handler{Door: h.Door, wrap: h.wrap, allow: allow, check: check, methods: h.methods, idle: h.idle}
}

type method struct {
	procedure string
	input     protoreflect.MessageDescriptor
	call      func(ctx context.Context, request []byte, check Check) (proto.Message, error)
}

// NewHandler returns a handler to mount at Path.
func NewHandler(s Services, wrap Wrapper) *Handler {
	return &Handler{wrap: wrap, allow: allowAll, idle: make(chan job), methods: [methods]method{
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
		witness:        serve(api.PeerServiceWitnessProcedure, s.Witness),
		confirmLosses:  serve(api.PeerServiceConfirmLossesProcedure, s.ConfirmLosses),
		answerRollCall: serve(api.RepositoryServiceAnswerRollCallProcedure, s.AnswerRollCall),
		getName:        serve(api.RepositoryServiceGetNameProcedure, s.GetName),
		getTopology:    serve(api.RepositoryServiceGetTopologyProcedure, s.GetTopology),
	}}
}

func serve[Req any, Reply proto.Message](procedure string, call func(context.Context, *Req) (Reply, error)) method {
	input := any(new(Req)).(proto.Message).ProtoReflect().Descriptor()
	return method{procedure, input, func(ctx context.Context, request []byte, check Check) (proto.Message, error) {
		req := new(Req)
		if err := proto.Unmarshal(request, any(req).(proto.Message)); err != nil {
			return nil, api.Errorf(api.InvalidArgument, "request: %v", err)
		}
		if check == nil {
			return call(ctx, req)
		}
		var reply Reply
		err := check(ctx, procedure, req, func() (_ any, err error) {
			reply, err = call(ctx, req)
			return reply, err
		})
		return reply, err
	}}
}

// CallTimeout ends a call whose client would wait for ever.
const CallTimeout = 20 * time.Second

// TimeoutOf returns how long a call may last. A deletion in favour of other snapshots may wait for
// seven answers in a row, and each try begins with the first. So it gets most of the minute that HTTP allows.
func TimeoutOf(procedure string) time.Duration {
	if procedure == api.RepositoryServiceDeleteSnapshotProcedure {
		return 55 * time.Second
	}
	return CallTimeout
}

// workerLife is how long a worker goroutine is reused for. Reuse saves growing a new stack, and
// ending it frees the memory that a burst of calls has left behind.
const workerLife = 5 * time.Second

// stallTimeout is how long a client may take to send the rest of a frame, or to
// read one write's worth of replies. A mux connection that is merely idle stays open.
const stallTimeout = 20 * time.Second

// maxPaidFrames caps a session's credit of free control frames (see paceControlFrame). It is more
// than a client abandons at once when a shard fails over.
const maxPaidFrames = 4096

// A timedConn fails a write that stalls.
type timedConn struct{ net.Conn }

func (c timedConn) Write(p []byte) (int, error) {
	if err := c.SetWriteDeadline(time.Now().Add(stallTimeout)); err != nil {
		return 0, err
	}
	return c.Conn.Write(p)
}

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
	s := h.newSession(newFramedConn(timedConn{conn}, buffered), req.Header)
	s.account = limit.AccountOf(req.Context())
	const accepted = "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: %s\r\n%s: %d\r\n\r\n"
	if _, err := fmt.Fprintf(s.conn, accepted, protocol, methodsHeader, methods); err != nil {
		s.end(err)
	}
	s.serve(req.Context())
}

// A session is the node's end of a mux connection.
type session struct {
	*Handler
	*framedConn
	header   http.Header
	fromNode bool
	// paidFrames is how many more pings or abandons are free. Only the goroutine that reads uses
	// it.
	paidFrames int
	// backlog is nil if the client is a node. Its connection carries the calls of many callers,
	// and the failures of one must not delay the others.
	backlog *backlog

	calls   sync.Mutex
	running map[uint32]context.CancelFunc
}

type job struct {
	frame
	session  *session
	ctx      context.Context
	pass     door.Pass
	reserved int         // in the caller's account
	ended    func(error) // from Allow
	paced    bool        // it goes through the session's backlog
}

func (h *Handler) newSession(l *framedConn, header http.Header) *session {
	s := &session{Handler: h, framedConn: l, header: header, fromNode: header.Get(FromHeader) != "", running: map[uint32]context.CancelFunc{}}
	if !s.fromNode {
		s.backlog = newBacklog(time.Now())
	}
	return s
}

// serve answers calls until the connection or ctx ends, and then cancels the rest.
func (s *session) serve(ctx context.Context) {
	defer context.AfterFunc(ctx, func() { s.end(ctx.Err()) })()
	for {
		if err := s.receive(); err != nil {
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

// receive deals with one frame. It returns an error only if the connection must end.
func (s *session) receive() error {
	f, size, err := s.readHeader()
	if err != nil {
		return err
	}
	if size > s.reader.Buffered() {
		stalled := time.AfterFunc(stallTimeout, func() { s.end(errStalled) })
		defer stalled.Stop()
	}
	isRetry := f.kind&retryFlag != 0
	f.kind &^= retryFlag
	switch {
	case f.kind >= methods:
		return errors.ErrUnsupported
	case f.kind == ping:
		err = s.send(f.call, succeeded, nil, nil)
	case f.kind == abandon:
		s.abandon(f.call)
	default:
		return s.receiveCall(f, size, isRetry)
	}
	if err != nil {
		return err
	}
	s.paceControlFrame(size)
	_, err = s.reader.Discard(size)
	return err
}

// paceControlFrame slows down a flood of pings or abandons. Each call earns one free control frame,
// and any others wait for their turn as calls do.
func (s *session) paceControlFrame(size int) {
	if s.paidFrames > 0 && size == 0 {
		s.paidFrames--
		return
	}
	_, _ = s.allow("", size) // there is nothing to refuse
}

func (s *session) abandon(call uint32) {
	s.calls.Lock()
	defer s.calls.Unlock()
	if cancel, running := s.running[call]; running {
		cancel()
	}
}

// receiveCall reads a call's request and starts the call. If the call is refused, it skips the
// request, so that it costs no memory.
func (s *session) receiveCall(f frame, size int, isRetry bool) error {
	procedure := s.methods[f.kind].procedure
	reserved := limit.CallCost(procedure) + size
	ended, refusal := s.allow(procedure, size)
	s.paidFrames = min(s.paidFrames+1, maxPaidFrames)
	var pass door.Pass
	if refusal == nil {
		pass, refusal = s.admit(procedure, isRetry, reserved)
	}
	if refusal != nil {
		ended(refusal)
		s.refuse(f.call, refusal)
		_, err := s.reader.Discard(size)
		return err
	}
	var err error
	f.payload, err = s.readPayload(size)
	if err == nil {
		err = s.dispatch(job{frame: f, session: s, reserved: reserved, pass: pass, ended: ended})
	}
	if err != nil {
		s.account.Release(reserved)
		pass.Leave()
	}
	return err
}

// admit takes a call through the door, and reserves its memory.
func (s *session) admit(procedure string, isRetry bool, bytes int) (door.Pass, error) {
	pass, err := s.Door.Enter(door.Call{Procedure: procedure, IsRetry: isRetry, FromNode: s.fromNode})
	if err != nil {
		return pass, err
	}
	err = s.account.ReserveFor(procedure, bytes)
	if err != nil {
		pass.Leave()
	}
	return pass, err
}

// refuse answers a call with an error, and does not wait for the connection.
func (s *session) refuse(call uint32, refusal error) {
	mustFlush := s.reply(call, "", nil, refusal)
	if mustFlush {
		go s.flush(true)
	}
}

func (s *session) dispatch(j job) error {
	if err := s.register(&j); err != nil {
		return err
	}
	j.paced = s.backlog != nil && limit.NeedsStore(s.methods[j.kind].procedure)
	if j.paced {
		s.pace(j)
	} else {
		s.start(j)
	}
	return nil
}

// register gives a call its context. From then on its time runs, and it can be abandoned.
func (s *session) register(j *job) error {
	s.calls.Lock()
	defer s.calls.Unlock()
	if _, running := s.running[j.call]; running {
		return errors.ErrUnsupported
	}
	// The calls have no parent context, whose lock they would all contend for.
	j.ctx, s.running[j.call] = context.WithTimeout(context.Background(), TimeoutOf(s.methods[j.kind].procedure))
	return nil
}

func (s *session) start(j job) {
	select {
	case s.idle <- j:
	default:
		go work(j, s.idle)
	}
}

func work(j job, more <-chan job) {
	for retire := time.After(workerLife); ; {
		j.session.answer(j)
		select {
		case j = <-more:
		case <-retire:
			return
		}
	}
}

func (s *session) run(j job) (reply proto.Message, route string, err error) {
	m := s.methods[j.kind]
	defer s.finish(j)
	defer panics.Recover(m.procedure, &err)
	request := *j.payload
	cost, err := limit.DecodingCost(m.procedure, len(request), limit.ProtoValues(request, m.input))
	if err != nil {
		return nil, "", err
	}
	if err := s.account.ReserveFor(m.procedure, cost); err != nil {
		return nil, "", err
	}
	defer s.account.Release(cost)
	route, err = s.wrap(j.ctx, m.procedure, s.header, func(ctx context.Context) (err error) {
		reply, err = m.call(ctx, request, s.check)
		return err
	})
	return reply, route, err
}

func (s *session) finish(j job) {
	j.done()
	j.pass.Leave()
	s.account.Release(j.reserved)
	s.calls.Lock()
	defer s.calls.Unlock()
	s.running[j.call]()
	delete(s.running, j.call)
}

// answer runs a call and sends its reply. It writes to the connection itself, unless another
// goroutine is already writing.
func (s *session) answer(j job) {
	reply, route, err := s.run(j)
	j.ended(err)
	if j.paced {
		s.backlog.ended(err, time.Now())
	}
	mustFlush := s.reply(j.call, route, reply, err)
	if mustFlush {
		s.flush(s.busy())
	}
}

func (s *session) busy() bool {
	s.calls.Lock()
	defer s.calls.Unlock()
	return len(s.running) > 0
}

// reply queues a reply, and reports whether the caller must call flush.
func (s *session) reply(call uint32, route string, reply proto.Message, err error) (mustFlush bool) {
	if s.header.Get(api.ProtocolHeader) == "" { // A client of protocol 1 would take the groups for part of the URL.
		route, _, _ = strings.Cut(route, " ")
	}
	prefix := append(be.AppendUint16(make([]byte, 0, 64), uint16(len(route))), route...)
	if err == nil {
		mustFlush, err = s.queue(call, succeeded, prefix, reply)
		if err == nil {
			return mustFlush
		}
	}
	kind := failed
	message := string(api.Unavailable) + ": " + err.Error()
	if _, stated := api.StatedReason(err); stated {
		ce, _ := errors.AsType[*connect.Error](err)
		message = ce.Message()
		if api.IsElsewhere(err) {
			kind = failedElsewhere
		}
		if cause := api.CauseOf(err); cause != "" && s.header.Get(api.ProtocolHeader) != "" {
			kind = failedWithCause
			message = string(cause) + " " + message
		}
	}
	if errors.Is(err, errTooLarge) {
		kind = replyTooLarge
	}
	if len(message) > maxMessage {
		message = strings.ToValidUTF8(message[:maxMessage], "") + "..."
	}
	mustFlush, err = s.queue(call, kind, append(prefix, message...), nil)
	if err != nil {
		s.end(err)
	}
	return mustFlush
}
