# A site that had only answered queries passed for one with no records

**Fixed.** It came with [the words from the mirror](../words-from-the-mirror.md), and no release had it.

**Found by** `still_data leader 5`, which failed once in 16 runs on a busy machine, and in 4 of 10 with five copies on two cores.

**How it showed.** Under keyed rules with a `for` of a lease or more, pages ended and others opened on unchanging data. A site had restarted, and was lost again within a few seconds. The leader then changed.

**Cause.** Such a rule is judged once in a heartbeat, so a new stream states its keys up to 9 s after it begins. Meanwhile it answers queries. A standby drops a site's old statements as a new stream begins, and the new leader dated what was left by the stream's last frame, which was an answer. So the site's last word said that it had no records, and was newer than the true one in the store.

**Fix.** A copy of a stream gives no word until it has had a whole update. The codec already has the count of keys from the last one, so nothing new is sent. A site that has no keys at all, and last sent an answer, has only its stored word.

**Test.** `a_site_that_has_only_answered_queries_since_its_restart_keeps_its_last_word`. A random walk through the script's steps on the stories' stage failed in 12 of 100 seeds before, and in none after.
