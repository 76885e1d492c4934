package meter

import (
	"testing"
	"time"
)

func TestATableOutlastsASilentSourceAndARestart(t *testing.T) {
	began := time.Unix(1000, 0)
	var samples []Sample
	for name, seconds := range map[string][]Totals{
		"steady": {{busy: 0, calls + "Pin": 0}, {busy: 1}, {busy: 2, calls + "Pin": 200}, {busy: 3, calls + "Pin": 300}, {busy: 99}},
		"reborn": {{busy: 50, calls + "Pin": 900}, {busy: 53, calls + "Pin": 1200}, {busy: 0, calls + "Pin": 0}, {busy: 3, calls + "Pin": 300}},
	} {
		for i, totals := range seconds {
			samples = append(samples, Sample{Name: name, Role: "node", At: began.Add(time.Duration(i) * time.Second), Totals: totals})
		}
	}
	table := Summarise(samples, began, began.Add(3*time.Second), 200)
	want := Row{Role: "node", Count: 2, Measure: "cores computing", Median: 1, P90: 3, Most: 3, MostOn: "reborn", PerReference: 20_000}
	if len(table.Rows) != 1 || table.Rows[0] != want || table.Calls["Pin"] != 2 {
		t.Errorf("got %+v", table)
	}
}
