package socket

import "syscall"

const (
	tcpRTOMinMicros = 45 // TCP_RTO_MIN_US, since Linux 6.15
	minRTOMicros    = 20_000
)

// tune shortens the wait before TCP sends a lost packet again, which is at least
// 200 ms by default, and which every call on the connection shares.
//
// It also avoids BBR, where that is the system's default. To measure the round
// trip, BBR cuts its window to four packets for 200 ms every ten seconds, which
// stalls every call on a busy connection (journal/trunk.md). Reno is always
// allowed, and a connection works whether or not any of this takes effect.
func tune(fd uintptr) {
	_ = syscall.SetsockoptInt(int(fd), syscall.IPPROTO_TCP, tcpRTOMinMicros, minRTOMicros)
	for _, name := range []string{"cubic", "reno"} {
		err := syscall.SetsockoptString(int(fd), syscall.IPPROTO_TCP, syscall.TCP_CONGESTION, name)
		if err == nil {
			return
		}
	}
}
