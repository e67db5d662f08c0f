# Rare runs in which statuses are late

**Open.** Each plan is a known failure for lateness only. No cause is traced, and no fix was tried.

- `lone-coordinator-whose-clock-steps-back-is-late`, from seed 880010161. A lone coordinator restarts while it is cut off from its only site, its clock steps back by 24 s, and a rule is added.
  The UNCERTAIN that is due when the site's lease ends comes 3.1 s late, when the cut heals. The checker of `010f926` excused a lone coordinator that had heard no site.
