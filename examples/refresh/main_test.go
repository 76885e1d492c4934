package main

import (
	"strings"
	"testing"
)

func TestTheInputNeedsATimeAndASeed(t *testing.T) {
	secret := strings.Repeat("s", minSeedBytes)
	now, seed, err := parse(strings.NewReader("1800000000.25 " + secret + "\r\n"))
	if err != nil {
		t.Fatal(err)
	}
	if now.Nano() != 1800000000_250_000_000 || seed != secret {
		t.Errorf("the input was read as %v and %q", now, seed)
	}
	for _, input := range []string{"", secret, "1800000000", "1800000000 short", "-5 " + secret, "1800000000.%N " + secret} {
		_, _, err := parse(strings.NewReader(input))
		if err == nil || strings.Contains(err.Error(), secret) {
			t.Errorf("%q gave %v", input, err)
		}
	}
}
