# An ordinary week

Every check at 1a9b12ab took any open page for its incident's page, and let the fleet become whole between faults. So none saw that a page which stays open swallows the next incident.
`checks/week.py` never lets the fleet become whole. Its author did not write the incident machine.

## How it judges

- **Against an oracle of the acknowledged records.** Marginal incidents could then be judged too. But with sites missing, the right answer to those depends on a guess, and the judge would repeat the product's.
- **Against what was staged.** Chosen. Each incident is across by a factor of two or more whichever three sites are down, so it owes exactly one page. The judge is a hundred lines.

The cost is that it does not test the guesses. Its total that fires `below` has a limit of 60% of the usual, which three missing sites never reach. The simulator covers those.

Each rule has fields of its own, so six stories run at once, and each one's dark culprit is the others' bystander.

## Results

| Build | Seeds, and seconds | Incidents | Complaints |
|---|---|--:|---|
| 1a9b12ab | 1, for 100 | 16 | 2 missed, at both receivers |
| The first incident machine | 1 and 2, for 150 | 46 | 1 stuck: a healthy site that left just as the value came back held the page after a failover |
| 3cb7a04d | 11 to 15, for 420 | 323 | None, through 753 outages |
