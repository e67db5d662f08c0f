# An outside check of pages, restores, the pager and takeovers

Until now [these four redesigns](five-redesigns.md) rested on their authors' tests. A tester who wrote none of the product ran [the checks](../checks/README.md) on real processes, with the development build, on four cores of a busy machine.

## Can the manual be read?

The tester read `docs/paging.md` and nothing else. A script then drew 14 stories at random from four files of `crates/protocol/tests/stories`, and took out their names, comments and assertions.
The first ten whose set-up could be seen were predicted in writing, and then compared. The tester is a model. One story's loop gave its answers away, and the names of some helpers were hints.

**Nine of ten were right.** In the tenth, a failing site and a healthy one leave together, and the healthy one returns as a third gets worse. The tester predicted a new page, and it is the same page.
The manual did not say for which sites a page is held. Two right answers were guesses: when a site that dies on maintenance pages, and whether a customer's only site is a rule's every site.

## What broke

| What happens | Found by | Cause |
|---|---|---|
| A second failure gets no page while the first is held | `stories.py`, `another_site_fails_under_both_waits` | A healthy dead site's word diluted the filled value. On the way up the seen value was across before it, and the machine took that for the old failure. The simulator's checker allowed that too |
| A true failure does not page beside a healthy dead site, after a restore, under a new rule, or after an edit of the value | `restore_during_an_incident`, `failure_begins_before_a_switch` | The first cut without the site makes it explain the crossing, although the others were calm as it left |
| After a restore, an old page ends 0.1 s before its repeat | `aftermaths.py`, `dark_culprit_returns_failing_after_a_restore` | The returned site counted as seen while its window was empty |

`aftermaths.py` is new. It has 19 stories of restores, refusing webhooks and takeovers, most with their opposite.

## Failures that were not the product's

- One run of `promises.py --short` had a paused site that went on answering. The tester's shell had left its process group, and the kernel wakes the stopped processes of such a group. Start the checks with `setsid` if their shell may end.
- Four stories of storms and floods were late with seven fleets on two cores. With two fleets they passed. A webhook now gets one page at a time unless told otherwise, so they need more processor than they did.
- `restore_as_an_incident_ends` expected its page to end beside a dead site, which the design forbids. It now demands that the page stays open until that site is back, and then ends.
- `stories.py` and `judge_options.py` still allowed for adoption. They no longer do.
