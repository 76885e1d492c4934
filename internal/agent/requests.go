package agent

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
)

// A requestLog records, for each volume's name, the request that opened the volume. That lets the
// agent tell a retry from a different request for the same name, even after a restart. It needs no
// sync, because no volume can be used after a reboot.
type requestLog struct{ dir string }

func openRequestLog(dir string) (*requestLog, error) {
	return &requestLog{dir: dir}, os.MkdirAll(dir, 0o700)
}

// record must be called before the volume is made.
func (l *requestLog) record(name string, req volumeRequest) error {
	encoded, err := proto.Marshal(req)
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(l.dir, name), append(kindOf(req), encoded...), 0o600)
}

// isRepeat reports whether req repeats the request that is recorded for a name.
func (l *requestLog) isRepeat(name string, req volumeRequest) bool {
	text, _ := os.ReadFile(filepath.Join(l.dir, name)) // what cannot be read equals nothing
	encoded, sameKind := bytes.CutPrefix(text, kindOf(req))
	recorded := req.ProtoReflect().New().Interface().(volumeRequest)
	if !sameKind || proto.Unmarshal(encoded, recorded) != nil {
		return false
	}
	return proto.Equal(essenceOf(recorded), essenceOf(req))
}

// essenceOf leaves out of a request with a token what its caller may work out afresh for a repeat. That is the
// ID of the volume to fork, which may have been closed since, and what differs in a grant that is signed again.
func essenceOf(req volumeRequest) volumeRequest {
	if req.GetToken() == "" {
		return req
	}
	req = proto.CloneOf(req)
	switch req := req.(type) {
	case *api.OpenVolumeRequest:
		req.ForkOfId = 0
		req.Grant = essenceOfGrant(req.Grant)
	case *api.CreateVolumeRequest:
		req.Grant = essenceOfGrant(req.Grant)
	}
	return req
}

// essenceOfGrant returns what a grant allows, without its token and its deadline.
func essenceOfGrant(grant string) string {
	g, err := client.ParseGrant(grant)
	if err != nil {
		return grant
	}
	g.Token = ""
	g.Deadline = time.Time{}
	essence, _ := json.Marshal(g) // it has only plain values
	return string(essence)
}

// remove makes sure that no later request is taken for a repeat.
func (l *requestLog) remove(name string) error { return os.Remove(filepath.Join(l.dir, name)) }

func (l *requestLog) forget(name string) {
	_ = l.remove(name) // the next volume of that name replaces it
}

// kindOf returns the first line of a request's record.
func kindOf(req volumeRequest) []byte { return []byte(proto.MessageName(req) + "\n") }
