# A slow keyed rule can have no status for seconds when sites lose power

**Open.** Found by [the outside check](../outside-check-of-the-ledger.md), and not traced.

**How it shows.** In `checks/operations.py NEW_FOLDER --seed 7331 --trial power-losses` at `7758a83e`, three of six sites lost power for 2.5 s. A keyed rule with `for = "24s"` then got 503 from every replica
for 6.9 s, under a lease of 4 s. The other rules were answered. The cores were about 90% busy. No record was lost, and no page was false or early.

**The test** is that run, whose timing varies. CI has none.
