package door

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/api"
)

var (
	pin       = Call{Procedure: api.RepositoryServicePinProcedure}
	retry     = Call{Procedure: api.RepositoryServicePinProcedure, IsRetry: true}
	relayed   = Call{Procedure: api.RepositoryServicePinProcedure, FromNode: true}
	release   = Call{Procedure: api.RepositoryServiceReleaseProcedure}
	heartbeat = Call{Procedure: api.RepositoryServiceHeartbeatProcedure}
)

// withDoor runs a test on one core, for which each goroutine waits as long as given.
func withDoor(t *testing.T, wait time.Duration, test func(*testing.T, *Door)) {
	synctest.Test(t, func(t *testing.T) {
		test(t, &Door{cores: 1, opened: time.Now(), probe: func(due time.Time) time.Duration {
			time.Sleep(time.Until(due) + wait)
			return wait
		}})
		time.Sleep(probeEvery + wait + time.Second) // the last probe ends
	})
}

// keepCrowded offers 1,000 pins every 10 ms, ends them 10 ms later, and returns how many of each round were admitted.
// Those of the last round stay in progress.
func keepCrowded(d *Door, rounds int) (admitted []int) {
	var passes []Pass
	for range rounds {
		time.Sleep(10 * time.Millisecond)
		for _, pass := range passes {
			pass.Leave()
		}
		passes = nil
		for range 1000 {
			if pass, err := d.Enter(pin); err == nil {
				passes = append(passes, pass)
			}
		}
		admitted = append(admitted, len(passes))
	}
	return admitted
}

func TestANodeWithFreeCoresTurnsNobodyAway(t *testing.T) {
	withDoor(t, 0, func(t *testing.T, d *Door) {
		keepCrowded(d, 100)
		if d.TurnedAway() != 0 {
			t.Fatalf("%d calls were turned away", d.TurnedAway())
		}
	})
}

func TestABurstGetsMoreRoomThanALastingCrowd(t *testing.T) {
	for wait, lasting := range map[time.Duration]rank{2 * longestDelay: beginning, 4 * usualDelay: beginning / 4, time.Hour: beginning / mostNarrowing} {
		withDoor(t, wait, func(t *testing.T, d *Door) {
			admitted := keepCrowded(d, 100)
			if admitted[5] != int(finishing) || admitted[99] != int(lasting) {
				t.Fatalf("with a wait of %v, the rounds admitted %v", wait, admitted)
			}
		})
	}
}

func TestWhomACongestedNodeTurnsAway(t *testing.T) {
	withDoor(t, 2*longestDelay, func(t *testing.T, d *Door) {
		keepCrowded(d, 100)
		if _, err := d.Enter(pin); !api.TurnedAway.In(err) {
			t.Errorf("a pin got %v", err)
		}
		if _, err := d.Enter(relayed); api.ReasonOf(err) != api.Overloaded || api.TurnedAway.In(err) {
			t.Errorf("a relayed pin got %v, with the cause %q", err, api.CauseOf(err))
		}
		Pass{d, &d.others, d.period, false}.Leave()
		if _, err := d.Enter(retry); err == nil {
			t.Error("a retry took the last place of new pins")
		}
		if _, err := d.Enter(pin); err != nil {
			t.Errorf("a pin did not get the last place: %v", err)
		}
		for range finishing - beginning {
			if _, err := d.Enter(release); err != nil {
				t.Fatalf("a release got %v", err)
			}
		}
		if _, err := d.Enter(release); api.ReasonOf(err) != api.Overloaded || api.TurnedAway.In(err) {
			t.Errorf("a release too many got %v, with the cause %q", err, api.CauseOf(err))
		}
		if _, err := d.Enter(heartbeat); err != nil {
			t.Errorf("a heartbeat got %v", err)
		}
	})
}

func TestPublishesTakeNoRoomFromPins(t *testing.T) {
	withDoor(t, time.Hour, func(t *testing.T, d *Door) {
		for range 100 {
			time.Sleep(10 * time.Millisecond)
			for range finishing {
				_, _ = d.Enter(Call{Procedure: api.RepositoryServicePublishProcedure})
			}
		}
		if _, err := d.Enter(pin); err != nil || d.TurnedAway() == 0 {
			t.Fatalf("a pin got %v, after %d publishes were turned away", err, d.TurnedAway())
		}
	})
}

func TestCallsThatHangKeepNobodyOut(t *testing.T) {
	withDoor(t, time.Hour, func(t *testing.T, d *Door) {
		keepCrowded(d, 100)
		time.Sleep(2 * period)
		if _, err := d.Enter(retry); err != nil {
			t.Fatal(err)
		}
	})
}

func TestABacklogGetsFewPlacesOnlyOnACongestedNode(t *testing.T) {
	for wait, want := range map[time.Duration]rank{0: retried, 2 * longestDelay: mostRetries} {
		withDoor(t, wait, func(t *testing.T, d *Door) {
			var passes []Pass
			for range 100 {
				time.Sleep(10 * time.Millisecond)
				for _, pass := range passes {
					pass.Leave()
				}
				passes = nil
				for range retried {
					if pass, err := d.Enter(retry); err == nil {
						passes = append(passes, pass)
					}
				}
			}
			if _, err := d.Enter(pin); err != nil || len(passes) != int(want) {
				t.Errorf("with a wait of %v, %d retries were admitted, and a new pin got %v", wait, len(passes), err)
			}
		})
	}
}
