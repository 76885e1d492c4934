# `make help` lists the targets. Each installs what it needs, and after that
# works with no network.

STATICCHECK := honnef.co/go/tools/cmd/staticcheck@v0.8.2
BUF := github.com/bufbuild/buf/cmd/buf@v1.75.0
PROTOC_GEN_GO := google.golang.org/protobuf/cmd/protoc-gen-go@v1.36.12
PROTOC_GEN_CONNECT := connectrpc.com/connect/cmd/protoc-gen-connect-go@v1.21.1
PROTOC_GEN_DOC := github.com/pseudomuto/protoc-gen-doc/cmd/protoc-gen-doc@v1.5.1
MINIO_SERVER := github.com/minio/minio@v0.0.0-20260212201848-7aac2a2c5b7c
RUFF := 0.17.9
NFPM := github.com/goreleaser/nfpm/v2/cmd/nfpm@v2.48.0

# A tool is installed again when its version changes, because that renames its stamp.
stamp = $(foreach tool,$(1),.tools/stamps/$(tool))

.PHONY: bench plots build bench-baselines demo demo-vm torture race-torture hardship renewal test lint model simulate mutants fuzz power-cut seaweedfs large-layer throughput generate system-packages clean help
.PHONY: conformance alerts console release dist/tidemark

build: ## Build bin/tidemark, and bin/tidemark-store for local clusters
	go build -o bin/ ./cmd/...

.PHONY: lab
lab: ## Build bin/tidemark-lab: the product with bench, torture and the [testing] settings
	go build -o bin/tidemark-lab ./lab/tidemark-lab

demo: build ## Start a cluster, run the main job where one can watch it, and clean up
	go run ./examples/demo

demo-vm: build system-packages .tools/vm/disk ## Checkpoint a real VM, fork it, and resume it on a cold host (needs root, /dev/fuse, and Debian on x86-64)
	go run ./examples/vm

.PHONY: demo-rollout test-rollout
demo-rollout: build guest ## Search over forks of a real guest on three agents, from Python (needs what demo-vm needs)
	PYTHONPATH=sdk/python/src examples/rollout/fleet.sh $(PYTHON) -B examples/rollout/rollout.py

test-rollout: build guest sdk ## Run examples/rollout in Python and in TypeScript, and check what it leaves
	go test -count=1 -timeout 20m -run RolloutsRunAsWritten ./test/sdk -vm

.PHONY: test-demo-vm
test-demo-vm: system-packages .tools/vm/disk ## Show that the checks of demo-vm and bench-vm can fail (needs what demo-vm needs)
	go test -tags large -count=1 -v ./examples/vm

.PHONY: bench-vm
bench-vm: build system-packages .tools/vm/disk ## Measure resumes and checkpoints of a real VM (about an hour; needs root, 64 GiB of memory and 60 GiB in TMPDIR); ARGS="-rounds 1 resume" runs a part
	@(for program in restic zstd; do command -v $$program || exit; done) >/dev/null \
		|| { apt-get update && apt-get install -y --no-install-recommends restic zstd; }
	go build -o bin/benchvm ./lab/benchvm
	bin/benchvm $(ARGS)

.PHONY: guest test-tutorial
guest: system-packages .tools/vm/disk ## Install QEMU, and build a small Debian guest in .tools/vm

test-tutorial: guest ## Run every command of docs/tutorial.md, with its VM (needs what demo-vm needs)
	go test -count=1 -v -run WholeTutorial ./test/docs -vm

.PHONY: kvm firecracker firecracker-kvm firecracker-linux bench-firecracker
REAL_VMS := go test -tags large -count=1 -timeout 2h -v ./lab/realvm
ON_FIRECRACKER = $(REAL_VMS) -firecracker $(or $(realpath $(FIRECRACKER)),$(error give FIRECRACKER=PATH, with the jailer beside it))

kvm: guest ## Run the main job under QEMU and KVM, and refresh the forks of a Debian guest (needs what demo-vm needs, and /dev/kvm)
	$(REAL_VMS) -run ^TestQEMU $(ARGS)

firecracker: firecracker-kvm firecracker-linux ## Run the guide and the main job on FIRECRACKER=PATH, with both guests of lab/realvm (needs what kvm needs)

