package socket

import "syscall"

// tune avoids BBR, where that is the system's default. To measure the round
// trip, BBR cuts its window to four packets for 200 ms every ten seconds, which
// stalls every call on a busy connection (journal/trunk.md). Reno is always
// allowed, and a connection works whether or not either takes effect.
func tune(fd uintptr) {
	for _, name := range []string{"cubic", "reno"} {
		if syscall.SetsockoptString(int(fd), syscall.IPPROTO_TCP, syscall.TCP_CONGESTION, name) == nil {
			return
		}
	}
}
