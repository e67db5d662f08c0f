#!/usr/bin/env bash
# Plays `kestrel`, `waves` and `hover` side by side on real processes, and prints one line for each.
#
#   scripts/bench-stories.sh CHECKOUT [FLAGS OF BENCH...]
#   scripts/bench-stories.sh ../baseline --sites 800 --rate 200 --fill 30s --duration 90s --seed 11
#
# CHECKOUT is any commit, built with `cargo build --release`. Each plays this commit's scenario files, with even counts,
# so that a hover hovers at a low rate too. STORIES names others. Needs jq, and at 800 sites about 5 cores for each story.
set -euo pipefail
[[ $# -gt 0 ]] || { sed -n '2,8s/^# \?//p' "$0" >&2; exit 2; }
root=$(cd "$(dirname "$0")/.." && pwd)
program=$1/target/release/safezone-lab
# Before the lab was a program of its own, `safezone` had the command.
[[ -x $program ]] || program=$1/target/release/safezone
shift
work=$(mktemp -d)
trap 'rm -r "$work"' EXIT

summary='def milli: (. // 0) * 1000 | round / 1000;
    (.alert_delays_ms | sort) as $delays
    | "\($story): \(.seconds | round) s, messages \(.messages_per_site_s | milli)"
    + " (worst 10 s \(.worst_10s_messages_per_site_s | milli)), bytes \(.wire_bytes_per_site_s | round),"
    + " kernel bytes \(.kernel_bytes_per_site_s // 0 | round), alerts \($delays | length)"
    + " (ms: \($delays[:12] | join(" ")); worst \(.alert_delay_worst_ms)),"
    + " cuts \(.cuts_checked), uncertain \(.uncertain | length), broken \(.broken_promises),"
    + " leader cores \(.leader_cores | milli), ack p99 \(.ack_p99_ms // 0 | round) ms"'

play() {
    local story=$1 file=$work/$1.toml
    shift
    cp "$root/scenarios/$story.toml" "$file"
    grep -q '^counting = 0$' "$file" || printf '\n[noise]\ncounting = 0\n' >>"$file"
    local status=0
    "$program" bench "$file" --json "$@" >"$file.out" 2>"$file.err" || status=$?
    tail -n 1 "$file.out" | jq -r --arg story "$story" "$summary"
    [[ $status == 0 ]] || echo "$story failed: $(tail -n 3 "$file.err" | cut -c 1-250)"
    return "$status"
}

players=()
for story in ${STORIES:-kestrel waves hover}; do
    play "$story" "$@" &
    players+=($!)
done
status=0
for player in "${players[@]}"; do
    wait "$player" || status=1
done
exit "$status"