firecracker-kvm: system-packages
	$(ON_FIRECRACKER) -run ^TestFirecracker $(ARGS)

firecracker-linux: system-packages .tools/emulated-host/host.cpio
	$(ON_FIRECRACKER) -parallel $$((1 + $(CORES) / 8)) -run ^TestLinux $(ARGS)

bench-firecracker: system-packages ## Time checkpoints of FIRECRACKER=PATH beside its own diffs (needs root, /dev/kvm and 16 GiB of memory)
	$(ON_FIRECRACKER) -run ^TestTimes $(ARGS)

.tools/emulated-host/host.cpio: $(addprefix lab/realvm/linux/,images.sh guest-init checker.c peer.c) examples/refresh/main.go | system-packages
	@(for program in mke2fs xz zstd; do command -v $$program || exit; done) >/dev/null \
		|| { apt-get update && apt-get install -y --no-install-recommends e2fsprogs xz-utils zstd; }
	lab/realvm/linux/images.sh $(@D)

.tools/vm/disk: $(wildcard lab/guest/image/*) | system-packages
	@command -v mke2fs >/dev/null || { apt-get update && apt-get install -y --no-install-recommends e2fsprogs; }
	lab/guest/image/build.sh $(@D)

# The tests of these packages start a cluster each, as soon as the machine has room for it.
CLUSTERS := ./test ./internal/agent ./internal/agent/volume
# These do too, but one test after another. They take longest, so they start first.
SERIAL := ./test/sdk
# These only compute. The race detector would slow the models and the simulation tenfold, and find one thread to watch.
COMPUTING := ./lab/model/... ./lab/sim/... ./internal/tenancy/retention
HARNESSES := ./lab/audit ./lab/torture
# These take many seconds too.
SLOW := ./internal/engine/raft ./internal/engine/raft/cluster ./internal/engine/postgres ./internal/store ./internal/store/localstore \
	./lab/bench/... ./lab/benchvm ./lab/tidemark-lab ./volume/cache ./client ./examples/... ./test/docs \
	$(addprefix ./internal/,agent/vmm cli hosts local node transport/mux) $(addprefix ./lab/torture/,checker proxy systemclock)
FAST = $(filter-out $(shell go list $(CLUSTERS) $(SERIAL) $(COMPUTING) $(HARNESSES) $(SLOW)),$(shell go list -f '{{if or .TestGoFiles .XTestGoFiles}}{{.ImportPath}}{{end}}' ./...))

.PHONY: quick
quick: ## Run gofmt, the fast unit tests, the scripted races, a short simulation, and the checks of links and imports (under a minute)
	@unformatted=$$(gofmt -l .); test -z "$$unformatted" || { echo "run gofmt -w on:" $$unformatted; exit 1; }
	go build ./...
	go test -short $(FAST) ./test/docs
	go test ./lab/sim -run Schedules -schedules 200
	go test -count=1 ./test -run TestImports

CORES := $(shell nproc 2>/dev/null || echo 1)
# Steps run side by side if there are four cores for each. One that fails does not stop the others.
SIDE_BY_SIDE = --no-print-directory --output-sync=line --keep-going -j$(shell echo $$((($(CORES) + 3) / 4)))
AT_LEISURE := nice -n 19
LONG_TIMEOUT = -timeout $$((45 + 480 / $(CORES)))m

.PHONY: test-long
test test-long: export TIDEMARK_TEST_REPORT := $(CURDIR)/.tools/test-report
test: system-packages ## Run the linters, the unit tests, a short simulation, and the main job and the tutorial on real processes
	@mkdir -p .tools && : > $(TIDEMARK_TEST_REPORT)
	@$(MAKE) $(SIDE_BY_SIDE) lint sdk test-units test-main-job test-baselines
	@sort -u $(TIDEMARK_TEST_REPORT)

test-long: system-packages sdk ## Run all other tests: the models, the simulations, the audit, the torture, and real processes under the race detector
	@mkdir -p .tools && : > $(TIDEMARK_TEST_REPORT)
	@$(MAKE) $(SIDE_BY_SIDE) test-audit test-torture test-serial model test-schedules test-simulations test-retention test-hungry
	@sort -u $(TIDEMARK_TEST_REPORT)

.PHONY: test-units test-main-job test-baselines test-schedules test-simulations test-retention test-serial test-clusters test-slow test-hungry test-torture test-audit
test-units:
	@go test -race -count=1 -timeout 30m $(FAST)
	go test ./lab/sim -run Schedules -schedules 200
	go test -count=1 -run TypeCheck ./lab/mutants

test-main-job: sdk
	go test -count=1 -timeout 30m -run '^Test(ThreeNodes|Sandboxes|Files|DamagedObjects|Imports|UpRecovers.*|HostileIndexesCost.*)$$' ./test
	go test -count=1 -timeout 30m ./test/docs

test-schedules:
	$(AT_LEISURE) go test $(LONG_TIMEOUT) ./lab/sim -run Schedules -schedules 8000

test-simulations:
	$(AT_LEISURE) go test $(LONG_TIMEOUT) -skip Schedules ./lab/sim/... ./internal/engine/raft/cluster

test-retention:
	$(AT_LEISURE) go test -race -count=1 $(LONG_TIMEOUT) ./internal/tenancy/retention

# Tests start the binary, which Go's test cache cannot see; hence -count=1.
RACE = go test -race -count=1 $(LONG_TIMEOUT)
# Each of these needs several cores, to flood a cluster or to outrun its freezes, so they run after the others.
HUNGRY := ^Test(Theft|PublishesThatWaitForTheStoreLeaveRoomForPins|.*WhileLeadersKeepMoving)$$

test-serial:
	$(RACE) $(SERIAL)

test-clusters: test-audit test-torture
	$(RACE) -parallel $$((1 + $(CORES) / 2)) -skip '$(HUNGRY)' $(CLUSTERS)

test-slow: test-audit test-torture
	$(RACE) -p $$((1 + $(CORES) / 32)) -parallel $$((2 + $(CORES) / 8)) $(SLOW)

test-hungry: test-serial test-clusters test-slow
	$(RACE) -parallel $$((1 + $(CORES) / 16)) -run '$(HUNGRY)' $(CLUSTERS)

# These run five clusters, too many for the race detector on two cores.
test-torture:
	go test -count=1 -timeout 30m -parallel 5 ./lab/torture

test-audit:
	go test -count=1 -timeout 30m -run 'Test(Audit|MainJob|Tenants|Trespass|StuckKeys|EveryRule)' ./lab/audit

test-baselines:
	go test -C lab/baselines -count=1 ./...

lint: $(call stamp,$(STATICCHECK)) lint-scripts ## Run gofmt, go vet and staticcheck, and the linters for Python and TypeScript
	@unformatted=$$(gofmt -l .); test -z "$$unformatted" || { echo "run gofmt -w on:" $$unformatted; exit 1; }
	go vet -tags powercut,hardship,seaweedfs,large,browser,ceph,minio ./...
	.tools/staticcheck -tags powercut,hardship,seaweedfs,large,browser,ceph,minio ./...
	cd lab/baselines && go vet ./... && ../../.tools/staticcheck ./...

# Files that are older than these linters are exempt.
scripts = $(filter-out $(file <lab/lint/older-files.txt),$(shell find examples internal lab sdk test \( -name node_modules -o -name dist \) -prune -o -name '*.$(1)' -print))
TYPED_PYTHON = $(filter-out test/% sdk/%,$(call scripts,py))

.PHONY: lint-scripts
lint-scripts: .tools/ruff-$(RUFF) lab/lint/node_modules/.package-lock.json
	.tools/ruff-$(RUFF)/bin/ruff check --no-cache --config lab/lint/ruff.toml $(or $(call scripts,py),lab/lint)
	$(foreach dir,$(sort $(dir $(TYPED_PYTHON))),MYPYPATH=sdk/python/src $(PYTHON) -m mypy --config-file lab/lint/mypy.ini $(filter $(wildcard $(dir)*.py),$(TYPED_PYTHON)) &&) true
	lab/lint/node_modules/.bin/eslint --config lab/lint/eslint.config.mjs $(foreach kind,ts mts js mjs,$(call scripts,$(kind)))

.tools/ruff-$(RUFF): | sdk-tools
	$(PYTHON) -m pip install --quiet --target $@ ruff==$(RUFF)

BASELINES := raft postgres plain
CONTAINERD_LAYERS := 10000 100000 1000000

STANDARD := bin/tidemark-lab bench --layers 20000000 --json
bench: lab ## Run the standard workloads of lab/bench/README.md (about 40 minutes, on a quiet machine)
	$(STANDARD) --rate 4000 --find-capacity
	$(STANDARD) --rate 8000 --duration 10m
	$(STANDARD) --rate 8000 --duration 1m --collector=false
	$(STANDARD) --rate 8000 --duration 1m
	$(STANDARD) deep --rate 4000
	$(STANDARD) stampede --rate 4000
	$(STANDARD) purge --rate 4000 --count 1000000

.PHONY: grid
grid: lab ## Hit a loaded cluster with each fault in turn (9 minutes; most faults need root); ARGS="--rest 120 killed" runs a part
	@(for program in python3 setpriv unshare nsenter mount ip mkfs.ext4 gnuplot; do command -v $$program || exit; done) >/dev/null \
		|| { apt-get update && apt-get install -y --no-install-recommends python3 util-linux mount iproute2 e2fsprogs gnuplot-nox; } \
		|| echo "install Python 3.9 or later, util-linux, iproute2, e2fsprogs and gnuplot; what lacks one of them is not run"
	go build -o bin/probe ./lab/probe
	python3 -B lab/faults/grid.py $(ARGS)

plots: ## Draw journal/runs/results/*.svg from the tables beside them, with gnuplot from Debian
	@command -v gnuplot >/dev/null || { apt-get update && apt-get install -y --no-install-recommends gnuplot-nox; }
	cd journal/runs/results && gnuplot plots.gnuplot

bench-baselines: lab system-packages ## Measure BASELINES (both engines and plain PostgreSQL, five minutes each), and containerd at CONTAINERD_LAYERS
	go build -C lab/baselines -o ../../bin/baselines .
	bin/baselines $(addprefix containerd:,$(CONTAINERD_LAYERS)) $(BASELINES)

model: ## Check the protocol's models exhaustively; V=1 prints the traces, and LARGE=1 adds minutes of larger ones
	nice go test $(if $(V),-v) -timeout 0 ./lab/model/... $(if $(LARGE),-large)

power-cut: ## Cut the power under the local store, a volume and the Raft engine, on loop devices (5 minutes; needs root and e2fsprogs)
	go test -tags powercut -count=1 -timeout 30m -v -run PowerCut ./internal/store/localstore ./internal/agent/volume ./internal/engine/raft

conformance: ## Run the store's conformance suite against each [[store]] of CONFIG=FILE, without the checks that match SKIP
	@test -f "$(CONFIG)" || { echo "give CONFIG=FILE; docs/how-to/stores.md has an example"; exit 2; }
	TIDEMARK_CONFORMANCE_CONFIG=$(abspath $(CONFIG)) go test -count=1 -v -run ConfiguredStores $(if $(SKIP),-skip '//$(SKIP)') ./internal/store

seaweedfs: ## Run the store's conformance suite against SeaweedFS, which takes minutes to build
	cd test/seaweedfs && go build -o ../../.tools/weed github.com/seaweedfs/seaweedfs/weed
	go test -tags seaweedfs -count=1 -v -run SeaweedFS ./internal/store

.PHONY: ceph
ceph: ## Run the store's conformance suite and the main job on Debian's Ceph, with kills of its gateway and a full quota (needs 8 GiB in TMPDIR)
	@(for program in ceph ceph-mon ceph-osd rados radosgw radosgw-admin; do command -v $$program || exit; done) >/dev/null \
		|| { apt-get update && apt-get install -y --no-install-recommends ceph-mon ceph-osd radosgw; }
	@# Ceph 16 ignores the checksum of a PUT. HostCannotOverwrite shows that sealing makes up for it.
	go test -tags ceph -count=1 -timeout 30m -v -run Ceph -skip '//PutChecksBytes' ./test

# MinIO's server is under the AGPL. It is only run, and is no dependency of any module here.
.PHONY: minio
minio: $(if $(MINIO),,$(call stamp,$(MINIO_SERVER))) ## Run the store's conformance suite and the main job on MinIO, with kills; it takes minutes to build, unless you give MINIO=PATH
	go test -tags minio -count=1 -timeout 30m -v -run MinIO ./test -minio $(abspath $(or $(MINIO),.tools/minio))

.PHONY: tenants-pace
tenants-pace: system-packages ## Measure retention on both engines, and usage with 180 shards and 20,000 namespaces
	go test -tags large -count=1 -timeout 30m -v -run 'RetentionPace|ManyTenants' ./test

.PHONY: mirror
mirror: ## Measure a mirror 80 ms away: its lag, its bytes, its first copy and its promotion
	go test -tags large -count=1 -timeout 30m -v -run MeasureAMirror ./test

large-layer: ## Push, restore and squash 6 GiB in under 512 MiB of memory (needs 20 GiB in TMPDIR)
	go test -tags large -count=1 -timeout 30m -v -run SixGiB ./test

.PHONY: bench-agent torture-agent
bench-agent: system-packages ## Measure a volume's disk beside a local file, and the agent's memory with 20 volumes (needs root, and 10 GiB in TMPDIR)
	go test -tags large -count=1 -parallel 1 -timeout 30m -v -run Measure ./internal/agent

torture-agent: ## Compare volumes with byte arrays for ten minutes, while agents and nodes are killed; SEED=n varies it (needs root)
	go test -count=1 -timeout 30m -v -run RandomWork ./internal/agent -duration 10m -seed $(or $(SEED),1)

throughput: ## Measure push and restore beside plain S3 copies (needs 8 GiB in TMPDIR)
	go test -tags large -count=1 -timeout 30m -v -run Throughput ./test

FUZZTIME ?= 30s
fuzz: ## Fuzz each target for FUZZTIME; the tests run only their seeds
	@git grep -o '^func Fuzz[A-Za-z]*' -- '*_test.go' | sed 's|/[^/]*:func||' | while read -r dir name; do \
		go test -run '^$$' -fuzz "^$$name$$" -fuzztime $(FUZZTIME) "./$$dir" || exit 1; done

SCHEDULES := 1000000
simulate: ## Simulate a million schedules, and a quarter as many of each other family; SCHEDULES=n sets how many
	go test -v -timeout 0 ./lab/sim -run Schedules -schedules $(SCHEDULES)
	go test -v -timeout 0 ./lab/sim -skip Schedules -schedules $$(($(SCHEDULES) / 4))

.PHONY: bench-generations volumes
bench-generations: build ## Take 2,500 checkpoints and keep only the newest, on one host and then moving each time (15 minutes)
	go run ./lab/generations
	go run ./lab/generations -moving

volumes: ## Compare volumes with byte arrays through 40 long random runs, with deaths, full disks and kills of nodes
	go test -count=1 -timeout 0 -parallel 4 -v -run ByteArrays ./internal/agent/volume -seeds 40 -moves 10000
	unshare -rm sh -c 'mount -t tmpfs -o size=48m tmpfs /mnt && go test -count=1 -v -run RealDisk ./internal/agent/volume -small-disk /mnt -moves 20000'

.PHONY: faults promises audit fault-tools
FAULTS = lab/promises/all $(or $(SEED),1)

faults: fault-tools ## Run promises, torture and audit side by side; SEED="2 3" varies them, and ARGS=--list lists them (needs root and /dev/fuse)
	$(FAULTS) $(ARGS)

promises: fault-tools ## Break clusters under load, and check the record against docs/evidence/promises.md
	$(FAULTS) --only check $(ARGS)

torture: fault-tools ## Break clusters of every shape in many ways at once, under a heavy load
	$(FAULTS) --only torture $(ARGS)

audit: fault-tools ## Break clusters under users of every kind; see lab/audit/README.md
	$(FAULTS) --only audit $(ARGS)

fault-tools: system-packages
	@(for program in setpriv unshare nsenter mount ip mkfs.ext4; do command -v $$program || exit; done) >/dev/null \
		|| { apt-get update && apt-get install -y --no-install-recommends util-linux mount iproute2 e2fsprogs; }

hardship: race-torture ## Test full disks, overload, pauses and wild callers on real processes, after race-torture (needs root)
	go test -tags hardship -count=1 -parallel 1 -timeout 30m -v -run 'FullDisks|Overload|Pause|Future|SystemClock' ./lab/torture ./lab/torture/systemclock
	go test -tags hardship -count=1 -v -run 'SystemClock|AbandonedReleases|FloodOfBarePins|FullShardOfPublishes|OnOneCore|UncleanUpgrade' ./test
	go test -tags hardship -count=1 -v -run ACopyThatDeposes ./internal/agent
	go test -tags hardship -count=1 -v -run LongOutage ./internal/agent -duration 5m

renewal: ## Grow from three nodes to five and back three times, in storms of faults; back up and restore under churn
	go test -tags hardship -count=1 -timeout 30m -v -run 'RenewalsInStorms|RestoreAfterChurn' ./lab/torture ./test

race-torture: ## Run the short torture tests with the race detector (needs 8 cores)
	go test -race -count=1 -parallel 2 -timeout 30m -v ./lab/torture

console: ## Test the console in headless Chromium; SCREENSHOTS=DIR saves pictures, such as those in docs/images, in a directory that must exist
	@(for program in chromium certutil openssl; do command -v $$program || exit; done) >/dev/null \
		|| { apt-get update && apt-get install -y --no-install-recommends chromium fonts-dejavu-core libnss3-tools openssl; }
	$(if $(SCREENSHOTS),mkdir -p $(SCREENSHOTS))
	go test -tags browser -count=1 -run Console ./test $(if $(SCREENSHOTS),-screenshots $(abspath $(SCREENSHOTS)))

alerts: ## Test the alert rules with promtool, which it installs from Debian
	@command -v promtool >/dev/null || { apt-get update && apt-get install -y --no-install-recommends prometheus; }
	promtool test rules deploy/alerts_test.yml

.PHONY: chart kubernetes kubernetes-programs
ON_KUBERNETES := PATH="$(CURDIR)/.tools/kubernetes/bin:$$PATH" lab/kubernetes/run.sh bin
chart: kubernetes-programs ## Lint the Helm chart, and check it on a real control plane (needs root and micromamba)
	$(ON_KUBERNETES)

kubernetes: kubernetes-programs system-packages .tools/kubernetes-guest ## Run the chart on a kubelet in a guest, and upgrade it under a mapped volume (needs what chart needs, and Debian 12 on x86-64)
	$(ON_KUBERNETES) .tools/kubernetes-guest

kubernetes-programs: build .tools/kubernetes
	@(for program in ip openssl; do command -v $$program || exit; done) >/dev/null \
		|| { apt-get update && apt-get install -y --no-install-recommends iproute2 openssl; }
	go build -o bin/ ./lab/kubernetes

.tools/kubernetes:
	micromamba create -y -q -p $(CURDIR)/$@ -c conda-forge $(addsuffix =1.34,kubernetes-server kubernetes-node kubernetes-client) kubernetes-helm etcd

# These packages are only unpacked. Linux 6.12 lets VMs outlive a kill of the agent.
.tools/kubernetes-guest:
	rm -rf $@.part && mkdir -p $@.part && apt-get update -qq
	cd $@.part && apt-get download -qq -o APT::Sandbox::User=$$(id -un) busybox-static containerd runc containernetworking-plugins \
		$$(apt-cache depends linux-image-6.12-cloud-amd64 | awk '/Depends: linux-image/ { print $$2; exit }')
	for package in $@.part/*.deb; do dpkg-deb -x $$package $@.part && rm $$package || exit; done
	mv $@.part $@

.PHONY: dashboard
dashboard: ## Test the queries of the Grafana dashboard on Debian's Prometheus, as it scrapes a cluster
	@command -v prometheus >/dev/null || { apt-get update && apt-get install -y --no-install-recommends prometheus; }
	go test -tags browser -count=1 -run Dashboard ./test

mutants: ## Plant each known bug, require a test to catch it, and update lab/mutants/README.md
	go test -v -count=1 -timeout 0 -parallel 4 ./lab/mutants -plant

generate: $(call stamp,$(BUF) $(PROTOC_GEN_GO) $(PROTOC_GEN_CONNECT) $(PROTOC_GEN_DOC)) ## Make the Go, Python and TypeScript code of api/*.proto, and docs/reference/calls.md
	cd api && ../.tools/buf generate && ../.tools/buf generate --template buf.doc.yaml
	go run ./sdk/generate

# Debian's Python packages are for this interpreter, which need not be the first on the path.
PYTHON ?= /usr/bin/python3
SDK_SOURCES := LICENSE $(wildcard $(addprefix sdk/python/,README.md pyproject.toml src/tidemark/*.py) $(addprefix sdk/typescript/,README.md *.json src/*.ts))

.PHONY: sdk sdk-tools
sdk: dist/sdk/SHA256SUMS ## Type-check the Python and TypeScript SDKs, and make a wheel and an npm package in dist/sdk

# Both are built from a copy, so that no file of an earlier build gets into a package.
dist/sdk/SHA256SUMS: $(SDK_SOURCES) sdk/typescript/node_modules/.package-lock.json | sdk-tools
	rm -rf $(@D) .tools/sdk && mkdir -p $(@D) .tools/sdk
	cp -R sdk/python sdk/typescript .tools/sdk && cp LICENSE .tools/sdk/python && cp LICENSE .tools/sdk/typescript
	cd .tools/sdk/python && $(PYTHON) -m mypy --strict src && $(PYTHON) -m build --wheel --no-isolation --outdir $(CURDIR)/$(@D) >/dev/null
	cd .tools/sdk/typescript && rm -rf dist && npm pack --loglevel warn --pack-destination $(CURDIR)/$(@D)
	cd $(@D) && sha256sum *.whl *.tgz > SHA256SUMS

%/node_modules/.package-lock.json: %/package-lock.json | sdk-tools
	cd $* && npm ci --no-audit --no-fund

sdk-tools:
	@$(PYTHON) -c 'import setuptools, build, mypy, pip, wheel' 2>/dev/null \
		|| { apt-get update && apt-get install -y --no-install-recommends python3-build python3-mypy python3-pip python3-setuptools python3-wheel; }
	@command -v npm >/dev/null || { apt-get update && apt-get install -y --no-install-recommends nodejs npm; }

VERSION := $(shell sed -n 's/^const Release = "\(.*\)"/\1/p' internal/base/version/version.go)
GOARCH ?= $(shell go env GOARCH)

# Without cgo, the cache of rows would be on Go's heap, which lengthens the p99 (journal/cache-without-cgo.md).
dist/tidemark:
	rm -rf dist
	CGO_ENABLED=1 go build -trimpath -o dist/ ./cmd/...

release: dist/tidemark $(call stamp,$(NFPM)) ## Make an archive, a .deb and an .rpm in dist/, for this machine's architecture, and the SDKs' packages
	for shell in bash zsh fish; do dist/tidemark completion $$shell > dist/completion.$$shell || exit; done
	deploy/notices.sh > dist/NOTICES
	for kind in deb rpm; do VERSION=$(VERSION) GOARCH=$(GOARCH) .tools/nfpm package -f deploy/nfpm.yaml -p $$kind -t dist || exit; done
	tar czf dist/tidemark_$(VERSION)_linux_$(GOARCH).tar.gz LICENSE -C dist tidemark tidemark-store NOTICES -C ../deploy node.toml tidemark.service agent.env tidemark-agent.service alerts.yml prometheus.yml grafana.json
	cd dist && sha256sum *.deb *.rpm *.tar.gz > SHA256SUMS
	$(MAKE) sdk

.tools/stamps/%:
	GOBIN="$(CURDIR)/.tools" go install $*
	@rm -f $(firstword $(subst @, ,$@))@*
	@mkdir -p $(@D) && touch $@

# The race detector needs a C compiler. Some tests use curl, jq, Python, fio or QEMU as the client,
# and some start PostgreSQL servers, whose programs Debian keeps off the path.
system-packages:
	@(for dir in /usr/lib/postgresql/*/bin; do PATH="$$PATH:$$dir"; done; \
		for program in "$$(go env CC)" initdb curl jq python3 fio e2fsck qemu-img qemu-io qemu-system-x86_64; do command -v $$program || exit; done) >/dev/null \
		|| { apt-get update && apt-get install -y --no-install-recommends gcc libc6-dev curl jq python3 fio e2fsprogs qemu-utils qemu-system-x86 postgresql; } \
		|| { echo "install a C compiler, curl, jq, Python 3, fio, e2fsprogs, QEMU and PostgreSQL, then run make again"; exit 1; }

clean: ## Remove what make built and installed
	rm -rf bin dist .tools sdk/typescript/node_modules

help: ## List the targets
	@sed -n 's/^\([a-z-]*\):.*## \(.*\)/\1\t\2/p' $(MAKEFILE_LIST) | expand -t 14
