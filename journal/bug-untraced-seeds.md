# A lone coordinator with a wrong clock is late if the first site that it hears is slow

**Open.** The plan `900003299` is a known failure for lateness only. It is the last of eight that failed among the seeds 900000000..900018000. The others have files of their own.

**How it showed.** A lone coordinator restarts with a clock that is 2 s ahead, while one site is cut off and another is slow to reach. The UNCERTAIN that is due for the missing site comes 1.7 s late, and clients get 503 meanwhile.

**The cause**, from reading the story. The coordinator corrects its clock twice as the sites' readings come in. It serves nothing in between, and claims a new term each time. No fix was tried.
