# Two seeds with tables are UNCERTAIN for too long, and are not traced

**Open.** Of 2,200 fresh seeds of `safezone-lab sim --tables`, two still fail. In each, a key that fires is UNCERTAIN for missing sites for longer than the faults excuse, around failovers.
Neither serves a wrong SAFE or FIRING. It is not known whether the table matters, but shrinking kept it in both.

| Plan | What happens |
|---|---|
| `7000027-tables` | The standby that takes over cannot hear the sites directly. The key was owed FIRING for 0.8 s |
| `7300047-tables` | A long run of failovers among a thousand keys. The checker counts the doubt as wrong in the whole seed, since it outlasts its excuse by a lease |
