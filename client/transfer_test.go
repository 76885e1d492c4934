package client_test

import (
	"bytes"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
)

func pinned(t *testing.T) (*fake, *client.Hold) {
	f, _, host := start(t)
	hold, err := host.Pin(patient(t), snapshot)
	check(t, err)
	return f, hold
}

func wantContent(t *testing.T, hold *client.Hold) {
	t.Helper()
	got, err := hold.Read(patient(t), 0)
	check(t, err)
	if !bytes.Equal(got, content) {
		t.Fatal("read other bytes than were stored")
	}
}

func TestAPinIsEnoughToReadWithUntilItsURLsExpire(t *testing.T) {
	f, hold := pinned(t)
	var renewals []int
	for i := range 3 {
		if i == 2 {
			f.with(func() { f.signature++ })
		}
		wantContent(t, hold)
		renewals = append(renewals, f.count("GetHold"))
	}
	if f.count("Pin") != 1 || !slices.Equal(renewals, []int{0, 0, 1}) {
		t.Fatalf("there were %d pins, and the count of renewals went %v", f.count("Pin"), renewals)
	}
	wantHolds(t, f, 1, 1)
}

func TestURLsAreRenewedAheadWithoutARead(t *testing.T) {
	f, _, host := start(t)
	f.with(func() { f.renewAfter = 20 * time.Millisecond })
	hold, err := host.Pin(patient(t), snapshot)
	check(t, err)
	f.with(func() { f.signature++ })
	before := f.count("GetHold")
	eventually(t, "a renewal has begun and ended", func() bool { return f.count("GetHold") >= before+2 })
	f.inject(func(r request) bool { return r.node >= 0 && r.refuse(api.Unavailable) })
	wantContent(t, hold)
	if f.count("GET") != 1 {
		t.Fatal("the read tried an expired URL")
	}
}

// The store has moved, so the old URLs get no answer at all, and are not due for renewal for a long time.
func TestAReadFollowsAStoreThatHasMoved(t *testing.T) {
	f, _, host := start(t)
	f.with(func() { f.renewAfter = time.Hour })
	hold, err := host.Pin(patient(t), snapshot)
	check(t, err)
	old := f.store
	moved := f.listen(t, -1, http.HandlerFunc(f.serveStore))
	f.with(func() { f.store = moved })
	old.Close()
	wantContent(t, hold)
	if f.count("GetHold") != 1 {
		t.Fatalf("the URLs were renewed %d times", f.count("GetHold"))
	}
}

func TestRenewingALostHoldMakesNoOther(t *testing.T) {
	f, hold := pinned(t)
	f.with(func() {
		clear(f.holds)
		f.signature++
	})
	_, err := hold.Read(patient(t), 0)
	wantError(t, err, client.ErrReleased)
	wantHolds(t, f, 0, 0)

	// Its owner may pin again on purpose, but not once somebody has ended the hold.
	hold, err = hold.PinAgain(patient(t))
	check(t, err)
	wantContent(t, hold)
	f.releaseAll()
	_, err = hold.PinAgain(patient(t))
	wantError(t, err, client.ErrReleased)
	wantHolds(t, f, 1, 0)
}

func TestOnlyTheShardTellsALossFromAFence(t *testing.T) {
	f, hold := pinned(t)
	f.releaseAll()
	f.with(func() {
		f.shardDown = true
		delete(f.objects, "/stored")
	})
	f.inject(func(r request) bool {
		if f.count("GetHold") == 4 {
			f.with(func() { f.shardDown = false })
		}
		return false
	})
	_, err := hold.Read(patient(t), 0)
	wantError(t, err, client.ErrReleased)
}

func TestReadRefusesWrongBytes(t *testing.T) {
	flipped := bytes.Clone(content)
	flipped[len(flipped)/2] ^= 1
	for name, object := range map[string][]byte{
		"flipped": flipped, "short": content[1:], "long": append(bytes.Clone(content), 0), "empty": {},
	} {
		t.Run(name, func(t *testing.T) {
			f, hold := pinned(t)
			f.with(func() { f.objects["/stored"] = object })
			got, err := hold.Read(patient(t), 0)
			wantError(t, err, client.ErrCorrupt)
			if got != nil {
				t.Fatal("unverified bytes were returned")
			}
		})
	}
}

