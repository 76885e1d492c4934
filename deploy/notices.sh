#!/bin/sh
# Prints the licence and notice files of every module in the programs, and where its source is.
set -eu
modules=$(go list -deps -f '{{with .Module}}{{if not .Main}}{{.Path}}@{{.Version}} {{.Dir}}{{end}}{{end}}' ./cmd/...)
echo "$modules" | grep . | sort -u | while read -r module dir; do
	printf '\n==== %s (for its source, run: go mod download %s)\n\n' "$module" "$module"
	find "$dir" -maxdepth 1 -type f \( -iname 'licen[cs]e*' -o -iname 'copying*' -o -iname 'notice*' \) -exec cat {} +
done
