package agent

import (
	"bytes"
	"os"
	"path/filepath"

	"google.golang.org/protobuf/proto"

	"github.com/tidemark/tidemark/api"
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

// isRepeat reports whether req equals the request that is recorded for a name.
func (l *requestLog) isRepeat(name string, req volumeRequest) bool {
	text, _ := os.ReadFile(filepath.Join(l.dir, name)) // what cannot be read equals nothing
	encoded, sameKind := bytes.CutPrefix(text, kindOf(req))
	recorded := req.ProtoReflect().New().Interface()
	return sameKind && proto.Unmarshal(encoded, recorded) == nil && proto.Equal(withoutLookups(recorded), withoutLookups(req))
}

// withoutLookups leaves out the ID of the volume to fork from a request that has a token. A client looks
// that up for each call, and the volume may have been closed before the caller repeats its token.
func withoutLookups(req proto.Message) proto.Message {
	open, isOpen := req.(*api.OpenVolumeRequest)
	if !isOpen || open.Token == "" {
		return req
	}
	open = proto.CloneOf(open)
	open.ForkOfId = 0
	return open
}

// remove makes sure that no later request is taken for a repeat.
func (l *requestLog) remove(name string) error { return os.Remove(filepath.Join(l.dir, name)) }

func (l *requestLog) forget(name string) {
	_ = l.remove(name) // the next volume of that name replaces it
}

// kindOf returns the first line of a request's record.
func kindOf(req volumeRequest) []byte { return []byte(proto.MessageName(req) + "\n") }
