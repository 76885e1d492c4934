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

func TestATokenNamesItsShardAndIsNeverALinks(t *testing.T) {
	plain := NewToken()
	if _, named := ShardOfToken(plain.String()); named {
		t.Errorf("%v names a shard", plain)
	}
	for _, shard := range []Shard{0, 7, MaxShards - 1} {
		text := plain.For(shard).String()
		token, err := ParseToken(text)
		if got, named := ShardOfToken(text); err != nil || !named || got != shard || token.UnixMilli() != plain.UnixMilli() {
			t.Errorf("%s is for shard %d, and names %d (%v)", text, shard, got, err)
		}
		if _, err := ParseLinkToken(text); err == nil {
			t.Errorf("%s passes for a link's", text)
		}
		link := LinkTokenAt(plain.UnixMilli(), shard, 1<<60).String()
		if _, named := ShardOfToken(link); named {
			t.Errorf("%s passes for a caller's", link)
		}
	}
}
