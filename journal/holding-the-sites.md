# Holding the sites

**The problem.** At [the target](run-at-the-target.md), a storm of 10,000 customers put a leader on slow machines behind, and it never caught up.
