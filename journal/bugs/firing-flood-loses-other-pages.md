# A flood of one rule's pages made other rules' pages vanish

**Fixed.** Its reproduction is `firing_flood_loses_other_pages`.

Found by the outside review of `010f926`.

**How it showed.** While a webhook was away, made-up hosts fired and resolved. One real incident of another rule was never heard of, and a second stayed open for good.

**The cause.** The outbox had one bound for all rules, and dropped from its front, where the other rules' few pages were.

**The fix.** Each rule has its own bound, of 50,000 pages or 64 MiB, and only its own pages are dropped.

**The test.** `a_flood_that_fills_the_outbox_costs_no_other_rule_a_page`, `a_rules_pages_are_bounded_in_bytes_too`, and the randomised test.

**What it cost.** Several rules that flood at once can hold that much each.

**What was tried.** At first a rule's pages went on leaving after some had been dropped in memory. The randomised test showed that a new leader then sent the dropped ones, which were still in the store, after later ones (seed 64). They now wait for a checkpoint. Seed 479 showed that they must not be recorded as delivered meanwhile.

**Review.** The first test fails when all rules share one bound.

**Late after the outage.** The script still failed now and then, since the other rules' pages were not among the first 1,000. Nothing was lost. Each rule was tried every 2 s on its own timer, so the flood could have the receiver to itself for that long.
In two of four traced runs, another rule's page came after 5,300 and 6,100 of the flood's. Now the first page that a receiver takes after failures ends every rule's pause: `every_rule_has_its_turn_as_soon_as_a_receiver_is_back`.
