# Recoveries that the history had forgotten were never paged

**Fixed.** Its reproduction is `history_overtakes_the_pager`.

Found by the outside review of `010f926`.

**How it showed.** 140,000 groups recovered together. The history dropped the first of those changes before the pager read them, and Alertmanager was told that they fired for as long as the rule did.

**The cause.** A key's SAFE is not kept in force, and the pager looked for groups with no state only when their rule's own status changed.

**The fix.** The news says when it has a gap, and the pager then resolves each group that the store no longer has a state for.

**The test.** `a_group_resolves_although_the_history_has_forgotten_its_recovery`, and the randomised test.

**What it cost.** Such a resolution names no cut.

**What was tried.** The gap alone did not mend it. A commit that large lets the read lease lapse, so the pager starts afresh within its term, and had then seen no status of the rules to go by. News with a gap now brings those along.

**Later.** An incident that both begins and ends within such a gap [is now paged too](incident-inside-a-gap-is-not-paged.md).
