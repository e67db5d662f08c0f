# Eight fresh seeds fail, and are not traced

**Open.** `safezone-lab sim --seeds 900000000..900018000`, at `cffdabc` and under the shipped policy, gave three wrong answers and five late ones. None has been shrunk, and no fix has been tried.
Each is a saved plan of that name, marked as a known failure.

| Seed | What it showed |
|---|---|
| 900015282 | **Wrong:** a region is SAFE for 22 s, although one of its sites has lost input in the window |
| 900007130 | **Wrong:** a key's finding undoes another on an older cut |
| 900006034 | **Wrong:** a key that is watched is UNCERTAIN with `too_many_groups` for 4 s |
| 900003299 | UNCERTAIN is 1.7 s late after a site's lease |
| 900008768, 900009335, 900010592 | A key's partial finding is up to 0.3 s late. That may be a cost of [waiting for links that heal](bug-healing-links-page.md) |
| 900017372 | A key fires 0.4 s late, and is UNCERTAIN with `too_many_groups` meanwhile |
