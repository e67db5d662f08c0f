# Each restart of a site put off the lag of a dead source

Found by the outside review of a8ed07c0.

**How it showed.** A `scrape --every 10s` was killed, and its site restarted 16 s later. The rule was SAFE for 34 s in place of 20.

**The cause.** What the sources have covered is saved only every 10 s. So a start credited each source that did not lag yet with all the time since the last save.

**The fix.** The site saves as soon as a source is a second overdue, and always as it stops. After a kill, a source that was not overdue is taken to be at least its interval less 2 s behind, and is credited only once until it speaks again.
So a kill can put a lag off by 4 s at most, whatever the interval. With no credit at all, each takeover in a pair would make every source lag.

**The test** is `no_number_of_restarts_of_its_site_puts_off_the_lag_of_a_dead_source_by_more_than_seconds`.
