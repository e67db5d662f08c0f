#!/usr/bin/env bash
# Installs what the tests need, then checks the format, the links, the dependencies, the lints and the tests.
# Arguments go to the test runner: `./test.sh paused` runs the tests with that word in their name.
# It stops after the first phase in which a step fails, unless it is given --no-fail-fast.
set -euo pipefail
cd "$(dirname "$0")"

arguments=("$@")
target=${CARGO_TARGET_DIR:-target}
cores=$(nproc)
export PATH="$PWD/target/venv/bin:$PATH:/usr/sbin"
# Daemons are held to real deadlines, so they are optimised. The dev profile keeps their assertions and overflow checks.
export CARGO_PROFILE_DEV_OPT_LEVEL=2 CARGO_PROFILE_DEV_DEBUG=false CARGO_INCREMENTAL=0
# Property tests draw the same cases in every run. Without this variable, as under plain `cargo test`, they draw fresh ones.
export PROPTEST_RNG_SEED=${PROPTEST_RNG_SEED:-1}

# The tests of these crates have no deadline on the real clock.
simulated='package(/^safezone-(backtest|checker|lab|protocol|query|rules|simnet|store|zones)$/)'
# This one plays hundreds of plans, and needs a thread on every core.
plans='test(saved_plans_break_no_promise)'

logs=$(mktemp -d)
steps=$logs/steps
: >"$steps"
trap 'echo; cat "$steps"; printf "%6d s  in all\n" "$SECONDS"; rm -r "$logs"' EXIT

# Runs one of the functions below until its first failure, and notes how it went.
step() {
    local began=$SECONDS outcome=ok
    echo "== $1"
    set +e
    (set -e && "$1")
    # shellcheck disable=SC2181 # Bash ignores `set -e` in a command whose status is tested.
    [ $? = 0 ] || outcome=FAILED
    set -e
    printf '%6d s  %-6s  %s\n' "$((SECONDS - began))" "$outcome" "$1" | tee -a "$steps"
}

# Runs steps side by side. Their output is printed as each ends, so that it is not mixed.
together() {
    local name
    trap 'kill 0' INT # What runs in the background ignores Ctrl-C.
    for name in "$@"; do (step "$name" >"$logs/$name" 2>&1; cat "$logs/$name") & done
    wait
    trap - INT
}

has_failed() { grep -q FAILED "$steps"; }
end_phase() { if has_failed && [[ " ${arguments[*]} " != *" --no-fail-fast "* ]]; then exit 1; fi; }

tools_and_scripts() {
    scripts/install-test-tools.sh
    cargo fmt --all --check
    scripts/lint.sh
    scripts/check-links.py
    scripts/plant-bugs.py --check
    python3 checks/test_verdicts.py
    python3 checks/test_judges.py
    python3 checks/test_judge_week.py
    cargo deny --locked check --hide-inclusion-graph licenses bans sources
}

clippy() {
    # Each release of Rust brings new lints. They bind once `rust-version` names that release, and until then they only warn.
    local level=(--cap-lints warn)
    [[ $(rustc --version) != "rustc $(sed -n 's/^rust-version = "\(.*\)"/\1/p' Cargo.toml)."* ]] || level=(-D warnings)
    cargo clippy --quiet --workspace --all-targets --locked --target-dir "$target/clippy" -- "${level[@]}"
}

fuzz_targets() {
    # They are a workspace of their own, which takes its versions from ours.
    cp Cargo.lock fuzz/
    CARGO_PROFILE_DEV_OPT_LEVEL=0 RUSTFLAGS="--cfg fuzzing" \
        cargo check --quiet --manifest-path fuzz/Cargo.toml --no-default-features --target-dir "$target/fuzz"
}

# The test of an upgrade runs it.
last_release() { scripts/build-release.sh a8ed07c0; }
build() { cargo test --quiet --workspace --locked --no-run; }

run_tests() { cargo nextest run --workspace --locked --no-tests warn --filterset "$1" "${arguments[@]}"; }
# .config/nextest.toml counts these threads.
simulated_tests() { RAYON_NUM_THREADS=4 run_tests "$simulated and not $plans"; }
saved_plans() { run_tests "$simulated and $plans"; }
real_clock_tests() { run_tests "not $simulated"; }
documentation_tests() { cargo test --quiet --workspace --locked --doc; }
# Cargo's own runner takes one program of tests at a time, and counts no threads.
all_tests() { cargo test --workspace --locked "${arguments[@]}" -- --test-threads "$(((cores + 3) / 4))"; }

promises() { python3 checks/promises.py --short --binary "$target/debug/safezone"; }
week() { python3 checks/week.py --seconds 100 --binary "$target/debug/safezone"; }

together build last_release clippy fuzz_targets tools_and_scripts
end_phase

# Whatever has a deadline on the real clock runs with no build and no simulation beside it.
if command -v cargo-nextest >/dev/null; then
    together saved_plans simulated_tests
    step documentation_tests
    end_phase
    step real_clock_tests
else
    step all_tests
fi
end_phase

# A filter on the tests' names skips the black-box checks.
filters=()
for argument in "$@"; do [[ $argument == -* ]] || filters+=("$argument"); done
if [ "$(uname)" = Linux ] && [ "${#filters[@]}" = 0 ]; then
    if ((cores >= 8)); then together promises week; else step promises; step week; fi
fi
! has_failed
