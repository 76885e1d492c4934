// Package audit checks Tidemark's promises from outside, and shares no code
// with torture.
//
// Users work while processes fail, and write down what they sent and got. The
// rules then read that record. The SDK and the CLI are used only where they
// make the promise; all else is plain JSON over HTTP. See README.md.
package audit
