# A flood of firing keys delays other rules' pages

**Open.** It is better than it was. Its reproduction is `firing_flood_delays_other_pages`, which is the outside check's finding AK.

**How it shows.** Waves of 25,000 made-up hosts fire one rule, with three coordinators, etcd and the receiver on four cores. Other rules' pages were up to 37 s late, and ten terms began. Now no term does, and the other
rules are decided within 1.6 s. But in the last run two pages of eight took 3.1 and 3.3 s. In the one run of `checks/firing_flood.py`, two took 7.6 and 12.6 s.

**Cause.** Not traced. The time passes between the decision and the webhook, and the pager's threads take a quarter of all the processor time.

**What was tried.** [The leader keeps its place](bug-storm-deposes-leader.md), and a page no longer waits for the note that holds another rule's flood. Both are kept.

**Test.** `python3 checks/firing_flood.py NEW_FOLDER`, on four cores, is expected to fail. It takes a minute and is not part of `test.sh`.
