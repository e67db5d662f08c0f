# In `backtest`'s checker, the right reason in one region excused a wrong one in another

**Fixed.** It was left by [the fix for a checker that excused too much](backtest-checker-excuses-too-much.md), and is in no release. The product gave no wrong answer.

Found by [a reader of that fix](../testers.md).

**How it showed.** Two sites were each a region of a rule, and both turned most of their lines away as late. One region's `late_records` was changed to `no_keys` in the record, and the checker let that pass.

**The cause.** A spell in which sites could not count excuses doubt only if some doubt in it gives that reason. The checker took the spell from one region's sites, but looked for the reason among all of the rule's statuses.

**The fix.** A region's groups are excused only by the reasons that they gave themselves, and the rule's own status only by those that it gave. Only a replay of logs has such spells, so the simulator is judged as before.

**What it does not catch.** Within one region's true spell, a doubt with a wrong reason still passes if that same region also gives the right one, as in the simulator. So does one of the rule's own status, if that does.

**What it cost.** Nothing. None of 600 random pairs of logs, with keyless, renamed, late and failing spells, drew a complaint.

**The test.** `a_doubt_with_the_right_reason_in_one_region_excuses_none_in_another` falsifies each region in turn, and then the rule's own status. It fails without the fix.
