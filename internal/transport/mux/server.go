package mux

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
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
	"github.com/tidemark/tidemark/internal/transport/poll"
)

// Services are what a node answers calls with.
type Services interface {
	api.RepositoryServiceHandler
	api.SandboxServiceHandler
	api.PeerServiceHandler
}

// A Wrapper runs each call that comes with these headers, and returns its route. That is the URL of the node that it
// was relayed to, if any, which a space and the value of api.GroupHeader may follow. It is the mux connection's interceptor.
type Wrapper func(ctx context.Context, procedure string, header http.Header, call func(context.Context) error) (route string, err error)

// A Handler accepts mux connections. Closing an http.Server does not end them; ending
// its BaseContext does.
type Handler struct {
	// Door may have calls wait, and Start may make them in batches. Set them before the handler is used.
	Door  *door.Door
	Start Starter

	wrap    Wrapper
	checker Checker
	methods *[methods]method
	// idle sends a job to a worker goroutine that is waiting for one. All sessions share the
	// workers.
	idle chan job
}

// A Checker decides which calls one connection may make. Each method may be given a batch.Hurry.
type Checker interface {
	// Allow may delay or refuse a call before its request, of size bytes, is read. Either way, done
	// is called with the call's outcome. For a ping or an abandon, the procedure is empty and done is
	// not called. Allow must not pass ctx to another goroutine.
	Allow(ctx context.Context, procedure string, size int) (done func(error), err error)
	// Check may refuse or amend a decoded request. It may see the same one twice.
	Check(ctx context.Context, procedure string, request any) error
	// CheckReply is given a call's outcome, and returns the error for the caller. The reply of a Relay has no type.
	CheckReply(ctx context.Context, request, reply any, err error) error
}

type allowAll struct{}

func (allowAll) Allow(context.Context, string, int) (func(error), error) { return func(error) {}, nil }
func (allowAll) Check(context.Context, string, any) error                { return nil }
func (allowAll) CheckReply(_ context.Context, _, _ any, err error) error { return err }

// Checking returns a handler like h, whose calls must pass a checker.
func (h *Handler) Checking(checker Checker) *Handler {
	checked := *h
	checked.checker = checker
	return &checked
}

type method struct {
	procedure  string
	input      protoreflect.MessageDescriptor
	newRequest func() proto.Message
	call       func(ctx context.Context, request proto.Message) (proto.Message, error)
}

// NewHandler returns a handler to mount at Path.
func NewHandler(s Services, wrap Wrapper) *Handler {
	return &Handler{wrap: wrap, checker: allowAll{}, idle: make(chan job), methods: &[methods]method{
		pin:            serve(api.RepositoryServicePinProcedure, s.Pin),
		release:        serve(api.RepositoryServiceReleaseProcedure, s.Release),
		ridingRelease:  serve(api.RepositoryServiceReleaseProcedure, s.Release),
		addLayers:      serve(api.RepositoryServiceAddLayersProcedure, s.AddLayers),
		publish:        serve(api.RepositoryServicePublishProcedure, s.Publish),
		deleteSnapshot: serve(api.RepositoryServiceDeleteSnapshotProcedure, s.DeleteSnapshot),
		seal:           serve(api.RepositoryServiceSealProcedure, s.Seal),
		getLayer:       serve(api.RepositoryServiceGetLayerProcedure, s.GetLayer),
		getHold:        serve(api.RepositoryServiceGetHoldProcedure, s.GetHold),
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
		createSandbox:  serve(api.SandboxServiceCreateSandboxProcedure, s.CreateSandbox),
		getSandbox:     serve(api.SandboxServiceGetSandboxProcedure, s.GetSandbox),
		confirmSandbox: serve(api.SandboxServiceConfirmSandboxProcedure, s.ConfirmSandbox),
		closeSandbox:   serve(api.SandboxServiceCloseSandboxProcedure, s.CloseSandbox),
		deleteSandbox:  serve(api.SandboxServiceDeleteSandboxProcedure, s.DeleteSandbox),
		placeSandbox:   serve(api.PeerServicePlaceSandboxProcedure, s.PlaceSandbox),
		findSandbox:    serve(api.PeerServiceFindSandboxProcedure, s.FindSandbox),
		lookUpSource:   serve(api.PeerServiceLookUpSourceProcedure, s.LookUpSource),
		lookUpHold:     serve(api.PeerServiceLookUpHoldProcedure, s.LookUpHold),
		openNewSandbox: serve(api.PeerServiceOpenNewSandboxProcedure, s.OpenNewSandbox),
		lookUpAge:      serve(api.PeerServiceLookUpAgeProcedure, s.LookUpAge),
	}}
}

