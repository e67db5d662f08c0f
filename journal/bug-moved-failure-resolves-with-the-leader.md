# A page resolves if its failure has moved to a site that is lost together with the leader

**Open.** Found by [the outside check](outside-check-of-the-redesigns.md). Its story held at `a3951bd1`, and failed in both runs from `3cb7a04d` on. No fix has been tried.

**How it shows.** One site fails, and pages. The failure moves to a second site, and stays there for 13 s. That site and the leader then die together, and the page resolves.

**The cause,** from reading: the store names the sites at fault when an incident opens, and when a leader sees one leave. The next leader knows only the first site.
It used to let any site that left just then hold the page, which also held pages for healthy sites. Storing the movers again once they have changed would serve both cases.

**To see it.** `python3 checks/stories.py NEW_FOLDER --story failure_moves_and_goes_dark_with_the_leader`
