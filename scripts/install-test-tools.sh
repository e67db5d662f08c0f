#!/usr/bin/env bash
# Installs the programs that the tests run for real, unless they are there already.
# Debian's packages need root or sudo; Python's go into target/venv, and cargo-deny where cargo keeps its programs.
# Debian may start these programs' services. The tests use none of those, but start their own.
set -euo pipefail
cd "$(dirname "$0")/.."
PATH="$PATH:/usr/sbin"

# program:package
tools=(
    etcd:etcd-server
    etcdctl:etcd-client
    prometheus:prometheus
    promtool:prometheus
    prometheus-alertmanager:prometheus-alertmanager
    nginx:nginx
    /usr/sbin/logrotate:logrotate
    syslog-ng:syslog-ng-core
    chromium:chromium
    chromedriver:chromium-driver
    nft:nftables
    ss:iproute2
    strace:strace
    curl:curl
    openssl:openssl
    jq:jq
    bzip2:bzip2
    xz:xz-utils
    zstd:zstd
    useradd:passwd
    dpkg-deb:dpkg
    python3:python3
    npm:npm
)

as_root() {
    if [ "$(id -u)" = 0 ]; then "$@"; else sudo "$@"; fi
}

install_packages() {
    if ! command -v apt-get >/dev/null; then
        echo "The tests need what Debian calls: $*. Install them, and run this again." >&2
        exit 1
    fi
    as_root apt-get update -q
    as_root env DEBIAN_FRONTEND=noninteractive apt-get install -qy --no-install-recommends "$@"
}

missing=()
for tool in "${tools[@]}"; do
    command -v "${tool%%:*}" >/dev/null || missing+=("${tool#*:}")
done
syslog-ng --version 2>/dev/null | grep -w http >/dev/null || missing+=(syslog-ng-mod-http)
python3 -c 'import ensurepip' 2>/dev/null || missing+=(python3-venv)
[ "${#missing[@]}" = 0 ] || install_packages "${missing[@]}"

if ! cmp -s scripts/requirements.txt target/venv/requirements.txt; then
    python3 -m venv target/venv
    target/venv/bin/pip install -q -r scripts/requirements.txt
    cp scripts/requirements.txt target/venv/
fi

if ! cmp -s scripts/lint/package.json target/eslint/installed.json; then
    mkdir -p target/eslint
    cp scripts/lint/package.json target/eslint/
    npm install --silent --no-audit --no-fund --prefix target/eslint
    cp scripts/lint/package.json target/eslint/installed.json
fi

# Without optimisation it builds in about a minute of processor time, and is still fast enough.
cargo deny --version >/dev/null 2>&1 ||
    CARGO_PROFILE_DEV_OPT_LEVEL=0 CARGO_PROFILE_DEV_DEBUG=false cargo install -q --locked --debug cargo-deny@0.22.3