func serve[Req any, Reply proto.Message](procedure string, call func(context.Context, *Req) (Reply, error)) method {
	newRequest := func() proto.Message { return any(new(Req)).(proto.Message) }
	return method{procedure, newRequest().ProtoReflect().Descriptor(), newRequest, func(ctx context.Context, request proto.Message) (proto.Message, error) {
		return call(ctx, any(request).(*Req))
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

func (h *Handler) ServeHTTP(w http.ResponseWriter, req *http.Request) {
	if req.Header.Get("Upgrade") != protocol || req.Header.Get(api.ProtocolHeader) == "" {
		http.Error(w, "this node speaks "+protocol+" to callers that send "+api.ProtocolHeader, http.StatusUpgradeRequired)
		return
	}
	conn, buffered, err := http.NewResponseController(w).Hijack()
	if err != nil {
		http.Error(w, "a trunk needs HTTP/1.1", http.StatusUpgradeRequired)
		return
	}
	early, _ := buffered.Peek(buffered.Reader.Buffered()) // it asks for no more than there is
	stream, socket := takeSocket(conn)
	s := h.newSession(newFramedConn(stream, io.MultiReader(bytes.NewReader(early), stream)), req.Header)
	if socket != nil {
		s.conn = drainedConn{stream, socket}
		s.stream = stream
		s.socket = socket
	}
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
	// These are nil unless the connection is polled. Writes to the stream do not wait.
	socket *poll.Conn
	stream io.Writer

	header   http.Header
	fromNode bool
	// Only whoever reads uses these. paidFrames is how many more pings or abandons are free.
	paidFrames int
	readErr    error

	calls   sync.Mutex
	running map[uint32]*Call
	sweep   *time.Timer // runs stopOverdue
}

type job struct {
	frame
	session    *session
	ctx        context.Context // nil while the call is batched
	request    proto.Message   // once it is decoded, the frame has no payload
	reserved   int             // in the caller's account
	ended      func(error)     // from Allow
	isRetry    bool
	hasEntered bool // through the door
}

func (j *job) atDoor() door.Call {
	return door.Call{Procedure: j.session.methods[j.kind].procedure, Request: j.request, IsRetry: j.isRetry, FromNode: j.session.fromNode}
}

func (h *Handler) newSession(l *framedConn, header http.Header) *session {
	s := &session{Handler: h, framedConn: l, header: header, running: map[uint32]*Call{}}
	s.fromNode = header.Get(api.FromHeader) != ""
	return s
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

// decode decodes a call's request, unless that has been done.
func (s *session) decode(j *job) error {
	if j.request != nil {
		return nil
	}
	m := &s.methods[j.kind]
	encoded := *j.payload
	cost, err := limit.DecodingCost(m.procedure, len(encoded), limit.ProtoValues(encoded, m.input))
	if err != nil {
		return err
	}
	if err := s.account.ReserveFor(m.procedure, cost); err != nil {
		return err
	}
	j.reserved += cost
	request := m.newRequest()
	if err := proto.Unmarshal(encoded, request); err != nil {
		return api.Errorf(api.InvalidArgument, "request: %v", err)
	}
	j.request = request
	j.done()
	j.payload = nil
	return nil
}

func (s *session) run(j *job) (reply proto.Message, route string, err error) {
	m := &s.methods[j.kind]
	defer panics.Recover(m.procedure, &err)
	route, err = s.wrap(j.ctx, m.procedure, s.header, func(ctx context.Context) (err error) {
		if err := s.decode(j); err != nil {
			return err
		}
		if err := s.checker.Check(ctx, m.procedure, j.request); err != nil {
			return err
		}
		if !j.hasEntered {
			if err := s.Door.Wait(ctx, j.atDoor()); err != nil {
				return err
			}
		}
		reply, err = m.call(ctx, j.request)
		return s.checker.CheckReply(ctx, j.request, reply, err)
	})
	return reply, route, err
}

// answer runs a call and sends its reply. It writes to the connection itself, unless another
// goroutine is already writing.
func (s *session) answer(j job) {
	reply, route, err := s.run(&j)
	if mustFlush := s.conclude(&j, route, reply, err); mustFlush {
		s.flush(s.busy())
	}
}

// conclude frees all that a call has taken, and queues its reply.
func (s *session) conclude(j *job, route string, reply proto.Message, err error) (mustFlush bool) {
	if j.payload != nil {
		j.done()
	}
	s.account.Release(j.reserved)
	s.calls.Lock()
	if cancel := s.running[j.call].cancel; cancel != nil {
		cancel()
	}
	delete(s.running, j.call)
	s.calls.Unlock()
	j.ended(err)
	mayRide := j.kind == ridingRelease && err == nil
	if mayRide && s.unsentBytes() == 0 { // Otherwise a write is due anyway.
		if queued := s.queueRider(j.call, succeeded, appendRoute(make([]byte, 0, 64), route), reply); queued {
			return false
		}
	}
	if s.fromNode && err == nil && isRelayed(j.kind) {
		if s.gather(nodeLateness.gathering(), j.call, succeeded, appendRoute(make([]byte, 0, 64), route), reply) {
			return false
		}
	}
	return s.reply(j.call, route, reply, err)
}

func (s *session) busy() bool {
	s.calls.Lock()
	defer s.calls.Unlock()
	return len(s.running) > 0
}

func appendRoute(payload []byte, route string) []byte {
	return append(be.AppendUint16(payload, uint16(len(route))), route...)
}

// reply queues a reply, and reports whether the caller must call flush.
func (s *session) reply(call uint32, route string, reply proto.Message, err error) (mustFlush bool) {
	prefix := appendRoute(make([]byte, 0, 64), route)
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
		if cause := api.CauseOf(err); cause != "" {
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
