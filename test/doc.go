// Package test has the end-to-end tests. They run the tidemark binary as real
// processes, and talk to it only as a user could. They need bash, curl and jq.
package test
