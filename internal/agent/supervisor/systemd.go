package supervisor

import (
	"os"
	"strconv"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/tidemark/tidemark/internal/agent/fusedev"
)

// The protocols here are those of sd_notify(3) and sd_listen_fds(3).
const (
	firstPassedFD = 3
	storedName    = "fuse"
)

// storedWithSystemd returns the device that an earlier supervisor gave to systemd,
// or nil if there is none or its mount has ended.
func storedWithSystemd() *os.File {
	if os.Getenv("LISTEN_PID") != strconv.Itoa(os.Getpid()) || os.Getenv("LISTEN_FDNAMES") != storedName {
		return nil
	}
	syscall.CloseOnExec(firstPassedFD)
	device := os.NewFile(firstPassedFD, "/dev/fuse")
	if !fusedev.Connected(device) {
		device.Close()
		return nil
	}
	return device
}

// storeWithSystemd gives systemd a copy of the device, and reports whether the unit has a file
// descriptor store to keep it in. systemd drops the copy by itself when the mount ends.
func storeWithSystemd(device *os.File) bool {
	err := notifySystemd("FDSTORE=1\nFDNAME="+storedName, unix.UnixRights(int(device.Fd())))
	// systemd sets FDSTORE itself from version 254 on. Our unit sets it for older ones.
	places, _ := strconv.Atoi(os.Getenv("FDSTORE"))
	return err == nil && places > 0
}

// NotifyReady tells systemd, if it started the agent, that calls are being served.
func NotifyReady() {
	_ = notifySystemd("READY=1", nil) // there is often no systemd to tell
}

func notifySystemd(message string, rights []byte) error {
	path := os.Getenv("NOTIFY_SOCKET")
	if path == "" {
		return os.ErrNotExist
	}
	socket, err := unix.Socket(unix.AF_UNIX, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(socket)
	return unix.Sendmsg(socket, []byte(message), rights, &unix.SockaddrUnix{Name: path}, 0)
}
