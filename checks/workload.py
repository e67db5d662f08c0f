"""The rules, the batches that are sent, and each rule's value from exact integer sums."""

import gzip
import json
from decimal import ROUND_HALF_EVEN, Decimal, localcontext

import options
from options import Rule

ORIGINS = ["east", "west", "images", "anywhere-else"]
STEERED = "origin-concentration"

RULES = {
    STEERED: Rule("entropy(origin)", "below", "1.2"),
    "latency-follows-size": Rule("correlation(latency_ms, size_kib)", "above", "0.6"),
    "latency-spread": Rule("mean(latency_ms^2) / mean(latency_ms)^2", "above", "1.13"),
}
# Rules that are applied mid-run. No other rule has their sums, so sites fill them from their logs.
ADDED = Rule("mean(size_kib)", "above", "100")

# The share of records that come from the east, and whose latency follows their size.
MIXES = {"safe": 0.5, "across": 0.75, "far-safe": 0.0, "far-across": 1.0}
SUMS = 15


def rule_named(name):
    return RULES.get(name, ADDED)


def config(window_s, lease_s, option_rules, added=None):
    text = f'window = "{window_s}s"\nlease = "{lease_s}s"\n'
    if option_rules:
        text += f'time_field = "time"\nmax_age = "{options.MAX_AGE_S}s"\n'
    text += '[fields]\nstatus = { type = "number", required = false }\ncustomer = { type = "string", required = false }\n'
    text += 'latency_ms = { type = "number", required = false }\nsize_kib = { type = "number", required = false }\n'
    text += f'origin = {{ type = "category", values = {json.dumps(ORIGINS[:-1])}, required = false }}\n'
    for name in [*RULES, *([added] if added else [])]:
        rule = rule_named(name)
        text += f'[[rule]]\nname = "{name}"\nvalue = "{rule.value}"\n{rule.side} = {rule.limit}\n'
    return text + "".join(f'[[rule]]\nname = "{name}"\n{rule.toml()}' for name, rule in option_rules.items())


def make_batch(random, mix, count):
    """A body with its headers, and what the record needs to know of it.

    Numbers come in halves, to be rounded, and some fields are absent or unreadable. What is not an object is rejected.
    """
    records = []
    for _ in range(count):
        hot = random.random() < MIXES[mix]
        size = random.randint(20, 380) / 2
        record = {
            "origin": "east" if hot else random.choice(ORIGINS),
            "latency_ms": size if hot else random.randint(120, 280) / 2,
            "size_kib": size if hot else 100 + (size - 100) * 3.5 // 1 / 2,
        }
        if random.random() < 0.05:
            record[random.choice(list(record))] = random.choice([None, ""])
        records.append(record)
    bad = random.choice([0, 0, 0, 2])
    records = [{"origin": "east", "latency_ms": "slow", "size_kib": 100}] * bad + records
    facts = dict(records=len(records), rejected=bad, unreadable=bad, sums=total(map(sums_of, records)))
    return encode(random, ["not a record"] * bad + records), facts


def encode(random, records):
    if random.random() < 0.25:
        body, headers = json.dumps(records).encode(), {"Content-Type": "application/json"}
    else:
        body, headers = "".join(json.dumps(record) + "\n" for record in records).encode(), {"Content-Type": "application/x-ndjson"}
    return (gzip.compress(body), headers | {"Content-Encoding": "gzip"}) if random.random() < 0.25 else (body, headers)


def sums_of(record):
    x, y = rounded(record["latency_ms"]), rounded(record["size_kib"])
    return [
        *(int(record["origin"] == origin) for origin in ORIGINS),
        *([0] * 6 if x is None or y is None else [1, x, y, x * x, y * y, x * y]),
        *([0] * 3 if x is None else [1, x, x * x]),
        *([0] * 2 if y is None else [1, y]),
    ]


def rounded(number):
    return None if number in (None, "", "slow") else int(Decimal(str(number)).to_integral_value(ROUND_HALF_EVEN))


def total(rows):
    return [sum(column) for column in zip([0] * SUMS, *rows)]


def value_of(rule, sums):
    """To 40 digits, or None where it is undefined."""
    with localcontext(prec=40):
        if rule.value.startswith("entropy"):
            counts = [Decimal(count) for count in sums[:4] if count]
            n = sum(counts)
            return sum(count * (n / count).ln() for count in counts) / n / Decimal(2).ln() if n else None
        if rule.value.startswith("correlation"):
            n, x, y, xx, yy, xy = sums[4:10]
            spread = (n * xx - x * x) * (n * yy - y * y)
            return (n * xy - x * y) / Decimal(spread).sqrt() if spread else None
        if rule is ADDED:
            return Decimal(sums[14]) / sums[13] if sums[13] else None
        n, x, xx = sums[10:13]
        return Decimal(n * xx) / (x * x) if x else None


def status_of(rule, value):
    if value is None:
        return "UNCERTAIN"
    across = value > Decimal(rule.limit) if rule.side == "above" else value < Decimal(rule.limit)
    return "FIRING" if across else "SAFE"