// The second and third replies also ignore the range that was asked for.
func TestReadResumes(t *testing.T) {
	f, hold := pinned(t)
	f.injectFirst(3, "GET", func(r request) bool {
		r.w.Header().Set("Content-Length", strconv.Itoa(len(content)))
		_, _ = r.w.Write(content[:10_001*f.count("GET")])
		r.w.(http.Flusher).Flush()
		panic(http.ErrAbortHandler)
	})
	wantContent(t, hold)
}

func TestReadTellsALossFromAFence(t *testing.T) {
	f, hold := pinned(t)
	wantContent(t, hold)
	f.with(func() { delete(f.objects, "/stored") })
	_, err := hold.Read(patient(t), 0)
	wantError(t, err, client.ErrMissing)
	f.releaseAll()
	_, err = hold.Read(patient(t), 0)
	wantError(t, err, client.ErrReleased)
}

func TestAFenceIsNeverTakenForSomethingElse(t *testing.T) {
	for name, fault := range map[string]func(*fake, request) bool{
		"just after a URL was renewed": func(f *fake, r request) bool {
			if r.name == "GET" && f.count("GetHold") == 1 {
				f.releaseAll()
				f.with(func() { delete(f.objects, "/stored") })
			}
			return false
		},
		"long ago": func(f *fake, _ request) bool {
			f.with(func() { clear(f.holds) })
			return false
		},
	} {
		t.Run(name, func(t *testing.T) {
			f, hold := pinned(t)
			wantContent(t, hold)
			f.with(func() { f.signature++ })
			f.inject(func(r request) bool { return fault(f, r) })
			_, err := hold.Read(patient(t), 0)
			wantError(t, err, client.ErrReleased)
		})
	}
}

func TestStoreOutageIsRetryableAndShowsNoURL(t *testing.T) {
	f, hold := pinned(t)
	wantContent(t, hold)
	f.inject(func(r request) bool { return r.node < 0 && r.loseReply() })
	_, err := hold.Read(within(t, 100*time.Millisecond), 0)
	wantError(t, err, api.Unavailable)
	if strings.Contains(err.Error(), "signature") {
		t.Fatalf("the error shows a signed URL: %v", err)
	}
}

func TestPublishUploadsFirst(t *testing.T) {
	for name, fault := range map[string]func(*fake, request) bool{
		"lost reply, then 412": func(_ *fake, r request) bool { return r.loseReply() },
		"slow down":            func(_ *fake, r request) bool { r.w.WriteHeader(503); return true },
		"expired":              func(f *fake, _ request) bool { f.with(func() { f.signature = 1 }); return false },
	} {
		t.Run(name, func(t *testing.T) {
			f, _, host := start(t)
			f.injectFirst(2, "PUT", func(r request) bool { return fault(f, r) })
			disk, err := client.Scan("disk", bytes.NewReader(content))
			check(t, err)
			draft, err := host.AddLayers(patient(t), "", client.Bytes("memory", nil), disk)
			check(t, err)
			_, err = draft.Publish(patient(t), "", nil)
			check(t, err)
			f.mu.Lock()
			defer f.mu.Unlock()
			if _, empty := f.objects["/memory"]; !empty || !bytes.Equal(f.objects["/disk"], content) {
				t.Fatal("published before both layers were stored")
			}
		})
	}
}

func TestSourceThatShrankIsNotPublished(t *testing.T) {
	f, _, host := start(t)
	source := client.Bytes("disk", content)
	source.Data = bytes.NewReader(content[:100])
	draft, err := host.AddLayers(patient(t), "", source)
	check(t, err)
	_, err = draft.Publish(patient(t), "", nil)
	wantError(t, err, client.ErrCorrupt)
	if f.count("Publish") > 0 {
		t.Fatal("Publish was sent")
	}
}
