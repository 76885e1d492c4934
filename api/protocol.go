package api

import (
	"net/http"
	"strconv"

	"connectrpc.com/connect"
)

// ProtocolHeader has the number of the protocol that the sender of a request speaks.
const ProtocolHeader = "Tidemark-Protocol"

const (
	// Protocol is the number of the protocol that this build speaks. It rises by one with each release.
	// Protocol 1 is that of the first release, which sends no number.
	Protocol = 4
	// OldestProtocol is the oldest that nodes and agents serve.
	OldestProtocol = 1
	// newestProtocol is that of the next release, which runs beside this one while a cluster is upgraded.
	newestProtocol = Protocol + 1
)

// StateProtocol adds this build's protocol to the header of a request.
func StateProtocol(header http.Header) { header.Set(ProtocolHeader, strconv.Itoa(Protocol)) }

// RequireProtocol is the one check of versions, for all that a node or an agent serves. A request that
// states no protocol passes, since it may come from curl or from a generated client.
func RequireProtocol(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		if err := checkProtocol(req.Header.Get(ProtocolHeader)); err != nil {
			_ = connect.NewErrorWriter().Write(w, req, err) // the client has gone
			return
		}
		next.ServeHTTP(w, req)
	})
}

func checkProtocol(stated string) error {
	if stated == "" {
		return nil
	}
	var advice string
	switch number, err := strconv.Atoi(stated); {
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
