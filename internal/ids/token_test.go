package ids

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestTokensFollowAClockThatIsPutBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(200 * 365 * 24 * time.Hour)
		NewToken()
	})
	synctest.Test(t, func(t *testing.T) {
		token, err := ParseToken(NewToken().String())
		if err != nil || token.UnixMilli() != time.Now().UnixMilli() || token == NewToken() {
			t.Errorf("at %v, the token %v is from %v (%v)", time.Now(), token, time.UnixMilli(token.UnixMilli()), err)
		}
	})
}
