# A rule is UNCERTAIN with `filling` after an edit among restarts of sites

**Open.** It has no expected failure in the suite yet, and it is not known whether it is new.

**How it showed.** `checks/operations.py NEW_FOLDER --trial edits-and-restarts --seed 5300` ran at `c576ea75`, beside 18 other trials, which all held. In 89 of 5,957 answers a healthy fleet was UNCERTAIN.
The first came 3.6 s after an edit of a slow rule's `max_groups`, and 3.1 s after site-2 was restarted. It said that site-0 was still filling the rule's window from its log. Every deadline and every page held in that trial.

**The cause.** Not traced, and no fix has been tried. The trial has not been run again.
