# Two fresh seeds fail, and are not traced

**Open.** `safezone-lab sim --seeds 900000000..900018000`, at `cffdabc` and under the shipped policy, gave three wrong answers and five late ones. These are left.
Each is a saved plan of that name, marked as a known failure.

| Seed | What it showed |
|---|---|
| 900003299 | UNCERTAIN is 1.7 s late after a site's lease |
| 900017372 | A key fires 0.4 s late, and is UNCERTAIN with `too_many_groups` meanwhile |
