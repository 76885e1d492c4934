package schema

import "testing"

func TestModes(t *testing.T) {
	for name, test := range map[string]struct {
		inDoubt      bool
		events       []Event
		want, stored Mode
	}{
		"a founding":           {false, []Event{HeadWritten}, ModeServing, ModeServing},
		"a crash":              {true, []Event{HeadWritten, StartedCold, HeadWritten}, ModeDoubting, ModeDoubting},
		"a stop in doubt":      {true, []Event{HeadWritten, StopBegun, HeadWritten}, ModeStopping, ModeDoubting},
		"a stop while claimed": {false, []Event{StartedCold, StopBegun}, ModeWithdrawing, ModeClaimed},
		"its final head":       {false, []Event{StartedCold, StopBegun, HeadWritten}, ModeStopping, ModeServing},
		"a copy":               {false, []Event{ForeignHeadRead, StopBegun, EpochEnded, StartedCold, HeadWritten, DoubtEnded}, ModeSuperseded, ModeSuperseded},
	} {
		s := State{Version: FormatVersion}
		if test.inDoubt {
			s.Doubt.From = 1
		}
		for _, e := range test.events {
			s.Undergo(e)
		}
		var next State
		err := next.Decode(Encode(&s))
		if err != nil || s.Mode != test.want || next.Mode != test.stored {
			t.Errorf("after %s the mode is %d, and the next epoch begins in %d: %v", name, s.Mode, next.Mode, err)
		}
	}
}
