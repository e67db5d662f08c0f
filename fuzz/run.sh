#!/usr/bin/env bash
# Fuzzes the named targets, or all of them, side by side on one core each: fuzz/run.sh [SECONDS [TARGET...]]
# Needs `cargo install --locked cargo-fuzz`. A failing input is saved under fuzz/artifacts.
set -euo pipefail
cd "$(dirname "$0")"
seconds=${1:-600}
targets=${*:2}
targets=${targets:-$(cargo fuzz list --fuzz-dir .)}
samples=../crates/ingest/tests/samples

mkdir -p corpus/{arrow,checkpoint,config,expression,gzip,json,ledger,log,log_format,otlp,wire}
cp $samples/*.arrows corpus/arrow
cp $samples/otlp.* corpus/otlp
cp $samples/records.* corpus/json
cp ../examples/*.toml $samples/rules.toml corpus/config
cp access.log corpus/log_format
gzip -c $samples/records.ndjson >corpus/gzip/records
number=0
while read -r line; do printf '%b' "$line" >corpus/expression/$((++number)); done <expressions.txt
# One input for each conversation whose bytes the tests pin. Random bytes would seldom reach a report's last fields.
python3 - ../crates/protocol/tests/wire/snapshots/*.snap <<'END'
import sys
conversations = [text for path in sys.argv[1:] for text in open(path).read().split("\n# ")[1:]]
for number, text in enumerate(conversations):
    frames = [bytes.fromhex(line) for line in text.splitlines()[1:]]
    with open(f"corpus/wire/{number}", "wb") as seed:
        seed.write(b"".join(len(frame).to_bytes(2, "little") + frame for frame in frames))
END

# Sanitizers need a nightly compiler, and the crates that are fuzzed have no unsafe code for them to watch.
cp ../Cargo.lock .
options=(--fuzz-dir . --sanitizer none --debug-assertions)
for target in $targets; do cargo fuzz build "${options[@]}" "$target"; done

fuzz() {
    local status=0
    cargo fuzz run "${options[@]}" "$1" -- \
        -max_total_time="$seconds" -timeout=10 >"target/$1.log" 2>&1 || status=$?
    echo "$1: $(grep -E '^#[0-9]+.DONE' "target/$1.log" || echo "FAILED, see fuzz/target/$1.log")"
    return $status
}

jobs=()
for target in $targets; do
    fuzz "$target" &
    jobs+=($!)
done
failed=0
for job in "${jobs[@]}"; do wait "$job" || failed=1; done
exit $failed
