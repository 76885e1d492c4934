// Package realvm tests Tidemark with real VMMs under KVM. Its tests need the build tag "large",
// because most machines have neither KVM nor Firecracker. README.md says how to run them.
package realvm
