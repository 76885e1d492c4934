package agent_test

import "testing"

// The bucket works until the nodes die, so the cut meets checkpoints and heads at any step.
func TestAFleetOutlastsPowerCutsAtFullSpeed(t *testing.T) {
	f := startReplicatedFleet(t)
	for dead, name := range []string{"AllReturn", "OneStaysDead"} {
		f.survive(name, func(t *trial) {
			t.hurried.Store(true)
			t.startVMs()
			t.awaitRounds()
			t.killNodes()
			t.hurried.Store(false)
			t.start(t.cluster.Nodes()[dead:]...)
		})
	}
	f.finish()
}
