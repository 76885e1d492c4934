package api

import (
	"time"

	"google.golang.org/protobuf/proto"
)

// RefusedMeanwhile returns the error of a deletion that may be a late try of a call that was refused. It is not final.
func RefusedMeanwhile() error {
	return Errorf(Unavailable, "a deletion of this snapshot was refused while this one was on its way; ask again if it should still go")
}

// DeleteCiting sends a deletion, and sends it again for as long as the reply asks it to cite a refusal. A try
// that is lost on the way therefore cannot take effect once the call is refused.
//
// beganWithin reports whether the call began less than some time ago. Only a relay needs it, because it cannot know
// whether its caller has been refused elsewhere. The caller itself gives nil.
func DeleteCiting(req *DeleteSnapshotRequest, beganWithin func(time.Duration) bool,
	send func(*DeleteSnapshotRequest) (*DeleteSnapshotResponse, error),
) (*DeleteSnapshotResponse, error) {
	if req.AfterRefusal != nil { // The sender does this itself.
		return send(req)
	}
	// A slow reply makes a call look older than it is, so a relay asks a few times.
	const mostTries = 8
	var cited uint64
	for range mostTries {
		citing := proto.CloneOf(req)
		citing.AfterRefusal = new(cited)
		reply, err := send(citing)
		refusal := reply.GetUncitedRefusal()
		if refusal == nil {
			return reply, err
		}
		if beganWithin == nil || beganWithin(time.Duration(refusal.AgeMs)*time.Millisecond) {
			cited = refusal.Serial
		}
	}
	return nil, RefusedMeanwhile()
}
