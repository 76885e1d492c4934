// Package sdk tests the Go, Python and TypeScript SDKs against real clusters and
// agents. The last two are installed from the packages of `make sdk`.
//
// The tests are written once, in Go. Each SDK has a driver, which turns a command
// into the calls that a user of that SDK would make. Those of Python and TypeScript
// are in testdata. They read commands as lines of JSON, carry them out side by
// side, and write a line for each result.
package sdk
