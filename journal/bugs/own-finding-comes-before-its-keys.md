# A grouped rule's own partial finding could be untrue for a moment

**Fixed.** It was as old as 010f926.

Found by the outside review of `010f926`.

**How it showed.** An outside check once saw it twice, for about 20 ms, as a site came back on an old disk. Neither checker could show it again, since neither judged the side of a grouped rule's own cut.

**How it was looked for.** `checks/promises.py` now adds up the batches that such a cut names, and asks whether any group is across there. A trial was run in which every fault is a site that returns on an old disk.
At 010f926 one of 259 cuts was untrue: the rule said that nothing was across, and in the next epoch a key was, at ten times its limit, on the same cut. At 928f132 none of 242 was, nor of 336 in `options-stragglers`.
The simulator was then asked for the same contradiction, and 2 of 600 seeds had it at 8976d67, for 17 and 203 ms. One of them shrinks to a plan with no fault at all, in which the keys only outgrow their room.

**The cause.** When a rule comes into doubt, `Monitor::summarize` says so at once, even while keys are still open. It names the latest cut, but takes the side from the keys that have been judged so far.

**The fix.** Such a status names the latest cut only if a key is across, or every key has been settled at it. Otherwise it keeps the last cut on which none was across, if the findings are still whole, or else names none.
That can cost one more change, since the rule's own partial finding then follows once its keys are settled.

**What it did.** The rule's own status is UNCERTAIN, so nothing is SAFE, and pages go by the groups. A client that reads `partial.across` of the rule itself was misled until the next epoch.

**The test.** `a_grouped_rule_is_across_on_each_cut_on_which_a_key_is` replays the plan `own-finding-comes-before-its-keys`. It fails without the fix.

**How it was attacked.** A reviewer followed a status that names no cut through the answers for single keys and through the pager. It makes no key SAFE and resolves no page.
What the fix does not cover is [a key that is not watched](own-finding-leaves-out-unwatched-keys.md).
