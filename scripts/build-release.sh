#!/usr/bin/env bash
# Prints the path of `safezone` as it was at a commit, which it first builds from the repository's history if need be.
# The build is not optimised, since that would take several times as long, and only the program is kept.
set -euo pipefail
cd "$(dirname "$0")/.."

commit=${1:?usage: build-release.sh COMMIT}
mkdir -p "${CARGO_TARGET_DIR:-target}/releases"
releases=$(cd "${CARGO_TARGET_DIR:-target}/releases" && pwd)
program="$releases/safezone-$commit"

if [ ! -x "$program" ]; then
    if ! git cat-file -e "$commit^{commit}" 2>/dev/null; then
        echo "This checkout lacks the commit $commit. Run 'git fetch --unshallow', or put its build at $program." >&2
        exit 1
    fi
    source=$(mktemp -d "$releases/build.XXXXXX")
    trap 'rm -rf "$source"' EXIT
    git archive "$commit" | tar -x -C "$source"
    CARGO_INCREMENTAL=0 cargo build --quiet --locked --manifest-path "$source/Cargo.toml" --target-dir "$source/target" \
        --package safezone --bin safezone --config 'profile.dev.opt-level=0' --config 'profile.dev.debug=false' \
        --config 'profile.dev.package."*".opt-level=0' >&2
    mv "$source/target/debug/safezone" "$program"
fi
echo "$program"
