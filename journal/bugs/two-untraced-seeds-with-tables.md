# Two seeds with tables were UNCERTAIN for too long

**Fixed.** Of 2,200 fresh seeds of `safezone-lab sim --tables`, two failed. In each, a key that fires was UNCERTAIN for missing sites for longer than the faults excuse, around failovers.

| Plan | What happened |
|---|---|
| `7000027-tables` | It was never traced, since it had stopped failing by `3df884b9`. It passes under 300 timings |
| `7300047-tables` | A takeover fills a narrow line, and sites skip ticks. After two such rounds the leader went on without them, although all had spoken of the next. It now goes on to any tick that is at hand |

The second is still late while its line is full, which is [another bug](state-outgrows-the-line.md).
