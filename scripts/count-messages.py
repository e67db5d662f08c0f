#!/usr/bin/env python3
"""Counts messages by cause: count-messages.py SITES FROM_S TO_S TRACE... Small times count from the trace's start."""
import collections, sys

sites, begin, end = int(sys.argv[1]), float(sys.argv[2]) * 1e3, float(sys.argv[3]) * 1e3
rows = [line.split() for name in sys.argv[4:] for line in open(name, errors="replace") if line.startswith("T ")]
rows = sorted((row for row in rows if len(row) > 3 and row[1].isdigit() and row[1] != "0"), key=lambda row: int(row[1]))
if begin < 1e9:
    begin, end = begin + int(rows[0][1]), end + int(rows[0][1])
tables = collections.defaultdict(collections.Counter)
step, posts, seen, beat = {}, collections.defaultdict(list), set(), {}
lags, closes = collections.defaultdict(list), collections.defaultdict(list)
for _, at, kind, who, *rest in rows:
    counts = begin <= int(at) < end
    table = tables[kind] if counts else collections.Counter()
    if kind == "step":
        step[who] = rest[0]
        table[f"{who[0]}.{rest[0]}"] += sites
    elif kind == "post":
        place = rest[1].rsplit("/", 1)[1].rsplit(":", 1)[0].replace(".rs", "")
        is_step = place.startswith("unsent")
        posts[who].append((rest[2], rest[0][0] + "." + (step.get(rest[0], "?") if is_step else place)))
    elif kind == "order":
        table[rest[0][0] + ":" + min(posts.pop(who, [("", "plain")]))[1]] += 1
    elif kind == "probe":
        waits = sorted({it.split("=")[0] for it in rest[3:] if int(it.split("=")[1]) >= 200})
        table[f"{rest[0]}/{(waits or ['-'])[0]}/{rest[1]}"] += 1
    elif kind == "out":
        table[rest[0]] += 1
    elif kind == "in":
        what = rest[0]
        if rest[1] != "0" and (who, rest[1]) in seen:
            what = "copy"
        elif what in ("report", "news") and beat.get(who, 0) < int(rest[2]) // 10:
            beat[who] = int(rest[2]) // 10
            what = "beat" if what == "report" else what
            lags["slow" if beat[who] % 9 == 0 else "quick"] += [int(at) - beat[who] * 1000 - 100] * counts
        seen.add((who, rest[1]))
        table[what] += 1
    elif kind == "close" and counts and rest[1] == "true":
        closes[who.split(":")[0]].append(int(at) - int(rest[0]) * 100 - 100)
scale = sites * (end - begin) / 1e3
print(f"ALL {(tables['in'].total() + tables['out'].total()) / scale:.3f}")
for kind in ("in", "out", "order", "probe", "step"):
    print(kind.upper(), *(f"{name}={n / scale:.3f}" for name, n in tables[kind].most_common(12) if n / scale >= 0.001))
for title, group in (("lag", lags), ("close", closes)):
    for name, each in group.items():
        each.sort()
        print(title, name, *(each[int(part * (len(each) - 1))] for part in (0.1, 0.5, 0.9, 0.99, 1) if each), end="; ")
print()
