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

## A missing site without a wall of amber

With 800 sites at 99.9% uptime each, some site is away 55% of the time, and then every rule that needs it is UNCERTAIN. The page showed
them all alike, in amber, so a rule that was far across its limit on the other 799 sites looked like the rest.

| Option | Judgement |
|---|---|
| Keep the API's three words, and only sort and tint the rows | Not built. The word UNCERTAIN would still be on every row for half of each day, and people stop reading it |
| Show the partial finding as SAFE or FIRING | Not built. It would claim what is not proved, and disagree with the API and the pages |
| Two words of the page's own: ACROSS in red and CALM in grey, with the site named once | Kept. Neither is green, and the notice above them says that the status is UNCERTAIN |

CALM needs a bound, since a partial finding over 5 sites of 800 is no comfort. The list of rules did not say how many sites a rule has, so
it gained `site_count`. The bound is one site or a tenth of them. That is a judgement, and not a measurement. A rule that is grouped by site
labels gets only the one site, because a tenth of the fleet may be the whole of a region.

## A thousand groups

The list is asked for every second. With 1,000 groups firing, all of it is 315 kB, and its first 25 rows are 7.9 kB. So the page asks for
25, and has the coordinator do the searching.

- **By name, not by value.** A group's value is known only at its change, when it has just crossed. Seven customers that went on to
  fail about 15% of their requests were listed at 5.1 to 5.5%. Sorting by that would only look like sorting by harm. A live value for
  each firing group would need the leader to publish it, and is not built.
- **A calm key cannot be listed,** since not hearing of it is the saving. It is looked up by its whole name, and a misspelt name is SAFE too.
  The page says so beside the answer.
- **Escaping markup is not enough.** Preact and the content security policy see to that. But a key with U+202E in it turns the text
  after it around, and one with a zero-width space passes for another customer, so such characters are spelled out.

## 800 sites in a browser test

The tests must pass on two cores, where 800 processes will not run. Canned JSON would be cheap, but would go on passing after the API
had changed. So the coordinator and three sites are real, and the other 797 are the stand-ins of `bench-leader` with no records, on one thread.
The test took 29 s under `taskset` with two cores of a busy machine.

Only the chart of a whole day is canned, as no test can wait for one. Points older than an hour may be two minutes apart, and the line
used to break at any gap of 12 s, so it would have drawn nothing there.

Five faults were planted together, and each failed the one test that it should: keys not spelled out, CALM with no bound, the gap of 12 s, input
that never counts as stopped, and a rule's `where` left out.
