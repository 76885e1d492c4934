// Package startheap keeps the garbage collector from running while the program's packages are initialised. That took half
// of a short command's processor time, and each VM's start runs one or two.
package startheap

import "runtime"

// The collector's goal is twice the live heap. These pages are never touched, and so take no memory.
var padding = make([]byte, 8<<20)

// Release lets the goal fall back at the next collection. Call it once initialisation is over.
func Release() {
	runtime.KeepAlive(padding)
	padding = nil
}
