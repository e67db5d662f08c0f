# The dashboard

## How the page knows that it has lost contact

A page that shows SAFE from a frozen coordinator is the worst thing that it can do, and a frozen coordinator closes
no connection. There were two ways to notice. Only the second was built.

- **The event stream.** Changes come at once. But `EventSource` hides the stream's comments from scripts, so it cannot
  tell silence from calm. A stream outlives its replica's ability to vouch by 2 s. And values and the age of the
  evidence are not events, so the page would poll anyway.
- **Asking every second.** Each answer is vouched for, and is trusted for 2 s from when it was asked for. The cost is
  that a change shows up to 1 s late. People are woken by pages, not by this.

One function, `judge` in `web/rules.js`, turns an answer into statuses, and without contact it has none to give. To
see that the browser tests can fail, four faults were planted, and each was caught: trusting an answer for 4 s (it
took 3.9 s to notice a pause), passing `judge` contact that it did not have, not sorting the rules, and opening the
content security policy.

## Estimates that wrecked the chart

The chart first drew the leader's forecast as it was. The first screenshot, of 40 sites just after a cold start, had
an entropy of 18 bits over 30 origins, one second after an exact 1.37. That spike set the scale, and the real curve lay
flat on the limit.

| Tried | Result |
|---|---|
| Take no estimate within 2 s of a cut | Kept, since the cut is better anyway. I guessed that it would be enough. At 800 sites an estimate of nearly 700 bits came between two cuts 3 s apart |
| Let the sites' trends move the value by no more than its distance from the limit | Dropped. It cannot give 700. But in a surge at 4 of 40 sites, while the value fell from 4.3 to 1.7, the forecast swung between 2 and 6 every few seconds, which is mostly within that bound |
| Add no trend: show the value over each site's newest known sums | Kept. It lags by up to a lease, but it is always a value that the statistic can have |

Clipping in the chart alone would have left the same nonsense in the API and in the list of rules. The forecast that
times cuts is unchanged, and its swings far from the reference have not been looked into.
