# An incident that falls wholly inside a gap in the history is not paged

**Open.**

**How it shows.** An alert fires and recovers, and over `--retain-changes` further changes are stored, all before the pager next reads the history. The receivers end up right, but never hear of that incident. It has been shown only in a test with a small history.

**The cause.** Pages are made from the history, which has one bound for all rules and does not wait for the pager.

**What was tried.** [The pager notices the gap](bug-history-overtakes-the-pager.md), and corrects what is open from the stored states. A finished incident leaves no state. The history would have to keep each rule's own changes apart, or hold changes until the pager has saved them. Neither has been written.

**The test.** `an_incident_is_paged_although_the_history_has_forgotten_all_of_it` is expected to fail.
