package api

import (
	"net/http"
	"strconv"
	"strings"

	"connectrpc.com/connect"
)

// ProtocolHeader has the number of the protocol that the sender of a request speaks.
const ProtocolHeader = "Tidemark-Protocol"

// FromHeader names the node that sent a request. Other clients do not send it.
const FromHeader = "Tidemark-From"

// nodeSuffix follows the number that a node states. Nodes of protocol 3 would accept
// the bare number, and then ignore what they do not know of the call.
const nodeSuffix = "; node"

const (
	// Protocol is the number of the protocol that this build speaks. It rises by one with each release.
	Protocol = 4
	// OldestProtocol is the oldest that nodes and agents serve.
	OldestProtocol = 3
	// OldestNodeProtocol is the oldest that a node may speak to share a cluster with this one.
	OldestNodeProtocol = 4
	// newestProtocol is that of the next release, which runs beside this one while a cluster is upgraded.
	newestProtocol = Protocol + 1
)

// StateProtocol adds this build's protocol to the header of a request.
func StateProtocol(header http.Header) { header.Set(ProtocolHeader, strconv.Itoa(Protocol)) }

// StateNodeProtocol is StateProtocol for a call from one node to another.
func StateNodeProtocol(header http.Header, from string) {
	header.Set(FromHeader, from)
	header.Set(ProtocolHeader, strconv.Itoa(Protocol)+nodeSuffix)
}

// RequireProtocol is the one check of versions, for all that a node or an agent serves. A request that
// states no protocol passes, since it may come from curl or from a generated client.
func RequireProtocol(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		fromNode := req.Header.Get(FromHeader) != ""
		if fromNode {
			StateProtocol(w.Header()) // see IsRefusalByOlderNode
		}
		if err := checkProtocol(req.Header.Get(ProtocolHeader), fromNode); err != nil {
			_ = connect.NewErrorWriter().Write(w, req, err) // the client has gone
			return
		}
		next.ServeHTTP(w, req)
	})
}

// IsRefusalByOlderNode reports whether the reply to a call between nodes is from one that cannot share the cluster.
// That reply says "invalid argument", and must not pass for the answer to a call that is relayed.
func IsRefusalByOlderNode(reply *http.Response) bool {
	return reply.StatusCode == http.StatusBadRequest && reply.Header.Get(ProtocolHeader) == ""
}

func checkProtocol(stated string, fromNode bool) error {
	if stated == "" && !fromNode {
		return nil
	}
	var advice string
	switch number, err := strconv.Atoi(strings.TrimSuffix(stated, nodeSuffix)); {
	case fromNode && number < OldestNodeProtocol:
		// The call may be relayed, and its caller can then try another node.
		return Errorf(Unavailable, "a node of protocol %.20q cannot share a cluster with one of %d; upgrade it", stated, Protocol)
	case err != nil:
		advice = "send a number, or leave the header out"
	case number < OldestProtocol:
		advice = "upgrade the caller"
	case number > newestProtocol:
		advice = "upgrade the nodes and then the agents, one release at a time, or use an older caller"
	default:
		return nil
	}
	return UnsupportedProtocol.Errorf(InvalidArgument, "%s: the caller speaks protocol %.20q, and this program serves %d to %d; %s",
		ProtocolHeader, stated, OldestProtocol, newestProtocol, advice)
}
