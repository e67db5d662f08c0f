#!/usr/bin/env bash
# Installs what the tests need, then checks the format, the links, the dependencies, the lints and the tests.
# Arguments go to the test runner: `./test.sh paused` runs the tests with that word in their name.
set -euo pipefail
cd "$(dirname "$0")"

scripts/install-test-tools.sh
export PATH="$PWD/target/venv/bin:$PATH:/usr/sbin"

cargo fmt --all --check
scripts/lint.sh
scripts/check-links.py
scripts/plant-bugs.py --check
python3 checks/test_verdicts.py
python3 checks/test_judges.py
python3 checks/test_judge_week.py
cargo deny --locked check --hide-inclusion-graph licenses bans sources
cargo clippy --workspace --all-targets --locked -- -D warnings
# The fuzz targets are a workspace of their own, which takes its versions from ours.
cp Cargo.lock fuzz/
RUSTFLAGS="--cfg fuzzing" cargo check --manifest-path fuzz/Cargo.toml --no-default-features --target-dir "${CARGO_TARGET_DIR:-target}/fuzz"
# The test of an upgrade runs the last release.
scripts/build-release.sh b222729a >/dev/null
if command -v cargo-nextest >/dev/null; then
    cargo nextest run --workspace --locked "$@"
    cargo test --workspace --locked --doc
else
    # Tests of real processes hold them to a deadline, so they get the machine to themselves.
    cargo test --workspace --locked "$@" -- --test-threads "$((($(nproc) + 3) / 4))"
fi

# The black-box checks hold real processes to a deadline too, so they run by themselves. A filter on the tests' names skips them.
filters=()
for argument in "$@"; do [[ $argument == -* ]] || filters+=("$argument"); done
if [ "$(uname)" = Linux ] && [ "${#filters[@]}" = 0 ]; then
    binary="${CARGO_TARGET_DIR:-target}/debug/safezone"
    python3 checks/promises.py --short --binary "$binary"
    python3 checks/week.py --seconds 100 --binary "$binary"
fi
