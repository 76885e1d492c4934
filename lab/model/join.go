package model

// In the model "join", a fence races with a new shard that is joining, while a request from the
// crashed holder is still on its way (I9). The model also checks that a new shard does not change
// which shard decides a holder's new root.
type join struct {
	recorded, targeted, replied   bool // the fence on shard 0: recorded, due to be sent to the new shard, acknowledged
	listed, copied, knows, holdOn bool // the new shard: listed, has copied the fences, knows this fence, has a hold
	homes                         [2]bool
}

func joinNext(s join, emit step[join]) {
	n := s
	if !s.recorded {
		n.recorded = true
		n.targeted = s.listed
		emit("recordFence", 0, true, n, "")
	}
	n = s
	if s.targeted {
		n.knows = true
		emit("driveFence", 0, true, n, "")
	}
	n = s
	if s.recorded && (!s.targeted || s.knows || is("replyOnRecord")) {
		n.replied = true
		emit("fenceReply", 0, true, n, "")
	}
	n = s
	if !s.copied && (s.listed || is("copyThenList")) {
		n.copied = true
		n.knows = s.knows || s.recorded
		emit("copyFences", 0, true, n, "")
	}
	n = s
	if s.copied || !is("copyThenList") {
		n.listed = true
		emit("listShard", 0, true, n, "")
	}
	n = s
	if s.listed && s.copied && !s.knows {
		v := ""
		n.holdOn = true
		if s.replied {
			v = "grant after FenceHost replied"
		}
		emit("grant", 0, false, n, v)
	}
	n = s
	if s.knows {
		n.holdOn = false
		emit("releaseBatch", 0, true, n, "")
	}
	home := 0
	v := ""
	if s.listed && is("homeRecomputed") {
		home = 1
	}
	n = s
	n.homes[home] = true
	if n.homes[0] && n.homes[1] {
		v = "executed twice"
	}
	emit("addRoot", home, false, n, v)
}

func joinClean(s join) bool { return s.replied && !s.holdOn }
