package wire

import (
	"reflect"
	"testing"
	"testing/synctest"
	"time"

	pb "github.com/lni/dragonboat/v4/raftpb"
)

type recorder chan pb.Message

func (recorder) Close() {}

func (r recorder) SendMessageBatch(batch pb.MessageBatch) error {
	r <- batch.Requests[0]
	return nil
}

func TestAStandInSpeaksOnlyForAWhileAndPromisesNothing(t *testing.T) {
	entries := pb.Message{Type: pb.Replicate, From: 1, To: 2, Term: 7, LogIndex: 9, Commit: 9, Entries: []pb.Entry{{}}}
	answer := pb.Message{Type: pb.ReplicateResp, From: 2, To: 1, Term: 7, LogIndex: 10}
	for name, test := range map[string]struct {
		last         pb.Message
		leader, term uint64
		want         *pb.Message
	}{
		"a leader":                     {entries, 1, 7, &pb.Message{Type: pb.Heartbeat, From: 1, To: 2, Term: 7}},
		"a follower":                   {answer, 1, 7, &pb.Message{Type: pb.ReplicateResp, From: 2, To: 1, Term: 7}},
		"a leader that stepped down":   {entries, 0, 7, nil},
		"a leader of a later term":     {entries, 1, 8, nil},
		"a follower that lost its own": {answer, 0, 7, nil},
	} {
		synctest.Test(t, func(t *testing.T) {
			sent := make(recorder, 1000)
			s := newStandIn(t.Context(), sent, func() (uint64, uint64) { return test.leader, test.term })
			defer s.Close()
			_ = s.SendMessageBatch(pb.MessageBatch{Requests: []pb.Message{test.last}})
			<-sent
			time.Sleep(standInFor)
			signs := len(sent)
			time.Sleep(time.Minute)
			if len(sent) != signs || (signs > 0) != (test.want != nil) {
				t.Fatalf("%s gave %d signs of life in time, and %d in all", name, signs, len(sent))
			}
			pulses := 0
			for range signs {
				got := <-sent
				if got.Type == Pulse {
					got.Type = pb.Heartbeat // it must be as empty, and come only from a leader
					pulses++
				}
				if !reflect.DeepEqual(&got, test.want) {
					t.Errorf("%s sent %+v", name, got)
				}
			}
			if signs > 0 && pulses == signs {
				t.Errorf("%s sent only pulses, which Raft does not hear", name)
			}
		})
	}
}
