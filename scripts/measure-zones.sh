#!/usr/bin/env bash
# What each zone costs, in messages per site per second. journal/ holds the results.
#
#   scripts/measure-zones.sh expression   correlation as a built-in and as a plain expression
#   scripts/measure-zones.sh built-ins    every built-in on the calm scenario, above and below
#   scripts/measure-zones.sh totals       counts, and rules with two windows
#
# LAB, SITES and SEED change the defaults. Further arguments go to `safezone-lab backtest`.
set -euo pipefail

lab=${LAB:-target/release/safezone-lab}
fleet=(--sites "${SITES:-800}" --seed "${SEED:-1}")
what=${1:?say what to measure: expression, built-ins or totals}
shift
extra=("$@")
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT

backtest() {
    local label=$1
    shift
    "$lab" backtest "${fleet[@]}" "${extra[@]}" --json "$@" | python3 -c '
import json, sys
run = json.load(sys.stdin)
cost = run["messages"] / run["sites"] / run["seconds"]
print("%-45s %.3f  changes %d  broken promises %d"
      % (sys.argv[1], cost, len(run["changes"]) - 1, len(run["broken_promises"])))' "$label"
}

expression() {
    local x=latency_ms y=size_kib
    local formula="(mean($x * $y) - mean($x) * mean($y))"
    formula+=" / sqrt((mean($x^2) - mean($x)^2) * (mean($y^2) - mean($y)^2))"
    for scenario in {calm,drain,slow,surge}-correlation; do
        "$lab" scenario "$scenario" "${fleet[@]}" --config >"$work/built-in.toml"
        sed "s|correlation($x, $y)|$formula|" "$work/built-in.toml" >"$work/expression.toml"
        for form in built-in expression; do
            backtest "$scenario, $form" --scenario "$scenario" --config "$work/$form.toml"
        done
    done
}

# Counts, and rules with two windows. Each limit is 5% beyond the worst value of a rule with one window.
totals() {
    local burn='min(mean(x > 50), mean(x > 50)[1m])'
    for scenario in calm drain surge; do
        echo 'rules = "rules.toml"' | cat - "scenarios/$scenario.toml" >"$work/$scenario.toml"
        # The power of 1 stops the limit from moving inward, and so shows what that is worth.
        for rule in 'above mean(x > 50)' 'above rate(x > 50)' 'below rate(x >= 0)' "above $burn" "above $burn^1" \
            'below (rate(x >= 0) / rate(x >= 0) offset 8m)[2m]'; do
            printf '[fields]\nx = { type = "number" }\n[[rule]]\nname = "measured"\nvalue = "%s"\n%s = 0.5\n' \
                "${rule#* }" "${rule%% *}" >"$work/rules.toml"
            # Bad traffic cannot lower a rate, so a surge has no story for those rules.
            [[ $scenario == surge && $rule == below* ]] || backtest "$scenario, $rule" --scenario "$work/$scenario.toml"
        done
    done
}

built_ins() {
    echo 'rules = "rules.toml"' | cat - scenarios/calm.toml >"$work/calm.toml"
    for value in 'mean(x)' 'ratio(x, y)' 'variance(x)' 'stddev(x)' 'covariance(x, y)' 'correlation(x, y)' \
        'slope(y, x)' 'cosine(x, y)' 'entropy(c)' 'herfindahl(c)' 'kl_divergence(c, {a: 1, b: 1, c: 1, other: 5})' \
        'quantile(x, 0.9, [10, 30, 100, 300, 1000, 3000, 10000])'; do
        for side in above below; do
            # The scenario moves the limit to 5% beyond the worst value.
            cat >"$work/rules.toml" <<RULES
[fields]
x = { type = "number" }
y = { type = "number" }
c = { type = "category", values = ["a", "b", "c"] }

[[rule]]
name = "measured"
value = "$value"
$side = 0.5
RULES
            backtest "${value%%(*}, $side" --scenario "$work/calm.toml" || true
        done
    done
}

"${what//-/_}"
