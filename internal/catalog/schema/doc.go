// Package schema says how a shard's catalog is stored. It has the keys (keys.go), the
// encoding (codec.go), the types of all rows, and the means to read and write them: a
// [View] reads, and a [Tx] writes. The rules that decide what to write are in package catalog.
//
// Any code may read through a View. Only the packages under internal/catalog may write
// rows or change the State, as a test in package catalog checks.
package schema
