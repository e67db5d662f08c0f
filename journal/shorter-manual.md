# A shorter manual

**The problem.** `docs/` had 82,649 words. A reader who was deciding whether to use the product could not understand the guarantees, or tell which known issues mattered. The goal was under 50,000, with no fact lost that still holds.

## What was done

Nearly every page was written again. The commands that tests run are unchanged, and so are the nine rules and their tables, the mathematics, and the pages on pairs and on distinct counts.
The counts are those of `wc -w`, which takes a table's bars for words, at the commit that added this file.

| Part | Before | After |
|---|--:|--:|
| Guarantees | 1,515 | 860 |
| Known issues | 1,733 | 830 |
| Performance | 4,421 | 2,420 |
| The index, and when a page opens and ends | 2,509 | 2,020 |
| Guides | 16,152 | 10,810 |
| Reference | 29,618 | 14,840 |
| Internals, with the three pages that have joined them | 26,701 | 13,160 |
| All | 82,649 | 44,940 |

| Of the 37,700 words that went | About |
|---|--:|
| Comparisons, seeds, commits and lesser tables of the page of performance. [Earlier figures](earlier-figures.md) has that whole page, which is 4,200 words | 2,000 |
| Reasons that only someone who changes the code needs, and that 14 modules' comments now give | 650 |
| Cut | 35,000 |

No page left `docs/`. The changelog gave another 1,700 words to [its own entry](changes-of-earlier-releases.md).

What was cut was of four kinds, which were not counted apart:

- Repeats between a guide, the reference and the internals. A restore was explained on six pages, for one.
- What `--help`, the two OpenAPI documents, the metrics' help texts and `safezone-lab scenario` say. That was most of the API's page.
- The internals' thresholds and special cases, which stand beside their constants or in their modules' comments.
- Longer ways to say the same.

## What may have been lost

The help texts, the OpenAPI documents, the modules' comments and most of the protocol's constants were read before anything was cut for being there. That was not done sentence by sentence.
Some of the finest cases are now covered only by a general sentence, and are exact only in the code and its tests. Among those are single rows of what an edit keeps, of how a CSV file or a log's line can be ambiguous, of the bounds on a hostile site, and of how a lone coordinator chooses its time.
`fc6171da` has the old pages.

The list of known issues no longer names each one's test. Every such name was found in the file that its issue links to, or was added to [the list of bugs](bugs/README.md).

## The options

| Option | Outcome |
|---|---|
| Move the internals out of `docs/` | Not done. It would have met the count nearly by itself, and helped no reader |
| Put all 37 rare biases into the guarantees' table | Not done, since that alone fills two screens. They are sentences by topic in the edge cases, or stand on the page of their own topic |
| Cut the reference to 13,100 words | The first draft. It had lost limits and formats that an operator needs, so 1,700 words went back |

## What was checked

The edge cases' bounds were compared with the checker's excuses and the protocol's constants: the time budget, the 700 ms of a site's tick, the second of a hanging disk, the 5 s of a stuck leader, and the 0.2 s beyond a lease. They agreed. The rare biases were not run.

Three statements were wrong, and are mended. Coordinators on etcd do keep a file on their own disks. `audit` shows a site a pass, and not the caller's token. And the list of a webhook's kinds lacked `source_lagging`.

The guide's new step, which adds an alert for each customer to a running fleet, was run on one machine without credentials.

**Much of the page of performance was last measured on 0.2.0**, and each section says so.
